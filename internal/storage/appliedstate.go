package storage

import "fmt"

const (
	// Format 3 had no appliedState.paddedFileBytes.
	appliedStateBytes, format3AppliedStateBytes = 64, 56
)

// appliedState is written in the same Pebble batch as the frames up to it. Pebble has no log of
// its own here, so after a crash it holds some earlier applied state with exactly the effects up to it.
type appliedState struct {
	// position and checksum identify the last applied frame.
	position logPosition
	checksum uint64
	// blobFileBytes is the size of all committed blob files, and maxBlobFileID the highest ID ever committed.
	blobFileBytes int64
	maxBlobFileID uint64
	// maxStamp is the highest PreparedBlob.Stamp ever committed.
	maxStamp uint64
	// flushedID is segmentTable.flushedID. It holds even if this applied state is only in the page cache.
	flushedID uint64
	// paddedFileBytes is blobFileBytes with the padding, which is what the sizes of the files add up to.
	paddedFileBytes int64
}

func appendAppliedState(encoded []byte, c *appliedState) []byte {
	for _, field := range [...]uint64{
		c.position.segmentID, uint64(c.position.offset), c.checksum, uint64(c.blobFileBytes),
		c.maxBlobFileID, c.maxStamp, c.flushedID, uint64(c.paddedFileBytes),
	} {
		encoded = byteOrder.AppendUint64(encoded, field)
	}
	return encoded
}

func decodeAppliedState(encoded []byte) appliedState {
	return appliedState{
		position:        decodePosition(encoded),
		checksum:        byteOrder.Uint64(encoded[16:]),
		blobFileBytes:   int64(byteOrder.Uint64(encoded[24:])),
		maxBlobFileID:   byteOrder.Uint64(encoded[32:]),
		maxStamp:        byteOrder.Uint64(encoded[40:]),
		flushedID:       byteOrder.Uint64(encoded[48:]),
		paddedFileBytes: int64(byteOrder.Uint64(encoded[56:])),
	}
}

// loadState reads the applied state and the state of each segment and container.
func (a *applier) loadState() error {
	encoded, err := a.index.readTables([]byte(appliedStateKey))
	if err != nil {
		return err
	}
	if len(encoded) == format3AppliedStateBytes {
		encoded = append(encoded, make([]byte, appliedStateBytes-format3AppliedStateBytes)...)
	}
	if len(encoded) != appliedStateBytes {
		return fmt.Errorf("%w: applied state of the index has length=%d, expected %d", ErrCorrupt, len(encoded), appliedStateBytes)
	}
	a.appliedState = decodeAppliedState(encoded)
	if encoded, err = a.index.readTables([]byte(appliedHeaderKey)); err != nil {
		return err
	}
	copy(a.appliedHeader[:], encoded)
	a.stamps.floor = a.appliedState.maxStamp
	a.segments.flushedID.Store(a.appliedState.flushedID)
	a.space.blobFileBytes.Store(a.appliedState.blobFileBytes)
	if err := a.containers.load(); err != nil {
		return err
	}
	return a.index.scan([]byte(segmentKeyPrefix), []byte(segmentKeyLimit), func(key, value []byte) bool {
		state := segmentChange{
			segmentID: byteOrder.Uint64(key[len(segmentKeyPrefix):]), liveBytes: int64(byteOrder.Uint64(value)), requiredBytes: unknownRequiredBytes,
		}
		// Format 3 stored only liveBytes.
		if len(value) > 8 {
			state.requiredBytes = int64(byteOrder.Uint64(value[8:]))
		}
		a.segments.applyChange(state)
		return true
	})
}

// setExpectedSizes replaces the sizes that blobCheck compares. The next flush stores them.
func (a *applier) setExpectedSizes(requiredBytes map[uint64]int64, paddedFileBytes int64) {
	a.index.applyMutex.Lock()
	defer a.index.applyMutex.Unlock()
	a.appliedState.paddedFileBytes = paddedFileBytes
	for _, segmentID := range a.segments.listSegmentsAfter(0) {
		a.segments.updateSegment(segmentID, func(entry *segment) { entry.requiredBytes = requiredBytes[segmentID] })
		a.changedSegments[segmentID] = struct{}{}
	}
}

// writeAppliedState adds the state after the last applied frame to buffer. The caller holds applyMutex.
func (a *applier) writeAppliedState(buffer *writeBuffer) {
	for segmentID := range a.changedSegments {
		entry := a.segments.getSegment(segmentID)
		var value []byte
		if entry.liveBytes != 0 {
			value = byteOrder.AppendUint64(byteOrder.AppendUint64(nil, uint64(entry.liveBytes)), uint64(entry.requiredBytes))
		}
		buffer.addEntry(makeNumberKey(segmentKeyPrefix, segmentID), value, value == nil)
	}
	clear(a.changedSegments)
	a.containers.writeStates(buffer)
	a.appliedState.flushedID = a.segments.flushedID.Load()
	buffer.addEntry([]byte(appliedHeaderKey), a.appliedHeader[:], false)
	buffer.addEntry([]byte(appliedStateKey), appendAppliedState(nil, &a.appliedState), false)
}
