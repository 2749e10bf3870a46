package storage

import "errors"

// errStopDecoding ends decodeOperations after one operation.
var errStopDecoding = errors.New("only the first operation is needed")

// salvageFrames searches rest, the bytes of a segment from the damaged frame at start, up to the next valid header. It appends the puts
// of the intact blobs there to operations, and returns the number of searched bytes. A blob needs its label or its operation. No checksum
// covers an operation of such a frame, but a blob is verified together with its key and its header.
// A delete cannot be verified, and is omitted.
func (r *indexRecovery) salvageFrames(operations, rest []byte, start logPosition) (_ []byte, searchedBytes int64) {
	r.progress.DamagedFrameCount++
	end := 1
	for ; end < len(rest); end++ {
		if _, err := decodeFrameHeader(rest[end:], r.salt, start.add(int64(end))); err == nil {
			break
		}
	}
	labeledOffsets := map[uint32]bool{}
	for _, put := range findLabeledBlobs(rest[:end], start, r.salt) {
		labeledOffsets[put.location.offset] = true
		operations = r.appendRecovered(operations, put, rest, start)
	}
	for offset := frameHeaderBytes; offset < end; offset++ {
		if !hasLocation(OperationKind(rest[offset])) {
			continue
		}
		_ = decodeOperations(rest[offset:end], func(logged loggedOperation) error {
			address := logged.location
			if address.isInSegment() && address.id == start.segmentID && int64(address.offset) >= start.offset+frameHeaderBytes &&
				address.getEnd() <= start.offset+int64(offset) && !labeledOffsets[address.offset] {
				operations = r.appendRecovered(operations, logged, rest, start)
			}
			return errStopDecoding
		}) // Most offsets start no operation.
	}
	return operations, int64(end)
}
