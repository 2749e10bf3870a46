package mutation_test

var keyringGroups = []mutationGroup{
	{[]string{"internal/cluster/keyring"}, []mutation{
		{"master-key-covers-own-tree", "cluster/keyring", "coversKey", "id.Fingerprint() == p.ID.Fingerprint() && ", ""},
		{"master-key-covers-no-later-one", "cluster/keyring", "coversKey", " && id.Generation() <= p.ID.Generation()", ""},
		{"key-file-names-cluster", "cluster/keyring", "decodeBlock", "found != clusterID", "false"},
		{"key-file-has-checksum", "cluster/keyring", "decodeBlock", "if !bytes.HasSuffix(", "if false && !bytes.HasSuffix("},
		{"recovery-key-is-never-replaced", "cluster/keyring", "CreateRecoveryKey", "err == nil", "err == nil && false"},
		{"held-key-prevents-plaintext", "cluster/keyring", "GetCurrentKey", "c.contents.Load().master.ID()", "0"},
		{"revoked-peer-gets-no-key", "cluster/keyring", "AnswerFetch", "m.IsRevoked(caller)", "false"},
		{"stale-catalog-supplies-no-key", "cluster/keyring", "AnswerFetch", "key.ID() > m.MasterKey", "false"},
	}},
	{[]string{"internal/service/controller/state"}, []mutation{
		{"rotation-needs-gate", "service/controller/state", "rotateMasterKey", "t.current.CheckEncryptionGate()", "error(nil)"},
		{"rotation-never-goes-back", "service/controller/state", "rotateMasterKey", "rotation.MasterKey < t.current.MasterKey", "false"},
		{"enabling-restricts-tenants", "service/controller/state", "rotateMasterKey", "t.current.MasterKey == 0", "false"},
		{"restore-is-sealed", "service/controller/state", "SealRestore", "rotation == nil", "true"},
	}},
	{[]string{"test/cluster"}, []mutation{
		{"stale-gateway-commits-no-plaintext", "service/s3", "checkCatalog", "m.MasterKey != 0", "false"},
		{"start-raises-master-key-id", "service/controller", "startDevices", "catalog.MasterKeyID(request.MasterKey)", "catalog.MasterKeyID(0)"},
	}},
}
