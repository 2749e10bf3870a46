package mutation_test

var budgetGroups = []mutationGroup{
	{[]string{"internal/domain/repair"}, []mutation{
		{"steps-wait-for-budget", "domain/repair", "RunPartitions", "if position < 0 {", "if false {"},
		{"stalled-partition-blocks-no-other", "domain/repair", "waitUntilStartable", "q.runningCount == StepConcurrency", "q.runningCount == 1"},
	}},
	{[]string{"internal/cluster/budget"}, []mutation{
		{"budget-has-floor", "cluster/budget", "computeRate", "max(r.limit/totalFloor, 1)", "max(r.limit/totalFloor, 0.5) / 2"},
		{"urgency-raises-floor", "cluster/budget", "computeFloors", "s.getUrgency(class)*", "0*"},
		{"dropped-debt-admits-no-step", "cluster/budget", "limitDebt", "a.charged = min(a.charged, a.credited+", "a.credited = max(a.credited, a.charged-"},
		{"request-deferral-is-bounded", "cluster/budget", "chargeRequest", ", MaxRequestDelay)", ", MaxStepDelay)"},
		{"slow-node-keeps-only-floor", "cluster/budget", "applySample", "if load.IsShedding {", "if false {"},
		{"baseline-is-measured-again", "cluster/budget", "updateBaseline", "r.probeTime = probeDuration", "r.probeTime = 0"},
	}},
	{[]string{"internal/service/daemon"}, []mutation{
		{"pause-spares-marginless-partition", "service/daemon", "advanceMoves", "return !j.isUrgent(placement)", "return true"},
		{"marginless-object-takes-no-budget", "service/daemon", "isUrgent", "return hasMarginlessBlob ||", "return false && hasMarginlessBlob ||"},
		{"checkpoint-takes-no-budget", "service/daemon", "processChanges", "err := j.inspector.InspectKeys", "err := j.background.inspector.InspectKeys"},
		{"step-yields-to-marginless-partition", "service/daemon", "hasLostMarginSince", "return m.Revision != earlier.Revision", "return false"},
		{"class-needs-version-6", "cluster/budget", "Send", " && t.maps.Current().ClusterVersion.Permits(rpc.GateVersion6)", ""},
	}},
	{[]string{"test/simulation"}, []mutation{
		{"saturated-node-frees-garbage", "cluster/budget", "computeFloors", "= share * capacity", "= share * capacity / 1e6"},
		{"repair-share-resumes-moves", "service/daemon", "advanceMoves", "GetRepairSharePercent() == 0", "GetRepairSharePercent() <= 1"},
	}},
}

func init() { groups = append(groups, budgetGroups...) }
