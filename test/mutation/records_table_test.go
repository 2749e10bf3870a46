package mutation_test

var recordGroups = []mutationGroup{
	{[]string{"internal/service/controller/state"}, []mutation{
		{"traffic-report-counts-once", "service/controller/state", "recordTraffic", "ledger.mayContain(report)", "false"},
		{"forgotten-reporter-counts-once", "service/controller/state", "mayContain", "l.SequenceFloor", "0"},
	}},
	{[]string{"internal/domain/removal"}, []mutation{
		{"log-transfer-awaits-outcome", "domain/removal", "readBatch", "entry.Time > intentCutoff", "entry.Time > intentCutoff && false"},
		{"log-query-passes-adopted-slots", "domain/removal", "searchLog", "!hasBound && entry.Origin == 0", "!hasBound"},
	}},
	{[]string{"internal/cluster/controlapi"}, []mutation{
		{"import-delta-omits-secret", "cluster/catalog", "HasSecrets", "bucket.Import.IsOpen()", "false"},
	}},
}

func init() { groups = append(groups, recordGroups...) }
