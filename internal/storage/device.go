package storage

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Errors of Open.
var (
	// ErrEmptyDirectory means that the directory holds no device and Options.AllowEmpty is false.
	ErrEmptyDirectory = errors.New("directory is empty or missing (check that its disk is mounted)")
	// ErrWrongIdentity means that the directory belongs to another cluster or device.
	ErrWrongIdentity = errors.New("directory belongs to another device")
	// ErrCorrupt means that the identity or the index is damaged, or does not match the log.
	ErrCorrupt = errors.New("device is corrupt")
)

// Device is the Store on a disk. It connects the parts that do the work, and starts and stops them.
type Device struct {
	*environment
	directory    directoryLock
	segments     *segmentTable
	space        *spaceAccount
	handles      *handleCache
	index        *index
	blobFiles    *blobFiles
	containers   *containerTable
	appender     *containerWriter
	segmentFiles *segmentFiles
	wal          *writeAheadLog
	log          *logWriter
	applier      *applier
	flusher      *flusher
	committer    *committer
	views        [priorityCount]deviceView
	// writingBytes is the size of the large blobs that PrepareBlobs is writing.
	writingBytes atomic.Int64

	workers  sync.WaitGroup
	released chan struct{}
	// closeOnce runs the body of Close and remembers its result.
	closeOnce func() error
}

var _ Store = (*Device)(nil)

// newDevice does no I/O. Each part depends only on parts that precede it.
func newDevice(e *environment) *Device {
	d := &Device{environment: e, directory: directoryLock{environment: e}, released: make(chan struct{})}
	d.segments = &segmentTable{
		environment: e, segments: map[uint64]segment{}, compactionSignal: make(chan struct{}, 1), flushSignal: make(chan struct{}, 1),
	}
	d.space = &spaceAccount{
		environment: e, segments: d.segments, fullSignal: make(chan struct{}, 1),
		reserve:  reserveFile{environment: e, path: e.paths.getPath(reserveName)},
		headroom: reserveFile{environment: e, path: e.fs.PathJoin(e.paths.getIndexPath(), headroomName)},
	}
	d.handles = &handleCache{environment: e}
	d.index = &index{environment: e, space: d.space, segments: d.segments}
	d.index.buffers.Store(&bufferSet{active: newWriteBuffer()})
	d.space.countBufferBytes = d.index.countBufferBytes
	d.index.limits = computeMemoryLimits(e.options)
	d.index.cache.initialize(d.index.limits.cacheBytes)
	d.blobFiles = &blobFiles{
		environment: e, space: d.space, index: d.index, handles: d.handles, changed: make(chan struct{}, 1), commitSignal: make(chan struct{}, 1),
	}
	d.containers = newContainerTable(d)
	d.appender = newContainerWriter(d.containers)
	d.segmentFiles = &segmentFiles{environment: e, space: d.space, handles: d.handles}
	d.wal = &writeAheadLog{environment: e, space: d.space}
	d.log = &logWriter{
		environment: e, wal: d.wal, files: d.segmentFiles, segments: d.segments, space: d.space, writeBehindSignal: make(chan struct{}, 1),
		largeFrameBudget: rate.NewLimiter(rate.Limit(e.options.tuning.largeFrameByteRate), largeFrameBurstBytes),
	}
	d.applier = &applier{
		environment: e, index: d.index, segments: d.segments, space: d.space, blobFiles: d.blobFiles,
		containers: d.containers, changedSegments: map[uint64]struct{}{},
	}
	d.flusher = &flusher{
		environment: e, index: d.index, applier: d.applier, segments: d.segments, space: d.space, logFlushSignal: make(chan struct{}, 1),
	}
	d.committer = &committer{
		environment: e, log: d.log, applier: d.applier, index: d.index, space: d.space, segments: d.segments, blobFiles: d.blobFiles,
		containers: d.containers,
	}
	d.committer.changed.L = &d.committer.mutex
	for priority := range priorityCount {
		d.views[priority] = deviceView{Device: d, priority: priority}
	}
	return d
}

func (d *Device) newCompactor() *compactor {
	return &compactor{
		environment: d.environment, index: d.index, segments: d.segments, files: d.segmentFiles, handles: d.handles,
		space: d.space, committer: d.committer, logFlushSignal: d.flusher.logFlushSignal,
	}
}

// Open opens, upgrades or formats the device in options.Directory and replays the tail of its log.
// A device that has lost files or frames opens with what is left, and sets Status.HasLostData.
func Open(options Options) (*Device, error) {
	d := newDevice(newEnvironment(options))
	err := d.load()
	if failure := d.life.getFailure(); failure != nil {
		err = failure
	}
	if err != nil {
		d.life.stop()
		d.releaseResources()
		return nil, fmt.Errorf("open device: directory=%q: %w", options.Directory, errors.Join(err, d.directory.unlock()))
	}
	d.life.isOpen.Store(true)
	d.closeOnce = sync.OnceValue(func() error {
		d.committer.requestSeal()
		d.life.stop()
		unlocked := make(chan error, 1)
		go func() {
			<-d.released
			unlocked <- d.directory.unlock()
			d.watchdog.finish()
		}()
		select {
		case err := <-unlocked:
			return errors.Join(d.life.getFailure(), err)
		case <-d.watchdog.stalled:
			return d.life.getFailure()
		}
	})
	if options.StallTimeout > 0 {
		go d.watchdog.runChecks()
	}
	if !options.ReadOnly {
		d.startMaintenance()
	}
	go func() {
		<-d.life.stopped
		d.releaseResources()
	}()
	return d, nil
}

func (d *Device) load() error {
	stored, err := d.directory.loadIdentity()
	if err != nil {
		return err
	}
	if !d.options.ReadOnly {
		d.space.reserve.load()
		d.space.loadHeadroom()
	}
	if err := d.index.open(false); err != nil {
		return err
	}
	if err := d.space.joinIndexPool(); err != nil {
		return err
	}
	if err := d.applier.loadState(); err != nil {
		return err
	}
	recovery := logRecovery{
		environment: d.environment, wal: d.wal, files: d.segmentFiles, log: d.log, segments: d.segments, applier: d.applier,
	}
	if err := recovery.run(stored); err != nil {
		return err
	}
	d.options.ObserveSequence(d.index.sequence.Load())
	if !d.options.ReadOnly {
		d.preserveSuspects()
		if err := d.blobFiles.load(d.applier.appliedState.maxBlobFileID); err != nil {
			return err
		}
		// startMaintenance schedules the first seal.
		d.committer.sealTimer = time.AfterFunc(time.Hour, d.committer.requestSeal)
		d.committer.deferralTimer = time.AfterFunc(time.Hour, d.committer.setDue)
		d.workers.Go(d.committer.runWorkers)
		d.workers.Go(func() { d.runMaintenance("flush index", d.segments.flushSignal, d.flusher.runStep) })
	}
	check := blobCheck{
		environment: d.environment, index: d.index, applier: d.applier, segments: d.segments, committer: d.committer,
		segmentBytes: recovery.presentBytes,
	}
	if err := check.run(); err != nil {
		return err
	}
	if recovery.hasDamagedFrame {
		// Later starts then neither replay nor verify that segment.
		d.committer.minSegmentID.Store(d.applier.appliedState.position.segmentID + 1)
		ReportCorruption(d)
	}
	if check.lostCount > 0 {
		return nil
	}
	return recovery.extendShortLog()
}

// writeInitialState makes the log and the index of a new device durable, and closes them.
func (d *Device) writeInitialState(load func(*Loader) error) (err error) {
	defer func() { err = errors.Join(err, d.log.close(false), d.index.close(), d.life.getFailure()) }()
	if err := d.wal.createFile(); err != nil {
		return err
	}
	if err := d.index.open(true); err != nil {
		return err
	}
	if err := d.loadTables(load); err != nil {
		return err
	}
	d.log.position = logPosition{segmentID: firstSegmentID}
	if err := d.committer.appendEmptyFrame(frameKindGroup, ordinaryShare); err != nil {
		return err
	}
	if err := d.log.writeBehind(); err != nil {
		return err
	}
	return d.flusher.flushBuffer()
}

func (d *Device) startMaintenance() {
	estimate := d.space.measure()
	d.space.openedBytes = estimate.usedBytes
	if estimate.quotaBytes < 0 {
		d.options.Logger.Warn("device is above its capacity and refuses new data",
			"used_bytes", estimate.usedBytes, "capacity_bytes", d.options.CapacityBytes)
	}
	d.index.scheduler.enableCompactions()
	d.committer.scheduleSeal()
	if d.wal.getUsedBytes() > 0 {
		notify(d.log.writeBehindSignal)
	}
	d.workers.Go(d.log.runWriteBehind)
	notify(d.segments.flushSignal)
	d.workers.Go(func() { d.runMaintenance("compact log", d.segments.compactionSignal, d.newCompactor().runStep) })
	d.workers.Go(func() { d.containers.runReclamation(d.appender.closeContainer) })
	d.workers.Go(d.blobFiles.runCollection)
	d.workers.Go(d.runBlobMigration)
	d.workers.Go(d.flusher.runReclamation)
	d.workers.Go(d.runFormatUpgrade)
	d.workers.Go(d.runLogFlushes)
	if d.options.StallTimeout > 0 {
		d.workers.Go(d.runProbes)
	}
}

// runMaintenance repeats step while it has work, and then whenever changed is signalled.
func (d *Device) runMaintenance(name string, changed <-chan struct{}, step func() (hasWorked bool, err error)) {
	for {
		hasWorked, err := step()
		if err != nil && !errors.Is(err, ErrOffline) && !errors.Is(err, ErrOverloaded) {
			_ = d.life.fail(fmt.Errorf("%s: %w", name, err))
		}
		if d.life.isStopped() {
			return
		}
		if hasWorked && err == nil {
			continue
		}
		if !d.life.sleep(d.options.tuning.maintenanceInterval) {
			return
		}
		if err == nil && !d.life.waitForSignal(changed) {
			return
		}
	}
}

// Close completes the queued batches, waits for open iterators and unlocks the directory. It
// returns the error that took the device offline, if any. Further calls return the same result.
// It does not wait for a stalled disk, whose directory stays locked until WaitUntilClosed returns.
func (d *Device) Close() error { return d.closeOnce() }

// WaitUntilClosed follows Close. It returns once no system call of the device runs and all its files are closed.
func (d *Device) WaitUntilClosed() { <-d.watchdog.finished }

// releaseResources runs once, after the device has stopped. It keeps the directory lock.
func (d *Device) releaseResources() {
	d.workers.Wait()
	d.life.waitUntilUnused()
	d.flushBeforeClose()
	d.handles.closeAll()
	d.appender.closeFiles()
	if err := errors.Join(d.log.close(d.life.isOpen.Load() && !d.options.ReadOnly), d.index.close()); err != nil {
		_ = d.life.fail(err) // Close reports the cause.
	}
	d.space.reserve.close()
	d.space.headroom.close()
	d.space.leaveIndexPool()
	close(d.released)
}

// PrepareBlobs implements Store. A large blob that is not committed within a minute is removed, and Commit
// then refuses it. Each one can be committed once.
func (d *Device) PrepareBlobs(batch *Batch) error { return d.prepareBlobs(batch, PriorityClient) }

// Commit implements Store. Keys of the key-value space must start with a byte other than zero.
func (d *Device) Commit(batch *Batch, done func(error)) error {
	return d.committer.commit(batch, PriorityClient, done)
}

// Status implements Store. FreeBytes excludes the reserve.
func (d *Device) Status() Status {
	estimate := d.space.measureForStatus(d.index.sequence.Load())
	lossFlags := d.wal.lossFlags.Load()
	return Status{
		Sequence:            d.index.sequence.Load(),
		UsedBytes:           uint64(estimate.usedBytes),
		FreeBytes:           uint64(max(estimate.getFreeBytes(), 0)),
		IsFull:              estimate.getFreeBytes() <= 0,
		IsOffline:           d.life.isStopped(),
		IsUnderDiskPressure: estimate.isUnderPressure(),
		HasLostData:         lossFlags != 0,
		HasLostOnlyBlobs:    lossFlags == lostBlobsFlag,
		HasDelayedReads:     d.watchdog.isDelayed(readCall),
		HasReadBacklog:      d.watchdog.hasBacklog(readCall),
	}
}

// AcknowledgeLoss durably clears Status.HasLostData. Call it once the cluster has durably recorded the loss.
func (d *Device) AcknowledgeLoss() error {
	if !d.life.beginUse() {
		return ErrOffline
	}
	defer d.life.endUse()
	switch {
	case d.options.ReadOnly:
		return ErrReadOnly
	case d.wal.lossFlags.Load() == 0:
		return nil
	}
	return d.wal.setDataLoss(0)
}

// VerifyIndex flushes the log, and then reads the manifest and every table of the index from the disk and checks their checksums.
// Corruption takes the device offline. It calls throttle with the size of each table before it
// reads the table, and returns early if throttle returns false.
func (d *Device) VerifyIndex(throttle func(byteCount int) bool) error {
	if err := d.verifyLog(); err != nil {
		return err
	}
	if err := d.index.verifyMetadata(); err != nil {
		return err
	}
	return d.index.verifyTables(throttle)
}
