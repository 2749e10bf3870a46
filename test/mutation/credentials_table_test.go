package mutation_test

var credentialGroups = []mutationGroup{
	{[]string{"internal/service/s3"}, []mutation{
		{"expired-key-is-refused", "service/s3", "checkCredential", "r.credential.HasExpired(r.request.startedAt)", "false"},
		{"suspension-is-checked-at-commit", "service/s3", "checkCredential", "r.isSuspended(m)", "r.isSuspended(r.catalog)"},
		{"session-expires", "service/s3", "findSession", "!r.request.startedAt.Before(found.expiresAt)", "false"},
		{"session-policy-limits-buckets", "service/s3", "evaluateRules", "!r.sessionPolicy.Allows(request)", "false"},
		{"session-policy-limits-tenant-actions", "service/s3", "authorizeTenantAction", "!r.isTenantActionInSession(action)", "false"},
		{"session-is-no-root-key", "service/s3", "isRootKey", " && r.session == nil", ""},
		{"session-obtains-no-role", "service/s3", "authorizeRole", "r.authorizeSession(parameters)", "error(nil)"},
		{"web-identity-needs-subject", "service/s3", "verifyWebIdentity", "!access.MatchWildcard(trusted.Subject, subject)", "access.Anonymous != 0"},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"credentials-need-gate", "cluster/catalog", "CheckCredentialsGate", "!version.Permits(rpc.GateCredentials)", "false"},
		{"tenant-key-stays-revoked", "service/controller/state", "addAccessKey", "t.current.IsTenantKeyID(accessKey.ID)", "false"},
		{"revoked-tenant-key-is-not-stored", "service/controller/state", "revokeAccessKey", "!isTenantKey", "true"},
		{"tenant-key-change-needs-root-key", "service/controller/state", "changeTenantKey", " || !root.IsRoot", ""},
	}},
}
