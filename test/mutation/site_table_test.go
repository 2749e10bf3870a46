package mutation_test

var siteGroups = []mutationGroup{
	{[]string{"test/simulation"}, []mutation{
		{"site-verdict-inspects-recent-objects", "service/admin", "ConfirmFaultTolerance", "r.inspectRecentObjects(environment) != nil", "false"},
		{"site-verdict-needs-every-receipt", "replication/register", "handleListChanged", " && confirmed.After.IsZero()", ""},
	}},
	{[]string{"internal/cluster/ring"}, []mutation{
		{"site-limit", "cluster/ring", "computeLimits", "t.survivesSiteLoss()", "false"},
		{"rack-limit", "cluster/ring", "computeLimits", "t.survivesZoneLoss()", "false"},
		{"rack-spread", "cluster/ring", "canAdd", "== spread.maxZoneCounts[location.zone]", "< 0"},
	}},
	{[]string{"internal/storage"}, []mutation{
		{"call-resumes-watchdog-checks", "storage", "beginCall", "notify(w.checkSignal)", ""},
	}},
	{[]string{"internal/service/admin"}, []mutation{
		{"site-verdict-next-list", "service/admin", "assessDomains", "placement.Next}", "nil}"},
		{"site-verdict-writes", "service/admin", "assessDomains", "< policy.WriteCount()", "< 0"},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"no-site-is-a-witness-majority", "service/controller/state", "selectWitnesses", "len(zones) < 3", "true"},
		{"no-rack-is-a-witness-majority", "service/controller/state", "selectWitnesses", "len(zones) < 3", "false"},
		{"witnesses-of-a-site-span-its-racks", "service/controller/state", "selectWitnesses", "m.ClusterVersion.Permits(rpc.GateWitnessSpread)", "false"},
		{"replay-refuses-sites-before-their-gate", "service/controller/state", "checkMembershipGates", "!version.Permits(rpc.GateSites)", "false"},
	}},
	{[]string{"internal/service/controller"}, []mutation{
		{"gates-precede-the-append", "service/controller", "appendCommand", "l.checkGates(&command); err != nil", "l.checkGates(&command); false"},
	}},
}
