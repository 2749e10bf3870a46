package admin

import (
	"context"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/rpc"
)

// Removals is the state of the controls that stop removals.
type Removals struct {
	ArePaused               bool     `json:"removals_paused"`
	RefusedCount            uint64   `json:"refused_removals"`
	IsClusterBreakerTripped bool     `json:"cluster_breaker_tripped"`
	TrippedTenants          []string `json:"tripped_tenants"`
}

func describeRemovals(status *control.Status, m *catalog.Map) Removals {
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

// ResetBreaker closes the breaker of a tenant, or that of the cluster if tenantName is empty. The next
// allowance removals count against no breaker.
func (c *Client) ResetBreaker(ctx context.Context, tenantName string, allowance int64) error {
	_, tenant, err := c.fetchTenantFilter(ctx, tenantName)
	if err == nil {
		_, err = c.Administer(control.AdminChange{ResetBreaker: &control.BreakerReset{Tenant: tenant, Allowance: allowance}})
	}
	return err
}

// PurgePlan is what a purge order, or its cancellation, would affect.
type PurgePlan struct {
	// Selector holds IDs, so it never selects a bucket that takes one of the names later.
	Selector    control.PurgeSelector `json:"-"`
	Buckets     []Bucket              `json:"buckets"`
	GracePeriod string                `json:"grace_period"`
}

// PlanPurge resolves exactly one of bucketName and tenantName. It changes nothing.
func (c *Client) PlanPurge(ctx context.Context, bucketName, tenantName string) (PurgePlan, error) {
	if (bucketName == "") == (tenantName == "") {
		return PurgePlan{}, rpc.Errorf(rpc.CodeInvalid, "bucket=%q tenant=%q: a purge names exactly one of them", bucketName, tenantName)
	}
	m, tenant, err := c.fetchTenantFilter(ctx, tenantName)
	if err != nil {
		return PurgePlan{}, err
	}
	selector := control.PurgeSelector{Tenant: tenant}
	if bucketName != "" {
		bucket, err := FindBucket(m, bucketName)
		if err != nil {
			return PurgePlan{}, err
		}
		selector.Bucket = bucket.ID
	}
	buckets := describeBuckets(m, func(bucket *catalog.Bucket) bool { return bucket.ID == selector.Bucket || bucket.Tenant == tenant })
	return PurgePlan{selector, buckets, m.Settings.PurgeGrace.String()}, nil
}
