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
