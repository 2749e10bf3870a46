package storage

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
)

const (
	minSegmentBytes = 16 << 10
	maxSegmentBytes = 64 << 20
	// minSegmentCount is the number of segments into which the space of a device is divided at least.
	minSegmentCount = 64
	// trackedSegmentCount is the number of recent segments that list their dead blobs.
	trackedSegmentCount = 64
)

const unknownRequiredBytes = math.MaxInt64

// segmentChange is the effect of one frame on a segment.
type segmentChange struct {
	segmentID                uint64
	liveBytes, requiredBytes int64
}

func (s *segment) applyChange(change segmentChange) {
	s.liveBytes += change.liveBytes
	s.requiredBytes = max(s.requiredBytes, change.requiredBytes)
}

type segment struct {
	// fileBytes includes the pending frames.
	fileBytes, liveBytes int64
	// requiredBytes is a size below which the file may have lost a live blob, or unknownRequiredBytes.
	requiredBytes int64
	// unreadableBytes is the value of liveBytes when compaction last failed to empty the segment.
	unreadableBytes int64
	// If isTracked, deadOffsets lists every blob of the segment that the index no longer names, which
	// saves compaction a lookup for each blob.
	isTracked   bool
	deadOffsets []uint32
}

// segmentTable tracks how much of each segment is live.
type segmentTable struct {
	*environment
	mutex    sync.Mutex
	segments map[uint64]segment
	// appliedID is the segment of the last applied frame. Earlier segments never gain live bytes.
	appliedID uint64
	// isIdle is set while the last applied frame is a seal.
	isIdle    bool
	fileBytes atomic.Int64
	// flushedID is a segment that the durable applied state has reached. No replay needs an earlier one.
	flushedID atomic.Uint64
	// deviceBytes is the lower of the filesystem's size and Options.CapacityBytes, or zero before the first sample.
	deviceBytes atomic.Int64
	// syncedID is a segment before which no frame is pending.
	syncedID                      atomic.Uint64
	compactionSignal, flushSignal chan struct{}
}

func (t *segmentTable) notifyChange() {
	notify(t.compactionSignal)
	notify(t.flushSignal)
}

// getTargetBytes grows with the log, because the active segment's garbage cannot be reclaimed.
func (t *segmentTable) getTargetBytes() int64 {
	return t.limitToDevice(min(max(t.fileBytes.Load()/16, t.options.tuning.minSegmentBytes), maxSegmentBytes))
}

// limitToDevice bounds the segment target, and the frames that may overshoot it, on a small device. Any segment then fits
// the half of the reserve that ordinary writes leave. A larger one could stop compaction for good once the device is full.
func (t *segmentTable) limitToDevice(byteCount int64) int64 {
	if deviceBytes := cmp.Or(t.deviceBytes.Load(), int64(t.options.CapacityBytes)); deviceBytes > 0 {
		return min(byteCount, max(deviceBytes/minSegmentCount, minSegmentBytes))
	}
	return byteCount
}

func (t *segmentTable) getSegment(segmentID uint64) segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.segments[segmentID]
}

func (t *segmentTable) updateSegment(segmentID uint64, update func(*segment)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.segments[segmentID]
	previousBytes := entry.fileBytes
	update(&entry)
	t.segments[segmentID] = entry
	t.fileBytes.Add(entry.fileBytes - previousBytes)
}

func (t *segmentTable) setFileBytes(segmentID uint64, fileBytes int64) {
	t.updateSegment(segmentID, func(entry *segment) { entry.fileBytes = fileBytes })
}

func (t *segmentTable) applyChange(change segmentChange) {
	t.updateSegment(change.segmentID, func(entry *segment) { entry.applyChange(change) })
}

func (t *segmentTable) setSyncedID(segmentID uint64) {
	if t.syncedID.Swap(segmentID) != segmentID {
		t.notifyChange()
	}
}

func (t *segmentTable) removeSegment(segmentID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fileBytes.Add(-t.segments[segmentID].fileBytes)
	delete(t.segments, segmentID)
}

// recordFrame accounts for a frame that the index has applied.
func (t *segmentTable) recordFrame(header *frameHeader, changes []segmentChange, deadLocations []location) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasNewGarbage := false
	for _, change := range changes {
		entry := t.segments[change.segmentID]
		entry.applyChange(change)
		t.segments[change.segmentID] = entry
		hasNewGarbage = hasNewGarbage || change.segmentID != header.position.segmentID
	}
	t.trackDeadBlobsLocked(header.position, deadLocations)
	t.isIdle = header.kind == frameKindGroup && header.operationBytes == 0
	if hasNewGarbage || t.isIdle || t.appliedID != header.position.segmentID {
		t.notifyChange()
	}
	t.appliedID = header.position.segmentID
}

func (t *segmentTable) trackDeadBlobsLocked(frame logPosition, deadLocations []location) {
	// The first frame that recovery records is the applied state's, whose dead blobs are unknown.
	if frame.offset == 0 && t.appliedID != 0 {
		entry := t.segments[frame.segmentID]
		entry.isTracked = true
		t.segments[frame.segmentID] = entry
		if expired, exists := t.segments[frame.segmentID-trackedSegmentCount]; exists {
			expired.isTracked, expired.deadOffsets = false, nil
			t.segments[frame.segmentID-trackedSegmentCount] = expired
		}
	}
	for _, address := range deadLocations {
		if entry := t.segments[address.id]; entry.isTracked {
			entry.deadOffsets = append(entry.deadOffsets, address.offset)
			t.segments[address.id] = entry
		}
	}
}

// listSegmentsAfter(0) lists all segments.
func (t *segmentTable) listSegmentsAfter(segmentID uint64) (ids []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range t.segments {
		if id > segmentID {
			ids = append(ids, id)
		}
	}
	return ids
}

// hasRequiredBytes reports whether presentBytes covers every segment that has a live blob.
func (t *segmentTable) hasRequiredBytes(presentBytes map[uint64]int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, entry := range t.segments {
		if entry.liveBytes > 0 && presentBytes[id] < entry.requiredBytes {
			return false
		}
	}
	return true
}

// segmentSurvey summarizes the segments before appliedID.
type segmentSurvey struct {
	appliedID uint64
	isIdle    bool
	// unflushedBytes is the size of the segments that recovery may still replay. The remaining
	// fields describe the others, once they have no pending frame.
	unflushedBytes          int64
	fileBytes, garbageBytes int64
	emptyIDs                []uint64
	sparsestID              uint64
	sparsest                segment
}

func (t *segmentTable) surveySegments() segmentSurvey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	flushedID, syncedID := t.flushedID.Load(), t.syncedID.Load()
	survey := segmentSurvey{appliedID: t.appliedID, isIdle: t.isIdle}
	for id, entry := range t.segments {
		switch {
		case id >= t.appliedID:
		case id >= flushedID:
			survey.unflushedBytes += entry.fileBytes
		case id >= syncedID:
		case entry.liveBytes == 0:
			survey.emptyIDs = append(survey.emptyIDs, id)
		case entry.liveBytes != entry.unreadableBytes:
			survey.fileBytes += entry.fileBytes
			survey.garbageBytes += max(entry.fileBytes-entry.liveBytes, 0)
			if survey.sparsestID == 0 || entry.liveBytes*survey.sparsest.fileBytes < survey.sparsest.liveBytes*entry.fileBytes {
				survey.sparsestID, survey.sparsest = id, entry
			}
		}
	}
	return survey
}
