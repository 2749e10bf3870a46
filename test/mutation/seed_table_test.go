package mutation_test

var seedGroups = []mutationGroup{
	{[]string{"internal/storage"}, []mutation{
		{"create-keeps-formatted-directory", "storage", "Create", "case isFormatted:", "case isFormatted && false:"},
		{"load-refuses-other-operations", "storage", "addBatch", "operation.Kind != OperationSet && !isInlinePut", "false"},
	}},
	{[]string{"test/cluster"}, []mutation{
		{"seed-refuses-started-cluster", "tools/seed", "fetchUnstartedMap", "device.Incarnation != 0", "false"},
		{"seed-needs-empty-marker", "tools/seed", "resolveDevices", "!options.AllowEmpty &&", "false &&"},
		{"seed-is-below-all-ballots", "replication/register", "InitialCheckpoint", "Ballot{Counter: 1}", "Ballot{Epoch: 1, Counter: 1000}"},
	}},
}

func init() { groups = append(groups, seedGroups...) }
