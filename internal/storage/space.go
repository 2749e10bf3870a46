package storage

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	maxReserveBytes = 512 << 20
	// maxOpenAttemptCount lets a replay finish while a background flush waits for space.
	maxOpenAttemptCount = 200
)

// spaceAccount estimates the free space without a system call per batch.
type spaceAccount struct {
	// reservedBytes belongs to admitted writes that no other counter includes yet.
	reservedBytes   atomic.Int64
	blobFileBytes   atomic.Int64
	indexBytes      atomic.Int64
	isUnderPressure atomic.Bool
	headroomBytes   atomic.Int64
	// openedSequence is the sequence at the end of Open.
	openedSequence uint64

	mutex sync.Mutex
	// The filesystem had totalBytes and availableBytes at sampleTime, when the device had written sampleBytes.
	sampleTime                 time.Time
	totalBytes, availableBytes int64
	sampleBytes                int64
	// outOfSpaceTime is that of the last write that lacked space, which a sample misses under a quota.
	outOfSpaceTime time.Time
}

type spaceEstimate struct {
	usedBytes, totalBytes int64
	// availableBytes is free in the filesystem, and quotaBytes is free below Options.CapacityBytes.
	availableBytes, quotaBytes int64
}

func getReserveBytes(totalBytes int64) int64 { return min(totalBytes/8, maxReserveBytes) }

// getFreeBytes returns the space above the reserve, which is negative once the reserve is in use.
func (e spaceEstimate) getFreeBytes() int64 {
	return min(e.availableBytes, e.quotaBytes) - getReserveBytes(e.totalBytes)
}

func (e spaceEstimate) isUnderPressure() bool { return e.getFreeBytes() < e.totalBytes/10 }

func (d *Device) measureSpace() spaceEstimate {
	s := &d.space
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenBytes := d.segments.fileBytes.Load() + s.blobFileBytes.Load() + s.indexBytes.Load()
	isNewSample := time.Since(s.sampleTime) >= d.options.tuning.maintenanceInterval
	if isNewSample {
		s.sampleTime, s.sampleBytes = time.Now(), writtenBytes
		s.totalBytes, s.availableBytes = d.sampleFilesystems()
		if time.Since(s.outOfSpaceTime) < d.options.tuning.maintenanceInterval {
			s.availableBytes = 0
		}
	}
	usedBytes := writtenBytes + s.reservedBytes.Load()
	estimate := spaceEstimate{
		usedBytes:      usedBytes,
		totalBytes:     s.totalBytes,
		availableBytes: s.availableBytes - max(usedBytes-s.sampleBytes, 0),
		quotaBytes:     math.MaxInt64,
	}
	if capacity := int64(d.options.CapacityBytes); capacity > 0 {
		estimate.totalBytes, estimate.quotaBytes = min(s.totalBytes, capacity), capacity-usedBytes
	}
	if isNewSample {
		s.isUnderPressure.Store(estimate.isUnderPressure())
		if estimate.isUnderPressure() {
			d.segments.notifyChange()
		}
	}
	return estimate
}

// sampleFilesystems reports a filesystem that cannot be measured as full. A nearly full filesystem
// of the index limits the device too.
func (d *Device) sampleFilesystems() (totalBytes, availableBytes int64) {
	usage, err := d.fs.GetDiskUsage(d.options.Directory)
	totalBytes = getUsableBytes(usage)
	if err == nil && d.options.IndexDirectory != d.options.Directory {
		var indexUsage vfs.DiskUsage
		indexUsage, err = d.fs.GetDiskUsage(d.options.IndexDirectory)
		if int64(indexUsage.AvailBytes) < getReserveBytes(getUsableBytes(indexUsage)) {
			usage.AvailBytes = min(usage.AvailBytes, indexUsage.AvailBytes, uint64(getReserveBytes(totalBytes)))
		}
	}
	if err != nil {
		return d.space.totalBytes, 0
	}
	return totalBytes, int64(usage.AvailBytes)
}

// getUsableBytes excludes the blocks that the filesystem reserves, as df does for its percentage.
func getUsableBytes(usage vfs.DiskUsage) int64 { return int64(usage.UsedBytes + usage.AvailBytes) }

// reserveSpace adds size to reservedBytes or returns ErrNoSpace. An ordinary write needs a device
// that is not full, and may overshoot into half of the reserve.
func (d *Device) reserveSpace(size int64, usesReserve bool) error {
	estimate := d.measureSpace()
	hasSpace := estimate.getFreeBytes() > max(size-getReserveBytes(estimate.totalBytes)/2, 0)
	if usesReserve {
		isFirstBatch := d.index.sequence.Load() == d.space.openedSequence
		hasSpace = size <= min(d.getWritableBytes(estimate, isFirstBatch), estimate.quotaBytes)
	}
	if !hasSpace {
		return ErrNoSpace
	}
	d.space.reservedBytes.Add(size)
	return nil
}

// Status implements Store. FreeBytes excludes the reserve.
func (d *Device) Status() Status {
	estimate := d.measureSpace()
	return Status{
		Sequence:            d.index.sequence.Load(),
		UsedBytes:           uint64(estimate.usedBytes),
		FreeBytes:           uint64(max(estimate.getFreeBytes(), 0)),
		IsFull:              estimate.getFreeBytes() <= 0,
		IsOffline:           d.isStopped(),
		IsUnderDiskPressure: estimate.isUnderPressure(),
	}
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isResourceExhausted reports whether err is a lack of space or file descriptors, which damages nothing.
func isResourceExhausted(err error) bool {
	return err != nil && (isOutOfSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE))
}

// recordOutOfSpace marks the filesystem as full for at least one maintenanceInterval.
func (d *Device) recordOutOfSpace() {
	d.space.mutex.Lock()
	defer d.space.mutex.Unlock()
	d.space.outOfSpaceTime, d.space.availableBytes = time.Now(), 0
}

// retryWhileExhausted repeats a write that cannot be refused anymore until it has the resources,
// fails otherwise, or the device stops.
func (d *Device) retryWhileExhausted(write func() error) error {
	for attempt := 0; ; attempt++ {
		err := write()
		if !isResourceExhausted(err) {
			return err
		}
		if isOutOfSpace(err) {
			d.recordOutOfSpace()
		}
		// Nothing can stop a device that is still opening, so Open reports the error instead.
		if !d.isOpen.Load() && attempt >= maxOpenAttemptCount {
			return err
		}
		if !d.sleep(d.options.tuning.maintenanceInterval) {
			return write()
		}
	}
}
