package catalog

import (
	"encoding/binary"
	"fmt"
	"strings"
	"unicode/utf8"
)

//go:generate go tool msgp -file key.go -io=false -tests=false

// Key names a record. Only the constructors of this file build one, and no S3 request selects
// its kind. The layouts, with big-endian integers, are:
//
//	object     'o' bucket(8) name 0xFF
//	part       'o' bucket(8) name 0xFF upload(16) part_number(2)
//	index      'i' bucket(8) shard(8) suffix
//	anchor     't' bucket(8) name 0xFF blob_id(16)
//
// A name is valid UTF-8 and so contains no 0xFF: the key of an object is a prefix of the keys of
// its parts and of no other key.
type Key string

// KeyKind is the type of record that a Key names.
type KeyKind uint8

// The key kinds.
const (
	KindInvalid KeyKind = iota
	KindObject
	KindPart
	KindIndex
	KindAnchor
	kindCount
)

// kindRoles has a row for each kind. Repair, moves and removals ask it, so that they omit the blobs of no kind.
var kindRoles = [...]struct{ ownsBlobs, referencesBlobs bool }{
	KindInvalid: {},
	KindObject:  {ownsBlobs: true, referencesBlobs: true},
	KindPart:    {referencesBlobs: true},
	KindIndex:   {},
	KindAnchor:  {ownsBlobs: true, referencesBlobs: true},
}

// A kind without a row fails to compile.
var _ = kindRoles[kindCount-1]

// OwnsBlobs reports whether blobs may be stored under k. It accepts an invalid key.
func (k Key) OwnsBlobs() bool { return kindRoles[k.Kind()].ownsBlobs }

// ReferencesBlobs reports whether the record of k may reference blobs of k.Owner(). It accepts an invalid key.
func (k Key) ReferencesBlobs() bool { return kindRoles[k.Kind()].referencesBlobs }

// UploadID identifies a multipart upload. It is random.
type UploadID [16]byte

// MaxNameLength is the limit of an object name in bytes.
const MaxNameLength = 1024

const (
	objectTag        = 'o'
	indexTag         = 'i'
	nameTerminator   = "\xff"
	bucketPrefixSize = 9
	shardPrefixSize  = bucketPrefixSize + 8
	partSuffixSize   = 18
	maxIndexKeySize  = shardPrefixSize + MaxNameLength + 64
)

func makeBucketPrefix(tag byte, bucket BucketID) Key {
	return Key(binary.BigEndian.AppendUint64(append(make([]byte, 0, bucketPrefixSize), tag), uint64(bucket)))
}

// MakeObjectKey returns the key of the object name.
func MakeObjectKey(bucket BucketID, name string) Key {
	return makeBucketPrefix(objectTag, bucket) + Key(name) + nameTerminator
}

// MakePartKey returns the key of one part of an upload of object.
func MakePartKey(object Key, upload UploadID, partNumber uint16) Key {
	return object + Key(binary.BigEndian.AppendUint16(upload[:], partNumber))
}

// MakeIndexKey returns a key of the listing index. All keys of one shard are in one hot partition,
// ordered by suffix.
func MakeIndexKey(bucket BucketID, shard uint64, suffix string) Key {
	return makeBucketPrefix(indexTag, bucket) + Key(binary.BigEndian.AppendUint64(nil, shard)) + Key(suffix)
}

// MakeObjectRange returns the bounds [lower, upper) of the object and part keys of bucket.
func MakeObjectRange(bucket BucketID) (lower, upper Key) {
	return makeBucketPrefix(objectTag, bucket), makeBucketPrefix(objectTag, bucket+1)
}

// MakeIndexRange returns the bounds [lower, upper) of the index keys of bucket.
func MakeIndexRange(bucket BucketID) (lower, upper Key) {
	return makeBucketPrefix(indexTag, bucket), makeBucketPrefix(indexTag, bucket+1)
}

// Kind returns KindInvalid unless k has one of the documented layouts. The other methods require
// a valid key of a kind that has the field.
func (k Key) Kind() KeyKind {
	if len(k) >= shardPrefixSize && len(k) <= maxIndexKeySize && k[0] == indexTag {
		return KindIndex
	}
	if len(k) <= bucketPrefixSize || k[0] != objectTag && k[0] != anchorTag {
		return KindInvalid
	}
	name, suffix, found := strings.Cut(string(k[bucketPrefixSize:]), nameTerminator)
	switch {
	case !found || name == "" || len(name) > MaxNameLength || !utf8.ValidString(name):
		return KindInvalid
	case k[0] == anchorTag:
		if len(suffix) == anchorSuffixSize {
			return KindAnchor
		}
	case suffix == "":
		return KindObject
	case len(suffix) == partSuffixSize:
		return KindPart
	}
	return KindInvalid
}

// Bucket returns the bucket of k.
func (k Key) Bucket() BucketID {
	return BucketID(binary.BigEndian.Uint64([]byte(k[1:bucketPrefixSize])))
}

// BucketEnd returns the lowest key above all keys with the bucket and the first byte of k.
func (k Key) BucketEnd() Key { return makeBucketPrefix(k[0], k.Bucket()+1) }

// SkipThroughBucket returns the lowest key with the first byte of k and a bucket above id.
func (k Key) SkipThroughBucket(id BucketID) Key { return makeBucketPrefix(k[0], id+1) }

// Owner returns the key under which the blobs of k are stored: the object key for an object or a part, and k
// for an anchor. For an index key it returns the shard prefix.
func (k Key) Owner() Key {
	if k[0] == anchorTag {
		return k
	}
	return k.getHashedPrefix()
}

// getHashedPrefix returns the prefix of k that determines its partition.
func (k Key) getHashedPrefix() Key {
	if k[0] == indexTag {
		return k[:shardPrefixSize]
	}
	return k[:k.findNameEnd()]
}

// findNameEnd returns the index after the terminator of the name.
func (k Key) findNameEnd() int {
	return bucketPrefixSize + strings.Index(string(k[bucketPrefixSize:]), nameTerminator) + 1
}

// Name returns the object name of an object, part or anchor key.
func (k Key) Name() string {
	return string(k[bucketPrefixSize : k.findNameEnd()-1])
}

// Part returns the upload and part number of a part key.
func (k Key) Part() (UploadID, uint16) {
	suffix := []byte(k[len(k)-partSuffixSize:])
	return UploadID(suffix), binary.BigEndian.Uint16(suffix[len(UploadID{}):])
}

// Shard returns the shard and suffix of an index key.
func (k Key) Shard() (uint64, string) {
	return binary.BigEndian.Uint64([]byte(k[bucketPrefixSize:shardPrefixSize])), string(k[shardPrefixSize:])
}

// Next returns the lowest key above k.
func (k Key) Next() Key { return k + "\x00" }

// PrefixEnd returns the lowest key above all keys that start with k. It need not be a valid key.
func (k Key) PrefixEnd() Key {
	end := []byte(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Key(end)
}

// String quotes k, so that a name cannot forge a log line.
func (k Key) String() string {
	switch k.Kind() {
	case KindObject:
		return fmt.Sprintf("object(%d,%q)", k.Bucket(), k.Name())
	case KindPart:
		upload, partNumber := k.Part()
		return fmt.Sprintf("part(%d,%q,%x,%d)", k.Bucket(), k.Name(), upload, partNumber)
	case KindIndex:
		shard, suffix := k.Shard()
		return fmt.Sprintf("index(%d,%d,%q)", k.Bucket(), shard, suffix)
	case KindAnchor:
		return fmt.Sprintf("anchor(%d,%q,%x)", k.Bucket(), k.Name(), k.AnchoredBlobID())
	default:
		return fmt.Sprintf("invalid(%.64q)", string(k))
	}
}
