package mutation_test

var partitionQueueGroups = []mutationGroup{
	{[]string{"internal/domain/repair"}, []mutation{
		{"slow-steps-stay-within-pace", "domain/repair", "mayStart", "q.runningCount.Load() == 0", "true"},
		{"stalled-partition-blocks-no-other", "domain/repair", "mayStart", ">= int64(stallTimeout)", ">= math.MaxInt64"},
	}},
}

func init() { groups = append(groups, partitionQueueGroups...) }
