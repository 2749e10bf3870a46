// Package versiontable keeps the version of each record of a replica in memory, under a 32-bit fingerprint of its key.
//
// Invariant: a complete Table has an entry for every stored record whose fingerprint has no change in progress. Versions are
// exact, and unique in a partition. So a collision of fingerprints can add an entry to a lookup, but can neither hide nor alter one.
package versiontable

import (
	"sync"

	"ringstore/internal/replication/version"
)

// Change replaces the record of one key. The zero Version stands for an absent record.
type Change struct {
	Fingerprint Fingerprint
	Held, Next  version.Version
}

// Table describes the records of one replica. Its methods are safe for concurrent use, and wait for no I/O.
type Table struct {
	pool *Pool

	mutex sync.Mutex
	// entries is nil unless the Table is complete. chargedBytes is its share of pool.
	entries      *entrySet
	chargedBytes int64
	// changeCounts counts the changes in progress of each fingerprint, also while the Table is not complete.
	changeCounts map[Fingerprint]int
	// builder is nil unless a scan is in progress.
	builder *Builder
}

// NewTable returns a Table that is complete if isEmpty states that the replica has no record.
func (p *Pool) NewTable(isEmpty bool) *Table {
	t := &Table{pool: p}
	if isEmpty {
		t.entries = &entrySet{}
	} else {
		p.incompleteCount.Add(1)
	}
	return t
}

// IsComplete reports whether lookups use the Table.
func (t *Table) IsComplete() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries != nil
}

// FindVersion returns the only version that a stored record with fingerprint can have, which is zero if there is no such record.
// A version that is not zero may belong to another key. Unless isKnown is set, the caller must read the store.
func (t *Table) FindVersion(fingerprint Fingerprint) (_ version.Version, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil || t.changeCounts[fingerprint] > 0 {
		return version.Version{}, false
	}
	found := t.entries.findEntries(fingerprint)
	if len(found) == 1 {
		return t.entries.decodeVersion(found[0]), true
	}
	return version.Version{}, len(found) == 0
}

// BeginChanges precedes the commit of changes, which the store may show before their callback runs. FinishChanges or CancelChanges
// follows, unless the outcome of the commit is unknown.
func (t *Table) BeginChanges(changes []Change) {
	if len(changes) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.changeCounts == nil {
		t.changeCounts = map[Fingerprint]int{}
	}
	for _, change := range changes {
		t.changeCounts[change.Fingerprint]++
	}
}

// CancelChanges follows a commit that has written nothing.
func (t *Table) CancelChanges(changes []Change) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endChangesLocked(changes)
}

// FinishChanges follows a commit that is durable and visible. The calls have the order of the commits.
func (t *Table) FinishChanges(changes []Change) {
	if len(changes) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endChangesLocked(changes)
	if t.builder != nil {
		t.builder.changes = append(t.builder.changes, changes...)
	}
	if t.entries != nil {
		t.entries.applyChanges(changes)
		t.chargePoolLocked()
	}
}

func (t *Table) endChangesLocked(changes []Change) {
	for _, change := range changes {
		if count := t.changeCounts[change.Fingerprint]; count > 1 {
			t.changeCounts[change.Fingerprint] = count - 1
		} else {
			delete(t.changeCounts, change.Fingerprint)
		}
	}
	// A map never shrinks.
	if len(t.changeCounts) == 0 && len(changes) > 1 {
		t.changeCounts = nil
	}
}

// chargePoolLocked discards the entries if their growth exceeds the limit of the Pool.
func (t *Table) chargePoolLocked() {
	growthBytes := t.entries.measureBytes() - t.chargedBytes
	if growthBytes == 0 {
		return
	}
	t.chargedBytes += growthBytes
	if t.pool.usedBytes.Add(growthBytes) > t.pool.options.MaxBytes && growthBytes > 0 {
		t.pool.usedBytes.Add(-t.chargedBytes)
		t.pool.incompleteCount.Add(1)
		t.entries, t.chargedBytes = nil, 0
	}
}
