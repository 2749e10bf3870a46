package s3

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/catalog"
	"ringstore/internal/listing"
	"ringstore/internal/object"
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

// usageEstimate is the usage in the listing index at fetchedAt, plus this gateway's later writes.
type usageEstimate struct {
	mutex     sync.Mutex
	usage     listing.Usage
	fetchedAt time.Time
	// hasLocalWrites means that usage may count an overwritten key twice.
	hasLocalWrites bool
}

func addUsage(total *listing.Usage, added listing.Usage) {
	total.ObjectCount += added.ObjectCount
	total.ByteCount += added.ByteCount
}

func exceedsQuota(usage, added listing.Usage, quota catalog.Quota) bool {
	addUsage(&usage, added)
	return quota.MaxByteCount > 0 && usage.ByteCount > quota.MaxByteCount || quota.MaxObjectCount > 0 && usage.ObjectCount > quota.MaxObjectCount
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
		addUsage(&total, usage)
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
		estimate, _ := c.handler.usages.SetIfAbsent(scope, &usageEstimate{})
		estimate.mutex.Lock()
		visit(scope, quota, estimate)
		estimate.mutex.Unlock()
	}
}

// checkQuotas refuses a new object of size bytes that would exceed a quota. size is negative if it is unknown.
func (c *call) checkQuotas(size int64) (err error) {
	added := listing.Usage{ObjectCount: 1, ByteCount: size}
	if size < 0 {
		added.ByteCount = 1
	}
	c.visitQuotas(func(scope quotaScope, quota catalog.Quota, estimate *usageEstimate) {
		isOutdated := c.startedAt.Sub(estimate.fetchedAt) > usageLifetime
		if err == nil && (isOutdated || estimate.hasLocalWrites && exceedsQuota(estimate.usage, added, quota)) {
			err = c.refreshUsage(scope, estimate)
		}
		if err == nil && exceedsQuota(estimate.usage, added, quota) {
			err = newError("QuotaExceeded", "The write exceeds a quota: byte_count=%d max_byte_count=%d object_count=%d max_object_count=%d.",
				estimate.usage.ByteCount, quota.MaxByteCount, estimate.usage.ObjectCount, quota.MaxObjectCount)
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
	if r.size += int64(byteCount); errors.Is(err, io.EOF) {
		err = cmp.Or(r.call.checkQuotas(r.size), err)
	}
	return byteCount, err
}

// checkCompletionQuotas sums the selected parts, which count toward no usage while the upload is open.
func (c *call) checkCompletionQuotas(input *object.CompleteUploadInput) error {
	if c.bucket.Quota == (catalog.Quota{}) && c.bucketOwner().Quota == (catalog.Quota{}) {
		return nil
	}
	sizes := map[int]int64{}
	for page, hasMore := (object.PartPage{MaxParts: object.MaxPageSize}), true; hasMore; {
		output, err := c.handler.objects.ListParts(input.Target, input.UploadID, page)
		if object.GetCode(err) == object.CodeNoSuchUpload {
			// A repeated completion adds nothing.
			return nil
		} else if err != nil {
			return err
		}
		for _, part := range output.Parts {
			sizes[part.Number], page.Marker = part.Size, part.Number
		}
		hasMore = output.IsTruncated
	}
	var size int64
	for _, part := range input.Parts {
		size += sizes[part.Number]
	}
	return c.checkQuotas(size)
}

// refreshUsage keeps the previous estimate for another usageLifetime after a failure, so that
// requests do not queue behind an unavailable index.
func (c *call) refreshUsage(scope quotaScope, estimate *usageEstimate) error {
	buckets := []*catalog.Bucket{c.bucket}
	if scope.bucket == 0 {
		buckets = listTenantBuckets(c.catalog, scope.tenant)
	}
	_, total, err := c.handler.fetchUsages(buckets)
	if estimate.fetchedAt, estimate.hasLocalWrites = time.Now(), false; err == nil {
		estimate.usage = total
	}
	return err
}

// recordUsage counts a new object of size bytes.
func (c *call) recordUsage(size int64) {
	c.visitQuotas(func(_ quotaScope, _ catalog.Quota, estimate *usageEstimate) {
		addUsage(&estimate.usage, listing.Usage{ObjectCount: 1, ByteCount: size})
		estimate.hasLocalWrites = true
	})
}

func (w *xmlWriter) addUsage(usage listing.Usage, quota catalog.Quota) {
	w.addInteger("ObjectCount", usage.ObjectCount)
	w.addInteger("ByteCount", usage.ByteCount)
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
