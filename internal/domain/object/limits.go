package object

import (
	"ringstore/internal/base/buffer"
	"ringstore/internal/base/encryption"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
)

// EstimateGetMemory returns the number of bytes that a Body of size bytes buffers, without its read-ahead.
func EstimateGetMemory(policy ring.Policy, size int64) int64 {
	if size > maxBufferedSize {
		// A segment is on its way to the client, and the Decrypter may keep the start of a chunk.
		return buffer.GetCapacity(blob.MaxSegmentSize) + buffer.GetCapacity(encryption.SealedChunkSize)
	}
	return estimateBufferedReadMemory(policy, size)
}

// estimateBufferedReadMemory returns the number of bytes that a read of size bytes with a whole window buffers.
func estimateBufferedReadMemory(policy ring.Policy, size int64) int64 {
	memorySize := buffer.GetCapacity(min(size, MaxPutSize))
	if policy == ring.Cold {
		// The fragments are joined in a further buffer.
		memorySize += ring.DataFragmentCount * buffer.GetCapacity(memorySize/ring.DataFragmentCount)
	}
	return min(memorySize, blob.GetReadMemory(policy))
}

// EstimatePutMemory returns the number of bytes that a Payload of size bytes buffers. size may be UnknownSize.
func EstimatePutMemory(policy ring.Policy, size int64) int64 {
	const hasherSize = hashChunkCount * hashChunkSize
	if size == UnknownSize {
		return maxBufferedSize + hasherSize + blob.GetUploadMemory(policy, false)
	}
	// The body is held twice: whole or in the chunks of the hasher, and in stored form.
	storedSize := buffer.GetCapacity(size)
	if policy == ring.Cold {
		storedSize = (ring.DataFragmentCount + ring.ParityFragmentCount) * buffer.GetCapacity(size/ring.DataFragmentCount)
	}
	return min(buffer.GetCapacity(size), hasherSize) + min(storedSize, blob.GetUploadMemory(policy, true))
}

// EstimateCopyMemory returns the number of bytes that a copy of size bytes buffers. size may be UnknownSize.
func EstimateCopyMemory(source, destination ring.Policy, size int64) int64 {
	if size == UnknownSize {
		size = MaxPutSize
	}
	sourceBytes := estimateBufferedReadMemory(source, size)
	if size > maxBufferedSize {
		// The read-ahead of a copy is not borrowed, so it is reserved too.
		sourceBytes += EstimateGetMemory(source, size)
	} else {
		sourceBytes += buffer.GetCapacity(size)
	}
	return sourceBytes + EstimatePutMemory(destination, size)
}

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
		return nil, machine.NewError(CodeSlowDown, "other reads of the tenant's metadata did not finish within timeout=%v", pagingLockTimeout)
	}
	return func() { reads.Release(size) }, nil
}
