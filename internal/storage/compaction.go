package storage

import (
	"bytes"
	"errors"
	"fmt"
	"time"
)

const (
	// maxUnflushedBytes, plus the active segment, bounds the log that recovery replays.
	maxUnflushedBytes    = 128 << 20
	relocationBatchBytes = 512 << 10
	// Compaction runs while garbage exceeds one part in garbageDivisor of the flushed segments.
	garbageDivisor              = 3
	garbageDivisorUnderPressure = 32
)

// compactor flushes the index and reclaims segments. One goroutine owns it.
type compactor struct {
	*Device
	// flushedID is a segment that the durable checkpoint has reached.
	flushedID uint64

	relocations     []Operation
	relocationBytes int
	isThrottled     bool
	workStart       time.Time
}

func (d *Device) runCompaction() {
	c := compactor{Device: d}
	for {
		hasWorked, err := c.runStep()
		if err != nil && !errors.Is(err, ErrOffline) && !errors.Is(err, ErrOverloaded) {
			_ = d.fail(fmt.Errorf("compact log: %w", err))
		}
		if d.isStopped() {
			return
		}
		if hasWorked && err == nil {
			continue
		}
		if !d.sleep(d.options.tuning.maintenanceInterval) {
			return
		}
		if err == nil {
			select {
			case <-d.segments.changed:
			case <-d.stopped:
				return
			}
		}
	}
}

func (c *compactor) runStep() (hasWorked bool, err error) {
	c.space.indexBytes.Store(int64(c.index.database.Metrics().DiskSpaceUsage()))
	space := c.measureSpace()
	c.restoreBallast(space)
	survey := c.segments.surveySegments(c.flushedID)
	targetBytes := c.getSegmentTargetBytes()
	minUnflushedBytes := min(c.options.tuning.minUnflushedBytes, space.totalBytes/16)
	divisor := int64(garbageDivisor)
	if space.isUnderPressure() {
		divisor = garbageDivisorUnderPressure
	}
	switch {
	case len(survey.emptyIDs) > 0:
		return true, c.removeSegments(survey.emptyIDs)
	case survey.unflushedBytes >= min(max(4*targetBytes, minUnflushedBytes), maxUnflushedBytes),
		survey.unflushedBytes > 0 && (survey.isIdle || space.isUnderPressure()):
		return true, c.flushIndex(survey.appliedID)
	case survey.garbageBytes > max(survey.fileBytes/divisor, targetBytes/4) && survey.sparsest.liveBytes < space.availableBytes:
		c.isThrottled = !space.isUnderPressure() && survey.garbageBytes < survey.fileBytes*2/3
		return true, c.compactSegment(survey.sparsestID)
	}
	return false, nil
}

func (c *compactor) flushIndex(appliedID uint64) error {
	if err := c.index.database.Flush(); err != nil {
		return err
	}
	// indexFS hides write errors from Pebble, so Flush succeeds even if nothing was written.
	if c.getFailure() != nil {
		return ErrOffline
	}
	c.flushedID = appliedID
	return nil
}

// removeSegments needs no sync: a segment that reappears after a crash is still empty.
func (c *compactor) removeSegments(segmentIDs []uint64) error {
	for _, segmentID := range segmentIDs {
		if err := c.removeFile(fileName{id: segmentID}); err != nil {
			return err
		}
		c.segments.removeSegment(segmentID)
	}
	// The segment target has shrunk, and the seal ends an active segment that now exceeds it.
	c.scheduleSeal()
	return nil
}

// compactSegment relocates the live blobs of a segment to the end of the log. It never removes the
// segment: that follows only from a live byte count of zero.
func (c *compactor) compactSegment(segmentID uint64) error {
	c.workStart = time.Now()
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
	for position := (logPosition{segmentID: segmentID}); position.segmentID == segmentID; {
		var operations []byte
		header, err := c.readFrameHeader(position)
		if err == nil {
			operations, err = c.readOperations(&header)
		}
		if err != nil {
			c.options.Logger.Warn("segment is damaged", "position", position, "error", err)
			return nil
		}
		err = decodeOperations(operations, func(operation loggedOperation) error {
			if !hasLocation(operation.kind) || operation.location.isBlobFile {
				return nil
			}
			entry, err := c.index.readValue(appendBlobKey(nil, operation.key))
			if entry == nil || decodeLocation(entry) != operation.location {
				return c.handleIndexError(err)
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
		if c.isStopped() {
			relocateErr = ErrOffline
		} else if address := decodeLocation(entry); address.fileName == (fileName{id: segmentID}) {
			relocateErr = c.relocateBlob(key[len(blobKeyPrefix):], address)
		}
		return relocateErr == nil
	})
	return errors.Join(c.handleIndexError(err), relocateErr)
}

// relocateBlob skips a blob that cannot be read. Its segment stays until the blob is replaced.
func (c *compactor) relocateBlob(key []byte, address location) error {
	data := make([]byte, address.size)
	switch err := c.readLog(logPosition{address.id, int64(address.offset)}, data); {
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

// commitRelocations copies and repoints the collected blobs in one frame. When throttled it then
// sleeps for as long as it has worked.
func (c *compactor) commitRelocations() error {
	if len(c.relocations) == 0 {
		return nil
	}
	result := make(chan error, 1)
	batch := measureBatch(c.relocations, func(err error) { result <- err })
	c.relocations, c.relocationBytes = nil, 0
	c.space.reservedBytes.Add(int64(batch.size))
	if err := c.enqueueBatch(batch); err != nil {
		c.space.reservedBytes.Add(-int64(batch.size))
		return err
	}
	if err := <-result; err != nil {
		return err
	}
	if c.isThrottled && !c.sleep(min(time.Since(c.workStart), time.Second)) {
		return ErrOffline
	}
	c.workStart = time.Now()
	return nil
}
