package mutation_test

// encryptionGroups holds the rules that keep plaintext off the disks, and a wrong key from returning bytes.
var encryptionGroups = []mutationGroup{
	{[]string{"internal/cluster/vault", "internal/service/s3"}, []mutation{
		{"service-key-is-verified", "domain/object", "sendCommand", "h.verifyServiceKey(m)", "error(nil)"},
		{"service-key-verification-is-new", "cluster/vault", "VerifyKey", "t.waiters.requests.Forget(name)", ""},
		{"service-key-is-evicted", "cluster/vault", "VerifyKey", "t.keys.Remove(formatCacheKey(serviceKey, \"\"))", ""},
		{"service-key-wait-holds-no-slots", "domain/object", "callKeyService", "isSuspendable && ", "!isSuspendable && request != nil && "},
		{"service-key-waiters-are-bounded", "cluster/vault", "waitForRequest", " && s.isSilent.Load()", " && false"},
	}},
	{[]string{"internal/base/encryption"}, []mutation{
		{"chunk-nonce-has-index", "base/encryption", "encodePosition", "uint64(index)", "0"},
		{"chunk-nonce-marks-end", "base/encryption", "encodePosition", "if isLast {", "if false {"},
		{"data-key-is-random", "base/encryption", "generateKeyMaterial", "rand.Read(material.Key[:])", ""},
		{"envelope-is-authenticated", "base/encryption", "unwrapKey", "return nil, ErrWrongKey", "return opened, nil"},
	}},
	{[]string{"internal/replication/blob"}, []mutation{
		{"other-format-is-no-corruption", "replication/blob", "verifyRange", "rpc.CodeInvalid", "rpc.CodeCorrupt"},
		{"probed-copy-has-one-block", "replication/blob", "readOneBlockCopy", ".blockCount() > 1", ".blockCount() > 2"},
	}},
	{[]string{"internal/domain/object"}, []mutation{
		{"part-has-own-salt", "domain/object", "putPart", "encryption.GenerateSalt()", "encryption.GenerateSalt()[:0]"},
		{"key-failure-stores-no-plaintext", "domain/object", "generateDataKey", "!errors.Is(err, encryption.ErrNoKeys)", "errors.Is(err, nil)"},
		{"required-encryption-needs-keys", "domain/object", "generateDataKey", "case request.IsRequired:", "case false:"},
		{"read-needs-customer-key", "domain/object", "openCustomerEnvelope", "case needsKey && !hasKey:", "case false:"},
		{"checksum-needs-customer-key", "domain/object", "checkUploadKey", "declared == checksum.None", "true"},
		{"customer-etag-is-masked", "domain/object", "setDigests", "h.encryption.CustomerKey != nil", "false"},
	}},
	{[]string{"internal/service/s3"}, []mutation{
		{"customer-key-needs-tls", "service/s3", "parseCustomerKey", "!r.exchange.IsSecure", "false"},
		{"bucket-default-requires-encryption", "service/s3", "SelectDefaultEncryption", "IsRequired: document != nil", "IsRequired: false"},
	}},
}
