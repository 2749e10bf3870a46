package listing

import (
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/transport/rpc"
)

// allViews selects every entry but tombstones.
const allViews = 1<<table.ViewCount - 1

// snapshot is the contents of a shard at one instant. One task at a time may use it.
type snapshot struct {
	shard     *shard
	header    header
	directory *directory
	memtable  *table.MemtableTree
	// sequence is that of the last insertion into memtable.
	sequence uint64

	// block is the payload of openedBlock.
	block       []byte
	openedBlock *blockReference
	reader      table.BlockReader
	name        []byte
	// skippedCount counts the tombstones that iterations have passed.
	skippedCount int
	// visitedSequence is the highest sequence of an item that they have examined.
	visitedSequence uint64
}

// entryVisitor receives arguments that are valid only during the call. It returns "" for the next
// entry, or a higher name to skip to; table.EndOfNames ends the iteration.
type entryVisitor func(name []byte, value table.Entry) (skipTo string)

// blockVisitor may account for the entries of block from the name from on without their being read.
type blockVisitor func(block *blockReference, from string) (skipTo string, isVisited bool)

func (s *shard) takeSnapshotLocked() *snapshot {
	return &snapshot{shard: s, header: s.header, directory: s.directory, memtable: s.memtable.Items.Copy(), sequence: s.memtable.Sequence}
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
	return v.reader.Reset(v.block)
}

// isTruncatedAt reports whether the block that ends at upper may hold names that a split has moved.
func (v *snapshot) isTruncatedAt(upper string) bool {
	return upper == v.header.Next.Name && v.header.hasMovedEntries()
}

// visitItems visits the items of the memtable in [from, end) until visit returns false.
func (v *snapshot) visitItems(from, end string, visit func(item table.MemtableItem) bool) {
	v.memtable.Ascend(table.MemtableItem{Name: from}, func(item table.MemtableItem) bool { return item.Name < end && visit(item) })
}

// iterateEntries visits the entries in [from, end) that one of views shows. It reads only the
// blocks whose ranges may have such an entry. visitBlock, unless it is nil, is offered each unchanged block first.
func (v *snapshot) iterateEntries(from, end string, views byte, visit entryVisitor, visitBlock blockVisitor) (err error) {
	for from < end && err == nil {
		index := v.directory.findIndex(from)
		block, upper := &v.directory.blocks[index], min(v.directory.getUpper(index), end)
		isShown, isChanged := block.Views&views != 0, v.isTruncatedAt(upper)
		v.visitItems(from, upper, func(item table.MemtableItem) bool {
			isShown, isChanged = isShown || item.Value.Views()&views != 0, true
			v.visitedSequence = max(v.visitedSequence, item.Sequence)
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
			isSeeking, hasItem, err = false, items.Seek(table.MemtableItem{Name: from}), stored.SkipTo(from)
			continue
		}
		name, value, isStored := stored.Name, stored.Value, true
		if item := items.Item(); hasItem && (value == nil || item.Name <= string(name)) {
			isStored = value != nil && item.Name == string(name)
			if !isStored || item.Value.Supersedes(value) {
				v.name = append(v.name[:0], item.Name...)
				name, value = v.name, item.Value
			}
			hasItem = items.Next()
			if item.Name < upper {
				v.visitedSequence = max(v.visitedSequence, item.Sequence)
			}
		}
		if value == nil || string(name) >= upper {
			break
		}
		if value.Views()&views != 0 {
			from = visit(name, value)
			if from >= upper {
				return from, nil
			}
			isSeeking = from != ""
		} else if value.IsTombstone() {
			v.skippedCount++
		}
		if isStored {
			err = stored.Advance()
		}
	}
	return upper, err
}

// cachedUsage is the usage of the names of one block below upper, merged with the memtable items through sequence.
type cachedUsage struct {
	upper    string
	sequence uint64
	usage    Usage
}

func (s *shard) readUsage() (reply *usageReply, _ error) {
	if err := s.waitForLoadStage(&s.usageReady); err != nil {
		return nil, err
	}
	err := s.readLoaded("", table.EndOfNames, func(contents *snapshot) (_ string, err error) {
		reply, err = contents.sumUsage()
		return table.EndOfNames, err
	})
	return reply, err
}

func (v *snapshot) sumUsage() (*usageReply, error) {
	reply := &usageReply{Next: v.header.Next}
	for index, from := 0, ""; from < reply.Next.Name; index++ {
		upper := min(v.directory.getUpper(index), reply.Next.Name)
		usage, err := v.computeBlockUsage(index, from, upper)
		if err != nil {
			return nil, err
		}
		reply.Usage.Add(usage, 1)
		from = upper
	}
	return reply, nil
}

// computeBlockUsage reads the block only if its range has changed since the last call.
func (v *snapshot) computeBlockUsage(index int, from, upper string) (Usage, error) {
	var sequence uint64
	v.visitItems(from, upper, func(item table.MemtableItem) bool {
		sequence = max(sequence, item.Sequence)
		return true
	})
	if sequence == 0 && !v.isTruncatedAt(upper) {
		return v.directory.blocks[index].Usage.withColdClassCount(), nil
	}
	if cached := v.directory.usageCache[index].Load(); cached != nil && cached.upper == upper && cached.sequence == sequence {
		return cached.usage, nil
	}
	computed := &cachedUsage{upper: upper, sequence: sequence}
	_, err := v.mergeBlock(index, from, upper, allViews, func(_ []byte, value table.Entry) string {
		computed.usage.Add(decodeUsage(value), 1)
		return ""
	})
	if err == nil {
		v.directory.usageCache[index].Store(computed)
	}
	return computed.usage, err
}

// withColdClassCount completes the usage of a block that an earlier release has written.
func (u Usage) withColdClassCount() Usage {
	if u.ColdClassCount == 0 {
		u.ColdClassCount = table.EstimateVersionCount(u.ColdClassByteCount, u.ObjectCount+u.NoncurrentCount, u.ByteCount+u.NoncurrentByteCount)
	}
	return u
}

// decodeUsage requires an entry that is not a tombstone.
func decodeUsage(e table.Entry) Usage {
	hidden := e.DecodeHiddenUsage()
	usage := Usage{
		0, e.Size(), hidden.NoncurrentCount, hidden.NoncurrentByteCount, hidden.UploadCount, hidden.PartByteCount, e.ColdClassByteCount(),
		e.EstimateColdClassCount(),
	}
	if e.IsShownIn(table.ObjectView) {
		usage.ObjectCount = 1
	}
	return usage
}
