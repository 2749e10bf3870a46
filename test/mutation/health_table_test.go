package mutation_test

var healthGroups = []mutationGroup{
	{[]string{"internal/service/controller/state"}, []mutation{
		{"survey-names-losses", "cluster/controlapi/survey_messages.go", " && s.LossSum == ComputeLossSum(m, placement)", ""},
		{"survey-names-epoch", "cluster/controlapi/survey_messages.go", "s.Epoch == placement.Epoch && ", "s.Epoch != 0 && "},
		{"survey-by-primary", "service/controller/state/surveys.go", "if isPrimary && ", "if (isPrimary || true) && "},
		{"survey-after-request", "service/controller/state/surveys.go", "reported.Sequence != survey.Sequence && ", "false && "},
		{"commit-needs-evidence", "service/controller/state/surveys.go", "(survey.IsOfNextList || hasSamePrimaries)", "(true || hasSamePrimaries)"},
		{"refutation-outlasts-move", "service/controller/state/surveys.go", "isOfNextList && isRefuted", "false && isRefuted"},
		{"abort-ends-evidence", "service/controller/state/surveys.go", "slices.Equal(placement.Current, former.Next) && ", ""},
	}},
	{[]string{"internal/service/daemon"}, []mutation{
		{"survey-waits-for-scan", "service/daemon/repair_surveys.go", ` && progress.Cursor == ""`, ""},
		{"foreign-count-needs-survey", "service/daemon/repair_surveys.go", " || hasForeignCounts", " || false && hasForeignCounts"},
		{"survey-ignores-earlier-page", "service/daemon/repair_backlog.go", "if entry.isRestarted {", "if false {"},
		{"findings-of-substitute-stay", "service/daemon/repair_backlog.go", "isForeign && loaded.isUnfinished()", "isForeign && false"},
		{"inspection-after-event", "domain/repair/recent_writes.go", "revision = 0", "revision += 0"},
		{"receipts-show-every-copy", "replication/register/confirmations.go", "if !showsEveryCopy(m, placement, receipts) {", "if receipts == nil {"},
		{"inline-blob-on-every-primary", "replication/register/confirmations.go", "return !hasVoted(device)", "return false"},
		{"confirmation-covers-previous", "replication/register/confirmations.go", "!c.isConfirmedLocked(evidence.previous)", "false"},
		{"confirmation-has-generation", "replication/register/confirmations.go", "if generation != c.confirmations.generation {", "if generation == 0 {"},
		{"generation-voids-confirmations", "replication/register/confirmations.go", "= generation, nil", "= generation, known.sequences"},
		{"seal-checks-generation", "replication/register/confirmations.go", " || generation < ComputeGeneration(d.m, d.placement)", ""},
		{"seal-knows-revision-of-survey", "replication/register/confirmations.go", "d.m.Revision < d.scanRevision || ", ""},
		{"skip-stops-at-unconfirmed", "service/daemon/repair_changes.go", " && !state.cursor.Less(confirmed.After)", ""},
		{"counts-precede-checkpoint", "service/daemon/repair_changes.go", "saveBeforeCheckpoint(partition)", "save()"},
		{"stop-awaits-misplaced-objects", "domain/repair/backlog.go", "entry.Incomplete.Misplaced > 0 &&", "false &&"},
		{"move-evidence-is-complete", "domain/repair/moves.go", "if !state.hasIncompleteObjects {", "if true {"},
		{"lost-blob-excuses-only-itself", "domain/repair/moves.go", "return !isLost[id]", "return false"},
	}},
	{[]string{"internal/domain/repair"}, []mutation{
		{"saves-are-ordered", "domain/repair/progress_store.go", "sequence <= p.sequences[entry.Partition.Policy()]", "false"},
	}},
	{[]string{"internal/service/admin"}, []mutation{
		{"out-is-not-drained", "service/admin/progress.go", " && (device.IsRemoved || device.Weight == 0):", ":"},
		{"status-needs-new-heartbeat", "service/admin/redundancy.go", "node.HeartbeatAge >= maxAge", "false"},
		{"progress-needs-sound-state", "service/admin/progress.go", "if status.IsHalted() {", "if false {"},
		{"stop-counts-new-failure", "service/admin/can_stop.go", "device.IsOffline && ", "false && "},
		{"stop-needs-survey", "service/admin/can_stop.go", "survey.IsCurrent(j.m, placement) && ", ""},
		{"report-drops-unsaved-rows", "service/admin/verify_files.go", "f.report.Truncate(state.ReportSize)", "nil"},
		{"report-needs-all-partitions", "service/admin/verify_files.go", "if len(state.Cursors) > 0 {", "if false {"},
	}},
}
