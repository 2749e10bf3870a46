package mutation_test

var damagedDiskGroups = []mutationGroup{
	{[]string{"internal/storage"}, []mutation{
		{"corruption-flushes-log", "storage", "ReportCorruption", "notify(device.flusher.logFlushSignal)", "_ = device"},
		{"audit-flushes-log", "storage", "verifyLog", "return d.flushLog()", "return nil"},
		{"close-flushes-log", "storage", "releaseResources", "d.flushBeforeClose()", ""},
		{"probes-flush-log", "storage", "runProbes", "notify(d.flusher.logFlushSignal)", ""},
		{"flush-empties-ring", "storage", "flushLog", "d.wal.getUsedBytes() == 0", "true"},
		{"applied-header-is-copied", "storage", "loadState", "copy(a.appliedHeader[:], encoded)", ""},
		{"other-history-is-refused", "storage", "readCopiedHeader", "err = errInvalidFrame", "return copied, nil"},
		{"flushed-frames-are-verified", "storage", "verifyFlushedFrames", "return r.addIndexedSuspects(position)", "return nil"},
		{"short-log-is-reported", "storage", "readLastAppliedFrame", "pending == nil", "false"},
		{"short-log-is-extended", "storage", "extendShortLog", "!r.isLogShort", "true"},
		{"bad-block-reads-as-zeros", "storage", "repeatFailedRead", "isMediumError(err)", "false"},
		{"bad-ring-block-reads-as-zeros", "storage", "loadRecords", "isMediumError(err)", "false"},
		{"unreadable-file-is-no-bad-block", "storage", "readAroundBadBlocks", "info.Size()-1)", "info.Size()-1)\nerr = nil"},
		{"bad-block-is-overwritten", "storage", "overwriteBadBlock", "start == position", "true"},
		{"probe-writes-other-drive", "storage", "runProbes", "d.checkProbe(d.writeProbeFile())", ""},
		{"probe-reads-index-drive", "storage", "runProbes", "d.checkProbe(d.probeIndex())", ""},
		{"probe-compares-identity", "storage", "probeIdentity", "stored != expected", "stored != expected && false"},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"quarantine-flushes-log", "replication/blob", "reportCorruption", "storage.ReportCorruption(d.Store)", ""},
	}},
}

func init() { groups = append(groups, damagedDiskGroups...) }
