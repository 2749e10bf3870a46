package rules

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
)

// MaxObsoleteRangeCount bounds the ranges of one replica.
const MaxObsoleteRangeCount = 64

// ObsoleteRanges is ordered and disjoint. No version in it is, or will ever be, the latest chosen one of its key,
// unless its range is unproven for that key.
type ObsoleteRanges = []record.VersionRange

func IsObsolete(ranges ObsoleteRanges, v version.Version) bool {
	return slices.ContainsFunc(ranges, func(r record.VersionRange) bool { return r.ContainsVersion(v) })
}

// IsProvenObsolete reports whether one range that is proven for key contains all versions from first to last.
func IsProvenObsolete(ranges ObsoleteRanges, key catalog.Key, first, last version.Version) bool {
	return slices.ContainsFunc(ranges, func(r record.VersionRange) bool {
		return r.IsProvenFor(key) && r.ContainsVersion(first) && r.ContainsVersion(last)
	})
}

// MergeObsoleteRanges returns the union of lists, without the ranges that floor covers. If there are too many, it keeps
// those that include the end of a ballot, where the proposals with an unknown outcome are.
func MergeObsoleteRanges(floor version.Version, lists ...ObsoleteRanges) (merged ObsoleteRanges) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b record.VersionRange) int { return a.After.Compare(b.After) })
	for _, r := range all {
		switch last := len(merged) - 1; {
		case !floor.Less(r.Before):
		case last >= 0 && r.After.Less(merged[last].Before):
			merged[last] = merged[last].MergeOverlapping(r)
		default:
			merged = append(merged, r)
		}
	}
	excessCount := len(merged) - MaxObsoleteRangeCount
	merged = slices.DeleteFunc(merged, func(r record.VersionRange) bool {
		if excessCount <= 0 || r.After.Ballot != r.Before.Ballot {
			return false
		}
		excessCount--
		return true
	})
	return merged[max(excessCount, 0):]
}
