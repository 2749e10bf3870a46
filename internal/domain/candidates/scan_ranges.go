package candidates

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
)

const (
	scanPageLength = 256
	// seekPageLength records cost about as much as the requests of a page.
	seekPageLength = 16
)

// keyRange holds the keys in [lower, upper).
type keyRange struct{ lower, upper catalog.Key }

// keyRanges is ordered and disjoint.
type keyRanges []keyRange

func makeBucketRanges(bucket catalog.BucketID) keyRanges {
	lower, upper := catalog.MakeObjectRange(bucket)
	return keyRanges{{lower, upper}}
}

// makeRuleRanges returns the object and part keys of bucket whose names have the prefix of an enabled rule.
func makeRuleRanges(bucket catalog.BucketID, rules *lifecycle.Configuration) (ranges keyRanges) {
	start, _ := catalog.MakeObjectRange(bucket)
	var lowers []catalog.Key
	for index := range rules.Rules {
		if rule := &rules.Rules[index]; rule.IsEnabled {
			lowers = append(lowers, start+catalog.Key(rule.Filter.Prefix))
		}
	}
	slices.Sort(lowers)
	for _, lower := range lowers {
		// Of two prefixes, either one contains the other or they are disjoint.
		if len(ranges) == 0 || ranges[len(ranges)-1].upper <= lower {
			ranges = append(ranges, keyRange{lower, lower.PrefixEnd()})
		}
	}
	return ranges
}

// findNext returns the lowest key of r at or above key, or "".
func (r keyRanges) findNext(key catalog.Key) catalog.Key {
	index, isUpper := slices.BinarySearchFunc(r, key, func(keys keyRange, key catalog.Key) int { return cmp.Compare(keys.upper, key) })
	if isUpper {
		index++
	}
	if index == len(r) {
		return ""
	}
	return max(r[index].lower, key)
}

func (r keyRanges) contains(key catalog.Key) bool { return r.findNext(key) == key }

// adaptPageLength returns the length of the page after one of length. A page continues across the gaps between ranges, so that many
// small ones share it. After one that has ended in a gap the pages are short, so a scan reads little besides its ranges.
func adaptPageLength(length int, endsInGap bool) int {
	if endsInGap {
		return seekPageLength
	}
	return min(4*length, scanPageLength)
}
