package admin

import (
	"context"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// Removals is the state of the controls that stop removals.
type Removals struct {
	ArePaused               bool     `json:"removals_paused"`
	RefusedCount            uint64   `json:"refused_removals"`
	IsClusterBreakerTripped bool     `json:"cluster_breaker_tripped"`
	TrippedTenants          []string `json:"tripped_tenants"`
}

func describeRemovals(status *controlapi.Status, m *catalog.Map) Removals {
	removals := Removals{status.AreRemovalsPaused, status.RefusedRemovalCount, status.IsClusterBreakerTripped, []string{}}
	for _, id := range status.TrippedTenants {
		if tenant := m.FindTenant(id); tenant != nil {
			removals.TrippedTenants = append(removals.TrippedTenants, tenant.Name)
		}
	}
	return removals
}

// GetRemovals returns the state of the pause and of the circuit breakers.
func (c *Client) GetRemovals(ctx context.Context) (Removals, error) {
	status, err := c.GetStatus()
	if err != nil {
		return Removals{}, err
	}
	m, err := c.FetchMap(ctx)
	if err != nil {
		return Removals{}, err
	}
	return describeRemovals(status, m), nil
}

// ResetBreaker closes the breaker of a tenant, or every breaker if tenantName is empty. The next
// allowance removals count against no breaker.
func (c *Client) ResetBreaker(ctx context.Context, tenantName string, allowance int64) error {
	_, tenant, err := c.fetchTenantFilter(ctx, tenantName)
	if err == nil {
		_, err = c.Administer(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: tenant, Allowance: allowance}})
	}
	return err
}

// PurgePlan is what a purge order would affect.
type PurgePlan struct {
	// Selector holds IDs, so it never selects a bucket that takes one of the names later.
	Selector    controlapi.PurgeSelector `json:"-"`
	Buckets     []BucketUsage            `json:"buckets"`
	GracePeriod string                   `json:"grace_period"`
	// ObjectCount and ByteCount cover all versions and open uploads of the Buckets that have no Error.
	ObjectCount int64 `json:"objects"`
	ByteCount   int64 `json:"bytes"`
}

// PlanPurge resolves exactly one of bucketName and tenantName. It changes nothing.
func (c *Client) PlanPurge(ctx context.Context, bucketName, tenantName string) (PurgePlan, error) {
	m, selector, err := c.resolveSelector(ctx, bucketName, tenantName)
	if err != nil {
		return PurgePlan{}, err
	}
	buckets := describeBuckets(m, func(bucket *catalog.Bucket) bool {
		return bucket.ID == selector.Bucket || bucket.Tenant == selector.Tenant
	})
	plan := PurgePlan{Selector: selector, GracePeriod: m.Settings.PurgeGrace.String()}
	plan.Buckets, err = c.measureBuckets(ctx, buckets)
	for _, bucket := range plan.Buckets {
		plan.ObjectCount, plan.ByteCount = plan.ObjectCount+bucket.SumObjects(), plan.ByteCount+bucket.SumBytes()
	}
	return plan, err
}

// SelectPurge resolves exactly one of bucketName and tenantName, and asks no node. hasOrder is false if there is nothing to cancel.
func (c *Client) SelectPurge(ctx context.Context, bucketName, tenantName string) (_ controlapi.PurgeSelector, hasOrder bool, _ error) {
	m, selector, err := c.resolveSelector(ctx, bucketName, tenantName)
	return selector, err == nil && !selector.HasState(m, catalog.BucketActive), err
}

// resolveSelector returns the current Map and the ID of exactly one of bucketName and tenantName.
func (c *Client) resolveSelector(
	ctx context.Context, bucketName, tenantName string,
) (m *catalog.Map, selector controlapi.PurgeSelector, err error) {
	if (bucketName == "") == (tenantName == "") {
		return nil, selector, rpc.Errorf(rpc.CodeInvalid, "bucket=%q tenant=%q: expected exactly one of them", bucketName, tenantName)
	}
	if m, selector.Tenant, err = c.fetchTenantFilter(ctx, tenantName); err != nil || bucketName == "" {
		return m, selector, err
	}
	bucket, err := FindBucket(m, bucketName)
	if err == nil {
		selector.Bucket = bucket.ID
	}
	return m, selector, err
}
