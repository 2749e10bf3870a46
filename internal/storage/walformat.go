package storage

import (
	"github.com/zeebo/xxh3"

	"ringstore/internal/base/buffer"
	"ringstore/internal/storage/directio"
)

// docs/storage.md gives the byte layout of the write-ahead log.
const (
	walHeaderMagic       = "RSW\x01"
	walHeaderBytes       = 72
	walRecordMagic       = "RSR\x01"
	walRecordHeaderBytes = 40
	checksumBytes        = 8
	maxWALBytes          = 1 << 30
)

// walHeader holds what recovery must know about the segments without relying on them.
type walHeader struct {
	// generation counts the writes of a header.
	generation uint64
	fileBytes  int64
	// synced is the position before which the segments durably hold every frame.
	synced logPosition
	// durableEnd is a position that the log has reached, so a log that ends before it has lost
	// acknowledged frames. It is zero until the first recovery with this file has ended.
	durableEnd logPosition
	// flushedID is a segment that the index has durably reached.
	flushedID uint64
	// lossFlags is set before a recovery removes the evidence of a loss.
	lossFlags uint32
}

// The bits of walHeader.lossFlags. Earlier releases take any bit for lostBatchesFlag.
const (
	// lostBatchesFlag means that the device may have returned to an earlier state.
	lostBatchesFlag = 1 << iota
	// lostBlobsFlag means that the bytes of some blobs are gone.
	lostBlobsFlag
)

// writeFields writes fields into the spare capacity of encoded, and then the checksum of all bytes so far.
func writeFields(encoded []byte, salt uint64, fields ...uint64) {
	for _, field := range fields {
		encoded = byteOrder.AppendUint64(encoded, field)
	}
	byteOrder.AppendUint64(encoded, xxh3.HashSeed(encoded, salt))
}

func hasValidChecksum(encoded []byte, magic string, salt uint64) bool {
	end := len(encoded) - checksumBytes
	return string(encoded[:len(magic)]) == magic && byteOrder.Uint64(encoded[end:]) == xxh3.HashSeed(encoded[:end], salt)
}

func decodePosition(encoded []byte) logPosition {
	return logPosition{segmentID: byteOrder.Uint64(encoded), offset: int64(byteOrder.Uint64(encoded[8:]))}
}

func encodeWALHeader(block []byte, h *walHeader, salt uint64) {
	writeFields(byteOrder.AppendUint32(append(block[:0], walHeaderMagic...), h.lossFlags), salt, h.generation, uint64(h.fileBytes),
		h.synced.segmentID, uint64(h.synced.offset), h.durableEnd.segmentID, uint64(h.durableEnd.offset), h.flushedID)
}

func decodeWALHeader(block []byte, salt uint64) (header walHeader, isValid bool) {
	return walHeader{
		lossFlags:  byteOrder.Uint32(block[4:]),
		generation: byteOrder.Uint64(block[8:]),
		fileBytes:  int64(byteOrder.Uint64(block[16:])),
		synced:     decodePosition(block[24:]),
		durableEnd: decodePosition(block[40:]),
		flushedID:  byteOrder.Uint64(block[56:]),
	}, hasValidChecksum(block[:walHeaderBytes], walHeaderMagic, salt)
}

// walRecord is a frame with its position. It has blocks of its own, so no write touches an earlier record.
type walRecord struct {
	ringOffset int64
	position   logPosition
	frameBytes int
	// blocks holds the whole of a decoded record.
	blocks []byte
}

func (r *walRecord) getFrame() []byte { return r.blocks[walRecordHeaderBytes:][:r.frameBytes] }

func (r *walRecord) getRingEnd() int64 { return r.ringOffset + int64(len(r.blocks)) }

func encodeWALRecordHeader(blocks []byte, r walRecord, salt uint64) {
	writeFields(byteOrder.AppendUint32(append(blocks[:0], walRecordMagic...), uint32(r.frameBytes)), salt,
		uint64(r.ringOffset), r.position.segmentID, uint64(r.position.offset))
}

// decodeWALRecord checks only the header of the record at the start of blocks. A frame has its own checksums.
func decodeWALRecord(blocks []byte, salt uint64) (record walRecord, isValid bool) {
	frameBytes := int64(byteOrder.Uint32(blocks[4:]))
	size := directio.RoundUpToBlock(walRecordHeaderBytes + frameBytes)
	if !hasValidChecksum(blocks[:walRecordHeaderBytes], walRecordMagic, salt) || size > int64(len(blocks)) {
		return walRecord{}, false
	}
	return walRecord{
		ringOffset: int64(byteOrder.Uint64(blocks[8:])), position: decodePosition(blocks[16:]),
		frameBytes: int(frameBytes), blocks: blocks[:size],
	}, true
}

// frameBuffer holds a frame where a record has it, so that writing the record needs no copy.
type frameBuffer struct {
	memory *buffer.Buffer
	// record is aligned for direct I/O. data is the frame inside it.
	record, data []byte
}

// newFrameBuffer returns a frame of frameHeaderBytes, whose data can grow by payloadBytes.
func newFrameBuffer(payloadBytes int) frameBuffer {
	size := int(directio.RoundUpToBlock(int64(walRecordHeaderBytes + frameHeaderBytes + payloadBytes)))
	memory := buffer.Get(size + directio.BlockBytes)
	record := directio.AlignToBlock(memory.Data)[:size:size]
	return frameBuffer{memory: memory, record: record, data: record[walRecordHeaderBytes:][:frameHeaderBytes]}
}
