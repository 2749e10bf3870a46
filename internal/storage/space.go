package storage

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ringstore/internal/base/storageerr"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	maxReserveBytes = 512 << 20
	// Blobs with Batch.FreesNoSpace take at most one part in blobReserveDivisor of the reserve.
	blobReserveDivisor = 4
	// maxOpenAttemptCount lets a replay finish while a background flush waits for space.
	maxOpenAttemptCount = 200
)

// spaceAccount estimates the free space without a system call per batch.
type spaceAccount struct {
	*environment
	segments *segmentTable
	// headroom is in the filesystem of the index. Only it pays for compactions.
	reserve, headroom reserveFile
	// hasOneFilesystem means that the space of headroom also serves the segments. Only Open sets it.
	hasOneFilesystem bool
	// reservedBytes belongs to admitted writes that no other counter includes yet.
	reservedBytes  atomic.Int64
	blobFileBytes  atomic.Int64
	containerBytes atomic.Int64
	indexBytes     atomic.Int64
	// tableBytes is the part of indexBytes that a compaction may rewrite.
	tableBytes atomic.Int64
	// unmergedBytes is the part of tableBytes above the last level. flushBytes is the size of the buffer whose tables it lacks.
	unmergedBytes, flushBytes atomic.Int64
	// countBufferBytes returns the size of the index's write buffers.
	countBufferBytes func() int64
	// pendingBytes is the size of the frames that the segments' files do not hold yet.
	pendingBytes atomic.Int64
	// openedBytes is the used space at the end of Open.
	openedBytes int64

	mutex sync.Mutex
	// The filesystem had totalBytes and availableBytes at sampleTime, when the device had written sampleBytes.
	sampleTime                 time.Time
	totalBytes, availableBytes int64
	sampleBytes                int64
	// indexUsage is the sample of the index's filesystem, if that has a directory of its own.
	indexUsage vfs.DiskUsage
	// outOfSpaceTime is that of the last write that lacked space, which a sample misses under a quota.
	outOfSpaceTime time.Time
	// sampled is nil unless a sample is in progress, whose end closes it.
	sampled chan struct{}
	// idleSequence is the Status.Sequence of the latest sample for a Status, or 0 if the device has been full since.
	idleSequence     uint64
	share, fileShare indexShare
	// fullSignal follows each estimate without free space.
	fullSignal chan struct{}
}

type spaceEstimate struct {
	usedBytes, totalBytes int64
	// availableBytes is free in the filesystem, and quotaBytes is free below Options.CapacityBytes.
	availableBytes, quotaBytes int64
	reserveFileBytes           int64
	// indexFreeBytes is free in the index's filesystem above indexReserveBytes and the headroom of the index.
	indexFreeBytes, indexReserveBytes int64
	// pooledIndexBytes is the size of the tables and write buffers of all indexes in that filesystem.
	pooledIndexBytes int64
	// ownHeadroomBytes is the part of the headroom that belongs to the tables of this index.
	ownHeadroomBytes int64
	// compactionBytes is what compactions of the index may still write.
	compactionBytes  int64
	hasSeparateIndex bool
}

func getReserveBytes(totalBytes int64) int64 { return min(totalBytes/8, maxReserveBytes) }

// getFreeBytes returns the space above the reserve and the headroom of the index, which is negative once those are in use.
func (e spaceEstimate) getFreeBytes() int64 {
	freeBytes := min(e.availableBytes+e.reserveFileBytes, e.quotaBytes) - getReserveBytes(e.totalBytes)
	if e.hasSeparateIndex && e.indexFreeBytes > 0 {
		return freeBytes
	}
	return min(freeBytes, e.indexFreeBytes)
}

func (e spaceEstimate) isUnderPressure() bool { return e.getFreeBytes() < e.totalBytes/10 }

func (s *spaceAccount) measure() spaceEstimate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.estimateLocked(s.refreshSampleLocked(s.options.tuning.maintenanceInterval))
}

// measureForStatus leaves the samples of an idle device to its probes, because a node asks for the Status of each device
// many times a second. A write is admitted by measure.
func (s *spaceAccount) measureForStatus(sequence uint64) spaceEstimate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maxAge := s.options.tuning.maintenanceInterval
	if sequence != 0 && sequence == s.idleSequence {
		maxAge = max(maxAge, 2*s.options.StallTimeout)
	}
	isNewSample := s.refreshSampleLocked(maxAge)
	if isNewSample {
		s.idleSequence = sequence
	}
	return s.estimateLocked(isNewSample)
}

func (s *spaceAccount) estimateLocked(isNewSample bool) spaceEstimate {
	usedBytes := s.getWrittenBytes() + s.reservedBytes.Load()
	estimate := spaceEstimate{
		usedBytes:        usedBytes,
		totalBytes:       s.totalBytes,
		availableBytes:   s.availableBytes - max(usedBytes-s.sampleBytes, 0),
		quotaBytes:       math.MaxInt64,
		reserveFileBytes: s.reserve.sizeBytes.Load(),
	}
	if capacity := int64(s.options.CapacityBytes); capacity > 0 {
		estimate.totalBytes, estimate.quotaBytes = min(s.totalBytes, capacity), capacity-usedBytes
	}
	s.estimateIndexSpaceLocked(&estimate)
	if estimate.getFreeBytes() <= 0 {
		s.idleSequence = 0
		notify(s.fullSignal)
	}
	if isNewSample {
		s.segments.deviceBytes.Store(estimate.totalBytes)
	}
	if isNewSample && (estimate.isUnderPressure() || s.reserve.getNextSize(estimate) != estimate.reserveFileBytes ||
		s.headroom.getNextHeadroomSize(estimate) != s.headroom.sizeBytes.Load()) {
		s.segments.notifyChange()
	}
	return estimate
}

func (s *spaceAccount) loadHeadroom() {
	s.headroom.load()
	deviceID, deviceErr := s.readFilesystemID(s.options.Directory)
	indexID, indexErr := s.readFilesystemID(s.options.IndexDirectory)
	s.hasOneFilesystem = deviceErr == nil && indexErr == nil && deviceID == indexID
}

// adjustReserve refills the reserve file as far as the free space allows.
func (s *spaceAccount) adjustReserve() {
	if s.reserve.adjustSize(s.reserve.getNextSize, s.measure()) || s.headroom.adjustSize(s.headroom.getNextHeadroomSize, s.measure()) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sampleTime = time.Time{}
	}
}

// sampleFilesystems reports a filesystem that cannot be measured as full, and takes the device offline if
// the filesystem has failed or is gone.
func (s *spaceAccount) sampleFilesystems() (totalBytes, availableBytes int64, indexUsage vfs.DiskUsage) {
	usage, err := s.fs.GetDiskUsage(s.options.Directory)
	totalBytes = getUsableBytes(usage)
	if err == nil && s.hasSeparateIndex() {
		indexUsage, err = s.fs.GetDiskUsage(s.options.IndexDirectory)
	}
	if (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOENT)) && s.life.isOpen.Load() && !s.life.isStopped() {
		_ = s.life.fail(fmt.Errorf("measure the free space: %w", err)) // Status reports the failure.
	}
	if err != nil {
		return s.totalBytes, 0, vfs.DiskUsage{}
	}
	return totalBytes, int64(usage.AvailBytes), indexUsage
}

// getUsableBytes excludes the blocks that the filesystem reserves, as df does for its percentage.
func getUsableBytes(usage vfs.DiskUsage) int64 { return int64(usage.UsedBytes + usage.AvailBytes) }

// reserveOrdinary adds size to reservedBytes or returns ErrNoSpace. An ordinary write needs a device
// that is not full, and may overshoot into half of the reserve.
func (s *spaceAccount) reserveOrdinary(size int64) error {
	if estimate := s.measure(); estimate.getFreeBytes() <= max(size-getReserveBytes(estimate.totalBytes)/2, 0) {
		return ErrNoSpace
	}
	s.reservedBytes.Add(size)
	return nil
}

// hasSpareReserveForBlobs reports whether size bytes leave the headroom of the index, and all but one part in blobReserveDivisor
// of the reserve.
func (s *spaceAccount) hasSpareReserveForBlobs(size int64) bool {
	estimate := s.measure()
	return size <= estimate.getFreeBytes()+getReserveBytes(estimate.totalBytes)/blobReserveDivisor &&
		size <= estimate.indexFreeBytes+estimate.indexReserveBytes/blobReserveDivisor
}

// getReserveQuota returns the blob bytes that Options.CapacityBytes leaves to batches that use the reserve.
// A device that opened above its capacity has a whole reserve too.
func (s *spaceAccount) getReserveQuota(estimate spaceEstimate) int64 {
	return max(estimate.quotaBytes, s.openedBytes+getReserveBytes(estimate.totalBytes)-estimate.usedBytes)
}

// isResourceExhausted reports whether err is a lack of space or file descriptors, which damages nothing.
func isResourceExhausted(err error) bool {
	return err != nil && (storageerr.IsOutOfSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE))
}

// recordOutOfSpace marks the filesystem as full for at least one maintenanceInterval.
func (s *spaceAccount) recordOutOfSpace() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.outOfSpaceTime, s.availableBytes = time.Now(), 0
}

// retryWhileExhausted repeats a write that cannot be refused anymore until it has the resources,
// fails otherwise, or the device stops.
func (s *spaceAccount) retryWhileExhausted(write func() error) error {
	for attempt := 0; ; attempt++ {
		err := write()
		if !isResourceExhausted(err) {
			return err
		}
		if storageerr.IsOutOfSpace(err) {
			s.recordOutOfSpace()
		}
		// Nothing can stop a device that is still opening, so Open reports the error instead.
		if !s.life.isOpen.Load() {
			s.options.ObserveProgress()
			if attempt >= maxOpenAttemptCount {
				return err
			}
		}
		if !s.life.sleep(s.options.tuning.maintenanceInterval) {
			return write()
		}
	}
}

// retryWithHeadroom releases as much of the headroom file as write needs, and does not wait.
func (s *spaceAccount) retryWithHeadroom(write func() error) error {
	err := write()
	for storageerr.IsOutOfSpace(err) && s.headroom.releaseStep() {
		err = write()
	}
	return err
}

// retryWithReserve is retryWhileExhausted for a write that the freeing of space depends on. It first
// releases as much of the reserve file as write needs.
func (s *spaceAccount) retryWithReserve(write func() error) error {
	return s.retryWhileExhausted(func() error {
		err := write()
		if storageerr.IsOutOfSpace(err) && s.hasOneFilesystem {
			err = s.retryWithHeadroom(write)
		}
		for storageerr.IsOutOfSpace(err) && s.reserve.releaseStep() {
			s.recordOutOfSpace()
			err = write()
		}
		return err
	})
}
