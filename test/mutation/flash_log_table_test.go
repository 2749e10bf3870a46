package mutation_test

var flashLogGroups = []mutationGroup{
	{[]string{"internal/storage"}, []mutation{
		{"format-5-needs-permission", "storage", "runFormatUpgrade", "d.options.PermitsFormat5()", "true"},
		{"older-wal-is-reported", "storage", "checkWALAge", "r.unrecordedCount <= 1", "true"},
		{"direct-frame-is-recorded", "storage", "appendFrame", "if w.wal.isWithIndex.Load() {", "if false {"},
		{"wal-is-emptied-before-its-move", "storage", "moveWAL", "w.writeBehind()", "error(nil)"},
		{"failed-wal-move-stops-device", "storage", "moveWAL", "&& !exists", "&& (exists || !exists)"},
		{"former-wal-is-removed", "storage", "removeFormerFile", "w.fs.Remove(w.paths.getPath(walName))", "error(nil)"},
		{"moved-wal-is-durable", "storage", "removeFormerFile", "w.paths.syncDirectory(w.paths.getIndexPath())", "error(nil)"},
		{"removal-of-former-wal-is-durable", "storage", "removeFormerFile", "w.paths.syncDirectory(w.options.Directory)", "nil"},
		{"failed-lookup-resumes-reads", "storage", "applyOperation", "a.watchdog.resumeReads()", ""},
		{"audit-lists-damaged-segment", "storage", "readSegmentPage",
			"r.listIndexedBlobs(fileName{id: cursor.FileID}, cursor.Offset, page.NextCursor)", "page, nil"},
		{"audit-lists-damaged-container", "storage", "readContainerPage", "err = errPageUnreadable", "err = nil"},
		{"audit-checks-operations", "storage", "addFrameBlobs", "!= header.operationChecksum", "== 0"},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"offer-waits-for-removals", "replication/blob", "storeOfferedCopy", "d.addPendingRemovals(0) > 0", "false"},
		{"offer-skips-trash", "replication/blob", "storeOfferedCopy", " || header.TrashedAt != 0", ""},
		{"stored-offer-is-verified", "replication/blob", "storeOfferedCopy", "verifyPlainCopy(ring.Cold, &header, contents)", "error(nil)"},
		{"stored-plain-copy-is-verified", "replication/blob", "readStoredPlainCopy", " && verifyPlainCopy(ring.Cold, header, contents) == nil", ""},
	}},
}

func init() { groups = append(groups, flashLogGroups...) }
