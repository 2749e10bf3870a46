package object

import (
	"ringstore/internal/base/encryption"
	"ringstore/internal/domain/object/machine"
)

// checkEncryption refuses to store a version with weaker encryption than required.
func (k *KeyImport) checkEncryption(required encryption.Mode) error {
	switch {
	case k.request.encryption.KeyName != "":
	case required == encryption.ModeService:
		return machine.NewError(CodeInvalidRequest,
			"the version has SSE-KMS: give the bucket a default KMS key, or run `import` or `replication link` with --allow-weaker-encryption")
	case required != encryption.ModeNone && !k.hasMasterKey:
		return machine.NewError(CodeInvalidRequest,
			"the version is encrypted: run `ringstore encryption enable`, or run `import` or `replication link` with --allow-weaker-encryption")
	}
	return nil
}

// hasCurrentEncryption reports whether upload, which an earlier attempt has created, is encrypted like a new one.
func (k *KeyImport) hasCurrentEncryption(upload *machine.OpenUpload) bool {
	described := upload.Attributes.Envelope.Describe()
	return described.KeyName == k.request.encryption.KeyName && (described.Mode != encryption.ModeNone || !k.hasMasterKey)
}
