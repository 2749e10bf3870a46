package catalog

import "ringstore/internal/transport/rpc"

// NeedsReadSettlement reports whether a change may have returned while an earlier proposal can still become chosen.
func (m *Map) NeedsReadSettlement() bool {
	return m.BarrierRevision == 0 || !m.ClusterVersion.Permits(rpc.GateSettlementBarrier)
}

// IsDeletingWithoutBarrier reports whether the DeleteBucket in progress may overlook a write that becomes chosen after its
// check. No read may return a version of such a bucket.
func (m *Map) IsDeletingWithoutBarrier(bucket *Bucket) bool {
	return bucket.State == BucketDeleting && (m.NeedsReadSettlement() || bucket.Revision <= m.BarrierRevision)
}
