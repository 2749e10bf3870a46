package storage

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reserveFile holds part of the reserve as allocated blocks, which another program cannot take. It has no
// contents and is never synced. Its errors are ignored: without it, background writes wait for free space.
type reserveFile struct {
	*environment
	path      string
	sizeBytes atomic.Int64
	// isUnsupported is set if the filesystem has no fallocate.
	isUnsupported atomic.Bool

	mutex sync.Mutex
	file  vfs.File
}

// getTargetBytes grows with the data, so that any segment can be relocated and a new device stays small.
func (r *reserveFile) getTargetBytes(estimate spaceEstimate) int64 {
	step := r.options.tuning.reserveStepBytes
	minBytes := min(2*step, cmp.Or(r.options.WALBytes/4, 2*step))
	target := min(max(estimate.usedBytes/16, min(estimate.usedBytes, 32*step), minBytes), getReserveBytes(estimate.totalBytes)/2)
	return target / step * step
}

// getNextSize returns the size to which the file should change, or its current size.
func (r *reserveFile) getNextSize(estimate spaceEstimate) int64 {
	size, target, step := r.sizeBytes.Load(), r.getTargetBytes(estimate), r.options.tuning.reserveStepBytes
	switch {
	case r.isUnsupported.Load():
		return size
	case size > 2*target:
		return target
	}
	// The margin is left for a write that has just released a step, possibly of another device.
	return max(size, min(target, size+(estimate.availableBytes/step-2)*step))
}

func (r *reserveFile) load() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.openFileLocked() != nil {
		return
	}
	if info, err := r.file.Stat(); err == nil {
		// A copy of the device may have made the file sparse.
		if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
			r.sizeBytes.Store(min(info.Size(), status.Blocks*512))
		}
	}
}

func (r *reserveFile) openFileLocked() error {
	if r.file != nil {
		return nil
	}
	file, err := r.fs.OpenReadWrite(r.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		r.file = file
	}
	return err
}

// getNextHeadroomSize is getNextSize for the file that holds the headroom of the index. It grows only into space that the
// ordinary writes have left for it, and so never into that of a running compaction.
func (r *reserveFile) getNextHeadroomSize(estimate spaceEstimate) int64 {
	size, step := r.sizeBytes.Load(), r.options.tuning.reserveStepBytes
	target := estimate.ownHeadroomBytes / step * step
	if r.isUnsupported.Load() || size > target && size <= target+target/8 || size <= target && estimate.indexFreeBytes <= 0 {
		return size
	}
	return target
}

// adjustSize reports whether the size has changed.
func (r *reserveFile) adjustSize(getNextSize func(spaceEstimate) int64, estimate spaceEstimate) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size, nextSize := r.sizeBytes.Load(), getNextSize(estimate)
	if nextSize == size || r.openFileLocked() != nil {
		return false
	}
	if nextSize > size {
		if err := r.file.Preallocate(0, nextSize); err != nil {
			r.isUnsupported.Store(errors.Is(err, errors.ErrUnsupported))
			// A failed fallocate keeps the blocks that it has found.
			nextSize = size
		}
	}
	return r.truncateLocked(nextSize) && nextSize != size
}

// releaseStep returns a part of the file to the filesystem, and reports whether it had one.
func (r *reserveFile) releaseStep() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size := r.sizeBytes.Load()
	return size > 0 && r.truncateLocked(max(size-r.options.tuning.reserveStepBytes, 0))
}

func (r *reserveFile) truncateLocked(size int64) bool {
	if truncateFile(r.file, size) != nil {
		return false
	}
	r.sizeBytes.Store(size)
	return true
}

func (r *reserveFile) close() {
	if r.file != nil {
		_ = r.file.Close() // It has no contents.
	}
}
