package register

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

// maxChangedKeyCount bounds the memory of a changedKeys, and the time of a search.
const maxChangedKeyCount = 4096

// changedKeys proves without a disk read that a key has no record above a checkpoint (journal/uncached-reads.md).
//
// Invariant: unless hashes is empty, it covers every stored or queued record of the replica above untrackedThrough.
type changedKeys struct {
	hashes           []uint32
	untrackedThrough version.Version
	// The first olderCount hashes belong to records at or below olderThrough.
	olderCount   int
	olderThrough version.Version
}

func hashChangedKey(key catalog.Key) uint32 { return uint32(xxh3.HashString(string(key))) }

// computeRecordBoundLocked returns a version at or above every record. One without a change entry is at or below the floor.
func (r *replica) computeRecordBoundLocked() version.Version {
	return version.Max(r.highest, r.state.Markers.Floor)
}

// trackChangeLocked is called for each queued record, before r.highest rises.
func (r *replica) trackChangeLocked(key catalog.Key) {
	c := &r.changedKeys
	if len(c.hashes)%maxChangedKeyCount == 0 {
		*c = changedKeys{untrackedThrough: r.computeRecordBoundLocked()}
	}
	c.hashes = append(c.hashes, hashChangedKey(key))
}

// pruneChangedKeysLocked is called when the floor has risen.
func (r *replica) pruneChangedKeysLocked() {
	switch c, floor := &r.changedKeys, r.state.Markers.Floor; {
	case !floor.Less(r.highest):
		*c = changedKeys{}
	case !floor.Less(c.olderThrough):
		c.hashes, c.untrackedThrough = slices.Clone(c.hashes[c.olderCount:]), version.Max(c.untrackedThrough, c.olderThrough)
		c.olderCount, c.olderThrough = len(c.hashes), r.highest
	}
}

// isUnchangedSince returns true only if the replica has no record of key above checkpoint.
func (r *replica) isUnchangedSince(key catalog.Key, checkpoint version.Version) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := &r.changedKeys
	if len(c.hashes) == 0 {
		return !checkpoint.Less(r.computeRecordBoundLocked())
	}
	return !checkpoint.Less(c.untrackedThrough) && !slices.Contains(c.hashes, hashChangedKey(key))
}
