package s3

import (
	"cmp"
	"errors"
	"io"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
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

func (u quotaUsage) add(other quotaUsage) quotaUsage {
	return quotaUsage{u.objectCount + other.objectCount, u.byteCount + other.byteCount}
}

// quotaChecker applies the quotas of a bucket and of its owner to one write.
type quotaChecker struct {
	usages *usageCache
	target *target
}

// exceedsQuota does not apply MaxObjectCount to a part, which adds no object.
func exceedsQuota(usage, added quotaUsage, quota catalog.Quota) bool {
	return quota.MaxByteCount > 0 && usage.byteCount+added.byteCount > quota.MaxByteCount ||
		quota.MaxObjectCount > 0 && added.objectCount > 0 && usage.objectCount+added.objectCount > quota.MaxObjectCount
}

// computeAddedUsage returns what the operation of r adds if it stores size bytes.
func (r *request) computeAddedUsage(size int64) quotaUsage {
	switch {
	case r.operation.name == completeUploadName:
		// The upload and its parts are already counted.
		return quotaUsage{}
	case r.operation.subresource == "uploadId":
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

// listQuotas returns the quotas that m has for the owner of q.target.bucket and for that bucket.
func (q quotaChecker) listQuotas(m *catalog.Map) [2]catalog.Quota {
	return listBucketQuotas(m, q.target.bucket)
}

func listBucketQuotas(m *catalog.Map, bucket *catalog.Bucket) [2]catalog.Quota {
	return [...]catalog.Quota{dereference(m.FindTenant(bucket.Tenant)).Quota, findEntry(m, bucket).Quota}
}

// visitQuotas calls visit for each quota of m that applies to q.target.bucket.
func (q quotaChecker) visitQuotas(m *catalog.Map, visit func(quotaScope, catalog.Quota, *usageEstimate)) {
	for index, quota := range q.listQuotas(m) {
		if !quota.LimitsStorage() {
			continue
		}
		scope := quotaScope{q.target.bucket.Tenant, [...]catalog.BucketID{0, q.target.bucket.ID}[index]}
		visit(scope, quota, q.usages.estimates.FindOrAdd(scope, &usageEstimate{}, 1))
	}
}

// checkQuotas refuses a write of size bytes that would exceed a quota. size is negative if it is unknown.
func (q quotaChecker) checkQuotas(size int64) error {
	return q.checkQuotasUnder(q.target.requester.catalog, size)
}

// checkQuotasUnder also makes the authorizer repeat the check if a quota changes before the commit.
func (q quotaChecker) checkQuotasUnder(m *catalog.Map, size int64) (err error) {
	if size < 0 {
		size = 1
	}
	deadline := time.Now().Add(usageTimeout)
	q.visitQuotas(m, func(scope quotaScope, quota catalog.Quota, estimate *usageEstimate) {
		isExceeded := false
		if err == nil {
			isExceeded, err = q.compareUsage(scope, quota, estimate, q.target.request.computeAddedUsage(size), deadline)
		}
		if isExceeded {
			q.target.requester.exceededQuotas.Store(new(q.listQuotas(m)))
			q.target.requester.denyingBucket.Store(findEntry(m, q.target.bucket))
			// The right to write does not include s3:GetBucketUsage, so the message has no figures.
			err = newError("QuotaExceeded", "The write exceeds the quota of bucket=%q or of its owner. GET ?usage shows both.", q.target.bucket.Name)
		}
	})
	if constraints := &q.target.authorizer.constraints; err == nil {
		constraints.quotas, constraints.size, constraints.passedQuotas = q, size, q.listQuotas(m)
	}
	return err
}

// quotaReader checks the quotas at the end of a body whose size was not declared.
type quotaReader struct {
	quotas quotaChecker
	source io.Reader
	size   int64
}

func (r *quotaReader) Read(destination []byte) (int, error) {
	byteCount, err := r.source.Read(destination)
	r.size += int64(byteCount)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(r.quotas.checkQuotas(r.size), err)
	}
	return byteCount, err
}

// listScopeBuckets confirms the buckets of a tenant, because nodes check the revision of a write only against its own bucket.
func (h *Handler) listScopeBuckets(scope quotaScope, bucket *catalog.Bucket) ([]*catalog.Bucket, error) {
	if scope.bucket != 0 {
		return []*catalog.Bucket{bucket}, nil
	}
	if !h.catalog.HoldsCatalogLease() {
		if err := h.confirmTenantBuckets(scope.tenant); err != nil {
			return nil, err
		}
	}
	return listTenantBuckets(h.catalog.Current(), scope.tenant), nil
}

// compareUsage reports whether added exceeds quota. It reads the usage again before a refusal that local writes may have caused.
func (q quotaChecker) compareUsage(
	scope quotaScope, quota catalog.Quota, estimate *usageEstimate, added quotaUsage, deadline time.Time,
) (isExceeded bool, _ error) {
	handler, bucket, now := q.target.requester.handler, q.target.bucket, time.Now()
	fetch := func() (quotaUsage, error) {
		buckets, err := handler.listScopeBuckets(scope, bucket)
		if err != nil {
			return quotaUsage{}, err
		}
		_, total, err := handler.usages.fetchUsages(buckets)
		return makeQuotaUsage(total), err
	}
	usage, fetchedUsage, err := estimate.waitForUsage(now.Add(-usageLifetime), deadline, fetch, q.target.request.checkConnection)
	if err == nil && usage != fetchedUsage && exceedsQuota(usage, added, quota) {
		_, usage, err = estimate.waitForUsage(now, deadline, fetch, q.target.request.checkConnection)
	}
	return err == nil && exceedsQuota(usage, added, quota), err
}

// recordUsage counts a write of size bytes.
func (q quotaChecker) recordUsage(size int64) {
	q.visitQuotas(q.target.requester.handler.catalog.Current(), func(_ quotaScope, _ catalog.Quota, estimate *usageEstimate) {
		estimate.recordWrite(q.target.request.computeAddedUsage(size))
	})
}

func addUsage(w *s3xml.Writer, usage listing.Usage, quota catalog.Quota) {
	w.AddInteger("ObjectCount", usage.ObjectCount)
	w.AddInteger("ByteCount", usage.ByteCount)
	w.AddInteger("NoncurrentCount", usage.NoncurrentCount)
	w.AddInteger("NoncurrentByteCount", usage.NoncurrentByteCount)
	w.AddInteger("UploadCount", usage.UploadCount)
	w.AddInteger("PartByteCount", usage.PartByteCount)
	w.AddPositiveInteger("MaxObjectCount", quota.MaxObjectCount)
	w.AddPositiveInteger("MaxByteCount", quota.MaxByteCount)
}

func (h bucketHandler) getBucketUsage() error {
	usage, err := h.listings.GetUsage(h.target.bucket.ID)
	if err != nil {
		return err
	}
	writer := s3xml.NewResultWriter("Usage")
	addUsage(writer, usage, h.target.bucket.Quota)
	return h.response.sendXML(200, writer)
}

func (h bucketHandler) getTenantUsage() error {
	var buckets []*catalog.Bucket
	for _, bucket := range h.requester.listVisibleBuckets() {
		reader := authorizer{requester: h.requester, action: "GetBucketUsage", bucket: bucket}
		if err := reader.start(); err == nil {
			buckets = append(buckets, bucket)
		} else if code := object.GetCode(err); code != object.CodeAccessDenied && code != object.CodeNoSuchBucket {
			return err
		}
	}
	usages, total, err := h.usages.fetchUsages(buckets)
	if err != nil {
		return err
	}
	writer := s3xml.NewResultWriter("Usage")
	addUsage(writer, total, h.requester.catalog.FindTenant(h.requester.tenant()).Quota)
	for index, bucket := range buckets {
		writer.OpenElement("Bucket")
		writer.AddText("Name", bucket.Name)
		addUsage(writer, usages[index], bucket.Quota)
		writer.CloseElement()
	}
	return h.response.sendXML(200, writer)
}
