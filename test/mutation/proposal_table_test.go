package mutation_test

var proposalGroups = []mutationGroup{
	{[]string{"internal/domain/object", "internal/replication/register", "internal/domain/removal"}, []mutation{
		{"internal-update-has-intent", "replication/register/intent.go", "m.ClusterVersion >= rpc.ClusterVersion3", "false"},
		{"read-resolves-intent", "replication/register/client_read.go", " || v.record.isIntent()", ""},
		{"coordinator-replaces-intent", "replication/register/resolve.go", " || v.record.isIntent()", ""},
		{"resolve-returns-no-intent", "replication/register/resolve.go", " || record.isIntent()", ""},
		{"voters-check-revision-of-removal", "replication/register/intent.go", "!slices.Contains(d.accesses, access)", "false"},
		{"voters-refuse-late-execution", "replication/register/intent.go", "age > writeTimeout.Milliseconds()", "false"},
		{"read-rule-5", "replication/register/settlement.go", "|| required <= a.settledRevision ||", "|| true ||"},
		{"read-rule-5-covers-all-tenants", "replication/register/settlement.go", "m.LatestTenantRevision()", "catalog.Revision(0)"},
		{"merge-covers-all-primaries", "replication/register/merge.go", "containsAllPrimaries(c.placement, members.Contains) && ", ""},
		{"obsolete-proposal-is-not-completed", "replication/register/stale_proposals.go", "isObsolete(c.obsoleteRanges, v.record.Version)", "false"},
		{"drop-needs-quorum", "replication/register/stale_proposals.go", "!c.placement.HasQuorum(below.Contains)", "len(below) == 0"},
		{"drop-awaits-silent-voters", "replication/register/stale_proposals.go", "policy >= dropAwaitsSilent", "false"},
		{"drop-ignores-lost-disk", "replication/register/stale_proposals.go", " || !status.IsIntact", ""},
		{"proposal-needs-readable-blob", "replication/register/stale_proposals.go", "if !hasBlobs ||", "if hasBlobs ||"},
		{"late-removal-restarts-retention", "replication/register/stale_proposals.go", "if !hasPeriods {", "if hasPeriods || true {"},
		{"restore-needs-seen-state", "domain/object/restore.go", "condition != (RestoreCondition{})", "false"},
		{"format-1-history-is-complete", "domain/object/trash_format1.go", "return isComplete && ", "return "},
		{"expiry-keeps-null-version", "domain/object/machine_versions.go", "keepsNullVersion := ", "keepsNullVersion := false && "},
		{"retry-stamps-tombstone", "replication/register/update.go", "if current.record == nil {", "if false {"},
		{"restore-deadline", "domain/object/machine_trash.go", "request.Deadline != 0", "false"},
	}},
}
