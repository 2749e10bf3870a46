package blob

import "ringstore/internal/storage"

// VerifyRecoveredCopy is storage.RecoveryOptions.VerifyBlob. It checks the header, every block and the digest from the upload.
// The copy becomes live, because the index of the trash is lost. The sweep then collects it again if no record needs it.
func VerifyRecoveredCopy(put *storage.Operation) bool {
	if len(put.Key) < partitionPrefixSize+copyIDSize {
		return false
	}
	header, err := decodeHeader(put.Key, put.Value)
	policy := parseStorageKey(put.Key).Partition.Policy()
	if err != nil || header.validate(policy) != nil {
		return false
	}
	stored := put.Blob.Data
	if header.hasPlainCopy(policy, len(stored)) {
		// Each read verifies the plain copy.
		stored, _ = splitPlainCopy(policy, &header, stored)
	}
	if verifyCopy(policy, &header, stored) != nil {
		return false
	}
	header.TrashedAt = 0
	put.Value, put.Blob.Stamp = EncodeHeader(put.Key, &header), uint64(header.Origin.CreatedAt)
	describeRun(put, &header, int(header.ExtentSize) < header.Format.scaleSize(getMaxExtentSize(policy)))
	return true
}
