package blob

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A storage key is, with big-endian integers:
//
//	partition(4) owner blob_id(16) extent(4) fragment(1)
//
// A stored header omits what the key holds. Its checksum is seeded with the hash of the key. Fields without a size
// are unsigned varints:
//
//	format_version(1) class(1) digest_count(1) has_upload(1) extent_size epoch counter device sequence created_at
//	trashed_at digests(8 each) [upload(16)] checksum(8)
//
// Epoch, counter, device and sequence are the upload start version. In format version 1, which is still read, the
// seven varints are big-endian integers of fixedFieldSizes. Format version 3 has the fields of version 2, and marks a copy of
// FormatEncrypted.
const (
	partitionPrefixSize = 4
	copyIDSize          = len(ID{}) + 5

	fixedHeaderFormatVersion     = 1
	headerFormatVersion          = 2
	encryptedHeaderFormatVersion = 3
	headerPrefixSize             = 4
	headerFieldCount             = 7
	// expectedHeaderFieldsSize is a capacity hint for the varints.
	expectedHeaderFieldsSize = 28
)

var fixedFieldSizes = [headerFieldCount]int{4, 4, 4, 4, 8, 8, 8}

// Address names a copy on a device.
type Address struct {
	Partition ring.PartitionID
	Owner     catalog.Key
	CopyID
}

func (a Address) String() string {
	return fmt.Sprintf("partition=%v owner=%v blob=%x extent=%d fragment=%d", a.Partition, a.Owner, a.Blob, a.Extent, a.Fragment)
}

func makeOwnerPrefix(partition ring.PartitionID, owner catalog.Key) []byte {
	prefix := make([]byte, 0, partitionPrefixSize+len(owner)+copyIDSize)
	return append(binary.BigEndian.AppendUint32(prefix, uint32(partition)), owner...)
}

// StorageKey returns the key of the copy in the blob space of a storage.Store.
func (a Address) StorageKey() []byte {
	return a.appendStorageKey(make([]byte, 0, a.getStorageKeySize()))
}

func (a Address) getStorageKeySize() int { return partitionPrefixSize + len(a.Owner) + copyIDSize }

func (a Address) appendStorageKey(key []byte) []byte {
	key = append(append(binary.BigEndian.AppendUint32(key, uint32(a.Partition)), a.Owner...), a.Blob[:]...)
	return append(binary.BigEndian.AppendUint32(key, a.Extent), a.Fragment)
}

func parseStorageKey(key []byte) Address {
	ownerEnd := len(key) - copyIDSize
	return Address{
		Partition: ring.PartitionID(binary.BigEndian.Uint32(key)),
		Owner:     catalog.Key(key[partitionPrefixSize:ownerEnd]),
		CopyID:    parseCopyID(key),
	}
}

func parseCopyID(key []byte) CopyID {
	suffix := key[len(key)-copyIDSize:]
	return CopyID{ID(suffix), binary.BigEndian.Uint32(suffix[len(ID{}):]), suffix[copyIDSize-1]}
}

// EncodeHeader returns the stored form of header for the copy under storageKey.
func EncodeHeader(storageKey []byte, header *Header) []byte {
	return encodeHeaderInto(make([]byte, 0, header.estimateStoredSize()), storageKey, header)
}

func (h *Header) estimateStoredSize() int {
	return headerPrefixSize + expectedHeaderFieldsSize + 8*len(h.Digests) + len(catalog.UploadID{}) + checksumSize
}

// encodeHeaderInto is EncodeHeader with the capacity of encoded, which is empty.
func encodeHeaderInto(encoded, storageKey []byte, header *Header) []byte {
	origin, ballot := &header.Origin, header.Origin.UploadStartVersion.Ballot
	encoded = append(encoded, headerFormatVersion, byte(origin.Class), byte(len(header.Digests)), 0)
	if header.Format == FormatEncrypted {
		encoded[0] = encryptedHeaderFormatVersion
	}
	for _, field := range [headerFieldCount]uint64{
		uint64(header.ExtentSize), uint64(ballot.Epoch), uint64(ballot.Counter), uint64(ballot.Device), origin.UploadStartVersion.Sequence,
		uint64(origin.CreatedAt), uint64(header.TrashedAt),
	} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	for _, digest := range header.Digests {
		encoded = binary.BigEndian.AppendUint64(encoded, digest)
	}
	if origin.Upload != nil {
		encoded[3] = 1
		encoded = append(encoded, origin.Upload[:]...)
	}
	return binary.BigEndian.AppendUint64(encoded, xxh3.HashSeed(encoded, xxh3.Hash(storageKey)))
}

// cutHeaderFields decodes the integers that follow the prefix of a header, and returns the bytes after them.
func cutHeaderFields(body []byte) (fields [headerFieldCount]uint64, rest []byte, isValid bool) {
	if len(body) < headerPrefixSize {
		return fields, nil, false
	}
	rest = body[headerPrefixSize:]
	for index, size := range fixedFieldSizes {
		switch {
		case body[0] != fixedHeaderFormatVersion:
			fields[index], size = binary.Uvarint(rest)
		case size > len(rest):
			size = 0
		case size == 4:
			fields[index] = uint64(binary.BigEndian.Uint32(rest))
		default:
			fields[index] = binary.BigEndian.Uint64(rest)
		}
		if size <= 0 {
			return fields, nil, false
		}
		rest = rest[size:]
	}
	return fields, rest, true
}

// decodeHeader sets the ID, Extent and Fragment of its result even if it fails.
func decodeHeader(storageKey, encoded []byte) (Header, error) {
	order, id := binary.BigEndian, parseCopyID(storageKey)
	header := Header{ID: id.Blob, Extent: id.Extent, Fragment: id.Fragment}
	bodySize := len(encoded) - checksumSize
	if bodySize < 1 || order.Uint64(encoded[bodySize:]) != xxh3.HashSeed(encoded[:bodySize], xxh3.Hash(storageKey)) {
		return header, rpc.Errorf(rpc.CodeCorrupt, "%v: header checksum mismatch", parseStorageKey(storageKey))
	}
	if encoded[0] < fixedHeaderFormatVersion || encoded[0] > encryptedHeaderFormatVersion {
		return header, rpc.Errorf(rpc.CodeInternal, "%v: unknown header format_version=%d", parseStorageKey(storageKey), encoded[0])
	}
	fields, rest, isValid := cutHeaderFields(encoded[:bodySize])
	if !isValid || len(rest) != 8*int(encoded[2])+len(catalog.UploadID{})*int(encoded[3]) {
		return header, rpc.Errorf(rpc.CodeCorrupt, "%v: invalid header size=%d", parseStorageKey(storageKey), len(encoded))
	}
	ballot := version.Ballot{Epoch: ring.Epoch(fields[1]), Counter: uint32(fields[2]), Device: ring.DeviceID(fields[3])}
	header.ExtentSize, header.TrashedAt = uint32(fields[0]), int64(fields[6])
	header.Origin = Origin{
		UploadStartVersion: version.Version{Ballot: ballot, Sequence: fields[4]}, Class: Class(encoded[1]), CreatedAt: int64(fields[5]),
	}
	header.Digests = make([]uint64, encoded[2])
	for index := range header.Digests {
		header.Digests[index] = order.Uint64(rest[8*index:])
	}
	if encoded[0] == encryptedHeaderFormatVersion {
		header.Format = FormatEncrypted
	}
	if encoded[3] != 0 {
		header.Origin.Upload = new(catalog.UploadID(rest[8*len(header.Digests):]))
	}
	return header, nil
}
