package mutation_test

var verdictGroups = []mutationGroup{
	{[]string{"internal/service/admin"}, []mutation{
		{"verdict-full-device", "service/admin", "staysAvailable", " && !j.isFull[id]", ""},
		{"verdict-reused-name", "service/admin", "resolveNodes", "len(s.Devices) == 0 && ", "false && "},
		{"verdict-broken-link", "service/admin", "inspectNodes", "len(node.UnreachablePeers) > 0", "false"},
		{"verdict-reserved-device", "service/admin", "isDeviceStopping", "slices.Contains(j.reservedDevices, id)", "false"},
		{"verdict-needs-redundancy", "cluster/controlapi", "UpdateDrainVerdicts", "isRedundant && ", "(isRedundant || true) && "},
		{"verdict-undrained-device", "service/admin", "listUndrainedDevices", "device.IsDraining() && ", "false && "},
		{"verdict-silent-voter", "service/admin", "addLostQuorums", "case partition.isUndecided():", "case false:"},
	}},
	{[]string{"internal/service/node"}, []mutation{
		{"reservation-counts-suspension", "service/node", "readBootClock", ".BootNow()", ".Now()"},
		{"verdict-delayed-stop", "service/node", "useReservation", "else if id != 0 {", "else if false {"},
		{"verdict-reload-syncs", "service/node", "reloadDevices", "m.syncCatalog()", "error(nil)"},
	}},
	{[]string{"internal/service/controller/monitor"}, []mutation{
		{"verdict-unreachable-mark-ends", "service/controller/monitor", "addLivenessChanges",
			", node.IsUnreachable && probes", ", node.IsDown && probes"},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"verdict-reweight-without-effect", "service/controller/state", "reweightDevices", "err == nil && e.isRemoved(node)", "false"},
		{"verdict-revoke-reused-name", "service/controller/state", "revokeNode", "node.Name == name && ", "false && "},
	}},
	{[]string{"internal/cluster/controlapi"}, []mutation{
		{"verdict-stale-refusal", "cluster/controlapi", "tryControllers", "rpc.GetCode(err) == rpc.CodeForbidden", "false"},
	}},
	{[]string{"test/cluster"}, []mutation{
		{"locate-waits-for-slow-node", "service/admin", "LocateObject", ".Add(locateSilenceTimeout)", ""},
	}},
	{[]string{"internal/app/console"}, []mutation{
		{"verdict-confirmed-pause", "app/console", "getOverview", "s.statusRequestedAt.Before(s.pauseChangedAt)", "false"},
	}},
}
