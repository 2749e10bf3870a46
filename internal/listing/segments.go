package listing

import (
	"slices"
	"sort"
	"strings"
)

const (
	// segmentLength is the limit of records in a segment that has just been counted.
	segmentLength = 256
	// minGapLength is the number of consecutive records without a current object that ends a segment.
	minGapLength = 8
)

// counts describes a set of entries.
type counts struct {
	// shown counts the entries in each view, and liveCount those in any.
	shown     [viewCount]int
	liveCount int
	usage     Usage
}

// addEntry adds value, which may be nil, if sign is 1, and subtracts it if sign is -1.
func (c *counts) addEntry(value entry, sign int) {
	if value.getViews() == 0 {
		return
	}
	c.liveCount += sign
	c.usage.Add(value.decodeUsage(), int64(sign))
	for v := range viewCount {
		if value.isShownIn(v) {
			c.shown[v] += sign
		}
	}
}

func (c *counts) addCounts(other counts, sign int) {
	c.liveCount += sign * other.liveCount
	c.usage.Add(other.usage, int64(sign))
	for v := range viewCount {
		c.shown[v] += sign * other.shown[v]
	}
}

// segment summarizes the records from the name lower up to the next segment.
type segment struct {
	lower string
	counts
	// recordCount includes tombstones.
	recordCount int
	// countedObjects is shown[objectView] as of the last count from the records.
	countedObjects int
	// views has the bit of every view that shows an entry. Only a count from the records clears a
	// bit, so an error in counts never hides an entry.
	views   byte
	isStale bool
}

// needsRecount reports whether a count from the records would let scans skip substantially more.
func (s *segment) needsRecount() bool {
	for v := range viewCount {
		if s.views&(1<<v) != 0 && s.shown[v] <= 0 {
			return true
		}
	}
	objectCount := s.shown[objectView]
	isSparse := objectCount > 0 && s.recordCount-objectCount > 2*minGapLength
	return s.recordCount > 4*segmentLength || (isSparse && (s.countedObjects == 0 || objectCount*2 <= s.countedObjects))
}

// segmentTable partitions the range of a shard, so that a scan skips the records that its view does
// not show without reading them. The commit task changes it under the mutex of the shard, and
// reads it without.
type segmentTable struct {
	segments []*segment
	total    counts
	// stale holds the segments that wait for a recount. Only the commit task uses it.
	stale []*segment
}

// makeSegmentTable returns a table with one stale segment.
func makeSegmentTable(lower string) segmentTable {
	table := segmentTable{segments: []*segment{{lower: lower}}}
	table.markStale(table.segments[0])
	return table
}

func (t *segmentTable) isEmpty() bool { return len(t.segments) == 0 }

func (t *segmentTable) findIndex(name string) int {
	return sort.Search(len(t.segments), func(index int) bool { return t.segments[index].lower > name }) - 1
}

func (t *segmentTable) getUpper(index int) string {
	if index+1 < len(t.segments) {
		return t.segments[index+1].lower
	}
	return endOfNames
}

func (t *segmentTable) markStale(stale *segment) {
	if !stale.isStale {
		stale.isStale, t.stale = true, append(t.stale, stale)
	}
}

// replaceEntry accounts for a write of next over previous, which is nil for a new record.
func (t *segmentTable) replaceEntry(name string, previous, next entry) {
	var difference counts
	difference.addEntry(previous, -1)
	difference.addEntry(next, 1)
	owner := t.segments[t.findIndex(name)]
	owner.addCounts(difference, 1)
	t.total.addCounts(difference, 1)
	owner.views |= next.getViews()
	if previous == nil {
		owner.recordCount++
	}
	if owner.needsRecount() {
		t.markStale(owner)
	}
}

// revealEntry accounts for a stored entry that the last count may have missed. It recounts only
// a segment that would hide the entry, because a new coordinator repeats many updates.
func (t *segmentTable) revealEntry(name string, stored entry) {
	if stored.getViews()&^t.segments[t.findIndex(name)].views != 0 {
		t.invalidateEntry(name, stored)
	}
}

// invalidateEntry accounts for a write of value whose effect on the counts is unknown.
func (t *segmentTable) invalidateEntry(name string, value entry) {
	owner := t.segments[t.findIndex(name)]
	owner.views |= value.getViews()
	t.markStale(owner)
}

func (t *segmentTable) replaceSegments(start, end int, replacements []*segment) {
	for _, removed := range t.segments[start:end] {
		t.total.addCounts(removed.counts, -1)
	}
	for _, added := range replacements {
		t.total.addCounts(added.counts, 1)
	}
	t.segments = slices.Replace(t.segments, start, end, replacements...)
}

// truncateAt removes the names from end on. No segment may be stale, and the last becomes so.
func (t *segmentTable) truncateAt(end string) {
	last := t.findIndex(end)
	t.replaceSegments(last+1, len(t.segments), nil)
	t.markStale(t.segments[last])
}

// findShownRange returns the first range at or above from in which v may show an entry.
func (t *segmentTable) findShownRange(v view, from string) (lower, upper string) {
	for index := t.findIndex(from); index < len(t.segments); index++ {
		if candidate := t.segments[index]; candidate.views&(1<<v) != 0 {
			return max(from, candidate.lower), t.getUpper(index)
		}
	}
	return endOfNames, endOfNames
}

// findSplitEntry selects the median live entry, or a later one if more than maxMovedCount would follow. It
// returns the start of its segment, and the number of live entries of that segment below it.
func (t *segmentTable) findSplitEntry(maxMovedCount int) (lower string, offset int) {
	offset = max(t.total.liveCount/2, t.total.liveCount-maxMovedCount)
	for _, candidate := range t.segments {
		if lower = candidate.lower; offset < candidate.liveCount {
			break
		}
		offset -= candidate.liveCount
	}
	return lower, offset
}

// countLiveBelow counts the live entries up to the end of the segment of name.
func (t *segmentTable) countLiveBelow(name string) (liveCount int) {
	for _, below := range t.segments[:t.findIndex(name)+1] {
		liveCount += below.liveCount
	}
	return liveCount
}

// segmentBuilder cuts a sequence of records into segments, and gives gaps their own.
type segmentBuilder struct {
	segments []*segment
	// gapLength counts the records since the last current object.
	gapLength int
}

func makeSegmentBuilder(lower string) segmentBuilder {
	return segmentBuilder{segments: []*segment{{lower: lower}}}
}

func (b *segmentBuilder) addEntry(name string, value entry) {
	last, isObject := b.segments[len(b.segments)-1], value.isShownIn(objectView)
	isGapEdge := b.gapLength >= minGapLength && isObject == (last.countedObjects == 0)
	if last.recordCount >= segmentLength || isGapEdge {
		last = &segment{lower: strings.Clone(name)}
		b.segments = append(b.segments, last)
	}
	last.addEntry(value, 1)
	last.recordCount++
	last.views |= value.getViews()
	if b.gapLength++; isObject {
		last.countedObjects++
		b.gapLength = 0
	}
}
