package mutation_test

var rateLimitGroups = []mutationGroup{
	{[]string{"internal/cluster/ratelimit"}, []mutation{
		{"rate-limit-is-shared", "cluster/ratelimit", "selectNode", "score >= highestScore", "score < highestScore"},
		{"rate-limit-leaves-silent-node", "cluster/ratelimit", "selectNode", "!l.environment.Transport.IsSuspected(peer)", "true"},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"rate-limit-needs-gate", "service/controller/state", "validateQuota", "quota.LimitsRate()", "false"},
	}},
}

func init() { groups = append(groups, rateLimitGroups...) }
