package storage

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	segmentSuffix   = ".log"
	maxSegmentBytes = 64 << 20
	// minSegmentCount is the number of segments into which a limited capacity is divided at least.
	minSegmentCount = 64
	// trackedSegmentCount is the number of recent segments that list their dead blobs.
	trackedSegmentCount = 64
)

type segment struct {
	fileBytes, liveBytes int64
	// unreadableBytes is the value of liveBytes when compaction last failed to empty the segment.
	unreadableBytes int64
	// If isTracked, deadOffsets lists every blob of the segment that the index no longer names, which
	// saves compaction a lookup for each blob.
	isTracked   bool
	deadOffsets []uint32
}

// segmentTable tracks how much of each segment is live.
type segmentTable struct {
	mutex    sync.Mutex
	segments map[uint64]segment
	// appliedID is the segment of the last applied frame. Earlier segments never gain live bytes.
	appliedID uint64
	// isIdle is set while the last applied frame is a seal.
	isIdle    bool
	fileBytes atomic.Int64
	// flushedID is a segment that the durable checkpoint has reached. No replay needs an earlier one.
	flushedID                     atomic.Uint64
	compactionSignal, flushSignal chan struct{}
}

func (t *segmentTable) notifyChange() {
	notify(t.compactionSignal)
	notify(t.flushSignal)
}

func (d *Device) getFilePath(name fileName) string {
	if name.isBlobFile {
		return d.fs.PathJoin(d.getBlobDirectoryPath(name.id/filesPerDirectory), formatID(name.id))
	}
	return d.fs.PathJoin(d.options.Directory, logDirectoryName, formatID(name.id)+segmentSuffix)
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// listIDs returns the IDs of the entries of directory that are named by formatID and suffix.
func (d *Device) listIDs(directory, suffix string) ([]uint64, error) {
	names, err := d.fs.List(directory)
	var ids []uint64
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 64); err == nil && name == formatID(id)+suffix {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (d *Device) loadSegmentSizes() error {
	segmentIDs, err := d.listIDs(d.getPath(logDirectoryName), segmentSuffix)
	if err != nil {
		return err
	}
	for _, segmentID := range segmentIDs {
		info, err := d.fs.Stat(d.getFilePath(fileName{id: segmentID}))
		if err != nil {
			return err
		}
		d.options.ObserveProgress()
		d.segments.setFileBytes(segmentID, info.Size())
	}
	return nil
}

// getSegmentTargetBytes grows with the log, because the active segment's garbage cannot be reclaimed.
func (d *Device) getSegmentTargetBytes() int64 {
	target := min(max(d.segments.fileBytes.Load()/16, d.options.tuning.minSegmentBytes), maxSegmentBytes)
	if capacity := int64(d.options.CapacityBytes); capacity > 0 {
		return min(target, max(capacity/minSegmentCount, minPaddingBytes))
	}
	return target
}

func (t *segmentTable) getSegment(segmentID uint64) segment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.segments[segmentID]
}

func (t *segmentTable) updateSegment(segmentID uint64, update func(*segment)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.segments == nil {
		t.segments = map[uint64]segment{}
	}
	entry := t.segments[segmentID]
	previousBytes := entry.fileBytes
	update(&entry)
	t.segments[segmentID] = entry
	t.fileBytes.Add(entry.fileBytes - previousBytes)
}

func (t *segmentTable) setFileBytes(segmentID uint64, fileBytes int64) {
	t.updateSegment(segmentID, func(entry *segment) { entry.fileBytes = fileBytes })
}

func (t *segmentTable) addLiveBytes(segmentID uint64, delta int64) {
	t.updateSegment(segmentID, func(entry *segment) { entry.liveBytes += delta })
}

func (t *segmentTable) removeSegment(segmentID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fileBytes.Add(-t.segments[segmentID].fileBytes)
	delete(t.segments, segmentID)
}

// recordFrame accounts for a frame that the index has applied.
func (t *segmentTable) recordFrame(header *frameHeader, liveByteDeltas map[uint64]int64, deadLocations []location) {
	hasNewGarbage := false
	for segmentID, delta := range liveByteDeltas {
		t.addLiveBytes(segmentID, delta)
		hasNewGarbage = hasNewGarbage || segmentID != header.position.segmentID
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trackDeadBlobsLocked(header.position, deadLocations)
	t.isIdle = header.kind == frameKindGroup && header.operationBytes == 0
	if hasNewGarbage || t.isIdle || t.appliedID != header.position.segmentID {
		t.notifyChange()
	}
	t.appliedID = header.position.segmentID
}

func (t *segmentTable) trackDeadBlobsLocked(frame logPosition, deadLocations []location) {
	// The first frame that recovery records is the checkpoint's, whose dead blobs are unknown.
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

func (t *segmentTable) hasBytesAfter(segmentID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, entry := range t.segments {
		if id > segmentID && entry.fileBytes > 0 {
			return true
		}
	}
	return false
}

// segmentSurvey summarizes the segments before appliedID.
type segmentSurvey struct {
	appliedID uint64
	isIdle    bool
	// unflushedBytes is the size of the segments that recovery may still replay. The remaining
	// fields describe the others.
	unflushedBytes          int64
	fileBytes, garbageBytes int64
	emptyIDs                []uint64
	sparsestID              uint64
	sparsest                segment
}

func (t *segmentTable) surveySegments() segmentSurvey {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	flushedID := t.flushedID.Load()
	survey := segmentSurvey{appliedID: t.appliedID, isIdle: t.isIdle}
	for id, entry := range t.segments {
		switch {
		case id >= t.appliedID:
		case id >= flushedID:
			survey.unflushedBytes += entry.fileBytes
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
