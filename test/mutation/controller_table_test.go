package mutation_test

var controllerGroups = []mutationGroup{
	{[]string{"internal/controller/state"}, []mutation{
		{"permit-epoch", "controller/state/permits.go", "request.Epoch != s.current.Epoch", "false"},
		{"permit-lease", "controller/state/permits.go", "s.CheckLease(request.Lease)", "error(nil)"},
		{"permit-not-paused", "controller/state/permits.go", "s.current.AreRemovalsPaused", "false"},
		{"permit-revision", "controller/state/permits.go", "removal.Revision < bucket.Revision", "false"},
		{"permit-purge-is-due", "controller/state/permits.go", "!s.isPurgeDue(bucket)", "false"},
		{"permit-breaker", "controller/state/permits.go", "t.chargeBreakers(request.Removals)", "nil"},
		{"breaker-latches", "controller/state/breaker.go", "b.IsTripped || ", ""},
		{"issued-incarnation", "controller/state/devices.go", "max(device.Incarnation, found.Incarnation,", "max(found.Incarnation,"},
		{"old-disk-is-detected", "controller/state/devices.go", "found.Compare(recorded) < 0", "false"},
		{"loss-until-confirmed", "controller/state/devices.go", "device.LostIncarnation > recorded.Incarnation", "false"},
		{"drain-report-epoch", "controller/state/reports.go", "report.Epoch < t.ledger.UnlistedEpochs[device.ID]", "false"},
		{"purge-report-revision", "controller/state/purge.go", "bucket.Revision != report.Revision", "false"},
	}},
	{[]string{"internal/controller/monitor"}, []mutation{
		{"report-epoch", "controller/state/reports.go", "placement.Epoch == reported.Epoch", "true"},
		{"report-epoch-at-commit", "controller/monitor/monitor.go", "placement.Epoch != epoch", "placement.Epoch < epoch"},
		{"permits-of-earlier-leader", "controller/monitor/permits.go", " && !now.Before(p.inheritedLapseAt)", ""},
		{"permits-stop", "controller/monitor/permits.go", "p.stopCount > 0", "false"},
		{"cluster-time-limit", "controller/monitor/tick.go", "min(timeLimit, ", "min("},
		{"catalog-lease-from-confirmed-term", "controller/monitor/monitor.go", "m.confirmedAt.Add(", "now.Add("},
		{"catalog-lease-outlasts-commit", "controller/monitor/propagation.go", "now.Sub(committedAt) >= catalogLeaseLapseDuration", "true"},
		{"move-out-by-monotonic-clock", "controller/state/tick.go", " || slices.Contains(tick.OverdueDevices, device.ID)", ""},
	}},
	{[]string{"internal/controller"}, []mutation{
		{"epoch-awaits-permits", "controller/rebalancer.go", "l.proposeWithoutPermits(", "l.propose("},
		{"restriction-awaits-quorums", "controller/handlers_admin.go", "result.IsRestricting &&", "false &&"},
		{"sync-raft-log", "controller/raft_store.go", "Path: path,", "Path: path, NoSync: true,"},
		{"restriction-awaits-catalog-leases", "controller/handlers_admin.go", "l.monitor.HaveCatalogLeasesLapsed(", "true || l.monitor.HaveCatalogLeasesLapsed("},
	}},
	{[]string{"internal/control"}, []mutation{
		{"sync-catalog-file", "control/catalog_file.go", "syncFile(f.file)", "nil"},
		{"sync-catalog-directory", "control/catalog_file.go", "syncFile(directory)", "nil"},
		{"catalog-persists-before-use", "control/follower.go", "f.file.save(m, deltas); err != nil", "f.file.save(m, deltas); false"},
		{"catalog-lease-revision", "control/catalog_lease.go", "grant.revision <= known && ", ""},
		{"catalog-lease-expiry", "control/catalog_lease.go", " && now.Before(grant.expiresAt)", ""},
	}},
	{[]string{"internal/pki"}, []mutation{
		{"sync-secret-file", "pki/file.go", "syncFile(file)", "nil"},
		{"sync-secret-directory", "pki/file.go", "syncFile(directory)", "nil"},
	}},
}
