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
		{"unreadable-disk-is-no-bad-block", "storage", "readAroundBadBlocks", "_, err = e.readFirstBlock(e.paths.getPath(identityName))", ""},
		{"bad-block-is-overwritten", "storage", "overwriteBadBlock", "start == position", "true"},
		{"audit-reads-manifest", "storage", "verifyMetadata", "err != nil && isCurrent", "err != nil && isCurrent && false"},
		{"audit-finds-missing-table", "storage", "verifyTables", " && !i.needsTable(table)", ""},
		{"missing-blocks-show-holes", "storage", "checkContainer", "excessBytes < 0 || ", ""},
		{"excess-blocks-may-hide-holes", "storage", "checkContainer", " || excessBytes >= int64(c.options.tuning.fileThresholdBytes)", ""},
		{"long-hole-is-lost", "storage", "hasLongHole", "end-offset < minLostHoleBytes", "true"},
		{"sparse-ring-is-filled", "storage", "fillHoles", "getAllocatedBytes(info) >= info.Size()", "info != nil"},
		{"lane-ends-without-holes", "storage", "runReclamation", "closeContainer(task.containerID)", ""},
		{"indexes-share-headroom", "storage", "updateBytes", "s.totalBytes == nil", "true"},
		{"late-blob-file-is-moved", "storage", "applyFrame", "a.blobFiles.hasNewFiles.Store(true)", ""},
		{"ring-write-names-its-drive", "storage", "writeAndSync", "runWrite(w.getPath(),", "runWrite(w.options.Directory,"},
		{"headroom-pays-for-compactions", "storage", "runCompactionWrite", "i.space.retryWithHeadroom(write)", "write()"},
		{"probe-writes-other-drive", "storage", "runProbes", "d.checkProbe(d.writeProbeFile())", ""},
		{"probe-reads-index-drive", "storage", "runProbes", "d.checkProbe(d.probeIndex())", ""},
		{"probe-compares-identity", "storage", "probeIdentity", "stored != expected", "stored != expected && false"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"delete-awaits-compaction", "replication/register", "proposeDrafts", "errors.Is(err, storage.ErrCompacting)",
			"errors.Is(err, storage.ErrOffline)"},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"quarantine-flushes-log", "replication/blob", "reportCorruption", "storage.ReportCorruption(d.Store)", ""},
	}},
}

func init() { groups = append(groups, damagedDiskGroups...) }
