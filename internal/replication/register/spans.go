package register

import (
	"cmp"
	"slices"

	"ringstore/internal/replication/version"
)

// spanSet is ordered. Its spans neither overlap nor touch.
type spanSet []versionSpan

// findSpan returns the index of the first span that ends at or above v.
func (s spanSet) findSpan(v version.Version) int {
	index, _ := slices.BinarySearchFunc(s, v, func(span versionSpan, v version.Version) int { return span.Through.Compare(v) })
	return index
}

func (s spanSet) containsVersion(v version.Version) bool {
	index := s.findSpan(v)
	return index < len(s) && s[index].After.Less(v)
}

// addSpan ignores an empty span.
func (s *spanSet) addSpan(added versionSpan) {
	if !added.After.Less(added.Through) {
		return
	}
	first := s.findSpan(added.After)
	end := first
	for ; end < len(*s) && !added.Through.Less((*s)[end].After); end++ {
		added = versionSpan{version.Min(added.After, (*s)[end].After), version.Max(added.Through, (*s)[end].Through)}
	}
	*s = slices.Replace(*s, first, end, added)
}

// dropThrough removes the spans that end at or below floor.
func (s *spanSet) dropThrough(floor version.Version) {
	*s = slices.Delete(*s, 0, s.findSpan(floor.Next()))
}

// dropShortest removes a quarter of the spans, each of which lies within one ballot. It keeps the later half, which may still grow.
func (s *spanSet) dropShortest() {
	earlier := (*s)[:len(*s)/2]
	slices.SortStableFunc(earlier, func(a, b versionSpan) int {
		return cmp.Compare(a.Through.Sequence-a.After.Sequence, b.Through.Sequence-b.After.Sequence)
	})
	*s = slices.Delete(*s, 0, len(earlier)/2)
	slices.SortFunc(*s, func(a, b versionSpan) int { return a.After.Compare(b.After) })
}

// selectSpans returns the versions of bounds for which isSelected holds. Its result may depend only on which of sets contain the version.
func selectSpans(bounds versionSpan, sets []spanSet, isSelected func(version.Version) bool) (selected spanSet) {
	ends := []version.Version{bounds.Through}
	for _, span := range slices.Concat(sets...) {
		ends = append(ends, span.After, span.Through)
	}
	slices.SortFunc(ends, version.Version.Compare)
	for _, end := range ends {
		if !bounds.After.Less(end) || bounds.Through.Less(end) {
			continue
		}
		if isSelected(end) {
			selected.addSpan(versionSpan{bounds.After, end})
		}
		bounds.After = end
	}
	return selected
}
