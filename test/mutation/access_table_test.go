package mutation_test

var accessGroups = []mutationGroup{
	{[]string{"internal/controller/state"}, []mutation{
		{"bucket-change-checks-keys", "controller/state/buckets.go", "change.Access.Revision < tenant.Revision", "false"},
		{"key-scope-is-consistent", "controller/state/tenants.go", "accessKey.CheckScope()", "error(nil)"},
	}},
	{[]string{"internal/s3"}, []mutation{
		{"bucket-change-is-reauthorized", "s3/bucket.go", "err := c.authorizeChange()", "err := error(nil)"},
		{"bucket-change-names-tenant", "s3/bucket.go", "catalog.Access{Tenant: c.tenant(), ", "catalog.Access{"},
		{"xml-refuses-stray-text", "s3/xml_parser.go", `len(bytes.Trim(token, " \t\r\n")) > 0`, "false"},
		{"xml-refuses-missing-element", "s3/xml_parser.go", "counts[index] < s.members[index].minCount", "false"},
		{"xml-bounds-tokens", "s3/xml_parser.go", "len(s.document)-s.Len() > s.limit", "false"},
		{"rule-needs-filter", "s3/lifecycle.go", `(entry.findChild("Filter") == nil) == (entry.findChild("Prefix") == nil)`, "false"},
		{"chunks-need-streaming-mode", "s3/body.go", "if declaresChunkedEncoding(c.request.Headers)", "if false"},
		{"retention-document-is-authorized", "s3/lock.go", "c.requestLock.Retention = retention", ""},
		{"ignored-fields-are-removed", "s3/request_filter.go", "if isKept {", "if isKept || true {"},
		{"write-refuses-unknown-subresource", "s3/request_filter.go", `parameter.Value == "" &&`, "false &&"},
		{"write-refuses-other-conditions", "s3/request_filter.go", "o.isWrite() && slices", "false && slices"},
		{"if-none-match-is-wildcard", "s3/values.go", `conditions.IfNoneMatch != "*"`, "false"},
		{"append-only-adds-condition", "s3/values.go", `conditions.IfNoneMatch = "*"`, ""},
		{"append-only-needs-versioning", "s3/authorizer.go", "configuration.Versioning == object.VersioningSuspended", "configuration == nil"},
		{"key-scope-is-checked", "s3/authorizer.go", "!operation.IsInScope(c.credential)", "false"},
		{"copied-tags-are-authorized", "s3/authorizer.go", "case len(a.call.requestTags) == 0:", "case true:"},
		{"only-root-key-is-exempt", "s3/access/access.go", "isOwner && request.IsRootKey &&", "isOwner &&"},
		{"denied-key-keeps-policy", "s3/access/access.go", "r.Policy.restrictsRequester(request)", "false"},
		{"old-policy-fails-closed", "s3/sharing.go", "policy.MakeFailClosed()", "policy"},
	}},
}
