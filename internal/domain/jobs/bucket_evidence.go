package jobs

import (
	"encoding/binary"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/storage"
)

// After storage.PrefixNode and evidenceTag, a key holds the big-endian fields of a catalog.BucketEvidence. Its value is one byte.
const evidenceTag = 'v'

// MakeEvidenceKey returns the storage key of evidence.
func MakeEvidenceKey(evidence catalog.BucketEvidence) []byte {
	// The fields have fixed sizes, so this cannot fail.
	key, _ := binary.Append([]byte{storage.PrefixNode, evidenceTag}, binary.BigEndian, evidence)
	return key
}

// AddEvidence makes batch store evidence.
func AddEvidence(batch *storage.Batch, evidence catalog.BucketEvidence) {
	batch.Set(MakeEvidenceKey(evidence), []byte{FormatVersion})
}

// ListEvidence returns what d stores. A key that ends before the field IsFinished has it unset.
func (d *Disk) ListEvidence() (stored []catalog.BucketEvidence, _ error) {
	lower, upper := []byte{storage.PrefixNode, evidenceTag}, []byte{storage.PrefixNode, evidenceTag + 1}
	err := d.IterateValues(lower, upper, func(key, _ []byte) (bool, error) {
		stored = append(stored, catalog.BucketEvidence{})
		_, err := binary.Decode(append(slices.Clip(key[len(lower):]), 0), binary.BigEndian, &stored[len(stored)-1])
		return true, err
	})
	return stored, err
}
