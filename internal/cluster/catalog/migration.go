package catalog

import "ringstore/internal/transport/rpc"

// IsMigrated reports whether clients may be served. Until the first barrier has settled every partition, a proposal that an
// earlier release has left could become chosen after a read had missed it, although its access was withdrawn before that read.
func (m *Map) IsMigrated() bool {
	return m.BarrierRevision != 0 && m.ClusterVersion >= rpc.MinClusterVersion
}

// IsDeletingWithoutBarrier reports whether the DeleteBucket in progress began before the first barrier, and so may overlook a
// write that became chosen after its check. No read may return a version of such a bucket.
func (m *Map) IsDeletingWithoutBarrier(bucket *Bucket) bool {
	return bucket.State == BucketDeleting && bucket.Revision <= m.BarrierRevision
}
