package catalog

import "ringstore/internal/cluster/ring"

const (
	anchorTag        = 't'
	anchorSuffixSize = 16
)

// MakeAnchorKey returns the key of the record that owns the blob with blobID in the cold ring. Only the bucket and
// the name of object count, so it may be an object, part or anchor key. All anchors of one object share a partition.
func MakeAnchorKey(object Key, blobID [anchorSuffixSize]byte) Key {
	return MakeAnchorPrefix(object) + Key(blobID[:])
}

// MakeAnchorPrefix returns the prefix of the anchor keys of object, and of no other key.
func MakeAnchorPrefix(object Key) Key { return Key(anchorTag) + object[1:object.findNameEnd()] }

// MakeAnchorRange returns the bounds [lower, upper) of the anchor keys of bucket.
func MakeAnchorRange(bucket BucketID) (lower, upper Key) {
	return makeBucketPrefix(anchorTag, bucket), makeBucketPrefix(anchorTag, bucket+1)
}

// ObjectKey returns the key of the object to which an object, part or anchor key belongs.
func (k Key) ObjectKey() Key { return Key(objectTag) + k[1:k.findNameEnd()] }

// AnchoredBlobID returns the blob ID of an anchor key.
func (k Key) AnchoredBlobID() [anchorSuffixSize]byte {
	return [anchorSuffixSize]byte([]byte(k[len(k)-anchorSuffixSize:]))
}

// MeasureAnchorSuffix returns the size of the blob ID that ends the key at the start of encoded, or 0 if that is no anchor key.
func MeasureAnchorSuffix(encoded []byte) int {
	if encoded[0] == anchorTag {
		return anchorSuffixSize
	}
	return 0
}

func (m *Map) permitsAnchors(bucket *Bucket) bool {
	return bucket.Policy == ring.Hot && m.HasRing(ring.Cold)
}
