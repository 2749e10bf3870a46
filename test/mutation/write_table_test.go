package mutation_test

// writeGroups holds the rules that let the steps of a write overlap.
var writeGroups = []mutationGroup{
	{[]string{"internal/domain/listing"}, []mutation{
		{"page-reads-hinted-records", "domain/listing/shard_hints.go", "return s.readHinted(examined)", "return nil"},
		{"page-joins-later-confirmation", "domain/listing/confirmation.go", "s.nextConfirmation = current, nil", "s.nextConfirmation = current, current"},
		{"page-repeats-after-read", "domain/listing/shard_hints.go", "err != nil || len(examined) == 0", "true"},
		{"hint-ends-at-its-version", "domain/listing/shard_hints.go", "exists && !applied.source().Less(held.version)", "exists && !held.version.IsZero()"},
		{"hint-follows-handover", "domain/listing/shard.go", `s.listHintsLocked("", endOfNames)`, "nil"},
		{"hint-follows-split", "domain/listing/split.go", "s.listHintsLocked(name, endOfNames)", "[]update{}"},
		{"hint-prevents-merge", "domain/listing/merge.go", " && len(s.hints.byName) == 0", ""},
		{"hint-must-be-held", "domain/listing/feeder_hints.go", " && reply.HoldsHints", ""},
		{"hint-must-be-in-range", "domain/listing/feeder_hints.go", " && announced.key.Name() < reply.Next.Name", ""},
		{"hint-must-be-recent", "domain/listing/feeder_hints.go", "now.Sub(a.createdAt) >= maxHintAge", "false"},
		{"shard-reads-old-hint", "domain/listing/shard_hints.go", "if len(unread) > 0 {", "if len(unread) < 0 {"},
		{"failed-read-refuses-hints", "domain/listing/shard_hints.go", "s.hints.refusedUntil = s.server.makeDeadline(hintLifetime)", ""},
	}},
	{[]string{"internal/replication/blob", "internal/domain/object"}, []mutation{
		{"receipts-confirmed-before-commit", "replication/register/client_write.go", "c.blobs.RefreshReceipts(&w.copies, retry.deadline)", "error(nil)"},
		{"receipts-confirmed-before-reply", "replication/register/client_write.go", "c.blobs.RefreshReceipts(&w.copies, c.environment.Runtime.Now().Add(writeTimeout))", "nil"},
		{"receipts-count-suspension", "replication/blob/receipt_set.go", "BootNow().Sub(", "Now().Sub("},
		{"receipts-expire", "replication/blob/receipt_set.go", " && c.isRecent(set) &&", " &&"},
		{"part-counted-before-commit", "domain/object/service.go", "h.countPart(m)", "error(nil)"},
		{"counted-part-has-unknown-outcome", "domain/object/uploads.go", "err != nil && m.isPartCounted", "false"},
		{"sparse-version-pages-merge", "domain/object/paging.go", "h.mergeVersionPages(value)", "error(nil)"},
		{"sparse-upload-pages-merge", "domain/object/page_merges.go", "return index+2 < len(pages)", "return false"},
		{"self-copy-checks-version", "domain/object/self_copy.go", " value.Versions[index].makeSelector() != c.Read ||", ""},
		{"self-copy-checks-tags", "domain/object/self_copy.go", "c.CopiesTags &&", "false &&"},
	}},
	{[]string{"internal/service/daemon"}, []mutation{
		{"can-stop-inspects-recent-writes", "service/admin/can_stop_changes.go", "status.ComputeMargin() < 0", "false"},
	}},
	{[]string{"internal/service/s3/http1"}, []mutation{
		{"pause-counts-suspension", "service/s3/http1/pauses.go", "getRuntime().BootNow()", "getRuntime().Now()"},
		{"pause-expires-request", "service/s3/http1/abandonment.go", "c.server.measurePauses()-e.initialPausedDuration > maxAge", "false"},
		{"pauses-are-summed", "service/s3/http1/pauses.go", "gap > 2*s.MaxRequestAge/pauseSampleCount", "gap > s.MaxRequestAge"},
		{"suspension-expires-unread-request", "service/s3/http1/abandonment.go", " - c.measureSuspensions()", ""},
		{"suspension-adds-to-idle-time", "service/s3/http1/abandonment.go", "+c.measureSuspensions()", ""},
		{"pipelined-request-expires", "service/s3/http1/abandonment.go", ".inputIdleDuration", ".idleDuration"},
	}},
	{[]string{"internal/service/s3"}, []mutation{
		{"long-work-does-not-expire", "service/s3/cancellation.go", "(r.mayRunLong())", "(false)"},
		{"closed-request-is-refused", "service/s3/http1/abandonment.go", "case state.isClosed:", "case false:"},
		{"expired-request-is-refused", "service/s3/http1/abandonment.go", "case e.isExpired:", "case false:"},
		{"write-checks-cancellation", "replication/register/client_write.go", "if w.checkCanceled != nil {", "if false {"},
		{"bucket-change-checks-cancellation", "service/s3/target.go", "t.request.checkCanceled()", "error(nil)"},
		{"long-copy-error-is-no-result", "service/s3/errors.go", "if r.isKeptAlive {", "if false {"},
		{"cpp-copy-response-starts-early", "service/s3/keep_alive.go", "min(interval, cppMaxSilence)", "interval"},
		{"cpp-copy-response-repeats-spaces", "service/s3/keep_alive.go", "min(interval, cppKeepAliveInterval)", "maxSilence"},
	}},
}
