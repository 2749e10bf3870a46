package controlapi

import (
	"sort"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
)

// maxBucketAge is the age above which buckets share the age of the youngest among them.
const maxBucketAge = time.Hour

// bucketAges holds the times at which a process has learned of its buckets, whose IDs ascend. It is safe for concurrent use.
type bucketAges struct {
	mutex sync.Mutex
	// entries is in ascending order.
	entries []bucketAgeEntry
}

// bucketAgeEntry states that no bucket through lastBucket was created after learnedAt, a sched.Runtime.BootNow.
type bucketAgeEntry struct {
	lastBucket catalog.BucketID
	learnedAt  time.Time
}

func (a *bucketAges) recordLastBucket(lastBucket catalog.BucketID, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if count := len(a.entries); count == 0 || a.entries[count-1].lastBucket < lastBucket {
		a.entries = append(a.entries, bucketAgeEntry{lastBucket, now})
	}
	for len(a.entries) > 1 && now.Sub(a.entries[1].learnedAt) > maxBucketAge {
		a.entries = a.entries[1:]
	}
}

// MeasureBucketAge returns a duration for which the bucket has certainly existed. It depends on no wall clock.
func (f *Follower) MeasureBucketAge(id catalog.BucketID) time.Duration {
	a := &f.bucketAges
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := sort.Search(len(a.entries), func(index int) bool { return a.entries[index].lastBucket >= id })
	if index == len(a.entries) {
		return 0
	}
	return f.runtime.BootNow().Sub(a.entries[index].learnedAt)
}
