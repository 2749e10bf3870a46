package storage

import "github.com/zeebo/xxh3"

// stampBucketCount is far above the number of puts that arrive out of order.
const stampBucketCount = 8192

// stampFilter proves that a blob key is new, without a false positive.
//
// Invariant: the stamp of every stored key is at most floor, or at most the value of its bucket.
type stampFilter struct {
	floor   uint64
	buckets []uint64
}

// addKey returns true only if key has never been stored.
func (f *stampFilter) addKey(key []byte, stamp uint64) (isNew bool) {
	if stamp <= f.floor {
		return false
	}
	if f.buckets == nil {
		f.buckets = make([]uint64, stampBucketCount)
	}
	bucket := &f.buckets[xxh3.Hash(key)%stampBucketCount]
	isNew, *bucket = stamp > *bucket, max(stamp, *bucket)
	return isNew
}
