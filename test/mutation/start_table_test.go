package mutation_test

var startGroups = []mutationGroup{
	{packages: []string{"internal/controller/state", "internal/controller/monitor"}, mutations: []mutation{
		{"crash-causes-survey", "controller/state/devices.go", "!slices.Contains(start.Stopped, device.ID)", "false"},
		{"damage-is-loss", "controller/state/devices.go", "slices.Contains(start.Damaged, device.ID)", "false"},
		{"start-reveals-loss", "controller/state/devices.go", "t.markRevealedLosses(e, start.Observed)", ""},
		{"tick-reveals-loss", "controller/state/tick.go", "t.markRevealedLosses(e, tick.Positions)", ""},
		{"start-awaits-witnesses", "controller/monitor/positions.go", "!hasReported && !node.IsDown", "!hasReported && false"},
		{"start-consults-witnesses", "controller/monitor/positions.go", "range m.witnessed[node.ID] {", "range m.witnessed[0] {"},
		{"rebuild-starts-epoch", "controller/state/rebuilds.go", "if policyChanges != nil {", "if false {"},
	}},
	{packages: []string{"internal/node"}, mutations: []mutation{
		{"stop-names-incarnation", "node/disk_set.go", " && stopped == incarnation", ""},
		{"witness-stores-positions", "node/disk_set.go", "s.witness.storePositions(s.Disks)", ""},
	}},
}
