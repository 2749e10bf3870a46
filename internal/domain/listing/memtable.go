package listing

import (
	"bytes"
	"time"

	"github.com/tidwall/btree"

	"ringstore/internal/replication/version"
)

const (
	// itemOverhead is the estimated memory of one name in a memtable, a directory or a map, besides its bytes.
	itemOverhead = 96
	// droppedRetention and maxDroppedSetCount bound how long a session remembers dropped tombstones.
	droppedRetention   = 30 * time.Second
	maxDroppedSetCount = 4
)

// memtableItem is the latest entry of a name in the log or among the uncommitted updates.
type memtableItem struct {
	name  string
	value entry
	// sequence orders the insertions into the memtables of a session.
	sequence uint64
}

type memtableTree = btree.BTreeG[memtableItem]

// memtable holds the entries, tombstones included, that no compaction has merged into the blocks.
// A block may hold a newer entry of the same name.
type memtable struct {
	items                     *memtableTree
	sequence                  uint64
	tombstoneCount, byteCount int
}

func makeMemtable(sequence uint64) memtable {
	isOrderedBefore := func(a, b memtableItem) bool { return a.name < b.name }
	return memtable{items: btree.NewBTreeGOptions(isOrderedBefore, btree.Options{NoLocks: true, Degree: 16}), sequence: sequence}
}

// insertEntry stores and returns a copy of value, or returns nil if it does not supersede the stored entry.
func (m *memtable) insertEntry(name string, value entry) entry {
	inserted := memtableItem{name, bytes.Clone(value), m.sequence + 1}
	if previous, exists := m.items.Set(inserted); exists && !value.supersedes(previous.value) {
		m.items.Set(previous)
		return nil
	} else if exists {
		m.countItem(previous, -1)
	}
	m.sequence++
	m.countItem(inserted, 1)
	return inserted.value
}

func (m *memtable) countItem(counted memtableItem, sign int) {
	m.byteCount += sign * (itemOverhead + len(counted.name) + len(counted.value))
	if counted.value.isTombstone() {
		m.tombstoneCount += sign
	}
}

// removeThrough removes the items up to sequence, which a compaction has merged.
func (m *memtable) removeThrough(sequence uint64) {
	remaining := makeMemtable(m.sequence)
	m.items.Scan(func(item memtableItem) bool {
		if item.sequence > sequence {
			remaining.items.Load(item)
			remaining.countItem(item, 1)
		}
		return true
	})
	*m = remaining
}

// droppedTombstones holds the tombstones that one compaction has dropped. While its session
// remembers them, it can still accept updates with an observation below minObserved.
type droppedTombstones struct {
	entries     map[string]entry
	minObserved version.Version
	expiresAt   time.Time
}
