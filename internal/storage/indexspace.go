package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A deletion frees space in the index only through a compaction, which writes its output before it removes its input.
//   - Ordinary writes leave a headroom for that output, and for the entries that deletes add.
//   - A file holds that headroom as allocated blocks, so that another program cannot take it.
//   - Deletes that have used half of the headroom get ErrCompacting while a compaction runs, so that they do not outgrow the next one.
//   - Entries that free no space leave a part of the headroom, and the space to compact the entries above the last level.
//   - Deletions that free only index space wait for the compaction of the earlier ones.
//   - A compaction that still does not fit is cancelled before it uses up the reserve, and its output is removed.
//   - A full device compacts its deletions at once, because no further write would make Pebble do it.

const (
	// Half of maxIndexHeadroomBytes covers three concurrent compactions of 25 tables, beyond which Pebble expands none.
	maxIndexHeadroomBytes = 2 << 30
	// A batch with FreesNoSpace leaves one part in keptHeadroomDivisor of the headroom, or in minHeadroomDivisor with PrecedesReclamation.
	keptHeadroomDivisor, minHeadroomDivisor = 3, 8
	// A table takes one part in tablesPerFilesystem of the filesystem, between minTableBytes and tableBytes.
	tablesPerFilesystem, minTableBytes = 512, 128 << 10
	// A compaction leaves one part in compactionFloorDivisor of the reserve.
	compactionFloorDivisor = 4
	// The index is worth a reclamation from one part in minIndexShareDivisor of the used space.
	minIndexShareDivisor = 16
	// It is due once one entry in unmergedEntryDivisor is above the last level. A deletion's size does not show what it frees.
	unmergedEntryDivisor = 32
	// minBufferEntryBytes is a lower bound of the size of an entry in the write buffer.
	minBufferEntryBytes = 16
	// reclamationIntervalCount maintenance intervals lie between two checks.
	reclamationIntervalCount = 10
	// reclamationPauseFactor times its duration passes after a reclamation. Its wait for space, which has no bound, does not count.
	reclamationPauseFactor = 3
)

var errCompactionLacksSpace = fmt.Errorf("the filesystem of the index is full: %w", pebble.ErrCancelledCompaction)

// getIndexHeadroomBytes returns the size of the indexes once for a compaction, and once for the deletion of all their entries.
func (e spaceEstimate) getIndexHeadroomBytes() int64 {
	return min(2*e.pooledIndexBytes, maxIndexHeadroomBytes)
}

// hasSpareReserve reports whether a batch of size bytes leaves the reserve file, and the space to delete and compact its entries. A small
// index has no headroom file, so it may use a part of the reserve file if another program has filled the filesystem.
func (s *spaceAccount) hasSpareReserve(size int64, precedesReclamation bool) bool {
	e := s.measure()
	keptBytes := e.getIndexHeadroomBytes() / keptHeadroomDivisor
	if precedesReclamation {
		keptBytes = e.getIndexHeadroomBytes() / minHeadroomDivisor
	}
	// Tables of level 0 that span all keys are compacted together. The levels below it are not, and make up most of a large index.
	unmergedBytes := min(s.unmergedBytes.Load()+s.countUnflushedBytes()+size, maxIndexHeadroomBytes/minHeadroomDivisor)
	keptBytes = max(keptBytes, unmergedBytes+min(e.indexReserveBytes/compactionFloorDivisor, e.pooledIndexBytes/2))
	return e.getFreeBytes() > 0 || s.isIndexSmall(e, size) || e.compactionBytes-s.countBufferBytes()-size >= keptBytes
}

func (s *spaceAccount) isIndexSmall(e spaceEstimate, addedBytes int64) bool {
	return e.pooledIndexBytes+addedBytes <= max(e.reserveFileBytes/compactionFloorDivisor, 2*s.options.tuning.reserveStepBytes)
}

func (s *spaceAccount) countUnflushedBytes() int64 { return s.countBufferBytes() + s.flushBytes.Load() }

// canCompactDeletions reports whether size further bytes leave compactions as much space as all entries above the last level take.
func (s *spaceAccount) canCompactDeletions(size int64) bool {
	e := s.measure()
	unflushedBytes := s.countUnflushedBytes() + size
	return e.indexFreeBytes > 0 || s.isIndexSmall(e, size) || e.compactionBytes-unflushedBytes >= s.unmergedBytes.Load()+unflushedBytes
}

// selectTableBytes returns the target size of a table. A compaction rewrites up to 25 tables, so those of a small filesystem are small.
func (s *spaceAccount) selectTableBytes() int64 {
	usage, err := s.fs.GetDiskUsage(s.options.IndexDirectory)
	if err != nil {
		return tableBytes // The next sample reports a failure.
	}
	return min(max(getUsableBytes(usage)/tablesPerFilesystem, minTableBytes), tableBytes)
}

// mustYieldToCompaction reports whether batches that use the reserve are refused for now. The reserve alone suffices for a small index.
func (i *index) mustYieldToCompaction(estimate spaceEstimate) bool {
	return i.compactionCount.Load() > 0 && i.space.tableBytes.Load() > estimate.indexReserveBytes/2 &&
		estimate.indexFreeBytes < -estimate.getIndexHeadroomBytes()/2
}

// estimateIndexSpaceLocked completes estimate.
func (s *spaceAccount) estimateIndexSpaceLocked(estimate *spaceEstimate) {
	availableBytes, reserveFileBytes, reserveBytes := estimate.availableBytes, estimate.reserveFileBytes, getReserveBytes(estimate.totalBytes)
	estimate.hasSeparateIndex = s.hasSeparateIndex()
	if estimate.hasSeparateIndex {
		availableBytes, reserveFileBytes, reserveBytes = int64(s.indexUsage.AvailBytes), 0, getReserveBytes(getUsableBytes(s.indexUsage))
	}
	estimate.indexReserveBytes = reserveBytes
	estimate.pooledIndexBytes = s.share.updateBytes(s.tableBytes.Load() + s.countBufferBytes())
	ownFileBytes := s.headroom.sizeBytes.Load()
	ownShare := float64(s.tableBytes.Load()) / float64(max(estimate.pooledIndexBytes, 1))
	estimate.ownHeadroomBytes = int64(ownShare * float64(estimate.getIndexHeadroomBytes()))
	if !estimate.hasSeparateIndex {
		// Half leaves a margin below Options.CapacityBytes for the writes until the file shrinks.
		estimate.ownHeadroomBytes = min(estimate.ownHeadroomBytes, max(estimate.quotaBytes-reserveFileBytes, 0)/2)
	}
	estimate.indexFreeBytes = s.fileShare.updateBytes(ownFileBytes) + availableBytes + reserveFileBytes - reserveBytes - estimate.getIndexHeadroomBytes()
	estimate.compactionBytes = availableBytes + ownFileBytes - max(reserveBytes/compactionFloorDivisor-reserveFileBytes, s.options.tuning.reserveStepBytes)
}

func (s *spaceAccount) hasSeparateIndex() bool {
	return s.options.IndexDirectory != s.options.Directory
}

func (i *index) countBufferBytes() int64 {
	buffers := i.buffers.Load()
	if buffers.flushing == nil {
		return buffers.active.byteCount.Load()
	}
	return buffers.active.byteCount.Load() + buffers.flushing.byteCount.Load()
}

// runCompactionWrite returns errCompactionLacksSpace instead of waiting for space.
func (i *index) runCompactionWrite(write func() error) error {
	if i.space.measure().compactionBytes <= 0 {
		return errCompactionLacksSpace
	}
	if err := i.space.retryWithHeadroom(write); !isResourceExhausted(err) {
		return err
	}
	return errCompactionLacksSpace
}

func (i *index) handleCompactionEnd(info pebble.CompactionInfo) {
	i.compactionCount.Add(-1)
	if info.Err == nil {
		i.scheduler.resetBackoff()
	} else if errors.Is(info.Err, errCompactionLacksSpace) {
		// A new sample of the free space follows the removal of the output.
		i.scheduler.pauseCompactions(5 * i.options.tuning.maintenanceInterval)
	}
}

// runReclamation frees the space of deleted index entries while the device is full. It returns once the device stops.
func (f *flusher) runReclamation() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-f.life.stopped
		cancel()
	}()
	interval := reclamationIntervalCount * f.options.tuning.maintenanceInterval
	for pause := interval; f.life.waitForSignal(f.space.fullSignal) && f.life.sleep(pause); {
		startTime := time.Now()
		if err := f.reclaimIndexSpace(ctx); !f.life.isStopped() {
			_ = f.index.handleError(err) // Status reports a failure.
		}
		pause = interval + reclamationPauseFactor*f.index.scheduler.measureEnabledTime(startTime)
	}
}

func (f *flusher) reclaimIndexSpace(ctx context.Context) error {
	estimate, indexBytes := f.space.measure(), f.space.tableBytes.Load()+f.index.countBufferBytes()
	if estimate.getFreeBytes() > 0 || estimate.indexFreeBytes > 0 && indexBytes < estimate.usedBytes/minIndexShareDivisor {
		return nil
	}
	// On a filesystem that another program has filled, a flush would only use up the reserve file.
	if estimate.compactionBytes <= 0 || estimate.pooledIndexBytes < f.options.tuning.reserveStepBytes {
		return nil
	}
	levels, err := f.index.database.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	minEntryCount := countEntries(levels)/unmergedEntryDivisor + 1
	switch {
	case countEntries(levels[:len(levels)-1]) >= minEntryCount || hasLargeUnmergedTables(levels):
		return f.index.compactByRanges(ctx, levels)
	case f.index.countBufferBytes() >= minEntryCount*minBufferEntryBytes:
		return f.flushBuffer()
	}
	return nil
}

// hasLargeUnmergedTables reports whether over one byte in unmergedEntryDivisor is above the last level. Admission counts those bytes,
// so a few large entries would otherwise block the tombstones and their removal for good.
func hasLargeUnmergedTables(levels [][]pebble.SSTableInfo) bool {
	return sumTableBytes(levels[:len(levels)-1]) > sumTableBytes(levels)/unmergedEntryDivisor
}

func sumTableBytes(levels [][]pebble.SSTableInfo) (byteCount uint64) {
	for _, table := range slices.Concat(levels...) {
		byteCount += table.Size
	}
	return byteCount
}

func countEntries(levels [][]pebble.SSTableInfo) (entryCount int64) {
	for _, table := range slices.Concat(levels...) {
		entryCount += int64(table.Properties.NumEntries)
	}
	return entryCount
}

// compactByRanges merges all levels into the last. It takes one table of that level at a time, so that each step needs little space.
func (i *index) compactByRanges(ctx context.Context, levels [][]pebble.SSTableInfo) error {
	var limits []string
	for _, table := range levels[len(levels)-1] {
		limits = append(limits, string(table.Largest.UserKey))
	}
	last := slices.MaxFunc(slices.Concat(levels...), func(a, b pebble.SSTableInfo) int {
		return cmp.Compare(string(a.Largest.UserKey), string(b.Largest.UserKey))
	})
	start := "\x00"
	for _, limit := range append(limits, string(last.Largest.UserKey)+"\x00\x00") {
		if start >= limit {
			continue
		}
		if err := i.database.Compact(ctx, []byte(start), []byte(limit), false); err != nil {
			return err
		}
		start = limit + "\x00"
	}
	return nil
}
