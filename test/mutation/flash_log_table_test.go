package mutation_test

var flashLogGroups = []mutationGroup{
	{[]string{"internal/storage"}, []mutation{
		{"format-5-needs-permission", "storage", "runFormatUpgrade", "d.options.PermitsFormat5()", "true"},
		{"older-wal-is-reported", "storage", "checkWALAge", "r.unrecordedCount <= 1", "true"},
		{"direct-frame-is-recorded", "storage", "appendFrame", "if w.wal.isWithIndex.Load() {", "if false {"},
		{"wal-is-emptied-before-its-move", "storage", "moveWAL", "w.writeBehind()", "error(nil)"},
		{"failed-wal-move-stops-device", "storage", "moveWAL", "&& !exists", "&& (exists || !exists)"},
		{"former-wal-is-removed", "storage", "removeFormerFile", "w.fs.Remove(w.paths.getPath(walName))", "error(nil)"},
		{"moved-wal-is-made-durable", "storage", "removeFormerFile", "w.paths.syncDirectory(w.paths.getIndexPath())", "error(nil)"},
	}},
}

func init() { groups = append(groups, flashLogGroups...) }
