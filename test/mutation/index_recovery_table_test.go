package mutation_test

var indexRecoveryGroups = []mutationGroup{
	{[]string{"internal/storage"}, []mutation{
		{"unfinished-recovery-is-refused", "storage", "checkIndexIsUsable", "cursor != nil", "cursor != nil && false"},
		{"replaced-index-is-refused", "storage", "checkIndexIsUsable", "position.segmentID < stored.MinIndexSegmentID", "false"},
		{"recovery-reports-lost-batches", "storage", "writeRecoveryState", "Store(lostBatchesFlag)", "Store(lostBlobsFlag)"},
		{"recovery-keeps-existing-index", "storage", "createIndexIfMissing", "err != nil || hasIndex {", "err != nil || hasIndex && false {"},
		{"recovery-keeps-unmoved-index", "storage", "createIndexIfMissing", "|| hasInnerIndex {", "|| hasInnerIndex && false {"},
		{"recovery-needs-format-5", "storage", "lockDevice", "stored.FormatVersion < formatVersion", "false"},
		{"recovery-scans-each-file-once", "storage", "scanFiles", "compareFiles(name, cursor) <= 0", "false"},
		{"recovered-blob-is-verified", "storage", "verifyBlob", "!r.hooks.VerifyBlob(put)", "r.hooks.VerifyBlob(put) && false"},
		{"recovery-applies-deletes", "storage", "appendRecovered", "logged.kind == OperationDeleteBlob", "false"},
		{"recovery-stops-at-failed-disk", "storage", "readBlocks", "s.unreadableCount > maxUnreadableBlockCount", "false"},
		{"relocation-logs-header", "storage", "relocateBlob", "c.hasFormat5()", "false"},
		{"unidentified-blobs-need-consent", "storage", "checkUnidentifiedBlobs", "r.hooks.DiscardsUnidentified", "true"},
		{"headerless-relocation-is-counted", "storage", "appendRecovered", "r.progress.UnidentifiedCount++", ""},
		{"headerless-relocation-is-rewritten", "storage", "runHeaderRewriteStep", "!c.hasFormat5()", "true"},
		{"damaged-frame-is-salvaged", "storage", "salvageFrames", "operations = r.appendRecovered(operations, logged, rest, start)", ""},
		{"blob-in-segment-has-label", "storage", "addLabelBytes", "!c.hasFormat5()", "true"},
		{"labeled-blob-is-salvaged", "storage", "salvageFrames", "operations = r.appendRecovered(operations, put, rest, start)", ""},
		{"salvaged-blob-is-indexed-once", "storage", "salvageFrames", " && !labeledOffsets[address.offset]", ""},
		{"relocated-header-is-live", "storage", "getLiveBytes", " + int64(address.loggedHeaderBytes)", ""},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"recovered-copy-matches-digest", "replication/blob", "VerifyRecoveredCopy", "verifyCopy(policy, &header, stored) != nil", "stored == nil"},
		{"recovered-copy-leaves-trash", "replication/blob", "VerifyRecoveredCopy", "header.TrashedAt = 0", ""},
	}},
}

func init() { groups = append(groups, indexRecoveryGroups...) }
