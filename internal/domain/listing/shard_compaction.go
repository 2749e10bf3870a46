package listing

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	// maxBlockSize is exceeded only by a block with one entry.
	maxBlockSize = 16 << 10
	// A log is compacted when it is as large as the blocks of its shard, within these bounds.
	minLogBytes, maxLogBytes = 256 << 10, 4 << 20
	// pressureDivisor lowers that limit while memory or disk space is scarce.
	pressureDivisor = 4
	// minTombstoneCount is the least number of tombstones that causes a compaction.
	minTombstoneCount = 1024
	// compactionsPerSplit is the least number of compactions while a shard grows to its split
	// threshold, and the least number of blocks that it then has.
	compactionsPerSplit = 4
	// compactionWriteBytes bounds how long one write of a compaction delays those of clients.
	compactionWriteBytes = 512 << 10
)

// compactionState is guarded by the mutex of the shard.
type compactionState struct {
	isRunning bool
	// isClean means that the last compaction of the session has left no unreferenced record.
	isClean bool
	// logSlots holds the slots of the log records below the start of the last compaction.
	logSlots []int
	// skippedCount counts the tombstones that have delayed scans since the last compaction.
	skippedCount int
}

// hasMovedEntries reports whether the blocks or the log may hold names that a split has moved.
func (h *header) hasMovedEntries() bool { return h.Compacted.End > h.Next.Name }

func (s *shard) isCompactionDueLocked() bool {
	if s.isCompactionPostponedLocked() {
		return false
	}
	logLimit := min(max(s.directory.byteCount, minLogBytes), maxLogBytes)
	if s.log.maxEntryCount > 0 || s.server.memoryBytes.Load() > memoryPressureBytes {
		logLimit /= pressureDivisor
	}
	return !s.compaction.isRunning && (s.log.records.byteCount >= logLimit || s.header.hasMovedEntries() ||
		s.memtable.ByteCount >= 3*logLimit || s.compaction.skippedCount > s.directory.entryCount/4 ||
		s.memtable.Items.Len() > s.server.splitThreshold/compactionsPerSplit ||
		s.memtable.TombstoneCount >= s.getTombstoneLimitLocked())
}

// getTombstoneLimitLocked is low enough for the last deletes to empty a shard that can be merged.
func (s *shard) getTombstoneLimitLocked() int {
	limit := max(s.directory.entryCount/8, minTombstoneCount)
	if s.key.id != rootShard && s.memtable.TombstoneCount == s.memtable.Items.Len() {
		return min(limit, max(s.directory.entryCount, 1))
	}
	return limit
}

// compaction merges a memtable into the blocks. It writes new blocks for the ranges that change and a
// new directory, and one write of the header then replaces the compacted state.
type compaction struct {
	*snapshot
	blockBuilder
	// replacedSlots has the slots of the rewritten blocks.
	replacedSlots []int
	mayUseReserve bool

	// keys and values are the records that wait for their write.
	keys      []catalog.Key
	values    [][]byte
	byteCount int
	writeErr  error
}

// startCompactionLocked runs on the commit task, when the log holds exactly the memtable of compacted.
func (s *shard) startCompactionLocked(compacted *snapshot) {
	c, wasClean := &compaction{snapshot: compacted}, s.compaction.isClean
	c.blockBuilder = blockBuilder{
		logStart: s.observeVersion(), maxEntryCount: s.server.splitThreshold / compactionsPerSplit,
		storeBlock: func(slot int, payload []byte) { c.queueRecord(s.key.makeSlotKey(blockTag, slot), payload) },
	}
	c.mayUseReserve, s.log.reserveByteCount = s.mayCompactInReserveLocked(), 0
	logSlots := slices.Concat(s.compaction.logSlots, s.log.records.slots)
	s.log.records, s.compaction = logRecords{}, compactionState{isRunning: true, logSlots: logSlots}
	s.startTaskLocked(func() {
		err := c.writeCompactedState()
		if err == nil {
			err = c.eraseGarbage(logSlots, wasClean)
		}
		s.handleMaintenanceError("compaction", err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.compaction.isRunning = false
		if err == nil {
			s.compaction = compactionState{isClean: true}
			s.log.usedSlots.markSlots(false, logSlots...)
		} else if rpc.GetCode(err) == rpc.CodeNoSpace {
			s.recordSpaceResultLocked(true)
			s.setDevicesFullLocked(true)
		}
	})
}

func (c *compaction) writeCompactedState() error {
	s, previous := c.shard, c.header.Compacted
	// An unchosen header of an earlier ballot may refer to the free slots. This write supersedes it.
	if err := s.updateHeader(func(h *header) { h.Compactor = s.ballot }, nil); err != nil {
		return err
	}
	if err := c.mergeBlocks(); err != nil {
		return err
	}
	values := encodeDirectory(c.blocks)
	next := compactedState{
		LogStart: c.logStart, End: c.header.Next.Name,
		DirectorySlot: 1 - previous.DirectorySlot, DirectoryRecordCount: len(values),
	}
	for index, key := range s.key.makeDirectoryKeys(next) {
		c.queueRecord(key, values[index])
	}
	c.flushRecords()
	if c.writeErr != nil {
		return c.writeErr
	}
	// Scans read the local replica, which may not be in the quorum of a write.
	if err := s.waitForReplica(); err != nil {
		return err
	}
	tombstones, blocks := c.collectTombstones(), newDirectory(c.blocks)
	if len(tombstones) > 0 {
		next.MinObserved = c.logStart
	}
	return s.updateHeader(func(h *header) {
		// A split or a merge may have finished since the snapshot.
		next.MinObserved = version.Max(next.MinObserved, h.Compacted.MinObserved)
		if h.Next != c.header.Next {
			next.End = table.EndOfNames
		}
		h.Compacted = next
	}, func() {
		s.directory = blocks
		s.memtable.RemoveThrough(c.sequence)
		if len(tombstones) > 0 {
			s.feed.dropped = append(s.feed.dropped, droppedTombstones{tombstones, next.MinObserved, s.server.makeDeadline(droppedRetention)})
		}
		s.forgetTombstonesLocked()
	})
}

func (c *compaction) collectTombstones() map[string]table.Entry {
	tombstones := map[string]table.Entry{}
	c.visitItems("", c.header.Next.Name, func(item table.MemtableItem) bool {
		if item.Value.IsTombstone() {
			tombstones[item.Name] = item.Value
		}
		return true
	})
	return tombstones
}

// mergeBlocks fills c.blocks. It also rewrites an unchanged block that fits into the open one.
func (c *compaction) mergeBlocks() error {
	for index := range c.directory.blocks {
		c.usedSlots.markSlots(true, c.directory.blocks[index].Slot)
	}
	from := ""
	for index, block := range c.directory.blocks {
		upper := min(c.directory.getUpper(index), c.header.Next.Name)
		isRewritten, err := c.isBlockChanged(index, from, upper)
		isRewritten = isRewritten || c.open.EntryCount > 0 && c.hasCapacity(block.EntryCount, block.ByteCount)
		if err == nil && isRewritten && from < upper {
			_, err = c.mergeBlock(index, from, upper, allViews, c.appendEntry)
		}
		from, err = upper, cmp.Or(err, c.writeErr)
		switch {
		case err != nil:
			return err
		case block.EntryCount == 0:
		case isRewritten:
			c.replacedSlots = append(c.replacedSlots, block.Slot)
		default:
			c.closeBlock()
			c.blocks = append(c.blocks, block)
		}
	}
	c.closeBlock()
	return nil
}

// isBlockChanged is false if the memtable only repeats entries of the block, as it does after a failover.
func (c *compaction) isBlockChanged(index int, from, upper string) (isChanged bool, err error) {
	isOpen := false
	c.visitItems(from, upper, func(item table.MemtableItem) bool {
		if !isOpen {
			isOpen, err = true, c.openBlock(index)
		}
		if err == nil {
			err = c.reader.SkipTo(item.Name)
		}
		isChanged = !item.Value.IsTombstone()
		if c.reader.Value != nil && string(c.reader.Name) == item.Name {
			isChanged = item.Value.Supersedes(c.reader.Value)
		}
		return err == nil && !isChanged
	})
	return isChanged || c.isTruncatedAt(upper), err
}

func (c *compaction) queueRecord(key catalog.Key, payload []byte) {
	c.keys, c.values, c.byteCount = append(c.keys, key), append(c.values, encodeSlotValue(c.logStart, payload)), c.byteCount+len(payload)
	if c.byteCount >= compactionWriteBytes || len(c.keys) == register.MaxBatchSize {
		c.flushRecords()
	}
}

func (c *compaction) flushRecords() {
	c.writeErr = cmp.Or(c.writeErr, c.shard.getFailure())
	if c.writeErr == nil && len(c.keys) > 0 {
		_, c.writeErr = c.shard.putValues(c.keys, c.values, c.mayUseReserve)
	}
	c.keys, c.values, c.byteCount = nil, nil, 0
}

// eraseGarbage erases the records that the new compacted state has replaced. Unless wasClean is set, it
// also searches for those that interrupted compactions have left.
func (c *compaction) eraseGarbage(logSlots []int, wasClean bool) (err error) {
	s := c.shard
	keys := append(s.key.makeSlotKeys(blockTag, c.replacedSlots), s.key.makeDirectoryKeys(c.header.Compacted)...)
	if !wasClean {
		if keys, err = s.listLiveKeys(s.key.makeKey(blockTag, ""), s.key.makeKey(directoryTag, "").PrefixEnd()); err != nil {
			return err
		}
		isReferenced := map[catalog.Key]bool{}
		for _, key := range s.key.makeDirectoryKeys(s.getHeader().Compacted) {
			isReferenced[key] = true
		}
		for index := range c.blocks {
			isReferenced[s.key.makeSlotKey(blockTag, c.blocks[index].Slot)] = true
		}
		keys = slices.DeleteFunc(keys, func(key catalog.Key) bool { return isReferenced[key] })
	}
	return s.eraseKeys(append(keys, s.key.makeSlotKeys(logTag, logSlots)...)...)
}
