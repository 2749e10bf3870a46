package table

import (
	"bytes"

	"github.com/tidwall/btree"
)

const (
	// ItemOverhead is the estimated memory of one name in a memtable, a directory or a map, besides its bytes.
	ItemOverhead = 96
)

// MemtableItem is the latest entry of a name in the log or among the uncommitted updates.
type MemtableItem struct {
	Name  string
	Value Entry
	// Sequence orders the insertions into the memtables of a session.
	Sequence uint64
}

type MemtableTree = btree.BTreeG[MemtableItem]

// Memtable holds the entries, tombstones included, that no compaction has merged into the blocks.
// A block may hold a newer entry of the same name.
type Memtable struct {
	Items                     *MemtableTree
	Sequence                  uint64
	TombstoneCount, ByteCount int
}

func MakeMemtable(sequence uint64) Memtable {
	isOrderedBefore := func(a, b MemtableItem) bool { return a.Name < b.Name }
	return Memtable{Items: btree.NewBTreeGOptions(isOrderedBefore, btree.Options{NoLocks: true, Degree: 16}), Sequence: sequence}
}

// InsertEntry stores and returns a copy of value, or returns nil if it does not supersede the stored entry.
func (m *Memtable) InsertEntry(name string, value Entry) Entry {
	inserted := MemtableItem{name, bytes.Clone(value), m.Sequence + 1}
	if previous, exists := m.Items.Set(inserted); exists && !value.Supersedes(previous.Value) {
		m.Items.Set(previous)
		return nil
	} else if exists {
		m.countItem(previous, -1)
	}
	m.Sequence++
	m.countItem(inserted, 1)
	return inserted.Value
}

func (m *Memtable) countItem(counted MemtableItem, sign int) {
	m.ByteCount += sign * (ItemOverhead + len(counted.Name) + len(counted.Value))
	if counted.Value.IsTombstone() {
		m.TombstoneCount += sign
	}
}

// RemoveThrough removes the items up to sequence, which a compaction has merged.
func (m *Memtable) RemoveThrough(sequence uint64) {
	remaining := MakeMemtable(m.Sequence)
	m.Items.Scan(func(item MemtableItem) bool {
		if item.Sequence > sequence {
			remaining.Items.Load(item)
			remaining.countItem(item, 1)
		}
		return true
	})
	*m = remaining
}
