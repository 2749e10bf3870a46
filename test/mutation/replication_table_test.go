package mutation_test

var replicationGroups = []mutationGroup{
	{[]string{"test/simulation"}, []mutation{
		{"replica-is-read-only", "domain/object/machine", "checkSiteRole", "c.Put != nil && c.Put.Import == nil,", "false,"},
		{"replica-takes-no-delete", "domain/object/machine", "checkSiteRole", "c.Delete != nil && !c.isMirrored()", "false"},
		{"failed-batch-checks-for-refusal", "domain/importer", "startBatch", "len(b.Keys) > 0", "false"},
		{"replica-takes-no-legal-hold", "domain/object/machine", "checkSiteRole", "c.Edit.Attributes.Lock.LegalHold == LegalHoldOn", "false"},
		{"fenced-site-is-read-only", "domain/object/machine", "checkSiteRole", "u.bucket.Import.IsPaused", "false"},
		{"absent-version-delete-is-marked", "domain/object/machine", "noteAbsentDeletion", "mark.addRemoved(removed)", ""},
		{"absent-version-delete-is-mirrored", "domain/object/machine", "makeChange", "u.absentVersions, nil", "nil, nil"},
		{"future-version-deletes-are-bounded", "domain/object/machine", "checkAbsentDeletion", ".Add(MaxClockOffset)", ".AddDate(9, 0, 0)"},
		{"mirrored-delete-marks-absent-version", "domain/object/machine", "mirrorDeletion", "mark.addRemoved(entry)", ""},
		{"mirrored-delete-applies-once", "domain/object/machine", "HasAppliedDeletion", "r.DeletedAt == mirror.Removed.DeletedAt", "false"},
		{"mirrored-delete-needs-permit", "domain/importer", "applyDeletion", "removal.ObjectCount > 0 && !budget", "false && !budget"},
		{"backfill-reports-extra-version", "domain/importer", "reportsExtraVersions", " || w.bucket.Import.IsReplica()", ""},
		{"comparison-repeats-no-deletion", "domain/importer", "reportExtraVersions", " && !imported.IsDryRun", ""},
		{"pending-edit-is-not-completed", "domain/object/machine", "GetReplicationStatus", "v.ImportMark != nil && HasPendingEdit(", "false && HasPendingEdit("},
		{"replica-keeps-unconfirmed-event", "domain/importer", "confirmKey", "!isListed[version.ID]", "false"},
		{"failed-deletion-stays-queued", "domain/importer", "selectRemainingEvents", "isDeletion(e.Type) && o.isUndeleted[change{e.Name, e.Version.ID}]", "false"},
		{"failed-version-stays-queued", "domain/importer", "selectRemainingEvents", "o.isIncomplete[e.Name] && !isSelected[described]", "false"},
		{"failed-key-is-not-acknowledged", "domain/importer", "DeliverEvents", "!outcome.isIncomplete[name]", "name != \"\""},
		{"base-protocol-gets-no-failed-key", "domain/importer", "ApplyChanges", " && reply.hasFailedKeys()", " && false"},
		{"sender-waits-for-older-site", "domain/importer", "checkReceiverProtocol", "receiver < sender", "false"},
		{"next-ballot-finds-deferred-events", "domain/stream", "loadQueue", "h.HasDeferredQueue", "false"},
		{"locked-mirrored-delete-needs-no-permit", "domain/object", "CheckDeletionLock", "k.FindDeletionTarget(id, deletedAt) == nil", "true"},
		{"locked-mirrored-delete-is-refunded", "domain/importer", "applyDeletion", "budget.releaseVersion(removal.ByteCount)", ""},
		{"link-write-needs-access-key", "domain/importer", "Authorize", "m.FindAccessKey(a.request.AccessKeyID) == nil", "false"},
		{"mirrored-delete-uses-trash", "domain/object/machine", "releaseDescriptor", " && !u.command.isMirrored()", ""},
		{"primary-marks-its-deletions", "domain/object/machine", "noteRemovedSource", " || u.configuration.Link != nil", ""},
		{"sites-have-distinct-timestamps", "domain/object/machine", "issueTimestamp", "u.value.LastTimestamp%2 != link.TimestampParity", "false"},
		{"comparing-primary-takes-no-changes", "cluster/catalog", "AcceptsWrites", "i.IsReplica()", "i.Link != nil"},
		{"changes-need-their-link", "domain/importer", "decodeChanges", " || link.ID != changes.Link", ""},
		{"edit-event-fences-older-reads", "domain/importer", "applyKeyChanges", "return t.key.UpdateVersion(version, source)",
			"if source.Attributes.Lock == t.key.FindVersion(version).Lock && len(source.Attributes.Tags) == 0 {\nreturn nil\n}\n" +
				"return t.key.UpdateVersion(version, source)"},
		{"feed-barrier-waits-for-events", "replication/register", "handleFlushFeed", "c.waitUntilFed()", "nil"},
		{"feed-barrier-confirms-ballot", "replication/register", "handleFlushFeed", "c.confirmBallot()", "error(nil)"},
		{"gap-starts-backfill", "service/controller/state", "startBackfill", "bucket == nil", "true"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"mirrored-delete-waits-for-pause", "domain/object/machine", "mirrorDeletion", "m.AreRemovalsPaused || ", ""},
	}},
	{[]string{"internal/domain/importer"}, []mutation{
		{"mirrored-delete-needs-live-permit", "domain/importer", "reserveVersion", " || !now.Before(b.deadline)", ""},
		{"link-write-needs-current-policy", "domain/importer", "Authorize", "bucket.Revision > a.request.BucketRevision", "false"},
		{"link-write-needs-active-tenant", "domain/importer", "Authorize", "m.FindTenant(bucket.Tenant).IsSuspended", "false"},
	}},
	{[]string{"internal/domain/object/machine"}, []mutation{
		{"only-client-deletion-is-proven", "domain/object/machine", "ExplainAbsence", "removed.Cause == removedByClient,", "removed.Cause != removedByRestore,"},
		{"void-mark-proves-no-deletion", "domain/object/machine", "ExplainAbsence", "v.DropVoidMark(link)", ""},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"link-mode-needs-current-run", "service/controller/state", "setLinkMode", "bucket.Import.Run != mode.PreviousRun", "false"},
		{"mirrored-permit-needs-link", "service/controller/state", "checkRemoval", "bucket.Import.FindLink() == nil || !bucket.Import.AcceptsWrites()",
			"false"},
		{"only-mirrored-permit-lacks-lease", "service/controller/state", "checkPermit", " && request.Removals[0].Class.IsMirrored()", ""},
		{"link-keeps-its-role", "service/controller/state", "linkBucket", "existing.Link.IsPrimary != link.IsPrimary", "false"},
		{"link-keeps-its-queue", "service/controller/state", "removeTarget", "bucket.Import.FindLink() != nil", "false"},
		{"link-target-is-fixed", "service/controller/state", "putTarget", "existing.LinkedBucket != 0", "false"},
	}},
}

func init() { groups = append(groups, replicationGroups...) }
