package admin

import (
	"context"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// Quota describes the limits of a tenant, or of one of its buckets. 0 is no limit.
type Quota struct {
	TenantName     string `json:"tenant"`
	BucketName     string `json:"bucket,omitempty"`
	MaxByteCount   int64  `json:"max_bytes"`
	MaxObjectCount int64  `json:"max_objects"`

	MaxRequestsPerSecond int64 `json:"max_requests_per_second"`
	MaxBytesPerSecond    int64 `json:"max_bytes_per_second"`
}

// ListQuotas returns the quotas that set a limit: those of tenants, then those of buckets.
func (c *Client) ListQuotas(ctx context.Context) ([]Quota, error) {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	var quotas []Quota
	addQuota := func(tenant catalog.TenantID, bucketName string, quota catalog.Quota) {
		if quota != (catalog.Quota{}) {
			quotas = append(quotas, Quota{
				m.FindTenant(tenant).Name, bucketName, quota.MaxByteCount, quota.MaxObjectCount, quota.MaxRequestsPerSecond, quota.MaxBytesPerSecond,
			})
		}
	}
	for tenant := range m.AllTenants() {
		addQuota(tenant.ID, "", tenant.Quota)
	}
	for bucket := range m.AllBucketsByName() {
		addQuota(bucket.Tenant, bucket.Name, bucket.Quota)
	}
	return quotas, nil
}

// EditQuota applies edit to the quota of exactly one of bucketName and tenantName.
func (c *Client) EditQuota(ctx context.Context, bucketName, tenantName string, edit func(*catalog.Quota)) error {
	return c.retryConditionalChange(ctx, func() error { return c.tryEditQuota(ctx, bucketName, tenantName, edit) })
}

func (c *Client) tryEditQuota(ctx context.Context, bucketName, tenantName string, edit func(*catalog.Quota)) error {
	m, selector, err := c.resolveSelector(ctx, bucketName, tenantName)
	if err != nil {
		return err
	}
	change := controlapi.QuotaChange{Bucket: selector.Bucket, Tenant: selector.Tenant}
	if selector.Bucket != 0 {
		change.Quota = m.FindBucket(selector.Bucket).Quota
	} else {
		change.Quota = m.FindTenant(selector.Tenant).Quota
	}
	request := controlapi.AdminChange{SetQuota: &change, ReplacedQuota: new(change.Quota)}
	edit(&change.Quota)
	_, err = c.Administer(request)
	return err
}
