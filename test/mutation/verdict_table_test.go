package mutation_test

var verdictGroups = []mutationGroup{
	{[]string{"internal/service/admin"}, []mutation{
		{"verdict-full-device", "service/admin", "staysAvailable", " && !j.isFull[id]", ""},
		{"verdict-reused-name", "service/admin", "resolveNodes", "len(s.Devices) == 0 && ", "false && "},
		{"verdict-broken-link", "service/admin", "inspectNodes", "len(node.UnreachablePeers) > 0", "false"},
		{"verdict-reserved-device", "service/admin", "isDeviceStopping", "slices.Contains(j.reservedDevices, id)", "false"},
		{"verdict-needs-redundancy", "cluster/controlapi", "UpdateDrainVerdicts", "isRedundant && ", "(isRedundant || true) && "},
		{"verdict-undrained-device", "service/admin", "listUndrainedDevices", "device.IsDraining() && ", "false && "},
		{"verdict-unlisted-holder", "service/admin", "listUnlistedHolders", "held >= 0", "held >= len(placements)"},
		{"verdict-silent-voter", "service/admin", "addLostQuorums", "case partition.isUndecided():", "case false:"},
		{"verdict-required-zone", "service/admin", "assessDomains", "> policy.FaultTolerance()", "> policy.QuorumSize()"},
		{"declared-loss-intact-quorum", "service/admin", "makeLossPlan", "len(withoutQuorum) > 0", "false"},
	}},
	{[]string{"internal/domain/listing"}, []mutation{
		{"stop-waits-for-progress", "domain/listing", "drainSessions", "drain(sessions[index]) == nil", "drain(sessions[index]) != nil"},
		{"stop-flushes-remainder", "domain/listing", "FinishDrain", "!session.needsFlush()", "true"},
		{"stop-fails-unlisted-write", "domain/listing", "releaseUnlistedLocked", "f.isStopping", "false"},
		{"handoff-requests-coordinator", "replication/register", "reportChanges", "if needsCheckpoint && (", "if !needsCheckpoint || ("},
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
		{"declared-loss-gate", "cluster/catalog", "CheckLossDeclaration", "!m.ClusterVersion.Permits(rpc.GateTrustedQuorum)", "false"},
		{"declared-loss-device-is-down", "cluster/catalog", "CheckLossDeclaration", "!m.IsDeviceDown(id)", "false"},
		{"declared-loss-running-quorum", "cluster/catalog", "CheckLossDeclaration", "len(blocked) > 0", "false"},
		{"declared-loss-concurrent-loss", "service/controller/state", "declareLost", "LostIncarnationSum != ", "LostIncarnationSum > "},
		{"declared-loss-supersedes", "service/controller/state", "declareLost", "IncarnationFloor)+1", "IncarnationFloor)"},
		{"declared-loss-refuses-old-catalogs", "service/controller/state", "declareLost", ", delta.Revision", ", 0"},
		{"declared-loss-never-returns", "service/controller/state", "startDevices", " || device.IsDeclaredLost", ""},
		{"declared-loss-stays-offline", "service/controller/state", "markDevices", " && !device.IsDeclaredLost", ""},
		{"declared-loss-survives-fork", "service/controller/state", "mergeStarts", "mergeDeclaredLoss(&merged, device, branches)", ""},
		{"verdict-revoke-reused-name", "service/controller/state", "revokeNode", "node.Name == name && ", "false && "},
	}},
	{[]string{"internal/cluster/controlapi"}, []mutation{
		{"verdict-stale-refusal", "cluster/controlapi", "tryControllers", "rpc.GetCode(err) == rpc.CodeForbidden", "false"},
	}},
	{[]string{"test/cluster"}, []mutation{
		{"declared-loss-silent-device", "service/admin", "checkDevicesAreSilent", "index >= 0", "index >= len(devices)"},
		{"locate-waits-for-slow-node", "service/admin", "LocateObject", ".Add(locateSilenceTimeout)", ""},
	}},
	{[]string{"internal/app/console"}, []mutation{
		{"verdict-confirmed-pause", "app/console", "getOverview", "s.statusRequestedAt.Before(s.pauseChangedAt)", "false"},
	}},
}
