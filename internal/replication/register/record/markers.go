package record

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

//go:generate go tool msgp -file markers.go -io=false -tests=false
//msgp:limit arrays:1048576 maps:64
//msgp:vartuple Markers VersionRange SkippedKey

// Markers states which records of a partition a replica vouches for.
type Markers struct {
	// Floor is the version at or below which the replica stores no further record.
	Floor version.Version
	// CompleteThrough is the checkpoint whose chosen records the replica holds.
	CompleteThrough version.Version
	// ReclaimedThrough is the highest version of a tombstone that the replica no longer holds.
	ReclaimedThrough version.Version
	// ReclaimedWrittenAt is at or above the Record.WrittenAt of those tombstones. It is zero before cluster version 4.
	ReclaimedWrittenAt int64
}

// VersionRange excludes both ends.
type VersionRange struct {
	After, Before version.Version
	// IsUnproven means that the range may include the latest chosen record of a key that its settlement has skipped.
	IsUnproven bool
	// SkippedKeyHashes holds the ascending hashes of those keys. If it is empty, any key may have been skipped.
	SkippedKeyHashes []uint64
}

// SkippedKey states that a replica may lack records of Key, at or below Version, that its device has accepted.
type SkippedKey struct {
	Key     catalog.Key
	Version version.Version
	// HasLostData is false if the device has only started uncleanly.
	HasLostData bool
	// IsIntact means that a settlement has skipped the key. The replica has lost nothing, but another may hold a proposal of Version.
	IsIntact bool
}

// MergeMarkers returns the higher of each marker.
func MergeMarkers(a, b Markers) Markers {
	return Markers{
		Floor:            version.Max(a.Floor, b.Floor),
		CompleteThrough:  version.Max(a.CompleteThrough, b.CompleteThrough),
		ReclaimedThrough: version.Max(a.ReclaimedThrough, b.ReclaimedThrough),

		ReclaimedWrittenAt: max(a.ReclaimedWrittenAt, b.ReclaimedWrittenAt),
	}
}

// MergeReclaimed raises the markers that cover reclaimed tombstones to those of other.
func (m *Markers) MergeReclaimed(other Markers) {
	*m = MergeMarkers(*m, Markers{ReclaimedThrough: other.ReclaimedThrough, ReclaimedWrittenAt: other.ReclaimedWrittenAt})
}

// ContainsVersion reports whether After < v < Before.
func (r VersionRange) ContainsVersion(v version.Version) bool {
	return r.After.Less(v) && v.Less(r.Before)
}

// IsProvenFor reports whether every settlement that has contributed to r has resolved key.
func (r VersionRange) IsProvenFor(key catalog.Key) bool {
	return !r.hasUnknownSkippedKeys() && !slices.Contains(r.SkippedKeyHashes, xxh3.HashString(string(key)))
}

func (r VersionRange) hasUnknownSkippedKeys() bool {
	return r.IsUnproven && len(r.SkippedKeyHashes) == 0
}

// IsEqual compares all fields.
func (r VersionRange) IsEqual(other VersionRange) bool {
	return r.After == other.After && r.Before == other.Before && r.IsUnproven == other.IsUnproven &&
		slices.Equal(r.SkippedKeyHashes, other.SkippedKeyHashes)
}

// MergeOverlapping requires that next starts within r. The result is proven only for the keys for which both are.
func (r VersionRange) MergeOverlapping(next VersionRange) VersionRange {
	merged := VersionRange{After: r.After, Before: version.Max(r.Before, next.Before), IsUnproven: r.IsUnproven || next.IsUnproven}
	if !r.hasUnknownSkippedKeys() && !next.hasUnknownSkippedKeys() {
		merged.SkippedKeyHashes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.SkippedKeyHashes, next.SkippedKeyHashes))))
	}
	return merged
}

// HashSkippedKeys returns the VersionRange.SkippedKeyHashes of keys.
func HashSkippedKeys(keys []SkippedKey) (hashes []uint64) {
	for _, skipped := range keys {
		hashes = append(hashes, xxh3.HashString(string(skipped.Key)))
	}
	slices.Sort(hashes)
	return hashes
}
