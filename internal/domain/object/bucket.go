package object

import (
	"cmp"
	"sync/atomic"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
)

// bucketScanConcurrency is the number of partitions that IsBucketEmpty scans at a time.
const bucketScanConcurrency = 16

// IsBucketEmpty reports whether bucket has no version or delete marker. Open uploads and the trash
// do not count. revision is that of the change to catalog.BucketDeleting.
func (s *Service) IsBucketEmpty(bucket catalog.BucketID, revision catalog.Revision) (bool, error) {
	partitions, err := s.records.FindBucketPartitions(bucket, revision)
	if err != nil {
		return false, convertError(err, CodeServiceUnavailable)
	}
	lower, upper := catalog.MakeObjectRange(bucket)
	var hasVersion, hasFailed atomic.Bool
	failures := make([]error, len(partitions))
	sched.ForEach(s.runtime, len(partitions), bucketScanConcurrency, func(index int) {
		if hasVersion.Load() || hasFailed.Load() {
			return
		}
		failures[index] = s.scanLiveRecords(partitions[index], lower, upper, nil, func(entry register.Entry) (bool, error) {
			if entry.Key.Kind() != catalog.KindObject {
				return true, nil
			}
			var value machine.Value
			err := value.DecodeRecord(entry.Record)
			if len(value.Versions) > 0 {
				hasVersion.Store(true)
			}
			return !hasVersion.Load(), err
		})
		if failures[index] != nil {
			hasFailed.Store(true)
		}
	})
	if hasVersion.Load() {
		return false, nil
	}
	return !hasFailed.Load(), cmp.Or(failures...)
}
