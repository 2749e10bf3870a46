package storage

import (
	"errors"
	"math"
	"slices"
)

// RecoverIndex can identify a relocated blob only by the header that its relocation has logged. Format 4 logs none, and neither did the
// first release of format 5 without an Options.IndexDirectory. A device that has one compacts the segments with such relocations, once.

const (
	// headerCursorKey leads to the first segment that the pass has not checked, or to finishedHeaderCursor.
	headerCursorKey      = "\x00h"
	finishedHeaderCursor = math.MaxUint64
)

var errMissingHeader = errors.New("a relocation has not logged the header of its blob")

// headerRewrite is the state of the pass. The compactor owns it.
type headerRewrite struct {
	// segmentIDs holds the unchecked segments in ascending order, once isListed is set.
	segmentIDs []uint64
	isListed   bool
	hasWorked  bool
}

func (o *loggedOperation) lacksHeader() bool {
	return o.kind == operationRelocateBlob && o.location.isInSegment() && len(o.relocatedHeader) == 0
}

// runHeaderRewriteStep checks one segment. It does nothing while that would not fit the free space.
func (c *compactor) runHeaderRewriteStep(space spaceEstimate, appliedID uint64) (hasWorked bool, _ error) {
	if !c.hasFormat5() || !c.space.hasSeparateIndex() {
		return false, nil
	}
	if err := c.listUncheckedSegments(); err != nil || len(c.rewrite.segmentIDs) == 0 {
		return false, err
	}
	segmentID := c.rewrite.segmentIDs[0]
	state := c.segments.getSegment(segmentID)
	c.priority = PriorityMaintenance
	switch {
	case state.liveBytes >= space.getFreeBytes():
		return false, nil
	case state.fileBytes == 0 || state.liveBytes > 0 && state.liveBytes == state.unreadableBytes || !c.mayLackHeaders(segmentID):
	case segmentID >= appliedID:
		c.committer.endSegment(segmentID)
		return false, nil
	case state.liveBytes > 0:
		c.rewrite.hasWorked = true
		return true, c.compactSegment(segmentID)
	default:
		// RecoverIndex would count the relocations until the segment is removed.
		notify(c.logFlushSignal)
		return false, nil
	}
	c.rewrite.segmentIDs = c.rewrite.segmentIDs[1:]
	cursor := uint64(finishedHeaderCursor)
	if len(c.rewrite.segmentIDs) > 0 {
		cursor = segmentID + 1
	} else if c.rewrite.hasWorked {
		c.options.Logger.Info("logged the headers of all compacted blobs")
	}
	c.committer.applier.setUnloggedValue(headerCursorKey, byteOrder.AppendUint64(nil, cursor))
	return true, nil
}

// listUncheckedSegments follows the upgrade to format 5, so later segments have all headers.
func (c *compactor) listUncheckedSegments() error {
	if c.rewrite.isListed {
		return nil
	}
	encoded, err := c.index.readTables([]byte(headerCursorKey))
	if err != nil {
		return c.index.handleError(err)
	}
	cursor := uint64(firstSegmentID)
	if encoded != nil {
		cursor = byteOrder.Uint64(encoded)
	}
	c.rewrite.segmentIDs, c.rewrite.isListed = slices.Sorted(slices.Values(c.segments.listSegmentsAfter(cursor-1))), true
	return nil
}

// mayLackHeaders is also true for a damaged segment.
func (c *compactor) mayLackHeaders(segmentID uint64) bool {
	defer c.releaseWindow()
	end := logPosition{segmentID: segmentID, offset: c.segments.getSegment(segmentID).fileBytes}
	for position := (logPosition{segmentID: segmentID}); position.compare(end) < 0; {
		header, operations, err := c.readFrame(position, nil)
		if err != nil || decodeOperations(operations, func(operation loggedOperation) error {
			if operation.lacksHeader() {
				return errMissingHeader
			}
			return nil
		}) != nil {
			return true
		}
		position = header.getNextPosition()
	}
	return false
}

// endSegment makes the log continue in a later segment than segmentID, whatever its size.
func (c *committer) endSegment(segmentID uint64) {
	c.minSegmentID.Store(segmentID + 1)
	c.requestSeal()
}
