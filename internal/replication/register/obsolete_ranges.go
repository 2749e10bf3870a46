package register

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	// maxObsoleteRangeCount bounds the ranges of one replica.
	maxObsoleteRangeCount = 64
	// maxListedRangeCount bounds the memory of listObsoleteRanges.
	maxListedRangeCount = 4096
)

// obsoleteRanges is ordered and disjoint. No version in it is, or will ever be, the latest chosen one of its key,
// unless its range is unproven for that key.
type obsoleteRanges = []versionRange

func (r versionRange) containsVersion(v version.Version) bool {
	return r.After.Less(v) && v.Less(r.Before)
}

func isObsolete(ranges obsoleteRanges, v version.Version) bool {
	return slices.ContainsFunc(ranges, func(r versionRange) bool { return r.containsVersion(v) })
}

// isProvenObsolete reports whether one range that is proven for key contains all versions from first to last.
func isProvenObsolete(ranges obsoleteRanges, key catalog.Key, first, last version.Version) bool {
	return slices.ContainsFunc(ranges, func(r versionRange) bool {
		return r.isProvenFor(key) && r.containsVersion(first) && r.containsVersion(last)
	})
}

// isProvenFor reports whether every settlement that has contributed to r has resolved key.
func (r versionRange) isProvenFor(key catalog.Key) bool {
	return !r.hasUnknownSkippedKeys() && !slices.Contains(r.SkippedKeyHashes, xxh3.HashString(string(key)))
}

func (r versionRange) hasUnknownSkippedKeys() bool {
	return r.IsUnproven && len(r.SkippedKeyHashes) == 0
}

func (r versionRange) isEqual(other versionRange) bool {
	return r.After == other.After && r.Before == other.Before && r.IsUnproven == other.IsUnproven &&
		slices.Equal(r.SkippedKeyHashes, other.SkippedKeyHashes)
}

// mergeOverlapping requires that next starts within r. The result is proven only for the keys for which both are.
func (r versionRange) mergeOverlapping(next versionRange) versionRange {
	merged := versionRange{After: r.After, Before: version.Max(r.Before, next.Before), IsUnproven: r.IsUnproven || next.IsUnproven}
	if !r.hasUnknownSkippedKeys() && !next.hasUnknownSkippedKeys() {
		merged.SkippedKeyHashes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.SkippedKeyHashes, next.SkippedKeyHashes))))
	}
	return merged
}

func hashSkippedKeys(keys []skippedKey) (hashes []uint64) {
	for _, skipped := range keys {
		hashes = append(hashes, xxh3.HashString(string(skipped.Key)))
	}
	slices.Sort(hashes)
	return hashes
}

// mergeObsoleteRanges returns the union of lists, without the ranges that floor covers. If there are too many, it keeps
// those that include the end of a ballot, where the proposals with an unknown outcome are.
func mergeObsoleteRanges(floor version.Version, lists ...obsoleteRanges) (merged obsoleteRanges) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b versionRange) int { return a.After.Compare(b.After) })
	for _, r := range all {
		switch last := len(merged) - 1; {
		case !floor.Less(r.Before):
		case last >= 0 && r.After.Less(merged[last].Before):
			merged[last] = merged[last].mergeOverlapping(r)
		default:
			merged = append(merged, r)
		}
	}
	excessCount := len(merged) - maxObsoleteRangeCount
	merged = slices.DeleteFunc(merged, func(r versionRange) bool {
		if excessCount <= 0 || r.After.Ballot != r.Before.Ballot {
			return false
		}
		excessCount--
		return true
	})
	return merged[max(excessCount, 0):]
}

// listObsoleteRanges returns the versions of earlier ballots that the local change index lacks once it has the latest
// chosen record of every key but skippedKeys, whose versions it omits. A result of more than maxNewRangeCount ranges may lack some.
func (c *coordinator) listObsoleteRanges(skippedKeys []skippedKey, coveredThrough version.Version) (ranges obsoleteRanges, _ error) {
	known := c.replica.learnProgress(nil)
	checkpoint, end := c.replica.visible.Load().markers.CompleteThrough, version.Version{Ballot: c.ballot}
	previous, hashes := version.Max(checkpoint, coveredThrough), hashSkippedKeys(skippedKeys)
	addRange := func(next version.Version) {
		if previous.Next().Less(next) && (previous.Ballot != next.Ballot || !known.isChosen(next)) {
			added := versionRange{After: previous, Before: next}
			if len(skippedKeys) > 0 {
				added.IsUnproven, added.SkippedKeyHashes = true, hashes
			}
			if len(ranges) == maxListedRangeCount {
				ranges = mergeObsoleteRanges(checkpoint, ranges)
			}
			ranges = append(ranges, added)
		}
		previous = version.Max(previous, next)
	}
	addRanges := func(next version.Version) {
		for ; len(skippedKeys) > 0 && !next.Less(skippedKeys[0].Version); skippedKeys = skippedKeys[1:] {
			addRange(skippedKeys[0].Version)
		}
		addRange(next)
	}
	if err := c.iterateChangeBounds(known, previous, end, addRanges); err != nil {
		return nil, err
	}
	addRanges(end)
	// A checkpoint during the scan removes chosen records from the change index.
	if c.replica.visible.Load().markers.CompleteThrough != checkpoint {
		return nil, rpc.Errorf(rpc.CodeConflict, "partition=%v has passed checkpoint=%v during its settlement", c.placement.Partition, checkpoint)
	}
	return ranges, nil
}
