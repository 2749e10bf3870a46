package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/storageerr"
	"ringstore/internal/storage/directio"
)

// Space returns without a copy: a dead record becomes a hole, and a container without a live record is removed.
// Neither is synced, because the sweep after the next start finds the blocks that a crash brings back.

// reclamation is the work on one container.
type reclamation struct {
	containerID             uint64
	deadRanges              []byteRange
	needsSweep, isRemovable bool
}

// runReclamation returns when the device stops. closeContainer ends the appends to a container.
func (t *containerTable) runReclamation(closeContainer func(containerID uint64)) {
	for {
		tasks, nextExpiry := t.takeReclamations()
		for _, task := range tasks {
			if t.life.isStopped() {
				return
			}
			err := t.reclaimSpace(task)
			// A hole can split an extent, for which the filesystem needs a block.
			for storageerr.IsOutOfSpace(err) && t.space.reserve.releaseStep() {
				t.space.recordOutOfSpace()
				err = t.reclaimSpace(task)
			}
			switch {
			case isResourceExhausted(err):
				t.postponeReclamation(task)
			case errors.Is(err, errors.ErrUnsupported):
				t.options.Logger.Warn("the filesystem cannot punch holes, so only an empty container frees space", "container_id", task.containerID)
				// A full device would never write the record that ends the lane.
				closeContainer(task.containerID)
			case err != nil:
				_ = t.life.fail(fmt.Errorf("reclaim the space of container_id=%d: %w", task.containerID, err))
			}
		}
		if !t.life.sleep(t.options.tuning.maintenanceInterval) || !t.life.waitForSignalUntil(t.reclaimSignal, nextExpiry) {
			return
		}
	}
}

// waitForSignalUntil is waitForSignal that also returns true at deadline, unless that is zero.
func (l *lifecycle) waitForSignalUntil(signal <-chan struct{}, deadline time.Time) bool {
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-signal:
	case <-expired:
	case <-l.stopped:
		return false
	}
	return true
}

// takeReclamations first lets the prepared records expire that are due.
func (t *containerTable) takeReclamations() (tasks []reclamation, nextExpiry time.Time) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for address, expiry := range t.expiries {
		switch entry := t.containers[address.id]; {
		case expiry.IsZero():
		case !expiry.After(now):
			delete(t.expiries, address)
			t.space.reservedBytes.Add(-address.getRecordRange().getSize())
			entry.deadRanges, entry.pinCount = append(entry.deadRanges, address.getRecordRange()), entry.pinCount-1
		case nextExpiry.IsZero() || expiry.Before(nextExpiry):
			nextExpiry = expiry
		}
	}
	for containerID, entry := range t.containers {
		task := reclamation{containerID: containerID, deadRanges: entry.deadRanges}
		if entry.pinCount == 0 {
			task.needsSweep, task.isRemovable, entry.needsSweep = entry.needsSweep, entry.liveBytes == 0, false
		}
		if task.needsSweep || task.isRemovable || len(task.deadRanges) > 0 {
			tasks, entry.deadRanges = append(tasks, task), nil
		}
	}
	return tasks, nextExpiry
}

func (t *containerTable) postponeReclamation(task reclamation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.containers[task.containerID]
	entry.deadRanges, entry.needsSweep = append(entry.deadRanges, task.deadRanges...), entry.needsSweep || task.needsSweep
	notify(t.reclaimSignal)
}

func (t *containerTable) reclaimSpace(task reclamation) error {
	name := makeContainerName(task.containerID)
	if task.isRemovable {
		if err := t.retireContainerID(task.containerID); err != nil {
			return err
		}
		if err := t.handles.removeFile(name); err != nil {
			return err
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.containers, task.containerID)
		return nil
	}
	info, err := t.fs.Stat(t.paths.getFilePath(name))
	if err != nil {
		return ignoreMissing(err)
	}
	// The excess of a container without a dead record is its extent tree, which is smaller than any record.
	state, holes := t.getState(task.containerID), task.deadRanges
	isSwept := task.needsSweep && getAllocatedBytes(info)-state.liveBytes >= int64(t.options.tuning.fileThresholdBytes)
	committedEnd := directio.RoundUpToBlock(state.requiredBytes)
	if isSwept {
		holes, err = t.listGaps(task.containerID, committedEnd)
	}
	if err != nil || len(holes) == 0 && !isSwept {
		return err
	}
	if err := t.advanceHoleSequence(); err != nil {
		return err
	}
	file, err := t.fs.OpenReadWrite(t.paths.getFilePath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if isSwept {
		// This also frees the blocks that a lane has allocated beyond the end of the file.
		err = truncateFile(file, min(committedEnd, info.Size()))
	}
	holes = mergeRanges(holes)
	for i := 0; i < len(holes) && err == nil && !t.life.isStopped(); i++ {
		err = directio.PunchHole(file, holes[i].start, holes[i].getSize())
	}
	return errors.Join(err, file.Close())
}

func getAllocatedBytes(info vfs.FileInfo) int64 {
	if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
		return status.Blocks * 512
	}
	return info.Size()
}

// listGaps returns the ranges below end that hold no live record, in a container that is not pinned.
func (t *containerTable) listGaps(containerID uint64, end int64) (gaps []byteRange, err error) {
	var liveEnd int64
	err = t.scanRecords(containerID, 0, func(address location) bool {
		record := address.getRecordRange()
		if record.start > liveEnd {
			gaps = append(gaps, byteRange{start: liveEnd, end: record.start})
		}
		liveEnd = record.end
		return true
	})
	if liveEnd < end {
		gaps = append(gaps, byteRange{start: liveEnd, end: end})
	}
	return gaps, err
}

// mergeRanges sorts disjoint ranges and joins the adjacent ones.
func mergeRanges(ranges []byteRange) (merged []byteRange) {
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].end == next.start {
			merged[last].end = next.end
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
