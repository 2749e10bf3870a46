package storage

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The headroom is disk space that is allocated behind the end of the active segment. If another program
// fills the filesystem, the batches that start the node and free space still fit into it. It is
// best effort: without it, such batches are refused, and admitted ones wait for space.
const (
	minHeadroomBytes = 2 << 20
	// startupHeadroomBytes is left to the first batch after Open, which stores the node's incarnation.
	startupHeadroomBytes = 128 << 10
)

// getHeadroomTargetBytes lets a large device relocate any segment.
func (d *Device) getHeadroomTargetBytes() int64 {
	return min(max(d.segments.fileBytes.Load()/256, minHeadroomBytes), maxSegmentBytes)
}

// getWritableBytes returns the size that the log can take without waiting for space.
func (d *Device) getWritableBytes(estimate spaceEstimate, isFirstBatch bool) int64 {
	headroomBytes := d.space.headroomBytes.Load()
	if !isFirstBatch {
		headroomBytes = max(headroomBytes-startupHeadroomBytes, 0)
	}
	return estimate.availableBytes + headroomBytes
}

func (d *Device) publishHeadroom() {
	d.space.headroomBytes.Store(max(d.log.allocatedBytes, d.log.fileBytes) - d.log.position.offset)
}

// loadHeadroom finds the space that an earlier process has allocated.
func (d *Device) loadHeadroom() {
	if info, err := d.log.file.Stat(); err == nil {
		if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
			d.log.allocatedBytes = status.Blocks * 512
		}
	}
	d.space.openedSequence = d.log.sequence
	d.extendHeadroom()
	d.publishHeadroom()
}

// extendHeadroom restores the target once a quarter of it is used.
func (d *Device) extendHeadroom() {
	w, targetBytes := &d.log, d.getHeadroomTargetBytes()
	start := max(w.allocatedBytes, w.fileBytes)
	length := w.fileBytes + targetBytes - start
	if length < targetBytes/4 || d.measureSpace().availableBytes < length {
		return
	}
	if err := w.file.Preallocate(start, length); err == nil {
		w.allocatedBytes = start + length
	} else if isOutOfSpace(err) {
		d.recordOutOfSpace()
	}
}

// moveHeadroom returns the bytes that it has allocated in next. If possible, it does so before it
// frees those of the ended segment, which another program could take.
func (d *Device) moveHeadroom(next vfs.File) int64 {
	targetBytes := d.getHeadroomTargetBytes()
	isAllocated := d.measureSpace().availableBytes > targetBytes && next.Preallocate(0, targetBytes) == nil
	if file, canTruncate := d.log.file.(interface{ Truncate(size int64) error }); canTruncate {
		_ = file.Truncate(d.log.fileBytes) // After a failure, the space returns when the segment is removed.
	}
	if isAllocated {
		return targetBytes
	}
	if freedBytes := d.log.allocatedBytes - d.log.fileBytes; freedBytes > 0 && next.Preallocate(0, freedBytes) == nil {
		return freedBytes
	}
	return 0
}
