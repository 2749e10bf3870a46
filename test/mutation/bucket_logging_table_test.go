package mutation_test

var bucketLoggingGroups = []mutationGroup{
	{[]string{"internal/service/s3"}, []mutation{
		{"log-target-has-same-tenant", "service/s3", "findLogTarget", "bucket.Tenant != owner", "false"},
		{"log-needs-permission", "service/s3", "checkDelivery", "!sharing.Allows(", "false && !sharing.Allows("},
		{"log-requester-is-authenticated", "service/s3", "formatIdentity", "!r.isAuthenticated", "r.credential == nil || r.credential == anonymousCredential"},
		{"outdated-gateway-holds-lines", "service/s3", "findBucketLog", "c.requester.hadCatalogLease", "true"},
		{"log-replication-is-passive", "service/s3", "mayReplicateLog", "c.hasOnlyLogChanges || ", ""},
		{"log-omits-query-in-bucket-name", "service/s3/accesslog", "RedactBucketName", "RedactValue(RedactURL(name))", "RedactURL(name)"},
		{"log-service-excludes-clients", "service/s3/access", "coversRequester", "return request.IsLogDelivery", "return true"},
	}},
	{[]string{"internal/service/s3/accesslog"}, []mutation{
		{"log-omits-signature", "service/s3/accesslog", "formatRequestLine", "redactQuery(e.RawQuery)", "e.RawQuery"},
		{"log-omits-query-of-referer", "service/s3/accesslog", "appendRequestFields", "redactReferer(e.Referer)", "e.Referer"},
		{"log-backlog-is-bounded", "service/s3/accesslog", "queueLine", "d.pendingBytes+addedBytes > maxTotalBytes", "false"},
		{"log-omits-url-in-key", "service/s3/accesslog", "RedactSecretURL", "RedactValue(RedactURL(name))", "name"},
		{"held-line-needs-confirmation", "service/s3/accesslog", "resolveSources", "destination != nil || isConfirmed", "true || isConfirmed"},
		{"held-lines-are-bounded", "service/s3/accesslog", "Hold", "h.heldBytes+line.computeSize() > maxHeldBytes", "false"},
	}},
}

func init() { groups = append(groups, bucketLoggingGroups...) }
