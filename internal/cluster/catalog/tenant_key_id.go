package catalog

import (
	"crypto/sha256"
	"encoding/base32"
)

// tenantKeyChecksumLength is the number of base32 characters at the end of a result of MakeTenantKeyID that depend on the cluster.
const tenantKeyChecksumLength = 6

// MakeTenantKeyID replaces the end of randomID by a checksum, for an access key that a root key creates. No administrator may choose
// such an ID, so the controllers need not store it after its revocation.
func (m *Map) MakeTenantKeyID(randomID string) string {
	prefix := randomID[:max(len(randomID)-tenantKeyChecksumLength, 0)]
	digest := sha256.Sum256([]byte(m.ClusterID + "/" + prefix))
	return prefix + base32.StdEncoding.EncodeToString(digest[:])[:tenantKeyChecksumLength]
}

// IsTenantKeyID reports whether id is a result of MakeTenantKeyID in this cluster.
func (m *Map) IsTenantKeyID(id string) bool {
	return id == m.MakeTenantKeyID(id)
}
