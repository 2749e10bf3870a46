package mutation_test

var hangGroups = []mutationGroup{
	{[]string{"internal/storage"}, []mutation{
		{"hang-fails-device", "storage", "checkCalls", "silentCount > stallCheckCount", "false"},
		{"hang-of-one-call-is-bounded", "storage", "checkCalls", "w.checkCount-call.startCheck > maxCallCheckCount", "false"},
		{"hang-differs-from-slow-disk", "storage", "endCall", "table.progressCheck = w.checkCount", ""},
		{"hang-waits-for-controllers", "storage", "checkCalls", "!w.mustWait()", "true"},
		{"hang-spares-close", "storage", "checkCalls", "w.life.isStopped() ||", ""},
		{"hang-keeps-directory-locked", "storage", "finish", "for w.runningCount > 0 {", "for false {"},
		{"hang-bounds-reads", "storage", "admitRead", "if w.isDelayed(readCall) &&", "if false &&"},
		{"long-wait-starts-backlog", "storage", "waitForIndex", "time.Since(queuedAt) > maxQueueTime", "time.Since(queuedAt) < 0"},
		{"backlog-yields-to-commit", "storage", "lookUpPrevious", "a.watchdog.pauseReadsDuringBacklog()", ""},
		{"hang-bounds-commits", "storage", "enqueueLocked", "len(c.batches) >= maxDelayedRequestCount", "false"},
		{"hang-bounds-large-blobs", "storage", "writeLargeBlobs", "writingBytes > maxDelayedBytes", "false"},
		{"hang-is-no-corruption", "storage", "wrapBlobReadError", "errors.Is(err, ErrOffline)", "false"},
		{"hang-is-probed", "storage", "runProbes", "d.checkProbe(d.probeIdentity())", ""},
		{"hang-of-statfs-is-bypassed", "storage", "refreshSampleLocked", "s.totalBytes > 0", "false"},
		{"hang-spares-other-locks", "storage", "systemFS", "descriptionLockFS{vfs.Default}", "vfs.Default"},
		{"interrupted-call-is-repeated", "storage", "runCall", "for errors.Is(err, syscall.EINTR) {", "if errors.Is(err, syscall.EINTR) {"},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"backlog-bounds-pages", "replication/blob", "countPageRequest", "d.Store.Status().HasReadBacklog", "false"},
	}},
	{[]string{"internal/replication/register"}, []mutation{
		{"hang-of-reads-ends-coordination", "replication/register", "checkCandidate", "case status.HasDelayedReads:", "case false:"},
		{"hang-bounds-accepts", "replication/register", "checkAcceptCount", "acceptCount > maxDelayedAcceptCount", "false"},
		{"hang-bounds-fetches", "replication/register", "checkFetchCount", "fetchCount > maxDelayedFetchCount", "false"},
		{"backlog-bounds-fetches", "replication/register", "checkFetchCount", "status.HasReadBacklog", "false"},
		{"hang-bounds-routed-requests", "replication/register", "checkBlockedCount", "blockedCount > maxBlockedCount", "blockedCount < 0"},
		{"hang-spares-heartbeat", "replication/register", "ListChangedReplicas",
			"if checkpoint.Less", "r.findHighestBallot()\nif checkpoint.Less"},
		{"state-failure-ends-coordination", "replication/register", "checkRoute", "s.CheckCatalog != nil", "false"},
		{"down-mark-needs-leader", "cluster/catalog", "IsKnownDown", "e.Maps.IsConnected()", "true"},
	}},
	{[]string{"internal/cluster/controlapi"}, []mutation{
		{"state-failure-outlasts-late-save", "cluster/controlapi", "recordSaveLocked", "if !hasFailed {", "if true || hasFailed {"},
		{"state-directory-is-pinned", "base/atomicfile", "CheckSameDirectory", "pinned == nil", "true"},
		{"state-failure-ends-heartbeats", "cluster/controlapi", "RunHeartbeat", "for f.hasStateFailed.Load() {", "for false {"},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"full-disk-is-awaited", "service/controller/raftstore", "appendFrames",
			"storageerr.IsOutOfSpace(err)", "storageerr.IsOutOfSpace(nil)"},
	}},
	{[]string{"internal/domain/repair"}, []mutation{
		{"hang-spares-progress", "domain/repair", "commitToDisks", "p.runtime.Now().Add(laggingDiskTimeout)", "time.Time{}"},
	}},
	{[]string{"internal/service/node"}, []mutation{
		{"hang-of-open-delays-stop", "service/node", "startLockedDevice", "opened.lateClose != nil", "false"},
	}},
}
