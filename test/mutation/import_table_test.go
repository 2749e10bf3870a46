package mutation_test

var importGroups = []mutationGroup{
	{[]string{"internal/domain/object"}, []mutation{
		{"import-skips-removed-version", "domain/object/machine", "CheckImport", "isRemoved || ", "isRemoved && false || "},
		{"import-skips-folded-removals", "domain/object/machine", "CheckImport", "|| modifiedAt <= mark.RemovedThrough", ""},
		{"folded-replica-is-a-conflict", "domain/object/machine", "CheckImport", "isFolded && ", "isFolded && false && "},
		{"import-skips-deleted-null-version", "domain/object/machine", "CheckImport", "modifiedAt <= mark.NullDeletedAt", "false"},
		{"import-keeps-client-null-version", "domain/object/machine", "CheckImport", "replaced == nil || ", "replaced != nil && "},
		{"import-keeps-newer-null-version", "domain/object/machine", "CheckImport", "replaced.ModifiedAt > modifiedAt", "false"},
		{"import-mark-keeps-record-live", "domain/object/machine", "EncodeState", " && v.ImportMark == nil", ""},
		{"open-import-keeps-its-marks", "domain/object/machine", "HasOnlyObsoleteMark", " && !bucket.Import.IsOpen()", ""},
		{"import-needs-current-run", "domain/object/machine", "admitImport", "!u.bucket.Import.PermitsRun(condition.Run)", "false"},
		{"verification-writes-nothing", "domain/object/machine", "admitImport", " || !u.bucket.Import.AcceptsWrites()", ""},
		{"import-needs-unchanged-key", "domain/object/machine", "admitImport", "condition.Sequence != mark.Sequence", "false"},
		{"import-needs-node", "domain/object/machine", "admitImport", "u.input.Caller != rpc.RoleNode", "false"},
		{"import-keeps-client-edit", "domain/object/machine", "checkImportedEdit", " || source.IsEdited", ""},
		{"import-suspends-lifecycle", "domain/object/machine", "HasLifecycle", " && !bucket.Import.SuspendsLifecycle()", ""},
		{"imported-selector-is-unique", "domain/object/machine", "MakeDescriptor", "uint32(version.ComputeSourceDigest())", "0"},
		{"import-verifies-md5", "domain/object", "putBlob", "!contents.IsETagOpaque", "false"},
		{"import-verifies-multipart-etag", "domain/object", "verifyParts", "!contents.IsETagOpaque", "false"},
		{"import-verifies-multipart-checksum", "domain/object", "verifyParts", "expected.Algorithm != checksum.None", "false"},
		{"import-keeps-legal-hold", "domain/object", "UpdateVersion", "attributes.Lock.LegalHold == LegalHoldUnset", "false"},
	}},
	{[]string{"test/simulation"}, []mutation{
		{"import-marker-waits-for-batch", "domain/importer", "recordReply", "first.isDone {", "first.isDone || len(d.spans) > 1 {"},
		{"import-is-supervised", "domain/importer", "Supervise", "len(buckets) == 0", "true"},
		{"import-outlasts-source-outage", "domain/importer", "isVersionFailure", "listErr == nil", "listErr == nil || true"},
		{"import-needs-gate", "service/controller/state", "changeImport", "!t.current.ClusterVersion.Permits(rpc.GateImport)", "false"},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"ended-import-never-reopens", "service/controller/state", "changeImport", "!existing.IsOpen() && ", "false && "},
		{"purge-ends-import", "service/controller/state", "setBucketState", "bucket.Import.IsOpen()", "false"},
		{"rotation-keeps-replaced-import", "service/controller/state", "adoptSealedImports", " && bucket.Import.Credential.ID == credential.ID", ""},
		{"daemon-gets-no-import-credential", "cluster/catalog", "omitImportCredentials", "bucket.Import.IsOpen()", "false"},
		{"revoked-key-stays-revoked", "service/controller/state", "addAccessKey", "t.persistent.RevokedKeys[accessKey.ID]", "false"},
	}},
	{[]string{"internal/service/s3source"}, []mutation{
		{"source-version-keeps-its-etag", "service/s3source", "getHeaders", "etag != version.ETag", "false"},
		{"link-lists-only-its-bucket", "service/s3source", "checkIdentity", "string(identity) != s.identity", "identity == nil"},
		{"source-range-is-checked", "service/s3source", "getRange", "actual != expectedRange", "false"},
	}},
}
