package mutation_test

var slowNodeGroups = []mutationGroup{
	{[]string{"internal/service/daemon"}, []mutation{
		{"slow-node-inventory-is-awaited", "replication/blob", "listCopies", "if awaitsSuspected {", "if false {"},
		{"slow-node-round-is-awaited", "replication/quorum", "findFailure", "r.AwaitsSuspected && ", "false && "},
		{"slow-node-flaps-end-no-delay", "service/daemon", "isDue", "entry.slowDigest != 0 && ", "false && "},
		{"slow-node-restart-ends-delay", "service/daemon", "forgetSlowDevice", "entry.slowDigest = 0", ""},
		{"slow-node-checkpoints-back-off", "service/daemon", "runPass", "now.Before(state.retryAt)", "false"},
		{"slow-node-lost-object-is-no-timeout", "service/daemon", "limitDelayAfterTimeout", " && health != repair.Lost", ""},
		{"slow-node-brief-outage-is-not-sampled", "service/daemon", "startScans", ".Add(sampleDelay)", ""},
		{"slow-node-lease-is-renewed", "service/daemon", "renewDuring", "_, _ = h.getLease()", ""},
		{"slow-node-move-timeout-grows", "replication/register", "handleMove", "c.lateMoveCount.Add(1)", ""},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"slow-node-inventories-back-off", "replication/blob", "isPaused", "now.Before(state.retryAt)", "false"},
	}},
	{[]string{"internal/cluster/controlapi"}, []mutation{
		{"slow-node-probe-is-no-evidence", "cluster/controlapi", "recordResult", "duration >= probeTimeout+maxProbeLateness", "false"},
	}},
	{[]string{"internal/transport/rpc"}, []mutation{
		{"slow-node-burst-is-bounded", "transport/rpc", "AsLocalOnly", "maxAbandonedCount", "0"},
	}},
}

func init() { groups = append(groups, slowNodeGroups...) }
