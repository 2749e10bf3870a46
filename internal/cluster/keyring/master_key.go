package keyring

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"ringstore/internal/base/encryption"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

const masterKeyBlockType = "RINGSTORE MASTER KEY"

// MasterKey derives the keys of all generations so far. It is immutable, and its zero value derives none.
type MasterKey struct {
	// prefixes has one element for each RecoveryKey that the cluster has had, in order of ID.
	prefixes []treePrefix
}

// String keeps the key out of logs and error messages.
func (k MasterKey) String() string { return k.ID().String() }

// ID returns the latest generation, or 0 for the zero value.
func (k MasterKey) ID() catalog.MasterKeyID {
	if len(k.prefixes) == 0 {
		return 0
	}
	return k.prefixes[len(k.prefixes)-1].ID
}

// ListIDs returns the latest catalog.MasterKeyID of each recovery key that k derives from.
func (k MasterKey) ListIDs() (ids []uint64) {
	for _, prefix := range k.prefixes {
		ids = append(ids, uint64(prefix.ID))
	}
	return ids
}

// CoversKey reports whether k derives the keys of id.
func (k MasterKey) CoversKey(id catalog.MasterKeyID) bool { return k.findPrefix(id) != nil }

func (k MasterKey) findPrefix(id catalog.MasterKeyID) *treePrefix {
	for index := range k.prefixes {
		if k.prefixes[index].coversKey(id) {
			return &k.prefixes[index]
		}
	}
	return nil
}

// FindMissingKey returns a key that m names and k does not cover, or 0.
func (k MasterKey) FindMissingKey(m *catalog.Map) catalog.MasterKeyID {
	if !k.CoversKey(m.MasterKey) {
		return m.MasterKey
	}
	for accessKey := range m.AllAccessKeys() {
		if sealed := accessKey.SealedSecret; sealed != nil && !k.CoversKey(sealed.MasterKey) {
			return sealed.MasterKey
		}
	}
	return 0
}

// Merge returns the key that derives all that k or other does.
func (k MasterKey) Merge(other MasterKey) MasterKey {
	for _, added := range other.prefixes {
		if !k.CoversKey(added.ID) {
			k.prefixes = append(slices.DeleteFunc(slices.Clone(k.prefixes), func(old treePrefix) bool { return added.coversKey(old.ID) }), added)
			slices.SortFunc(k.prefixes, func(a, b treePrefix) int { return cmp.Compare(a.ID, b.ID) })
		}
	}
	return k
}

// Encode returns the contents of a master key file.
func (k MasterKey) Encode(clusterID string) []byte {
	return encodeBlock(masterKeyBlockType, clusterID, mustSucceed(binary.Append(nil, binary.BigEndian, k.prefixes)))
}

// DecodeMasterKey is the inverse of MasterKey.Encode. It refuses a key that is corrupt or belongs to another cluster.
func DecodeMasterKey(encoded []byte, clusterID string) (MasterKey, error) {
	payload, err := decodeBlock(masterKeyBlockType, clusterID, encoded)
	prefixSize := binary.Size(treePrefix{})
	if err == nil && len(payload)%prefixSize != 0 {
		err = fmt.Errorf("size=%d is not a multiple of %d", len(payload), prefixSize)
	}
	if err != nil {
		return MasterKey{}, rpc.Errorf(rpc.CodeInvalid, "decode the master key: %v", err)
	}
	prefixes := make([]treePrefix, len(payload)/prefixSize)
	mustSucceed(binary.Decode(payload, binary.BigEndian, prefixes))
	return MasterKey{}.Merge(MasterKey{prefixes}), nil
}

// NewMissingKeyError describes a process that needs the key id, and cannot derive it.
func NewMissingKeyError(id catalog.MasterKeyID) error {
	return rpc.Errorf(rpc.CodeNotFound, "master_key_id=%v is unavailable: start the controllers, and if they have lost it, "+
		"run `ringstore encryption rotate` with the recovery key", id)
}

func (k MasterKey) deriveLabeledKey(id catalog.MasterKeyID, label string) (encryption.Key, error) {
	prefix := k.findPrefix(id)
	if prefix == nil {
		return encryption.Key{}, NewMissingKeyError(id)
	}
	return deriveKey(prefix.deriveLeaf(id.Generation()), label), nil
}

// DeriveTenantKey returns the key that wraps the data keys of tenant in the generation id.
func (k MasterKey) DeriveTenantKey(id catalog.MasterKeyID, tenant uint64) (encryption.Key, error) {
	return k.deriveLabeledKey(id, "tenant "+strconv.FormatUint(tenant, 10))
}
