package storage

import (
	"github.com/zeebo/xxh3"

	"ringstore/internal/storage/directio"
)

// A container is an append-only file of records. A record is a label, the bytes of one large blob, and zeros up to a block
// boundary. A deleted record becomes a hole. docs/storage.md gives the byte layout.
const (
	containerDirectoryName = "containers"

	labelMagic       = "RSC\x01"
	labelPrefixBytes = 12
	labelFixedBytes  = labelPrefixBytes + 8
	// maxLabelBytes makes a blob start in the first block of its record, so that its location also locates the record.
	maxLabelBytes = directio.BlockBytes - 1

	// containerKeyPrefix and an ID lead to the liveBytes and requiredBytes of a container.
	containerKeyPrefix = "\x00k"
	containerKeyLimit  = "\x00l"
	// maxContainerIDKey leads to the highest ID that a frame has named, so that no location is used twice.
	maxContainerIDKey = "\x00m"
	// containerRecordKeyPrefix, an ID and an offset lead to the location of a live blob.
	containerRecordKeyPrefix = "\x00n"
)

func makeContainerName(containerID uint64) fileName {
	return fileName{isContainer: true, id: containerID}
}

func makeContainerRecordKey(address location) []byte {
	return byteOrder.AppendUint32(makeNumberKey(containerRecordKeyPrefix, address.id), address.offset)
}

// byteRange is the bytes [start, end) of a file.
type byteRange struct{ start, end int64 }

func (r byteRange) getSize() int64 { return r.end - r.start }

// getRecordRange returns the blocks of the record that holds a blob of a container.
func (l location) getRecordRange() byteRange {
	return byteRange{start: int64(l.offset) &^ (directio.BlockBytes - 1), end: directio.RoundUpToBlock(l.getEnd())}
}

func getLabelBytes(operation *Operation) int {
	return labelFixedBytes + len(operation.Key) + len(operation.Value)
}

func getRecordBytes(operation *Operation) int64 {
	return directio.RoundUpToBlock(int64(getLabelBytes(operation) + len(operation.Blob.Data)))
}

// computeLabelChecksum binds a label to its device and position, so that the bytes of a blob cannot pass for one.
func computeLabelChecksum(body []byte, salt, containerID uint64, recordOffset int64) uint64 {
	return xxh3.HashSeed(body, salt^(containerID<<32|uint64(recordOffset)))
}

// encodeRecordLabel returns the label of the blob that operation puts.
func encodeRecordLabel(operation *Operation, salt, containerID uint64, recordOffset int64) []byte {
	label := append(make([]byte, 0, getLabelBytes(operation)), labelMagic...)
	label = byteOrder.AppendUint16(byteOrder.AppendUint16(label, uint16(len(operation.Key))), uint16(len(operation.Value)))
	label = byteOrder.AppendUint32(label, uint32(len(operation.Blob.Data)))
	label = append(append(label, operation.Key...), operation.Value...)
	return byteOrder.AppendUint64(label, computeLabelChecksum(label, salt, containerID, recordOffset))
}

// decodeRecordLabel parses the block at recordOffset of a container. If that starts a record, it returns the put of the
// record's blob, with slices of block.
func decodeRecordLabel(block []byte, salt, containerID uint64, recordOffset int64) (put loggedOperation, isLabel bool) {
	if len(block) < labelFixedBytes || string(block[:len(labelMagic)]) != labelMagic {
		return put, false
	}
	keyEnd := labelPrefixBytes + int(byteOrder.Uint16(block[4:]))
	bodyEnd := keyEnd + int(byteOrder.Uint16(block[6:]))
	if bodyEnd+8 > len(block) || byteOrder.Uint64(block[bodyEnd:]) != computeLabelChecksum(block[:bodyEnd], salt, containerID, recordOffset) {
		return put, false
	}
	address := location{fileName: makeContainerName(containerID), offset: uint32(recordOffset) + uint32(bodyEnd+8)}
	address.size = byteOrder.Uint32(block[8:])
	return loggedOperation{kind: OperationPutBlob, key: block[labelPrefixBytes:keyEnd], value: block[keyEnd:bodyEnd], location: address}, true
}
