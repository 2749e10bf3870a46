package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"
)

// A frame is the unit of one durable write: a header, the bytes of its blobs, and its encoded
// operations. docs/storage.md gives the byte layout.
const (
	frameMagic       = "RSL\x01"
	frameHeaderBytes = 48
	maxFrameBytes    = MaxBatchBytes + maxGroupBytes + frameHeaderBytes

	locationBytes = 17
	stampBytes    = 8
	// maxOperationOverhead bounds the encoded bytes of an operation apart from its key and value.
	maxOperationOverhead = 1 + 2*binary.MaxVarintLen32 + locationBytes + stampBytes

	// operationRelocateBlob moves a blob if it is still at the location that Value encodes. The header of the blob may follow
	// that location, for RecoverIndex.
	operationRelocateBlob OperationKind = 128
)

type frameKind uint32

const (
	frameKindGroup frameKind = iota + 1
	// frameKindSegmentEnd states that the log continues at the start of the next segment.
	frameKindSegmentEnd
)

// errInvalidFrame means that the bytes at a log position are torn, corrupt or not written yet.
var errInvalidFrame = errors.New("invalid frame")

var byteOrder = binary.BigEndian

type logPosition struct {
	segmentID uint64
	offset    int64
}

func (p logPosition) add(byteCount int64) logPosition {
	return logPosition{segmentID: p.segmentID, offset: p.offset + byteCount}
}

func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.segmentID, other.segmentID), cmp.Compare(p.offset, other.offset))
}

func (p logPosition) String() string {
	return fmt.Sprintf("segment=%d offset=%d", p.segmentID, p.offset)
}

// fileName identifies a segment, a container, or the file of one large blob.
type fileName struct {
	isBlobFile, isContainer bool
	id                      uint64
}

// location is the address of the bytes of a blob.
type location struct {
	fileName
	// isInline means that the index entry holds the bytes. The location then names no file, and its
	// offset is relative to the blob bytes of the frame in a logged operation, and zero in an entry.
	isInline     bool
	offset, size uint32
	// runOffset is the start of the blob's run in its container. It is encoded as the upper half of the ID.
	runOffset uint32
	// loggedHeaderBytes counts the label of a blob in a segment, and the header that its relocation has logged. It is encoded like runOffset.
	loggedHeaderBytes uint32
}

const (
	locationKindSegment byte = iota
	locationKindBlobFile
	locationKindInline
	locationKindContainer
)

func (l location) isInSegment() bool { return !l.isBlobFile && !l.isContainer && !l.isInline }

func (l location) getEnd() int64 { return int64(l.offset) + int64(l.size) }

func appendLocation(encoded []byte, address location) []byte {
	kind := locationKindSegment
	switch {
	case address.isBlobFile:
		kind = locationKindBlobFile
	case address.isInline:
		kind = locationKindInline
	case address.isContainer:
		kind = locationKindContainer
	}
	encoded = byteOrder.AppendUint64(append(encoded, kind), uint64(address.runOffset|address.loggedHeaderBytes)<<32|address.id)
	return byteOrder.AppendUint32(byteOrder.AppendUint32(encoded, address.offset), address.size)
}

// decodeLocation requires len(encoded) >= locationBytes.
func decodeLocation(encoded []byte) location {
	address := location{
		fileName: fileName{isBlobFile: encoded[0] == locationKindBlobFile, id: byteOrder.Uint64(encoded[1:])},
		isInline: encoded[0] == locationKindInline,
		offset:   byteOrder.Uint32(encoded[9:]),
		size:     byteOrder.Uint32(encoded[13:]),
	}
	switch encoded[0] {
	case locationKindContainer:
		address.fileName, address.runOffset = makeContainerName(address.id&math.MaxUint32), uint32(address.id>>32)
	case locationKindSegment:
		address.id, address.loggedHeaderBytes = address.id&math.MaxUint32, uint32(address.id>>32)
	}
	return address
}

type frameHeader struct {
	position                        logPosition
	kind                            frameKind
	dataBytes, operationBytes       uint32
	sequence                        uint64
	dataChecksum, operationChecksum uint64
	checksum                        uint64
}

func (h *frameHeader) getSize() int64 {
	return frameHeaderBytes + int64(h.dataBytes) + int64(h.operationBytes)
}

func (h *frameHeader) getNextPosition() logPosition {
	if h.kind == frameKindSegmentEnd {
		return logPosition{segmentID: h.position.segmentID + 1}
	}
	return h.position.add(h.getSize())
}

// computeHeaderChecksum binds a header to its device and position.
func computeHeaderChecksum(encoded []byte, salt uint64, position logPosition) uint64 {
	var input [frameHeaderBytes + 8]byte
	copy(input[:], encoded[:frameHeaderBytes-8])
	byteOrder.PutUint64(input[frameHeaderBytes-8:], position.segmentID)
	byteOrder.PutUint64(input[frameHeaderBytes:], uint64(position.offset))
	return xxh3.HashSeed(input[:], salt)
}

// finishFrame computes the lengths and checksums of header and writes it to the start of frame.
// header.dataBytes must be set.
func finishFrame(frame []byte, header *frameHeader, salt uint64) {
	data, operations := splitFrame(frame, header)
	header.operationBytes = uint32(len(operations))
	header.dataChecksum, header.operationChecksum = xxh3.Hash(data), xxh3.Hash(operations)
	copy(frame, frameMagic)
	byteOrder.PutUint32(frame[4:], uint32(header.kind))
	byteOrder.PutUint32(frame[8:], header.dataBytes)
	byteOrder.PutUint32(frame[12:], header.operationBytes)
	byteOrder.PutUint64(frame[16:], header.sequence)
	byteOrder.PutUint64(frame[24:], header.dataChecksum)
	byteOrder.PutUint64(frame[32:], header.operationChecksum)
	header.checksum = computeHeaderChecksum(frame, salt, header.position)
	byteOrder.PutUint64(frame[40:], header.checksum)
}

func splitFrame(frame []byte, header *frameHeader) (data, operations []byte) {
	dataEnd := frameHeaderBytes + int(header.dataBytes)
	return frame[frameHeaderBytes:dataEnd], frame[dataEnd:]
}

func decodeFrameHeader(encoded []byte, salt uint64, position logPosition) (frameHeader, error) {
	if len(encoded) < frameHeaderBytes || string(encoded[:len(frameMagic)]) != frameMagic {
		return frameHeader{}, errInvalidFrame
	}
	header := frameHeader{
		position:          position,
		kind:              frameKind(byteOrder.Uint32(encoded[4:])),
		dataBytes:         byteOrder.Uint32(encoded[8:]),
		operationBytes:    byteOrder.Uint32(encoded[12:]),
		sequence:          byteOrder.Uint64(encoded[16:]),
		dataChecksum:      byteOrder.Uint64(encoded[24:]),
		operationChecksum: byteOrder.Uint64(encoded[32:]),
		checksum:          byteOrder.Uint64(encoded[40:]),
	}
	if header.checksum != computeHeaderChecksum(encoded, salt, position) {
		return frameHeader{}, errInvalidFrame
	}
	if header.kind != frameKindGroup && header.kind != frameKindSegmentEnd || header.getSize() > maxFrameBytes {
		return frameHeader{}, fmt.Errorf("%w: frame at %v has kind=%d size=%d", ErrCorrupt, position, header.kind, header.getSize())
	}
	return header, nil
}

// isWholeFrame reports whether frame is exactly one frame of position, and passes all checksums.
func isWholeFrame(frame []byte, salt uint64, position logPosition) bool {
	header, err := decodeFrameHeader(frame, salt, position)
	if err != nil || header.getSize() != int64(len(frame)) {
		return false
	}
	data, operations := splitFrame(frame, &header)
	return xxh3.Hash(data) == header.dataChecksum && xxh3.Hash(operations) == header.operationChecksum
}

// loggedOperation is an Operation whose blob bytes have a location.
type loggedOperation struct {
	kind       OperationKind
	key, value []byte
	location   location
	stamp      uint64
	// relocatedHeader is what follows the location in the Value of a relocation.
	relocatedHeader []byte
	// inlineData is set by the applier if location.isInline.
	inlineData []byte
}

func hasLocation(kind OperationKind) bool {
	return kind == OperationPutBlob || kind == operationRelocateBlob
}

func isClientOperation(kind OperationKind) bool {
	return kind >= OperationSet && kind <= OperationDeleteBlob
}

func isValidClientOperation(kind OperationKind, key []byte) bool {
	if kind == OperationSet || kind == OperationDelete {
		return isClientKey(key)
	}
	return isClientOperation(kind)
}

func appendOperation(encoded []byte, operation *Operation, address location) []byte {
	encoded = append(encoded, byte(operation.Kind))
	encoded = append(binary.AppendUvarint(encoded, uint64(len(operation.Key))), operation.Key...)
	encoded = append(binary.AppendUvarint(encoded, uint64(len(operation.Value))), operation.Value...)
	if hasLocation(operation.Kind) {
		encoded = byteOrder.AppendUint64(appendLocation(encoded, address), operation.Blob.Stamp)
	}
	return encoded
}

// decodeOperations calls visit for each operation, with slices of encoded.
func decodeOperations(encoded []byte, visit func(loggedOperation) error) error {
	for len(encoded) > 0 {
		operation := loggedOperation{kind: OperationKind(encoded[0])}
		var hasKey, hasValue bool
		operation.key, encoded, hasKey = cutField(encoded[1:])
		operation.value, encoded, hasValue = cutField(encoded)
		isValid := hasKey && hasValue && (isValidClientOperation(operation.kind, operation.key) ||
			operation.kind == operationRelocateBlob && len(operation.value) >= locationBytes)
		if !isValid || hasLocation(operation.kind) && len(encoded) < locationBytes+stampBytes {
			return fmt.Errorf("%w: malformed operation of kind=%d", ErrCorrupt, operation.kind)
		}
		if hasLocation(operation.kind) {
			operation.location, operation.stamp = decodeLocation(encoded), byteOrder.Uint64(encoded[locationBytes:])
			encoded = encoded[locationBytes+stampBytes:]
		}
		if operation.kind == operationRelocateBlob {
			operation.value, operation.relocatedHeader = operation.value[:locationBytes], operation.value[locationBytes:]
		}
		if err := visit(operation); err != nil {
			return err
		}
	}
	return nil
}

func cutField(encoded []byte) (field, rest []byte, isValid bool) {
	length, prefixBytes := binary.Uvarint(encoded)
	if prefixBytes <= 0 || length > math.MaxInt32 || int(length) > len(encoded)-prefixBytes {
		return nil, nil, false
	}
	return encoded[prefixBytes:][:length], encoded[prefixBytes+int(length):], true
}
