package object

import (
	"ringstore/internal/base/sched"
	"ringstore/internal/replication/blob"
)

// maxMetadataReadBytes bounds the encoded pages and manifests that a Service reads at a time for one tenant's buckets.
const maxMetadataReadBytes = 16 << 20

// tenantLimits bounds the work on the pages of one tenant, so that its queues delay no other tenant.
type tenantLimits struct {
	// pagingLocks, selected by a hash of the key, keep local requests from rewriting one page at once.
	pagingLocks   [pagingLockCount]*sched.Semaphore
	metadataReads *sched.Semaphore
}

func (h *objectRequest) getTenantLimits() *tenantLimits {
	limits, found := h.limitsByTenant.Load(h.bucket.Tenant)
	if !found {
		created := &tenantLimits{metadataReads: sched.NewSemaphore(h.runtime, maxMetadataReadBytes)}
		for index := range created.pagingLocks {
			created.pagingLocks[index] = sched.NewSemaphore(h.runtime, 1)
		}
		limits, _ = h.limitsByTenant.LoadOrStore(h.bucket.Tenant, created)
	}
	return limits.(*tenantLimits)
}

// admitMetadataRead exempts internal work, whose callers bound its concurrency.
func (h *objectRequest) admitMetadataRead(ref blob.Ref) (release func(), err error) {
	if h.authorizer == nil {
		return func() {}, nil
	}
	reads, size := h.getTenantLimits().metadataReads, int64(min(ref.Size, maxMetadataReadBytes))
	if !reads.Acquire(size, h.runtime.Now().Add(pagingLockTimeout)) {
		return nil, newError(CodeSlowDown, "other reads of the tenant's metadata did not finish within timeout=%v", pagingLockTimeout)
	}
	return func() { reads.Release(size) }, nil
}
