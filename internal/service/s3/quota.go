package s3

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing"
)

const (
	// usageLifetime bounds how long a gateway misses deletions and the writes of other gateways.
	usageLifetime           = 2 * time.Second
	maxCachedUsages         = 16384
	maxConcurrentUsageReads = 16
)

// quotaScope names a bucket, or all buckets of tenant if bucket is 0.
type quotaScope struct {
	tenant catalog.TenantID
	bucket catalog.BucketID
}

// quotaUsage is the two quantities that a quota limits.
type quotaUsage struct {
	objectCount, byteCount int64
}

// makeQuotaUsage counts every version, delete marker and open upload as an object.
func makeQuotaUsage(usage listing.Usage) quotaUsage {
	return quotaUsage{
		usage.ObjectCount + usage.NoncurrentCount + usage.UploadCount, usage.ByteCount + usage.NoncurrentByteCount + usage.PartByteCount,
	}
}

// usageEstimate is the usage in the listing index at fetchedAt, plus this gateway's later writes.
type usageEstimate struct {
	mutex     sync.Mutex
	usage     quotaUsage
	fetchedAt time.Time
	// hasLocalWrites means that usage may count an overwritten key twice.
	hasLocalWrites bool
}

// exceedsQuota does not apply MaxObjectCount to a part, which adds no object.
func exceedsQuota(usage, added quotaUsage, quota catalog.Quota) bool {
	return quota.MaxByteCount > 0 && usage.byteCount+added.byteCount > quota.MaxByteCount ||
		quota.MaxObjectCount > 0 && added.objectCount > 0 && usage.objectCount+added.objectCount > quota.MaxObjectCount
}

// computeAddedUsage returns what the operation of c adds if it stores size bytes.
func (c *call) computeAddedUsage(size int64) quotaUsage {
	switch {
	case c.operation.name == completeUploadName:
		// The upload and its parts are already counted.
		return quotaUsage{}
	case c.operation.subresource == "uploadId":
		return quotaUsage{byteCount: size}
	}
	return quotaUsage{objectCount: 1, byteCount: size}
}

// listTenantBuckets returns the buckets of tenant that serve requests, in order of name.
func listTenantBuckets(m *catalog.Map, tenant catalog.TenantID) (buckets []*catalog.Bucket) {
	for bucket := range m.AllBucketsByName() {
		if bucket.Tenant == tenant && (bucket.State == catalog.BucketActive || bucket.State == catalog.BucketDeleting) {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

func (h *Handler) fetchUsages(buckets []*catalog.Bucket) (usages []listing.Usage, total listing.Usage, err error) {
	usages = make([]listing.Usage, len(buckets))
	var group errgroup.Group
	group.SetLimit(maxConcurrentUsageReads)
	for index, bucket := range buckets {
		group.Go(func() (err error) {
			usages[index], err = h.listings.GetUsage(bucket.ID)
			return err
		})
	}
	err = group.Wait()
	for _, usage := range usages {
		total.Add(usage, 1)
	}
	return usages, total, err
}

// visitQuotas calls visit, with the estimate locked, for each quota that applies to c.bucket.
func (c *call) visitQuotas(visit func(quotaScope, catalog.Quota, *usageEstimate)) {
	for index, quota := range [...]catalog.Quota{c.bucketOwner().Quota, c.bucket.Quota} {
		if quota == (catalog.Quota{}) {
			continue
		}
		scope := quotaScope{c.bucket.Tenant, [...]catalog.BucketID{0, c.bucket.ID}[index]}
		estimate := c.handler.usages.FindOrAdd(scope, &usageEstimate{}, 1)
		estimate.mutex.Lock()
		visit(scope, quota, estimate)
		estimate.mutex.Unlock()
	}
}

// checkQuotas refuses a write of size bytes that would exceed a quota. size is negative if it is unknown.
func (c *call) checkQuotas(size int64) (err error) {
	if size < 0 {
		size = 1
	}
	c.visitQuotas(func(scope quotaScope, quota catalog.Quota, estimate *usageEstimate) {
		added := c.computeAddedUsage(size)
		isOutdated := c.startedAt.Sub(estimate.fetchedAt) > usageLifetime
		if err == nil && (isOutdated || estimate.hasLocalWrites && exceedsQuota(estimate.usage, added, quota)) {
			err = c.refreshUsage(scope, estimate)
		}
		if err == nil && exceedsQuota(estimate.usage, added, quota) {
			err = newError("QuotaExceeded", "The write exceeds a quota: byte_count=%d max_byte_count=%d object_count=%d max_object_count=%d.",
				estimate.usage.byteCount, quota.MaxByteCount, estimate.usage.objectCount, quota.MaxObjectCount)
		}
	})
	return err
}

// quotaReader checks the quotas at the end of a body whose size was not declared.
type quotaReader struct {
	call   *call
	source io.Reader
	size   int64
}

func (r *quotaReader) Read(destination []byte) (int, error) {
	byteCount, err := r.source.Read(destination)
	r.size += int64(byteCount)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(r.call.checkQuotas(r.size), err)
	}
	return byteCount, err
}

// refreshUsage keeps the previous estimate for another usageLifetime after a failure, so that
// requests do not queue behind an unavailable index.
func (c *call) refreshUsage(scope quotaScope, estimate *usageEstimate) error {
	buckets := []*catalog.Bucket{c.bucket}
	if scope.bucket == 0 {
		buckets = listTenantBuckets(c.catalog, scope.tenant)
	}
	_, total, err := c.handler.fetchUsages(buckets)
	estimate.fetchedAt, estimate.hasLocalWrites = time.Now(), false
	if err == nil {
		estimate.usage = makeQuotaUsage(total)
	}
	return err
}

// recordUsage counts a write of size bytes.
func (c *call) recordUsage(size int64) {
	c.visitQuotas(func(_ quotaScope, _ catalog.Quota, estimate *usageEstimate) {
		added := c.computeAddedUsage(size)
		estimate.usage.objectCount += added.objectCount
		estimate.usage.byteCount += added.byteCount
		estimate.hasLocalWrites = true
	})
}

func (w *xmlWriter) addUsage(usage listing.Usage, quota catalog.Quota) {
	w.addInteger("ObjectCount", usage.ObjectCount)
	w.addInteger("ByteCount", usage.ByteCount)
	w.addInteger("NoncurrentCount", usage.NoncurrentCount)
	w.addInteger("NoncurrentByteCount", usage.NoncurrentByteCount)
	w.addInteger("UploadCount", usage.UploadCount)
	w.addInteger("PartByteCount", usage.PartByteCount)
	w.addPositiveInteger("MaxObjectCount", quota.MaxObjectCount)
	w.addPositiveInteger("MaxByteCount", quota.MaxByteCount)
}

func (c *call) getBucketUsage() error {
	usage, err := c.handler.listings.GetUsage(c.bucket.ID)
	if err != nil {
		return err
	}
	writer := newResultWriter("Usage")
	writer.addUsage(usage, c.bucket.Quota)
	return c.sendXML(200, writer)
}

func (c *call) getTenantUsage() error {
	buckets := c.listVisibleBuckets()
	usages, total, err := c.handler.fetchUsages(buckets)
	if err != nil {
		return err
	}
	writer := newResultWriter("Usage")
	writer.addUsage(total, c.catalog.FindTenant(c.tenant()).Quota)
	for index, bucket := range buckets {
		writer.openElement("Bucket")
		writer.addText("Name", bucket.Name)
		writer.addUsage(usages[index], bucket.Quota)
		writer.closeElement()
	}
	return c.sendXML(200, writer)
}
