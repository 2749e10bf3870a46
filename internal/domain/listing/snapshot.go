package listing

import (
	"ringstore/internal/transport/rpc"
)

// allViews selects every entry but tombstones.
const allViews = 1<<viewCount - 1

// snapshot is the contents of a shard at one instant. One task at a time may use it.
type snapshot struct {
	shard     *shard
	header    header
	directory *directory
	memtable  *memtableTree
	// sequence is that of the last insertion into memtable.
	sequence uint64

	// block is the payload of openedBlock.
	block       []byte
	openedBlock *blockReference
	reader      blockReader
	name        []byte
	// skippedCount counts the tombstones that iterations have passed.
	skippedCount int
	// visitedSequence is the highest sequence of an item that they have examined.
	visitedSequence uint64
}

// entryVisitor receives arguments that are valid only during the call. It returns "" for the next
// entry, or a higher name to skip to; endOfNames ends the iteration.
type entryVisitor func(name []byte, value entry) (skipTo string)

// blockVisitor may account for the entries of block from the name from on without their being read.
type blockVisitor func(block *blockReference, from string) (skipTo string, isVisited bool)

func (s *shard) takeSnapshotLocked() *snapshot {
	return &snapshot{shard: s, header: s.header, directory: s.directory, memtable: s.memtable.items.Copy(), sequence: s.memtable.sequence}
}

// takeSnapshot requires a session that has loaded or ended.
func (s *shard) takeSnapshot() (*snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return nil, s.failure
	}
	return s.takeSnapshotLocked(), s.checkRetiredLocked()
}

// readBlock returns the payload of block, in buffer if it is large enough.
func (s shardStore) readBlock(buffer []byte, block *blockReference) ([]byte, error) {
	return s.appendPayload(buffer[:0], s.key.makeSlotKey(blockTag, block.Slot), block.Stamp)
}

// openBlock positions v.reader at the first entry of a block. It fails with rpc.CodeConflict if
// a later compaction may have erased the block.
func (v *snapshot) openBlock(index int) (err error) {
	opened := &v.directory.blocks[index]
	if opened != v.openedBlock && opened.EntryCount > 0 {
		v.openedBlock = nil
		if v.block, err = v.shard.readBlock(v.block, opened); err != nil {
			if v.shard.confirmBallot() != nil || v.shard.getFailure() != nil || v.shard.getHeader().Compacted != v.header.Compacted {
				return rpc.Errorf(rpc.CodeConflict, "%v changed its blocks or session during a scan", v.shard.key)
			}
			return err
		}
	}
	v.openedBlock = opened
	return v.reader.reset(v.block)
}

// isTruncatedAt reports whether the block that ends at upper may hold names that a split has moved.
func (v *snapshot) isTruncatedAt(upper string) bool {
	return upper == v.header.Next.Name && v.header.hasMovedEntries()
}

// visitItems visits the items of the memtable in [from, end) until visit returns false.
func (v *snapshot) visitItems(from, end string, visit func(item memtableItem) bool) {
	v.memtable.Ascend(memtableItem{name: from}, func(item memtableItem) bool { return item.name < end && visit(item) })
}

// iterateEntries visits the entries in [from, end) that one of views shows. It reads only the
// blocks whose ranges may have such an entry. visitBlock, unless it is nil, is offered each unchanged block first.
func (v *snapshot) iterateEntries(from, end string, views byte, visit entryVisitor, visitBlock blockVisitor) (err error) {
	for from < end && err == nil {
		index := v.directory.findIndex(from)
		block, upper := &v.directory.blocks[index], min(v.directory.getUpper(index), end)
		isShown, isChanged := block.Views&views != 0, v.isTruncatedAt(upper)
		v.visitItems(from, upper, func(item memtableItem) bool {
			isShown, isChanged = isShown || item.value.getViews()&views != 0, true
			v.visitedSequence = max(v.visitedSequence, item.sequence)
			return !isShown
		})
		if isShown && !isChanged && visitBlock != nil {
			skipTo, isVisited := visitBlock(block, from)
			upper, isShown = max(upper, skipTo), !isVisited
		}
		if isShown {
			upper, err = v.mergeBlock(index, from, upper, views, visit)
		}
		from = upper
	}
	return err
}

// mergeBlock is iterateEntries within one block. It returns the name, at least upper, to continue from.
func (v *snapshot) mergeBlock(index int, from, upper string, views byte, visit entryVisitor) (string, error) {
	if err := v.openBlock(index); err != nil {
		return "", err
	}
	stored, items := &v.reader, v.memtable.Iter()
	defer items.Release()
	var hasItem bool
	var err error
	for isSeeking := true; err == nil; {
		if isSeeking {
			isSeeking, hasItem, err = false, items.Seek(memtableItem{name: from}), stored.skipTo(from)
			continue
		}
		name, value, isStored := stored.name, stored.value, true
		if item := items.Item(); hasItem && (value == nil || item.name <= string(name)) {
			isStored = value != nil && item.name == string(name)
			if !isStored || item.value.supersedes(value) {
				v.name = append(v.name[:0], item.name...)
				name, value = v.name, item.value
			}
			hasItem = items.Next()
			if item.name < upper {
				v.visitedSequence = max(v.visitedSequence, item.sequence)
			}
		}
		if value == nil || string(name) >= upper {
			break
		}
		if value.getViews()&views != 0 {
			from = visit(name, value)
			if from >= upper {
				return from, nil
			}
			isSeeking = from != ""
		} else if value.isTombstone() {
			v.skippedCount++
		}
		if isStored {
			err = stored.advance()
		}
	}
	return upper, err
}
