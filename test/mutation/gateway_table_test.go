package mutation_test

var gatewayGroups = []mutationGroup{
	{[]string{"internal/service/s3"}, []mutation{
		{"null-marker-has-position", "domain/listing/pages.go", "cmp.Or(last.marker, last.FormatMarker())", "cmp.Or(last.VersionID)"},
		{"absent-null-marker-is-refused", "domain/object/page_markers.go",
			"len(v.Versions) == 0", "findVersionIndex(v.Versions, marker) < 0"},
		{"closed-upload-marker-has-position", "domain/listing/upload_markers.go",
			"marker > upperBound", "!slices.Contains(markers, marker)"},
		{"scan-ends-at-last-name", "domain/listing/client.go", "min(query.Prefix+endOfNames, endOfNames)", "query.Prefix + endOfNames"},
		{"xml-references-are-checked", "service/s3/xml_parser.go", "len(rest) > 0 && rest[0] != '<'", "false"},
		{"listing-reserves-memory", "service/s3/body.go", "reserveDocumentMemory(permit, estimateResponseMemory(0))", "nil"},
		{"deletion-result-reserves-memory", "service/s3/body.go", "+estimateResponseMemory(limit)", ""},
		{"unauthorized-document-is-not-read", "service/s3/authorizer.go", "!sharing.MayAllow(new(a.makeRequest(nil)))", "false"},
		{"expensive-match-is-admitted", "service/s3/matching_cost.go", "maxSharedMatchCost = 64 << 20", "maxSharedMatchCost = 64 << 40"},
		{"acl-is-checked-at-commit", "service/s3/write_constraints.go", "if w.setsACL {", "if false {"},
		{"upload-acl-is-checked", "service/s3/write_constraints.go", "len(attributes.ACL) == 0", "true"},
		{"quota-is-checked-at-commit", "service/s3/write_constraints.go", "w.quotas.checkQuotasUnder(m, w.size)", "nil"},
		{"catalog-answer-is-confirmed", "service/s3/call.go", "c.request.operation.isAnsweredFromCatalog()", "false"},
		{"purge-is-confirmed", "service/s3/auth.go", "bucket.State == catalog.BucketPurging", "false"},
		{"comparison-needs-read", "service/s3/condition_access.go", "action: action, bucket", "action: a.action, bucket"},
		{"comparison-is-reauthorized", "service/s3/condition_access.go", "a.comparisonReader = reader", ""},
		{"compared-access-is-unchanged", "service/s3/condition_access.go", "< rpc.ClusterVersion3", "<= rpc.ClusterVersion3"},
		{"dropped-bucket-is-deleted", "service/s3/dropped_buckets.go", "return &dropped", "return nil"},
		{"refusal-is-confirmed", "service/s3/catalog_confirmation.go", ", \"AccessControlListNotSupported\", \"AccessForbidden\"", ""},
		{"exceeded-quota-is-confirmed", "service/s3/catalog_confirmation.go", "quotas != nil &&", "false &&"},
		{"comparison-is-repeated", "service/s3/condition_access.go", "a.comparedETag == \"\"", "true"},
		{"denial-is-confirmed", "service/s3/catalog_confirmation.go", "bucket == nil || r.hadCatalogLease", "true"},
		{"denied-entry-is-confirmed", "service/s3/object_delete.go", "h.requester.confirmDenyingBucket()", "error(nil)"},
		{"write-cancels-deletion", "service/s3/target.go", "&& errors.Is(err, errBucketDeleting) {", "&& action == access.PutObject {"},
		{"creation-cancels-deletion", "service/s3/bucket.go", "h.requester.settleOwnDeletion(h.request.bucketName)", ""},
		{"documents-have-own-account", "service/s3/body.go", "permit.ReserveDocumentMemory(size)", "permit.ReserveMemory(size)"},
		{"absence-is-hidden-from-owner", "service/s3/authorizer.go", "sharing.Policy != nil && !a.mayListKey(&sharing.Rules)", "false"},
		{"presigned-payload-is-unsigned", "service/s3/condition_keys.go", "value = sigv4.UnsignedPayload", ""},
		{"form-expansion-is-bounded", "service/s3/form_filename.go", "totalSize > maxFormPrefixSize", "false"},
		{"connections-are-limited", "service/s3/http1/connection_limit.go", "s.MaxConnections == 0", "true"},
		{"unknown-usage-refuses-write", "service/s3/quota.go", "err = cmp.Or(err, estimate.fetchErr)", ""},
		{"append-only-key-keeps-parts", "domain/object/append_only.go", "found && authorizer.IsAppendOnly()", "found && authorizer == nil"},
		{"unsigned-account-for-each-owner", "service/s3/auth.go", "return admission.MakeUnsignedID(bucket.Tenant)", "return tenant"},
		{"copy-refuses-invalid-condition", "service/s3/uploader.go", "u.request.checkCopyConditions()", "nil"},
	}},
	{[]string{"internal/service/daemon"}, []mutation{
		{"down-device-may-hold-blob", "replication/register/lost_blobs.go", "device.IsRemoved && ", ""},
	}},
	{[]string{"internal/service/s3/sigv4"}, []mutation{
		{"many-headers-are-indexed", "service/s3/sigv4/header_index.go", "maxScannedHeaderCount = 32", "maxScannedHeaderCount = 1 << 20"},
	}},
	{[]string{"internal/service/s3/http1"}, []mutation{
		{"header-count-is-limited", "service/s3/http1/request.go", "len(fields) == maxFieldCount", "false"},
	}},
	{[]string{"internal/service/s3/access"}, []mutation{
		{"wildcards-do-not-backtrack", "service/s3/access/wildcard_set.go",
			"!strings.Contains(strings.TrimRight(pattern, \"*\"), \"*\")", "strings.Contains(pattern, \"\")"},
	}},
	{[]string{"internal/cluster/catalog"}, []mutation{
		{"owner-revision-is-checked", "cluster/catalog/route.go", "access.Tenant, bucket.Tenant", "access.Tenant"},
	}},
	{[]string{"internal/domain/listing"}, []mutation{
		{"version-expansion-is-bounded", "domain/listing/expansion.go", "rowCount > int64(page.freeCount)", "rowCount < 0"},
		{"empty-page-is-authorized", "domain/listing/pages.go", "Authorizer: query.Authorizer, Prefix:", "Prefix:"},
	}},
	{[]string{"internal/service/s3/admission"}, []mutation{
		{"unsigned-share-has-minimum", "service/s3/admission/controller.go", "fitsMinimumShare := ", "fitsMinimumShare := false && "},
		{"unsigned-sum-is-limited", "service/s3/admission/pool.go", "p.unsignedUsed += amount", ""},
		{"trickle-counts-as-stall", "service/s3/admission/memory.go", "p.client.progressBytes >= minProgressBytes", "true"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"machine-keeps-part", "domain/object/machine_uploads.go", "u.command.checkKeptPart(&u.input.Current)", "error(nil)"},
		{"edited-page-is-split", "domain/object/paging.go", "h.splitEditedPage(value, m.command.Edit)", "error(nil)"},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"uploads-must-fit-together", "replication/blob/announced_bytes.go", "other.tenant == added.tenant", "other.blob == added.blob"},
	}},
}
