package mutation_test

var startGroups = []mutationGroup{
	{packages: []string{"internal/service/controller/state", "internal/service/controller/monitor"}, mutations: []mutation{
		{"crash-causes-survey", "service/controller/state", "startDevices", "!slices.Contains(start.Stopped, device.ID)", "false"},
		{"first-starts-differ", "service/controller/state", "issueIncarnation", "Incarnation: device.Incarnation + 1,", "Incarnation: 1,"},
		{"damage-is-loss", "service/controller/state", "startDevices", "slices.Contains(start.Damaged, device.ID)", "false"},
		{"start-reveals-loss", "service/controller/state", "startDevices", "t.markRevealedLosses(e, start.Observed)", ""},
		{"tick-reveals-loss", "service/controller/state", "applyTick", "t.markRevealedLosses(e, tick.Positions)", ""},
		{"start-awaits-witnesses", "service/controller/monitor", "MayStart", "!hasReported && !node.IsDown", "!hasReported && false"},
		{"restore-awaits-witnesses", "service/controller/monitor", "MayStart", "now.Sub(m.listeningSince)", "now.Sub(m.electedAt)"},
		{"start-consults-witnesses", "service/controller/monitor", "listNewPositions",
			"range m.witnessed[node.ID] {", "range m.witnessed[0] {"},
		{"heartbeat-precedes-arrival", "service/controller/monitor", "RecordHeartbeat", "m.clampCollectionTime(heartbeat, now)", ""},
		{"returned-disk-is-no-image", "service/controller/state", "recordReplacement", " && found.Sequence >= disk.Position.Sequence", ""},
		{"disk-returns-once", "service/controller/state", "recordReplacement", "disks = nil", ""},
		{"running-device-keeps-name", "service/controller/state", "addDevice", "holder.Incarnation > 0", "false"},
		{"rebuild-starts-epoch", "service/controller/state", "orderRebuild", "if policyChanges != nil {", "if false {"},
	}},
	{packages: []string{"internal/service/node"}, mutations: []mutation{
		{"stop-names-incarnation", "service/node", "readDisk", " && stopped == incarnation", ""},
		{"witness-stores-positions", "service/node", "makeHeartbeat", "s.witness.storePositions(disks)", ""},
		{"stop-witnesses-position", "service/node", "removeDisk",
			"s.witness.addPositions([]controlapi.DevicePosition{getPosition(disk)})", ""},
		{"format-needs-marker", "service/node", "checkMayFormat", "!config.HasEmptyMarker(directory)", "false"},
		{"format-needs-mount", "service/node", "checkMayFormat", "isKnown && len(", "isKnown && false && len("},
		{"reload-keeps-needed-device", "service/node", "checkRunningDevices", "entry.IsDrained && entry.IsRemoved", "entry != nil"},
	}},
	{packages: []string{"internal/replication/register"}, mutations: []mutation{
		{"reproposal-keeps-content-version", "replication/register", "repropose", "c.markRepeated(proposals[position].Record)", ""},
		{"reinstated-record-has-same-attempt", "replication/register/record", "DescendsFrom", "own.Version != write.Version", "false"},
		{"reinstated-record-has-fences", "replication/register/record", "DescendsFrom", "!other.GetContentVersion().IsZero()", "false"},
		{"discarded-epoch-needs-order", "replication/register", "handlePrepare", "err = checkEpochNotDiscarded(d)", ""},
		{"discarded-epoch-serves-no-read", "replication/register", "checkReadHeader", ", checkEpochNotDiscarded(d))", ")"},
		{"returned-disk-needs-idle-replacement", "replication/register", "markReturnedDisks", "> disk.LastIncarnation", "> 1<<30"},
		{"returned-disk-needs-same-placement", "replication/register", "markReturnedDisks", "placement.Epoch > disk.Epoch", "false"},
		{"returned-disk-was-refilled", "replication/register", "markReturnedDisks", "< disk.LostIncarnation", "> 1<<30"},
	}},
	{packages: []string{"internal/domain/removal"}, mutations: []mutation{
		{"jobs-keep-their-incarnation", "domain/removal", "findDevice",
			" && d.Incarnation == disk.Incarnation && d.Store == disk.Store", ""},
	}},
}
