package mutation_test

var handoverGroups = []mutationGroup{
	{[]string{"internal/domain/listing"}, []mutation{
		{"page-waits-after-outage", "replication/register", "prepareBallot", "participants != nil", "false"},
		{"activation-reports-outage", "replication/register", "activate", "request.OutageAge", "0"},
		{"promise-reports-outage", "replication/register", "prepareBallot", "promise.Reply.OutageAge", "0"},
		{"outage-barrier-needs-flush", "replication/register", "handlePollNodeFeeds", "!d.flushedAt.Before(since)", "!since.IsZero()"},
		{"exit-needs-own-refusal", "domain/listing", "requestHandover", "rpc.IsConnectionRefused(err)", "true"},
		{"exit-needs-relayed-refusal", "domain/listing", "requestHandover", "rpc.GetCode(err) == rpc.CodeNotFound", "err != nil"},
		{"exit-needs-every-relay", "domain/listing", "relayHandover", "rpc.GetCode(err) != rpc.CodeNotFound", "true"},
	}},
}

func init() { groups = append(groups, handoverGroups...) }
