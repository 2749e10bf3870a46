package storage

import (
	"bytes"
	"errors"
	"slices"
)

const (
	relocationBatchBytes = 512 << 10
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

	relocations     []Operation
	relocationBytes int
	priority        Priority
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
		c.files.readPriority = c.priority
		return true, c.compactSegment(survey.sparsestID)
	}
	return false, nil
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
	c.relocations, c.relocationBytes = nil, 0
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

// relocateLoggedBlobs finds blobs through the frames of the segment, up to the first damaged one.
func (c *compactor) relocateLoggedBlobs(segmentID uint64) error {
	entry := c.segments.getSegment(segmentID)
	deadOffsets := slices.Sorted(slices.Values(entry.deadOffsets))
	for position := (logPosition{segmentID: segmentID}); position.segmentID == segmentID; {
		var operations []byte
		header, err := c.files.readFrameHeader(position)
		if err == nil {
			operations, err = c.files.readOperations(&header)
		}
		if err != nil {
			c.options.Logger.Warn("segment is damaged", "position", position, "error", err)
			return nil
		}
		err = decodeOperations(operations, func(operation loggedOperation) error {
			if !hasLocation(operation.kind) || !operation.location.isInSegment() {
				return nil
			}
			if _, isDead := slices.BinarySearch(deadOffsets, operation.location.offset); isDead {
				return nil
			}
			if !entry.isTracked {
				indexed, err := c.index.lookUp(appendBlobKey(nil, operation.key), c.priority)
				if indexed == nil || decodeLocation(indexed) != operation.location {
					return c.index.handleError(err)
				}
			}
			return c.relocateBlob(operation.key, operation.location)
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
			relocateErr = c.relocateBlob(key[len(blobKeyPrefix):], address)
		}
		return relocateErr == nil
	})
	return errors.Join(c.index.handleError(err), relocateErr)
}

// relocateBlob skips a blob that cannot be read. Its segment stays until the blob is replaced.
func (c *compactor) relocateBlob(key []byte, address location) error {
	data := make([]byte, address.size)
	switch err := c.files.readAt(logPosition{segmentID: address.id, offset: int64(address.offset)}, data); {
	case isResourceExhausted(err):
		return ErrOverloaded
	case err == nil:
		c.relocations = append(c.relocations, Operation{
			Kind: operationRelocateBlob, Key: bytes.Clone(key), Value: appendLocation(nil, address), Blob: PreparedBlob{Data: data},
		})
		c.relocationBytes += int(getLiveBytes(key, address))
	}
	if c.relocationBytes < relocationBatchBytes {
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
	c.relocations, c.relocationBytes = nil, 0
	c.disk.waitForAdmission(c.priority)
	err := c.committer.commitInternal(relocations, c.priority)
	if errors.Is(err, ErrNoSpace) {
		return ErrOverloaded
	}
	return err
}
