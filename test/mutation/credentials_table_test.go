package mutation_test

var credentialGroups = []mutationGroup{
	{[]string{"internal/service/s3"}, []mutation{
		{"expired-key-is-refused", "service/s3", "checkCredential", "r.credential.HasExpired(r.request.startedAt)", "false"},
		{"suspension-is-checked-at-commit", "service/s3", "checkCredential", "r.isSuspended(m)", "r.isSuspended(r.catalog)"},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"credentials-need-gate", "cluster/catalog", "CheckCredentialsGate", "!version.Permits(rpc.GateCredentials)", "false"},
	}},
}
