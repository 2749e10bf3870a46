package mutation_test

var repeatedChangeGroups = []mutationGroup{
	{[]string{"internal/service/s3"}, []mutation{
		{"repeated-cancellation-awaits-quorums", "service/controller", "administer", "m.Revision, IsRestricting: true", "m.Revision"},
		{"repeated-deletion-awaits-quorums", "service/s3", "confirmDeletion", "latest == nil", "true"},
		{"session-subject-needs-web-identity", "service/s3", "findSession", "r.credential.WebIdentity == nil", "false"},
		{"denying-log-target-is-refused", "service/s3", "checkLogTarget", "h.checkLogTargetDenial(target, bucket)", "nil"},
		{"denial-ignores-catalog-lease", "service/s3", "confirmEntry", "bucket == nil", "bucket == nil || r.hadCatalogLease"},
		{"long-copy-keeps-named-source", "service/s3", "setSourceVersion", "c.areSent &&", "false &&"},
		{"long-copy-names-source", "service/s3", "runWithKeepAlive", "r.copyHeaders.addTo(r)", "_ = r"},
	}},
}

func init() { groups = append(groups, repeatedChangeGroups...) }
