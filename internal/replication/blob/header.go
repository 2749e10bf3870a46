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
// A stored header omits what the key holds. Its checksum is seeded with the hash of the key:
//
//	format_version(1) class(1) digest_count(1) has_upload(1) extent_size(4) upload_start_version(20) created_at(8)
//	trashed_at(8) digests(8 each) [upload(16)] checksum(8)
const (
	partitionPrefixSize = 4
	copyIDSize          = len(ID{}) + 5
	headerFormatVersion = 1
	fixedHeaderSize     = 8 + version.EncodedSize + 16
)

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
	key := append(makeOwnerPrefix(a.Partition, a.Owner), a.Blob[:]...)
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
	order := binary.BigEndian
	encoded := make([]byte, 0, fixedHeaderSize+8*len(header.Digests)+len(catalog.UploadID{})+checksumSize)
	encoded = append(encoded, headerFormatVersion, byte(header.Origin.Class), byte(len(header.Digests)), 0)
	encoded = header.Origin.UploadStartVersion.AppendOrdered(order.AppendUint32(encoded, header.ExtentSize))
	encoded = order.AppendUint64(order.AppendUint64(encoded, uint64(header.Origin.CreatedAt)), uint64(header.TrashedAt))
	for _, digest := range header.Digests {
		encoded = order.AppendUint64(encoded, digest)
	}
	if header.Origin.Upload != nil {
		encoded[3] = 1
		encoded = append(encoded, header.Origin.Upload[:]...)
	}
	return order.AppendUint64(encoded, xxh3.HashSeed(encoded, xxh3.Hash(storageKey)))
}

// decodeHeader sets the ID, Extent and Fragment of its result even if it fails.
func decodeHeader(storageKey, encoded []byte) (Header, error) {
	order, id := binary.BigEndian, parseCopyID(storageKey)
	header := Header{ID: id.Blob, Extent: id.Extent, Fragment: id.Fragment}
	bodySize := len(encoded) - checksumSize
	if bodySize < 1 || order.Uint64(encoded[bodySize:]) != xxh3.HashSeed(encoded[:bodySize], xxh3.Hash(storageKey)) {
		return header, rpc.Errorf(rpc.CodeCorrupt, "%v: header checksum mismatch", parseStorageKey(storageKey))
	}
	if encoded[0] != headerFormatVersion {
		return header, rpc.Errorf(rpc.CodeInternal, "%v: unknown header format_version=%d", parseStorageKey(storageKey), encoded[0])
	}
	if bodySize < fixedHeaderSize || bodySize != fixedHeaderSize+8*int(encoded[2])+len(catalog.UploadID{})*int(encoded[3]) {
		return header, rpc.Errorf(rpc.CodeCorrupt, "%v: invalid header size=%d", parseStorageKey(storageKey), len(encoded))
	}
	header.ExtentSize = order.Uint32(encoded[4:])
	header.Origin = Origin{
		UploadStartVersion: version.ParseOrdered(encoded[8:]), Class: Class(encoded[1]),
		CreatedAt: int64(order.Uint64(encoded[fixedHeaderSize-16:])),
	}
	header.TrashedAt = int64(order.Uint64(encoded[fixedHeaderSize-8:]))
	header.Digests = make([]uint64, encoded[2])
	for index := range header.Digests {
		header.Digests[index] = order.Uint64(encoded[fixedHeaderSize+8*index:])
	}
	if encoded[3] != 0 {
		header.Origin.Upload = new(catalog.UploadID(encoded[fixedHeaderSize+8*len(header.Digests):]))
	}
	return header, nil
}
