package storage

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/storage/directio"
)

// MaxBatchBytes is the limit of the encoded size of a Batch.
const MaxBatchBytes = 64 << 20

const (
	maxQueuedBytes      = 64 << 20
	maxQueuedBatchCount = 1 << 16
	// maxGroupBytes ends a group, which always takes at least one batch.
	maxGroupBytes = 4 << 20
	// maxDeferredBytes of background batches are worth a disk write of their own.
	maxDeferredBytes = 64 << 10
	// lastShareDelay lets the elections of many partitions share one of the last blocks of the write-ahead log.
	lastShareDelay = 20 * time.Millisecond
)

// maxCommitDelays has the time after a client's batch during which a batch of each priority waits for the next one.
var maxCommitDelays = [priorityCount]time.Duration{PriorityRepair: 20 * time.Millisecond, PriorityMaintenance: 200 * time.Millisecond}

// committer queues batches for two workers that take turns: one writes a group while the other
// applies the previous group. A group stays on one goroutine from its write to its callbacks.
type committer struct {
	*environment
	log        *logWriter
	applier    *applier
	index      *index
	space      *spaceAccount
	segments   *segmentTable
	blobFiles  *blobFiles
	containers *containerTable

	// minSegmentID ends every earlier segment before the next frame.
	minSegmentID atomic.Uint64

	mutex       sync.Mutex
	changed     sync.Cond
	batches     []queuedBatch
	queuedBytes int
	// isDue is set unless all batches may wait. deferralTimer sets it at dueTime, unless that is zero.
	isDue                   bool
	dueTime, lastClientTime time.Time
	deferralTimer           *time.Timer
	// writingBytes is the size of the group of the worker that has set isWriting.
	writingBytes int
	isWriting    bool
	// hasAdmittedBatch is set by the first batch of a caller, which stores the incarnation of a starting node.
	hasAdmittedBatch bool
	sealTimer        *time.Timer
}

// commit is Store.Commit.
func (c *committer) commit(batch *Batch, priority Priority, done func(error)) error {
	if c.life.isStopped() {
		return ErrOffline
	}
	if c.options.ReadOnly {
		return ErrReadOnly
	}
	queued := measureBatch(batch.Operations, done)
	queued.priority = priority
	if err := validateBatch(&queued); err != nil {
		return err
	}
	c.addLabelBytes(&queued)
	if batch.UsesReserve {
		queued.share = reserveShare
		if batch.RestoresReads {
			queued.share = electionShare
		}
		if batch.FreesNoSpace && !batch.RestoresReads && !c.space.hasSpareReserve(int64(queued.size), batch.PrecedesReclamation) {
			return ErrNoSpace
		}
		if batch.FreesNoSpace && queued.dataBytes > 0 && !c.space.hasSpareReserveForBlobs(int64(queued.size)) {
			return ErrNoSpace
		}
		if batch.FreesOnlyIndexSpace && !c.space.canCompactDeletions(int64(queued.size)) {
			return ErrCompacting
		}
		if queued.dataBytes > 0 && int64(queued.size) > c.space.getReserveQuota(c.space.measure()) {
			return ErrNoSpace
		}
	}
	return c.admitBatch(queued)
}

// commitInternal commits operations of the device itself, which may use the reserve, and waits for them.
func (c *committer) commitInternal(operations []Operation, priority Priority) error {
	result := make(chan error, 1)
	queued := measureBatch(operations, func(err error) { result <- err })
	queued.share, queued.isInternal, queued.priority = reserveShare, true, priority
	c.addLabelBytes(&queued)
	if err := c.admitBatch(queued); err != nil {
		return err
	}
	return <-result
}

// admitBatch reserves the space of batch and queues it. It refuses a batch that would wait for space,
// because that would block the batches that free some.
func (c *committer) admitBatch(batch queuedBatch) (err error) {
	size := int64(batch.size)
	var estimate spaceEstimate
	if batch.share >= reserveShare {
		estimate = c.space.measure()
		c.space.reservedBytes.Add(size)
	} else if size > 0 {
		if err := c.space.reserveOrdinary(size); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFirstBatch := !batch.isInternal && size > 0 && !c.hasAdmittedBatch
	if isFirstBatch && batch.share >= reserveShare {
		batch.share = startupShare
	}
	mustYield := batch.share == reserveShare && !batch.isInternal && c.index.mustYieldToCompaction(estimate)
	switch {
	case size > 0 && mustYield:
		err = ErrCompacting
	case size > 0 && batch.share != ordinaryShare && size > c.getWritableBytesLocked(estimate, batch.share):
		err = ErrNoSpace
	default:
		err = c.enqueueLocked(batch)
	}
	if err != nil {
		c.space.reservedBytes.Add(-size)
	} else if isFirstBatch {
		c.hasAdmittedBatch = true
	}
	return err
}

// getWritableBytes returns the size of the largest batch that commitInternal would admit.
func (c *committer) getWritableBytes(estimate spaceEstimate) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getWritableBytesLocked(estimate, reserveShare)
}

func (c *committer) getWritableBytesLocked(estimate spaceEstimate, share int64) int64 {
	return c.log.getWritableBytes(estimate, share, int64(c.queuedBytes+c.writingBytes))
}

func (c *committer) enqueueLocked(batch queuedBatch) error {
	if c.life.isStopped() {
		return ErrOffline
	}
	if len(c.batches) >= maxQueuedBatchCount || c.queuedBytes >= maxQueuedBytes {
		return ErrOverloaded
	}
	if len(c.batches) >= maxDelayedRequestCount && (c.watchdog.isDelayed(writeCall) || c.watchdog.isDelayed(readCall)) {
		return ErrOverloaded
	}
	if batch.preparedBytes > 0 {
		// One PrepareBlobs gives all its blobs to the same one of these.
		if err := errors.Join(c.containers.claimRecords(batch.operations), c.blobFiles.claimPrepared(batch.operations)); err != nil {
			return err
		}
	}
	c.batches = append(c.batches, batch)
	c.queuedBytes += batch.size
	now := time.Now()
	if batch.priority == PriorityClient && batch.size > 0 {
		c.lastClientTime = now
	}
	switch dueTime := c.lastClientTime.Add(maxCommitDelays[batch.priority]); {
	case c.isDue:
	case !dueTime.After(now) || c.queuedBytes >= maxDeferredBytes:
		c.setDueLocked()
	case c.dueTime.IsZero() || dueTime.Before(c.dueTime):
		c.dueTime = dueTime
		c.deferralTimer.Reset(dueTime.Sub(now))
	}
	return nil
}

func (c *committer) setDueLocked() {
	if !c.dueTime.IsZero() {
		c.dueTime = time.Time{}
		c.deferralTimer.Stop()
	}
	c.isDue = len(c.batches) > 0
	if c.isDue && !c.isWriting {
		c.changed.Signal()
	}
}

func (c *committer) setDue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setDueLocked()
}

func (c *committer) requestSeal() {
	if !c.options.ReadOnly {
		// A stopped device writes nothing, and a full queue is followed by another seal.
		_ = c.admitBatch(queuedBatch{isSeal: true, share: ordinaryShare, done: func(error) {}})
	}
}

func (c *committer) scheduleSeal() { c.sealTimer.Reset(c.options.tuning.sealDelay) }

// runWorkers returns once the device has stopped and the queue is empty.
func (c *committer) runWorkers() {
	var workers sync.WaitGroup
	for range 2 {
		workers.Go(func() {
			var group []queuedBatch
			for group = c.takeGroup(group); len(group) > 0; group = c.takeGroup(group) {
				c.commitGroup(group)
				clear(group)
			}
		})
	}
	<-c.life.stopped
	c.mutex.Lock()
	c.setDueLocked()
	c.changed.Broadcast()
	c.mutex.Unlock()
	workers.Wait()
	c.sealTimer.Stop()
	c.deferralTimer.Stop()
}

// takeGroup waits for batches and sets isWriting. It returns none once the device has stopped and
// the queue is empty. It reuses the memory of spare.
func (c *committer) takeGroup(spare []queuedBatch) []queuedBatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.isWriting || !c.isDue {
		if len(c.batches) == 0 && c.life.isStopped() {
			c.changed.Broadcast()
			return nil
		}
		c.changed.Wait()
	}
	c.isWriting = true
	// Runnable goroutines add their batches first, so that one tick of the processor governor makes one group.
	c.mutex.Unlock()
	runtime.Gosched()
	if c.log.isReserveShareUsed() {
		c.life.sleep(lastShareDelay)
	}
	c.mutex.Lock()
	count, groupBytes, limitBytes := 0, 0, int(c.segments.limitToDevice(maxGroupBytes))
	for count < len(c.batches) && groupBytes < limitBytes {
		groupBytes += c.batches[count].size
		count++
		// A seal starts a new frame, because it vouches only for earlier frames.
		if count < len(c.batches) && c.batches[count].isSeal {
			break
		}
	}
	group := c.batches[:count]
	rest := c.batches[count:]
	c.batches = spare[:0]
	c.batches = append(c.batches, rest...)
	clear(rest)
	c.isDue = len(c.batches) > 0
	c.queuedBytes, c.writingBytes = c.queuedBytes-groupBytes, groupBytes
	return group
}

func (c *committer) commitGroup(group []queuedBatch) {
	header, class := frameHeader{kind: frameKindGroup}, frameClass{}
	groupBytes, preparedBytes := 0, 0
	for i := range group {
		batch := &group[i]
		preparedBytes += batch.preparedBytes
		groupBytes += batch.size
		header.dataBytes += uint32(batch.dataBytes)
		class.share = max(class.share, batch.share)
		if batch.share == ordinaryShare {
			class.ordinaryBytes += batch.size
		}
	}
	// A seal never waits for space, and never takes that of the batches that use the reserve.
	isSeal := group[0].isSeal
	needsFrame := groupBytes > 0 || isSeal && c.log.fitsWAL(directio.BlockBytes, frameClass{share: ordinaryShare})
	var frame frameBuffer
	err := c.life.getFailure()
	if err == nil && needsFrame {
		c.index.waitForBufferSpace()
		frame = newFrameBuffer(groupBytes)
		defer frame.memory.Release()
		var duration time.Duration
		duration, err = c.measureWrite(group, groupBytes, func() error { return c.writeGroup(group, &frame, &header, class) })
		if observe := c.options.ObserveCommit; observe != nil && err == nil {
			observe(duration, len(frame.data)-frameHeaderBytes+preparedBytes)
		}
	} else if err == nil && isSeal {
		err = c.log.recordEnd()
	}
	if err != nil {
		// The failure is recorded before the other worker can write the next frame.
		_ = c.life.fail(err)
	} else if isSeal {
		c.log.finishSeal()
	}

	// Taking applyMutex before isWriting is cleared keeps groups in log order.
	c.index.applyMutex.Lock()
	defer c.index.applyMutex.Unlock()
	c.mutex.Lock()
	c.isWriting, c.writingBytes = false, 0
	if c.isDue {
		c.changed.Signal()
	}
	c.mutex.Unlock()

	if err = c.life.getFailure(); err == nil && needsFrame {
		c.options.ObserveSequence(header.sequence)
		err = c.applier.applyFrame(&header, frame.data)
	}
	c.space.reservedBytes.Add(-int64(groupBytes + preparedBytes))
	if err != nil {
		err = c.life.fail(err)
	} else if groupBytes > 0 {
		c.scheduleSeal()
	}
	for i := range group {
		group[i].done(err)
	}
}

// measureWrite runs write, and reports its duration to the ioScheduler for each priority in proportion to its bytes.
func (c *committer) measureWrite(group []queuedBatch, groupBytes int, write func() error) (time.Duration, error) {
	var byteCounts [priorityCount]int
	for i := range group {
		byteCounts[group[i].priority] += group[i].size
	}
	if c.log.wal.isWithIndex.Load() {
		// The ioScheduler measures only the disk of the segments.
		for priority, byteCount := range byteCounts {
			c.log.unchargedBytes[priority].Add(int64(byteCount))
		}
		clear(byteCounts[:])
	}
	if byteCounts[PriorityClient] > 0 {
		defer c.disk.endOperation(c.disk.beginOperation(PriorityClient, byteCounts[PriorityClient]))
	}
	startTime := time.Now()
	err := write()
	duration := time.Since(startTime)
	for priority := PriorityUrgent; priority < priorityCount; priority++ {
		// A few bytes add nothing to the write of a client.
		if byteCounts[priority] > min(byteCounts[PriorityClient], 1)*maxDeferredBytes {
			c.disk.chargeDuration(priority, time.Duration(float64(duration)*float64(byteCounts[priority])/float64(groupBytes)))
		}
	}
	return duration, err
}

// appendEmptyFrame writes and applies a frame without operations.
func (c *committer) appendEmptyFrame(kind frameKind, share int64) error {
	header, frame := frameHeader{kind: kind}, newFrameBuffer(0)
	defer frame.memory.Release()
	if err := c.log.appendFrame(frame, &header, frameClass{share: share}); err != nil {
		return err
	}
	c.index.applyMutex.Lock()
	defer c.index.applyMutex.Unlock()
	return c.applier.applyFrame(&header, frame.data)
}

// writeGroup encodes group into buffer and makes it durable.
func (c *committer) writeGroup(group []queuedBatch, buffer *frameBuffer, header *frameHeader, class frameClass) error {
	if c.log.position.offset >= c.segments.getTargetBytes() || c.log.position.segmentID < c.minSegmentID.Load() {
		if err := c.appendEmptyFrame(frameKindSegmentEnd, class.share); err != nil {
			return err
		}
	}
	dataOffset := frameHeaderBytes
	frame := buffer.data[:frameHeaderBytes+int(header.dataBytes)]
	for _, batch := range group {
		if len(batch.operations) > 0 && !batch.isInternal {
			c.log.sequence++
		}
		for i := range batch.operations {
			operation := &batch.operations[i]
			var address location
			if prepared := operation.getPreparedAddress(); prepared != nil {
				address = *prepared
			} else if hasLocation(operation.Kind) {
				labelBytes := 0
				if batch.hasLabels {
					labelBytes = c.writeSegmentLabel(frame, dataOffset, operation)
				}
				dataOffset += labelBytes
				address = c.locateLoggedBlob(dataOffset, len(operation.Blob.Data))
				address.loggedHeaderBytes = uint32(labelBytes)
				if operation.Kind == operationRelocateBlob && address.isInSegment() {
					address.loggedHeaderBytes += uint32(len(operation.Value) - locationBytes)
				}
				dataOffset += copy(frame[dataOffset:], operation.Blob.Data)
			}
			frame = appendOperation(frame, operation, address)
		}
	}
	buffer.data = frame
	return c.log.appendFrame(*buffer, header, class)
}

// locateLoggedBlob returns the location of size bytes at frameOffset in the next frame.
func (c *committer) locateLoggedBlob(frameOffset, size int) location {
	if size <= c.options.tuning.maxInlineBytes {
		return location{isInline: true, offset: uint32(frameOffset - frameHeaderBytes), size: uint32(size)}
	}
	position := c.log.position.add(int64(frameOffset))
	return location{fileName: fileName{id: position.segmentID}, offset: uint32(position.offset), size: uint32(size)}
}
