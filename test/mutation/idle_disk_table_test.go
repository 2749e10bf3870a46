package mutation_test

var idleDiskGroups = []mutationGroup{
	{[]string{"internal/service/node"}, []mutation{
		{"heartbeat-samples-idle-disk", "service/node", "makeHeartbeat", "storage.MeasureStatus(disk.Store)", "disk.Store.Status()"},
	}},
}

func init() { groups = append(groups, idleDiskGroups...) }
