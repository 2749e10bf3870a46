package versiontable

import (
	"slices"
	"sort"
	"unsafe"

	"ringstore/internal/replication/version"
)

const (
	// maxChunkLength bounds the entries that an insertion moves.
	maxChunkLength = 256
	entryBytes     = int64(unsafe.Sizeof(entry{}))
	chunkBytes     = int64(unsafe.Sizeof(chunk{}))
	// baseBytes covers an element of entrySet.bases and one of entrySet.baseIndexes.
	baseBytes = 64
)

// entry describes one record. Its version is entrySet.bases[baseIndex] with the low half of the sequence number added.
type entry struct {
	fingerprint            Fingerprint
	baseIndex, sequenceLow uint32
}

// chunk holds, sorted by fingerprint, all entries from lower to the lower of the next chunk. The first chunk has no lower bound.
type chunk struct {
	lower   Fingerprint
	entries []entry
}

// entrySet is a set of pairs of a fingerprint and a version. It is not safe for concurrent use.
type entrySet struct {
	// No chunk is empty.
	chunks []chunk
	// capacity is the sum of the capacities of the chunks.
	capacity int
	// bases only grows, by one element for each ballot.
	bases       []version.Version
	baseIndexes map[version.Version]uint32
}

func (s *entrySet) measureBytes() int64 {
	return int64(s.capacity)*entryBytes + int64(cap(s.chunks))*chunkBytes + int64(len(s.bases))*baseBytes
}

func (s *entrySet) encodeEntry(fingerprint Fingerprint, v version.Version) entry {
	base := version.Version{Ballot: v.Ballot, Sequence: v.Sequence >> 32 << 32}
	if last := len(s.bases) - 1; last >= 0 && s.bases[last] == base {
		return entry{fingerprint, uint32(last), uint32(v.Sequence)}
	}
	baseIndex, isKnown := s.baseIndexes[base]
	if !isKnown {
		if s.baseIndexes == nil {
			s.baseIndexes = map[version.Version]uint32{}
		}
		baseIndex = uint32(len(s.bases))
		s.bases, s.baseIndexes[base] = append(s.bases, base), baseIndex
	}
	return entry{fingerprint, baseIndex, uint32(v.Sequence)}
}

func (s *entrySet) decodeVersion(e entry) version.Version {
	v := s.bases[e.baseIndex]
	v.Sequence += uint64(e.sequenceLow)
	return v
}

// locateEntries returns the range of fingerprint in its chunk. s has a chunk.
func (s *entrySet) locateEntries(fingerprint Fingerprint) (chunkIndex, start, end int) {
	chunkIndex = sort.Search(len(s.chunks)-1, func(index int) bool { return s.chunks[index+1].lower > fingerprint })
	entries := s.chunks[chunkIndex].entries
	start = sort.Search(len(entries), func(index int) bool { return entries[index].fingerprint >= fingerprint })
	return chunkIndex, start, skipFingerprint(entries, start, fingerprint)
}

// skipFingerprint returns the first index from start whose entry has another fingerprint.
func skipFingerprint(entries []entry, start int, fingerprint Fingerprint) int {
	for start < len(entries) && entries[start].fingerprint == fingerprint {
		start++
	}
	return start
}

func (s *entrySet) findEntries(fingerprint Fingerprint) []entry {
	if len(s.chunks) == 0 {
		return nil
	}
	chunkIndex, start, end := s.locateEntries(fingerprint)
	return s.chunks[chunkIndex].entries[start:end]
}

// applyChanges also accepts changes that s already reflects.
func (s *entrySet) applyChanges(changes []Change) {
	for _, change := range changes {
		// The insertion comes first, so that a replacement does not free its chunk.
		if !change.Next.IsZero() {
			s.insertEntry(s.encodeEntry(change.Fingerprint, change.Next))
		}
		if !change.Held.IsZero() && change.Held != change.Next {
			s.removeEntry(s.encodeEntry(change.Fingerprint, change.Held))
		}
	}
}

func (s *entrySet) insertEntry(e entry) {
	if len(s.chunks) == 0 {
		s.insertChunks(0, []entry{e})
		return
	}
	chunkIndex, start, end := s.locateEntries(e.fingerprint)
	c := &s.chunks[chunkIndex]
	if slices.Contains(c.entries[start:end], e) {
		return
	}
	if len(c.entries) == cap(c.entries) {
		s.reallocateChunk(c, c.entries)
	}
	c.entries = slices.Insert(c.entries, end, e)
	if entries := c.entries; len(entries) > maxChunkLength {
		middle := skipFingerprint(entries, len(entries)/2, entries[len(entries)/2].fingerprint)
		s.reallocateChunk(c, entries[:middle])
		s.insertChunks(chunkIndex+1, entries[middle:])
	}
}

func (s *entrySet) removeEntry(e entry) {
	if len(s.chunks) == 0 {
		return
	}
	chunkIndex, start, end := s.locateEntries(e.fingerprint)
	c := &s.chunks[chunkIndex]
	offset := slices.Index(c.entries[start:end], e)
	if offset < 0 {
		return
	}
	c.entries = slices.Delete(c.entries, start+offset, start+offset+1)
	switch {
	case len(c.entries) == 0 && len(s.chunks) == 1:
		*s = entrySet{}
	case len(c.entries) == 0:
		s.capacity -= cap(c.entries)
		s.chunks = slices.Delete(s.chunks, chunkIndex, chunkIndex+1)
	case len(c.entries) < cap(c.entries)/2:
		s.reallocateChunk(c, c.entries)
	}
}

// reallocateChunk gives c a copy of entries in the smallest size class that has room for one more.
func (s *entrySet) reallocateChunk(c *chunk, entries []entry) {
	s.capacity -= cap(c.entries)
	c.entries = append(slices.Grow([]entry(nil), len(entries)+1), entries...)
	s.capacity += cap(c.entries)
}

// insertChunks copies sorted entries into new chunks at chunkIndex.
func (s *entrySet) insertChunks(chunkIndex int, entries []entry) {
	// With room for one more, this length fills the size class of 2,048 bytes.
	const chunkLength = 169
	for ; len(entries) > 0; chunkIndex++ {
		end := min(len(entries), chunkLength)
		end = skipFingerprint(entries, end, entries[end-1].fingerprint)
		s.chunks = slices.Insert(s.chunks, chunkIndex, chunk{lower: entries[0].fingerprint})
		s.reallocateChunk(&s.chunks[chunkIndex], entries[:end])
		entries = entries[end:]
	}
}
