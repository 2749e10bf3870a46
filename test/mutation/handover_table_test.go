package mutation_test

var handoverGroups = []mutationGroup{
	{[]string{"internal/domain/listing"}, []mutation{
		{"exit-needs-own-refusal", "domain/listing", "requestHandover", "rpc.IsConnectionRefused(err)", "true"},
		{"exit-needs-relayed-refusal", "domain/listing", "requestHandover", "rpc.GetCode(err) == rpc.CodeNotFound", "err != nil"},
		{"exit-needs-every-relay", "domain/listing", "relayHandover", "rpc.GetCode(err) != rpc.CodeNotFound", "true"},
	}},
}

func init() { groups = append(groups, handoverGroups...) }
