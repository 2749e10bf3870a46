package object

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"ringstore/internal/base/lru"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
)

func TestPageLimitsBelongToOneTenant(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningEnabled))
		oldest := f.putObject(nil).VersionID
		for range machine.SpillVersionCount {
			f.putObject(nil)
		}
		limits := f.openRequest().getTenantLimits()
		limits.metadataReads.Acquire(maxMetadataReadBytes, f.runtime.Now())
		for _, lock := range limits.pagingLocks {
			lock.Acquire(1, f.runtime.Now())
		}
		f.checkHead(oldest, CodeSlowDown)
		f.updateBucket(func(bucket *catalog.Bucket) { bucket.Tenant++ })
		_, err := f.gateway.PutTags(f.target, oldest, nil)
		checkCode(t, err, "")
	})
}

// heapSamplingRuntime records the largest live heap at any call of Now, of which each read of a page makes one.
type heapSamplingRuntime struct {
	sched.Runtime
	maxLiveBytes uint64
}

func (r *heapSamplingRuntime) Now() time.Time {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	r.maxLiveBytes = max(r.maxLiveBytes, statistics.HeapAlloc)
	return r.Runtime.Now()
}

func TestListingsHoldOnePageAtATime(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		const count, maxGrowthBytes = 300, 1 << 20
		f.updateBucket(setVersioning(VersioningEnabled))
		for range count {
			_, uploadErr := f.gateway.CreateUpload(CreateUploadInput{Target: f.target, Attributes: Attributes{Tags: makeLargestTags()}})
			_, putErr := f.gateway.Put(PutInput{Target: f.target, Payload: makePayload(nil), Attributes: Attributes{Tags: makeLargestTags()}})
			checkCode(t, errors.Join(uploadErr, putErr), "")
		}
		f.runtime.Sleep(2 * time.Minute)
		f.gateway.pages, f.gateway.uploadPages = lru.New[blob.ID, *machine.Page](1, nil), lru.New[blob.ID, *machine.UploadPage](1, nil)
		sampler := &heapSamplingRuntime{Runtime: f.runtime}
		// The second collection empties the buffer pools.
		runtime.GC()
		sampler.Now()
		initialBytes := sampler.maxLiveBytes
		f.gateway.runtime = sampler
		uploads, uploadsErr := f.gateway.ListUploads(f.target)
		list, versionsErr := f.gateway.ListBareVersions(f.target, "", MaxPageSize)
		checkCode(t, errors.Join(uploadsErr, versionsErr), "")
		checkEqual(t, "listed_count", len(uploads)+len(list.Versions), 2*count)
		if growth := sampler.maxLiveBytes - initialBytes; growth > maxGrowthBytes {
			t.Errorf("the live heap grew by %d bytes, expected at most %d", growth, maxGrowthBytes)
		}
	})
}
