package storage

import (
	"bytes"
	"errors"
	"slices"

	"ringstore/internal/base/buffer"

	"github.com/zeebo/xxh3"
)

const (
	relocationBatchBytes = 512 << 10
	windowBytes          = 256 << 10
	// hardDiskWindowBytes replaces windowBytes on a device with a separate index. It takes three times as long as a seek.
	hardDiskWindowBytes = 4 << 20
	// Compaction runs while garbage exceeds one part in garbageDivisor of the flushed segments.
	garbageDivisor              = 3
	garbageDivisorUnderPressure = 32
	// garbageDivisorWithSpace applies while the free space exceeds the log. Sparser segments cost fewer copies.
	garbageDivisorWithSpace = 2
)

// compactor reclaims segments. One goroutine owns it.
type compactor struct {
	*environment
	index     *index
	segments  *segmentTable
	files     *segmentFiles
	handles   *handleCache
	space     *spaceAccount
	committer *committer
	// logFlushSignal is that of the flusher.
	logFlushSignal chan struct{}

	relocations     []Operation
	relocationBytes int
	// relocationData holds the bytes of relocations, and is reused after their commit.
	relocationData []byte
	priority       Priority
	window         pendingChunk
	slicer         timeSlicer
	rewrite        headerRewrite
}

func (c *compactor) runStep() (hasWorked bool, err error) {
	c.space.adjustReserve()
	space, survey := c.space.measure(), c.segments.surveySegments()
	divisor := int64(garbageDivisor)
	if space.isUnderPressure() {
		divisor = garbageDivisorUnderPressure
	} else if space.getFreeBytes() > survey.fileBytes {
		divisor = garbageDivisorWithSpace
	}
	switch {
	case len(survey.emptyIDs) > 0:
		return true, c.removeSegments(survey.emptyIDs)
	case survey.garbageBytes > max(survey.fileBytes/divisor, c.segments.getTargetBytes()/4) &&
		survey.sparsest.liveBytes < c.committer.getWritableBytes(space):
		c.priority = PriorityMaintenance
		if space.isUnderPressure() || survey.garbageBytes >= survey.fileBytes*2/3 {
			c.priority = PriorityUrgent
		}
		return true, c.compactSegment(survey.sparsestID)
	}
	return c.runHeaderRewriteStep(space, survey.appliedID)
}

// removeSegments needs no sync: a segment that reappears after a crash is still empty.
func (c *compactor) removeSegments(segmentIDs []uint64) error {
	for _, segmentID := range segmentIDs {
		if err := c.handles.removeFile(fileName{id: segmentID}); err != nil {
			return err
		}
		c.segments.removeSegment(segmentID)
	}
	// The segment target has shrunk, and the seal ends an active segment that now exceeds it.
	c.committer.scheduleSeal()
	return nil
}

// compactSegment relocates the live blobs of a segment to the end of the log. It never removes the
// segment: that follows only from a live byte count of zero.
func (c *compactor) compactSegment(segmentID uint64) error {
	defer func() {
		c.releaseWindow()
		c.relocations, c.relocationData, c.relocationBytes = nil, nil, 0
	}()
	for _, relocate := range []func(uint64) error{c.relocateLoggedBlobs, c.relocateIndexedBlobs} {
		if err := relocate(segmentID); err != nil {
			return err
		}
		if err := c.commitRelocations(); err != nil || c.segments.getSegment(segmentID).liveBytes == 0 {
			return err
		}
	}
	c.options.Logger.Warn("segment holds unreadable blobs and is kept until they are replaced", "segment", segmentID)
	c.segments.updateSegment(segmentID, func(entry *segment) { entry.unreadableBytes = entry.liveBytes })
	return nil
}

// readRange returns size bytes of a segment, which are valid until the next call. It reads windowBytes at once, so that
// a segment of small frames takes few system calls and few turns of the ioScheduler.
func (c *compactor) readRange(position logPosition, size int) ([]byte, error) {
	c.slicer.yieldIfDue()
	offset := position.offset - c.window.position.offset
	if position.segmentID == c.window.position.segmentID && offset >= 0 && offset+int64(size) <= int64(len(c.window.data)) {
		return c.window.data[offset:][:size], nil
	}
	remainingBytes := c.segments.getSegment(position.segmentID).fileBytes - position.offset
	maxBytes := int64(windowBytes)
	if c.space.hasSeparateIndex() {
		maxBytes = hardDiskWindowBytes
	}
	var err error
	// An unreadable sector in the window must not affect the blobs beside it.
	for _, length := range slices.Compact([]int{max(size, int(min(maxBytes, remainingBytes))), size}) {
		c.releaseWindow()
		memory := buffer.Get(length)
		c.window.memory = memory
		if err = c.files.readAt(position, memory.Data, c.priority); err == nil {
			c.window.position, c.window.data = position, memory.Data
			return memory.Data[:size], nil
		}
	}
	return nil, err
}

func (c *compactor) releaseWindow() {
	c.window.memory.Release()
	c.window = pendingChunk{}
}

// readFrame returns the header and the verified operations of a frame. It appends them to spare[:0].
func (c *compactor) readFrame(position logPosition, spare []byte) (header frameHeader, operations []byte, err error) {
	encoded, err := c.readRange(position, frameHeaderBytes)
	if err == nil {
		header, err = decodeFrameHeader(encoded, c.salt, position)
	}
	if err == nil {
		operations, err = c.readRange(position.add(frameHeaderBytes+int64(header.dataBytes)), int(header.operationBytes))
	}
	if err == nil && xxh3.Hash(operations) != header.operationChecksum {
		err = errInvalidFrame
	}
	return header, append(spare[:0], operations...), err
}

// relocateLoggedBlobs finds blobs through the frames of the segment, up to the first damaged one.
func (c *compactor) relocateLoggedBlobs(segmentID uint64) error {
	deadOffsets := slices.Sorted(slices.Values(c.segments.getSegment(segmentID).deadOffsets))
	var spare []byte
	for position := (logPosition{segmentID: segmentID}); position.segmentID == segmentID; {
		header, operations, err := c.readFrame(position, spare)
		if err != nil {
			c.options.Logger.Warn("segment is damaged", "position", position, "error", err)
			return nil
		}
		spare = operations
		err = decodeOperations(operations, func(operation loggedOperation) error {
			if !hasLocation(operation.kind) || !operation.location.isInSegment() {
				return nil
			}
			if _, isDead := slices.BinarySearch(deadOffsets, operation.location.offset); isDead {
				return nil
			}
			// The applier then finds the entry in the cache, so no commit of a client waits for this lookup.
			indexed, err := c.index.lookUp(appendBlobKey(make([]byte, 0, stackKeyBytes), operation.key), true)
			if indexed == nil || decodeLocation(indexed) != operation.location {
				return c.index.handleError(err)
			}
			return c.relocateBlob(operation.key, indexed)
		})
		if err != nil {
			return err
		}
		position = header.getNextPosition()
	}
	return nil
}

// relocateIndexedBlobs finds the blobs of a damaged segment by scanning the whole blob space.
func (c *compactor) relocateIndexedBlobs(segmentID uint64) error {
	var relocateErr error
	err := c.index.scan([]byte(blobKeyPrefix), []byte(blobKeyLimit), func(key, entry []byte) bool {
		if c.life.isStopped() {
			relocateErr = ErrOffline
		} else if address := decodeLocation(entry); address.fileName == (fileName{id: segmentID}) {
			relocateErr = c.relocateBlob(key[len(blobKeyPrefix):], entry)
		}
		return relocateErr == nil
	})
	return errors.Join(c.index.handleError(err), relocateErr)
}

// relocateBlob skips a blob that cannot be read. Its segment stays until the blob is replaced.
func (c *compactor) relocateBlob(key, entry []byte) error {
	address, value := decodeLocation(entry), entry[:locationBytes]
	// The segment that has logged the header is about to be removed, and the index can be lost without the segments.
	if c.hasFormat5() {
		value = entry
	}
	switch data, err := c.readRange(logPosition{segmentID: address.id, offset: int64(address.offset)}, int(address.size)); {
	case isResourceExhausted(err):
		return ErrOverloaded
	case err == nil:
		c.relocationData = append(c.relocationData, data...)
		data = c.relocationData[len(c.relocationData)-len(data):]
		c.relocations = append(c.relocations, Operation{
			Kind: operationRelocateBlob, Key: bytes.Clone(key), Value: bytes.Clone(value), Blob: PreparedBlob{Data: data},
		})
		address.loggedHeaderBytes = uint32(len(value) - locationBytes + c.getSegmentLabelBytes(&c.relocations[len(c.relocations)-1]))
		c.relocationBytes += int(getLiveBytes(key, address))
	default:
		c.suspects.addKey(key)
	}
	if int64(c.relocationBytes) < c.segments.limitToDevice(relocationBatchBytes) {
		return nil
	}
	return c.commitRelocations()
}

// commitRelocations copies and repoints the collected blobs in one frame.
func (c *compactor) commitRelocations() error {
	if len(c.relocations) == 0 {
		return nil
	}
	relocations := c.relocations
	c.relocations, c.relocationData, c.relocationBytes = relocations[:0], c.relocationData[:0], 0
	c.disk.waitForAdmission(c.priority)
	err := c.committer.commitInternal(relocations, c.priority)
	if errors.Is(err, ErrNoSpace) {
		return ErrOverloaded
	}
	return err
}
