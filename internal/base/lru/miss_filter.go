package lru

import "sync/atomic"

// MissFilter admits a key to a cache at its second recent miss, so that a scan allocates nothing and evicts nothing.
// Each slot holds a part of the hash of its last miss. It is safe for concurrent use.
type MissFilter []atomic.Uint32

// RecordMiss reports whether the last miss in the slot of hash had the same hash.
func (f MissFilter) RecordMiss(hash uint64) bool {
	return f[hash%uint64(len(f))].Swap(uint32(hash>>32)) == uint32(hash>>32)
}
