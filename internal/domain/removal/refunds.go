package removal

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// markUsed notes a removal under the current permit that has had an effect, or whose outcome is unknown.
func (r *removal) markUsed(bucket catalog.BucketID, size int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.used.addObject(bucket, size)
}

// refundUnused takes what was requested and not used out of the breakers' counts, because a later permit is charged
// for it. It waits for the reply, so that the refund precedes that permit.
func (r *removal) refundUnused(id controlapi.RequestID, requested []controlapi.BucketRemoval) {
	refund := &controlapi.PermitRefund{ID: id}
	for _, charged := range requested {
		used := r.used[charged.Bucket]
		if charged.Class != controlapi.RemovalRedundant && charged.Class != controlapi.RemovalTrash && used.ObjectCount < charged.ObjectCount {
			refund.Unused = append(refund.Unused, controlapi.BucketRemoval{
				Bucket: charged.Bucket, ObjectCount: charged.ObjectCount - used.ObjectCount, ByteCount: charged.ByteCount - used.ByteCount,
			})
		}
	}
	if len(refund.Unused) > 0 {
		// Without the refund a breaker only trips earlier.
		_ = r.Controller.Report(controlapi.Report{Refund: refund})
	}
}
