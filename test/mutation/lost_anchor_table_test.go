package mutation_test

var lostAnchorGroups = []mutationGroup{
	{[]string{"internal/service/daemon"}, []mutation{
		{"owner-listing-counts-down-devices", "replication/blob", "ListOwners", "len(placement.Devices()) - len(devices) + ", ""},
	}},
}

func init() { groups = append(groups, lostAnchorGroups...) }
