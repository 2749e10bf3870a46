package mutation_test

var hangGroups = []mutationGroup{
	{[]string{"internal/storage"}, []mutation{
		{"hang-fails-device", "storage/watchdog.go", "silentCount > stallCheckCount", "false"},
		{"hang-of-one-call-is-bounded", "storage/watchdog.go", "w.checkCount-call.startCheck > maxCallCheckCount", "false"},
		{"hang-differs-from-slow-disk", "storage/watchdog.go", "table.progressCheck = w.checkCount", ""},
		{"hang-waits-for-controllers", "storage/watchdog.go", "!w.mustWait()", "true"},
		{"hang-spares-close", "storage/watchdog.go", "w.life.isStopped() ||", ""},
		{"hang-keeps-directory-locked", "storage/watchdog.go", "for w.runningCount > 0 {", "for false {"},
		{"hang-bounds-reads", "storage/watchdog.go", "if w.isDelayed(readCall) &&", "if false &&"},
		{"hang-bounds-commits", "storage/commit.go", "len(c.batches) >= maxDelayedRequestCount", "false"},
		{"hang-bounds-blob-files", "storage/blobfile.go", "writingBytes > maxDelayedBytes", "false"},
		{"hang-is-no-corruption", "storage/read.go", "errors.Is(err, ErrOffline)", "false"},
		{"hang-is-probed", "storage/diskprobe.go", "d.probeFile(d.paths.getPath(identityName))", ""},
		{"hang-of-statfs-is-bypassed", "storage/spacesample.go", "s.totalBytes > 0", "false"},
		{"hang-spares-other-locks", "storage/filelock_linux.go", "descriptionLockFS{vfs.Default}", "vfs.Default"},
		{"interrupted-call-is-repeated", "storage/watchdog.go", "for errors.Is(err, syscall.EINTR) {", "if errors.Is(err, syscall.EINTR) {"},
	}},
	{[]string{"internal/replication/register"}, []mutation{
		{"hang-of-reads-ends-coordination", "replication/register/election.go", "case status.HasDelayedReads:", "case false:"},
		{"hang-bounds-accepts", "replication/register/delayed_reads.go", "acceptCount > maxDelayedAcceptCount", "false"},
		{"hang-bounds-fetches", "replication/register/delayed_reads.go", "fetchCount > maxDelayedFetchCount", "false"},
		{"hang-bounds-routed-requests", "replication/register/delayed_reads.go", "blockedCount > maxBlockedCount", "blockedCount < 0"},
		{"hang-spares-heartbeat", "replication/register/changes.go", "if checkpoint.Less", "r.findHighestBallot()\nif checkpoint.Less"},
		{"state-failure-ends-coordination", "replication/register/server.go", "s.CheckCatalog != nil", "false"},
		{"down-mark-needs-leader", "cluster/catalog/source.go", "e.Maps.IsConnected()", "true"},
	}},
	{[]string{"internal/cluster/controlapi"}, []mutation{
		{"state-failure-outlasts-late-save", "cluster/controlapi/state_directory.go", "if !hasFailed {", "if true || hasFailed {"},
		{"state-directory-is-pinned", "base/atomicfile/same_directory.go", "pinned == nil", "true"},
		{"state-failure-ends-heartbeats", "cluster/controlapi/follower.go", "for f.hasStateFailed.Load() {", "for false {"},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"data-directory-is-pinned", "service/controller/raft_store.go", "s.pinnedDirectory, err =", "_, err ="},
	}},
	{[]string{"internal/domain/repair"}, []mutation{
		{"hang-spares-progress", "domain/repair/progress_commit.go", "p.runtime.Now().Add(laggingDiskTimeout)", "time.Time{}"},
	}},
	{[]string{"internal/service/node"}, []mutation{
		{"hang-of-open-delays-stop", "service/node/devices.go", "opened.lateClose != nil", "false"},
	}},
}
