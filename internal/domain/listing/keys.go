package listing

import (
	"fmt"

	"ringstore/internal/cluster/catalog"
)

// rootShard owns the lowest names of a bucket and holds its shard map. It needs no creation.
const rootShard = 0

// The first byte of the suffix of an index key.
const (
	blockTag     = "b"
	directoryTag = "d"
	headerTag    = "h"
	logTag       = "l"
	boundaryTag  = "m"
	rebuiltTag   = "r"
)

// shardKey identifies a shard.
type shardKey struct {
	bucket catalog.BucketID
	id     uint64
}

func (k shardKey) makeKey(tag, id string) catalog.Key {
	return catalog.MakeIndexKey(k.bucket, k.id, tag+id)
}

func (k shardKey) makeHeaderKey() catalog.Key { return k.makeKey(headerTag, "") }

func (k shardKey) String() string { return fmt.Sprintf("bucket_id=%d shard=%d", k.bucket, k.id) }

func (a shardAddress) shardKey() shardKey { return shardKey{a.Bucket, a.Shard} }

// isFinished reports whether bucket will never again have an object or a listing.
func isFinished(bucket *catalog.Bucket) bool {
	return bucket != nil && bucket.IsFinished()
}
