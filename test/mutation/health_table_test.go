package mutation_test

var healthGroups = []mutationGroup{
	{[]string{"internal/controller/state"}, []mutation{
		{"survey-names-losses", "control/survey_messages.go", " && s.LossSum == ComputeLossSum(m, placement)", ""},
		{"survey-names-epoch", "control/survey_messages.go", "s.Epoch == placement.Epoch && ", "s.Epoch != 0 && "},
		{"survey-by-primary", "controller/state/surveys.go", "if isPrimary && ", "if (isPrimary || true) && "},
		{"survey-after-request", "controller/state/surveys.go", "reported.Sequence != survey.Sequence && ", "false && "},
		{"commit-needs-evidence", "controller/state/surveys.go", "(survey.IsOfNextList || hasSamePrimaries)", "(true || hasSamePrimaries)"},
		{"abort-ends-evidence", "controller/state/surveys.go", "slices.Equal(placement.Current, former.Next) && ", ""},
	}},
	{[]string{"internal/daemon"}, []mutation{
		{"survey-waits-for-scan", "daemon/repair_surveys.go", ` && progress.Cursor == ""`, ""},
		{"foreign-count-needs-survey", "daemon/repair_surveys.go", " || hasForeignCounts", " || false && hasForeignCounts"},
		{"survey-ignores-earlier-page", "daemon/repair_backlog.go", "if entry.isRestarted {", "if false {"},
		{"findings-of-substitute-stay", "daemon/repair_backlog.go", "isForeign && loaded.isUnfinished()", "isForeign && false"},
		{"inspection-after-event", "daemon/repair_changes.go", "return found && differsFrom", "return found && false && differsFrom"},
		{"move-evidence-is-complete", "redundancy/moves.go", "if !state.hasIncompleteObjects {", "if true {"},
		{"lost-blob-excuses-only-itself", "redundancy/moves.go", "return !isLost[id]", "return false"},
	}},
	{[]string{"internal/admin"}, []mutation{
		{"status-needs-new-heartbeat", "admin/redundancy.go", "node.HeartbeatAge >= maxAge", "false"},
		{"stop-needs-survey", "admin/can_stop.go", "survey.IsCurrent(j.m, placement) && ", ""},
	}},
}
