package mutation_test

var confirmationGroups = []mutationGroup{
	{[]string{"internal/replication/register/rules", "internal/replication/register"}, []mutation{
		{"accept-confirms-only-with-barrier", "replication/register/rules", "NeedsConfirmation", "!evidence.HasBarrier || ", ""},
		{"accept-confirms-only-with-revision", "replication/register/rules", "NeedsConfirmation",
			" || evidence.Revision < evidence.PromisedRevision", ""},
		{"accept-confirms-only-with-lease", "replication/register", "needsConfirmation", "maps.HoldsCatalogLease() && ", ""},
		{"promise-reports-revision", "replication/register", "handlePrepare", "s.environment.Maps.Current().Revision", "0"},
		{"unchanged-record-is-confirmed", "replication/register", "needsConfirmation", "!d.isRequired || ", ""},
		{"internal-update-is-confirmed", "replication/register", "needsConfirmation", "d.record.Stage == StageExecution || ", ""},
		{"write-confirms-access", "replication/register", "applyUpdates", "current, d.accesses)", "current, nil)"},
		{"write-outvotes-older-record", "replication/register", "applyUpdates", "new(current.markers.CompleteThrough)", "nil"},
		{"confirmation-outvotes-older-record", "replication/register", "applyUpdates", "case restored != nil:", "case restored != nil && false:"},
		{"intent-outvotes-older-record", "replication/register", "loadWithIntent", "c.loadForUpdate(key)", "c.loadChosen([]change{{Key: key}})"},
		{"refutation-ends-round", "replication/register", "checkPredecessorLocked", "rpc.CodeNotLeader", "rpc.CodeConflict"},
		{"refuted-proposal-is-dropped", "replication/register", "selectDropPolicy",
			" || slices.Contains(c.refutedVersions, v.record.Version)", ""},
		{"reclaimed-tombstone-is-no-refutation", "replication/register/rules", "IsOutdated", " && other.IsTombstone", " && false"},
		{"void-record-is-no-refutation", "replication/register/rules", "IsOutdated", " && !other.CompleteThrough.Less(local.CompleteThrough)", ""},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"overtaken-write-is-deferred", "replication/register", "evaluateBatch", "c.deferUpdate(update)", "false"},
		{"deferred-write-needs-overwrite", "replication/register", "evaluateAfterDeferred", "!update.isOverwrite() || ", ""},
		{"deferred-write-needs-prompt-overwrite", "replication/register", "evaluateAfterDeferred",
			"c.isOvertaken(d.record.History, update) || ", ""},
		{"deferred-write-needs-applied-overwrite", "replication/register", "evaluateAfterDeferred",
			" && trial.record.History.FindWrite(update.ID) != nil", ""},
		{"conditional-put-is-no-overwrite", "domain/object", "isOverwrite", "put.Conditions == WriteConditions{} && ", ""},
		{"busy-key-has-no-reservation", "domain/object", "ReserveVersionID", "if isBusy {", "if isBusy && false {"},
	}},
}
