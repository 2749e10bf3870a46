package mutation_test

var containerGroups = []mutationGroup{
	{[]string{"internal/storage"}, []mutation{
		{"sync-container", "storage", "syncLane", "l.file.SyncData()", "error(nil)"},
		{"sync-container-directory", "storage", "createContainer", "w.paths.syncDirectory(directory)", "nil"},
		{"sync-container-parent-directory", "storage", "createContainerDirectory", "w.paths.syncDirectory(w.options.Directory)", "nil"},
		{"sync-hole-sequence", "storage", "advanceHoleSequence", "file.SyncData()", "nil"},
		{"hole-follows-its-sequence", "storage", "reclaimSpace", "t.advanceHoleSequence()", "error(nil)"},
		{"removed-container-id-is-stored", "storage", "reclaimSpace", "t.retireContainerID(task.containerID)", "error(nil)"},
		{"old-index-cuts-no-segment", "storage", "reportDamage", "r.hasUnknownSegment()", "false"},
		{"hole-under-old-index-is-lost", "storage", "isLost", " || c.holes[address]", ""},
		{"short-container-is-lost", "storage", "checkContainer", "size >= state.requiredBytes && ", ""},
		{"damaged-container-takes-no-record", "storage", "writeRecords", "w.closeDamagedLane(selected)", "error(nil)"},
		{"hole-is-not-read", "storage", "confirmLocation", "!address.isContainer", "true"},
		{"pinned-container-is-kept", "storage", "takeReclamations", "entry.pinCount == 0", "true"},
		{"expired-record-is-refused", "storage", "claimRecords", "t.expiries[*address].IsZero() || ", ""},
		{"container-id-is-not-reused", "storage", "writeStates", "len(t.unflushedIDs) > 0", "false"},
		{"containers-need-format-5", "storage", "writeLargeBlobs", "!d.hasFormat5()", "false"},
	}},
}

func init() { groups = append(groups, containerGroups...) }
