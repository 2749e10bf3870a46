package mutation_test

var startGroups = []mutationGroup{
	{packages: []string{"internal/service/controller/state", "internal/service/controller/monitor"}, mutations: []mutation{
		{"crash-causes-survey", "service/controller/state/devices.go", "!slices.Contains(start.Stopped, device.ID)", "false"},
		{"first-starts-differ", "service/controller/state/devices.go", "Incarnation: device.Incarnation + 1,", "Incarnation: 1,"},
		{"damage-is-loss", "service/controller/state/devices.go", "slices.Contains(start.Damaged, device.ID)", "false"},
		{"start-reveals-loss", "service/controller/state/devices.go", "t.markRevealedLosses(e, start.Observed)", ""},
		{"tick-reveals-loss", "service/controller/state/tick.go", "t.markRevealedLosses(e, tick.Positions)", ""},
		{"start-awaits-witnesses", "service/controller/monitor/positions.go", "!hasReported && !node.IsDown", "!hasReported && false"},
		{"restore-awaits-witnesses", "service/controller/monitor/positions.go", "now.Sub(m.listeningSince)", "now.Sub(m.electedAt)"},
		{"start-consults-witnesses", "service/controller/monitor/positions.go", "range m.witnessed[node.ID] {", "range m.witnessed[0] {"},
		{"returned-disk-is-no-image", "service/controller/state/replaced_disks.go", " && found.Sequence >= disk.Position.Sequence", ""},
		{"disk-returns-once", "service/controller/state/replaced_disks.go", "disks = nil", ""},
		{"running-device-keeps-name", "service/controller/state/membership.go", "holder.Incarnation > 0", "false"},
		{"rebuild-starts-epoch", "service/controller/state/rebuilds.go", "if policyChanges != nil {", "if false {"},
	}},
	{packages: []string{"internal/service/node"}, mutations: []mutation{
		{"stop-names-incarnation", "service/node/disk_set.go", " && stopped == incarnation", ""},
		{"witness-stores-positions", "service/node/disk_set.go", "s.witness.storePositions(disks)", ""},
		{"stop-witnesses-position", "service/node/disk_set.go", "s.witness.addPositions([]controlapi.DevicePosition{getPosition(disk)})", ""},
		{"format-needs-marker", "service/node/device_format.go", "!config.HasEmptyMarker(directory)", "false"},
		{"format-needs-mount", "service/node/device_format.go", "isKnown && len(", "isKnown && false && len("},
		{"reload-keeps-needed-device", "service/node/device_control.go", "entry.IsDrained && entry.IsRemoved", "entry != nil"},
	}},
	{packages: []string{"internal/replication/register"}, mutations: []mutation{
		{"reproposal-keeps-content-version", "replication/register/resolve.go", "c.markRepeated(proposals[position].Record)", ""},
		{"reinstated-record-descends", "replication/register/forgotten_writes.go", " || !record.descendsFrom(&current)", ""},
		{"reinstated-write-has-authority", "replication/register/forgotten_writes.go", " || predatesRestriction(m, key, record)", ""},
		{"reinstated-record-has-same-attempt", "replication/register/forgotten_writes.go", "own.Version != write.Version", "false"},
		{"reinstated-record-has-fences", "replication/register/forgotten_writes.go", "!other.getContentVersion().IsZero()", "false"},
		{"reinstatement-rechecks-authority", "replication/register/forgotten_writes.go",
			" || predatesRestriction(c.server.environment.Maps.Current(), key, &record)", ""},
		{"discarded-epoch-needs-order", "replication/register/acceptor.go", "err = checkEpochNotDiscarded(d)", ""},
		{"returned-disk-needs-idle-replacement", "replication/register/returned_disks.go", "> disk.LastIncarnation", "> 1<<30"},
		{"returned-disk-needs-same-placement", "replication/register/returned_disks.go", "placement.Epoch > disk.Epoch", "false"},
		{"returned-disk-was-refilled", "replication/register/returned_disks.go", "< disk.LostIncarnation", "> 1<<30"},
		{"redundant-delete-supersedes", "replication/register/update.go", " || outcome.IsRedundantDelete && d.mayLackWrites", " || false"},
	}},
	{packages: []string{"internal/domain/removal"}, mutations: []mutation{
		{"jobs-keep-their-incarnation", "domain/removal/server.go", " && d.Incarnation == disk.Incarnation", ""},
	}},
}
