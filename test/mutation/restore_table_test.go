package mutation_test

// restoreGroups holds the rules that keep a restore of the controllers from hiding a loss or a move.
var restoreGroups = []mutationGroup{
	{[]string{"internal/replication/register"}, []mutation{
		{"request-finds-hidden-loss", "replication/register", "checkRoute", "s.suspendForRestore(m, placement, r)", ""},
		{"removed-device-makes-no-promise", "replication/register", "voteLocked", "if r.device.isRemoved.Load() {", "if false {"},
		{"catalog-lacks-loss", "replication/register", "mayLackRestoredVotes",
			" && m.FindDevice(d.ID).LostIncarnation >= d.storedLossIncarnation", ""},
		{"activation-without-ballot-ends-no-loss", "replication/register", "loadLoss", "r.state.Promise.IsZero()", "false"},
		{"late-activation-keeps-suspension", "replication/register", "activate", "request.Revision < r.suspendedRevision", "false"},
		{"restored-move-finds-hidden-loss", "replication/register", "mayLackRestoredVotes", "m.IsRestoredMove(placement) || ", ""},
		{"only-voter-stores-activation", "replication/register", "activate", "if isVoter {", "if true {"},
		{"hidden-loss-confirms-no-move", "replication/register", "confirmsMove",
			"!r.device.mayLackRestoredVotes(m, placement, r.state.ActiveIncarnation)", "true"},
	}},
	{[]string{"test/simulation"}, []mutation{
		{"restore-hides-no-loss", "replication/register", "mayLackRestoredVotes", "m.GetRestoreEpoch() == 0 && ", ""},
		{"loss-is-stored-with-incarnation", "service/node", "makeIncarnationBatch", "batch.Set(register.LostStartKey, encoded)", ""},
		{"restored-link-sends-nothing", "domain/importer", "sendMessage", "bucket.GetUnconfirmed().HasImport", "false"},
		{"new-voter-promises-ballot", "replication/register", "runMonitor", "unproven = s.listUnprovenVoters(m)", ""},
		{"stopped-device-confirms-move", "replication/register", "RemoveDisk", "s.stoppedDevices.SetValue(id, d.copyPromises())", ""},
		{"restore-ends-rebuild-orders", "service/controller/state", "PrepareRestore",
			"cancelOpenOrders(newest)...", "cancelOpenOrders(newest)[:0]..."},
		{"stopped-device-keeps-promise", "replication/register", "copyPromises", "Promise: r.state.Promise, ", ""},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"start-needs-min-version", "service/controller", "startDevices", "l.checkMinClusterVersion(l.machine.getMap())", "error(nil)"},
		{"move-needs-min-version", "service/controller", "advanceRings", "input.Map.ClusterVersion < l.getMinClusterVersion()", "false"},
		{"silent-device-is-unreported", "service/controller/monitor", "ListUnreportedDevices", "!isReported[device.ID] || ", ""},
		{"leader-ends-restored-orders", "service/controller", "runActivation", " || l.endRestoredOrders() != nil", ""},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"restore-forgets-replaced-disks", "service/controller/state", "discardOutdatedGrants", "l.ReplacedDisks = nil", ""},
		{"activation-records-earlier-restore", "service/controller/state", "activateVersion", "t.recordEarlierRestore()", ""},
		{"later-order-stays-open", "service/controller/state", "PlanOrderCancellations", "order.Epoch < restoreEpoch", "0 < restoreEpoch"},
		{"drain-is-no-restore", "service/controller/state", "findUnrecordedRestore", "epoch > placement.Epoch", "epoch > 0"},
		{"restored-placement-awaits-reports", "service/controller/scheduler", "canStart", " || b.awaitsReports(placement)", ""},
		{"restore-gaps-do-not-accumulate", "service/controller/state", "selectRestoreEpoch", "s.clockEpoch > 0", "false"},
		{"late-clock-lowers-no-epoch", "service/controller/state", "selectRestoreEpoch", " && epoch > catalogEpoch", ""},
		{"restore-epoch-follows-clock", "service/controller/state", "SkipIssuedIDs",
			"min(clockEpoch, math.MaxInt32)", "min(clockEpoch, math.MaxInt32, 0)"},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"unconfirmed-restore-is-marked", "service/controller", "encodeState", "backup.MarkUnconfirmed()", ""},
		{"fork-is-unconfirmed", "service/controller", "isConfirmedLocked", "len(r.listDivergentNodesLocked(selected)) == 0", "true"},
		{"unconfirmed-restore-raises-version", "service/controller", "selectRestoredVersion", "if !isConfirmed {", "if false {"},
		{"announced-move-stays-restored", "service/controller/state", "renewUncommittedMoves", "!newest.IsCommitAnnounced(placement.Partition)", "true"},
		{"restored-move-stays-restored", "service/controller/state", "renewUncommittedMoves", "!newest.IsRestoredMove(placement)", "true"},
		{"commit-is-announced", "service/controller", "announceCommits", "announcement == nil", "true"},
		{"leader-skips-promised-epoch", "service/controller", "runRebalancer", "l.skipPromisedEpoch()", ""},
		{"restore-records-foreign-time", "service/controller/state", "PrepareRestore", "backup.addMissingGap(snapshot)", ""},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"restored-import-is-paused", "service/controller/state", "suspendBucket", "= true, true, revision", "= true, false, revision"},
		{"restored-import-needs-confirmation", "service/controller/state", "checkImportIsConfirmed", "!bucket.GetUnconfirmed().HasImport", "true"},
		{"restored-purge-is-canceled", "service/controller/state", "suspendBucket", "true, catalog.BucketActive, 0", "true, bucket.State, 0"},
		{"unconfirmed-restore-forgets-disks", "service/controller/state", "suspendOrders", "snapshot.Devices[index].Replaced = nil", ""},
		{"restored-device-counts-as-started", "service/controller/state", "mergeStarts", "merged.Incarnation = 1", ""},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"record-proves-versioning", "domain/object/machine", "InferVersioning", "return VersioningEnabled", "return configured"},
		{"restored-rules-are-suspended", "domain/object/machine", "HasLifecycle", " && !bucket.GetUnconfirmed().HasLifecycle", ""},
		{"unconfirmed-trash-is-kept", "cluster/catalog", "GetTrashCutoff", " || bucket.IsTrashRetained()", ""},
		{"upload-lock-excludes-gaps", "domain/object/machine", "putVersion", "lockedAt = upload.findStart()", ""},
		{"edited-lock-excludes-gaps", "domain/object/machine", "editVersion", "target.version.startLockBy(u.input.ClusterTime)", ""},
		{"date-awaits-reference-time", "domain/object/machine", "getPassedTime", ", c.ReferenceTime}", "}"},
		{"rule-date-excludes-gaps", "domain/object/machine", "CheckVersionAge", "check.IsRuleDate", "false"},
	}},
	{[]string{"internal/transport/rpc"}, []mutation{
		{"request-needs-nonce", "transport/rpc", "admitRequest", "if s.isForeign {", "if false {"},
		{"open-connection-needs-nonce", "transport/rpc", "advance", "!r.socket.isForeign", "false"},
	}},
	{[]string{"internal/storage"}, []mutation{
		{"disk-needs-nonce", "storage", "loadIdentity", "stored.DeviceNonce != l.options.DeviceNonce", "false"},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"leader-draws-nonce", "service/controller", "drawMemberNonce", "max(1, ", "min(1, "},
	}},
	{[]string{"internal/replication/register"}, []mutation{
		{"lost-predecessor-needs-order", "replication/register", "dropProposal",
			"c.mayLosePredecessor(v.record)", "true"},
	}},
}
