package admin

import (
	"context"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/client"
	"ringstore/internal/domain/listing"
)

// Usage is a listing.Usage with a JSON form. It counts no redundancy, metadata or trash.
type Usage struct {
	ObjectCount         int64 `json:"objects"`
	ByteCount           int64 `json:"bytes"`
	NoncurrentCount     int64 `json:"noncurrent_versions"`
	NoncurrentByteCount int64 `json:"noncurrent_bytes"`
	UploadCount         int64 `json:"uploads"`
	PartByteCount       int64 `json:"upload_bytes"`
	// ColdClassByteCount is the share of ByteCount and NoncurrentByteCount that is erasure-coded because of its storage class.
	ColdClassByteCount int64 `json:"cold_class_bytes"`
	ColdClassCount     int64 `json:"-"`
}

func (u *Usage) add(other Usage) { (*listing.Usage)(u).Add(listing.Usage(other), 1) }

// SumObjects returns the number of versions and open uploads.
func (u Usage) SumObjects() int64 { return u.ObjectCount + u.NoncurrentCount + u.UploadCount }

// SumBytes returns their size.
func (u Usage) SumBytes() int64 { return u.ByteCount + u.NoncurrentByteCount + u.PartByteCount }

// BucketUsage is the usage of one bucket.
type BucketUsage struct {
	Bucket
	Usage
	// Error is set if the listing index of the bucket did not answer. Usage is then zero.
	Error string `json:"error,omitempty"`
}

// PolicyUsage is the usage of several buckets, by the storage policy of the bucket.
type PolicyUsage struct {
	Hot  Usage `json:"hot"`
	Cold Usage `json:"cold"`
}

func (p *PolicyUsage) addBucket(bucket BucketUsage) {
	if bucket.Policy == ring.Cold.String() {
		p.Cold.add(bucket.Usage)
	} else {
		p.Hot.add(bucket.Usage)
	}
}

// TenantUsage is the usage of the buckets of one tenant.
type TenantUsage struct {
	ID   string `json:"tenant_id"`
	Name string `json:"tenant"`
	PolicyUsage
}

// UsageReport is the usage of all selected tenants.
type UsageReport struct {
	Total   PolicyUsage   `json:"total"`
	Tenants []TenantUsage `json:"tenants"`
	Buckets []BucketUsage `json:"buckets"`
	// FailedBucketCount counts the buckets with an Error, which the sums omit.
	FailedBucketCount int `json:"failed_buckets"`
}

// measureBuckets reads the usage of buckets from their listing indexes.
func (c *Client) measureBuckets(ctx context.Context, buckets []Bucket) ([]BucketUsage, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	environment, usages := connection.Environment, make([]BucketUsage, len(buckets))
	indexes := client.NewStack(environment).Listings
	sched.ForEach(environment.Runtime, len(buckets), nodeQueryConcurrency, func(index int) {
		if ctx.Err() != nil {
			return
		}
		usage, err := indexes.GetUsage(buckets[index].ID)
		usages[index] = BucketUsage{Bucket: buckets[index], Usage: Usage(usage)}
		if err != nil {
			usages[index].Error = err.Error()
		}
	})
	return usages, ctx.Err()
}

// GetUsage returns the usage of one tenant, or of all if tenantName is empty. It lags as a listing does.
func (c *Client) GetUsage(ctx context.Context, tenantName string) (*UsageReport, error) {
	m, selected, err := c.fetchTenantFilter(ctx, tenantName)
	if err != nil {
		return nil, err
	}
	report := &UsageReport{Tenants: []TenantUsage{}}
	buckets := describeBuckets(m, func(bucket *catalog.Bucket) bool { return selected == 0 || bucket.Tenant == selected })
	if report.Buckets, err = c.measureBuckets(ctx, buckets); err != nil {
		return nil, err
	}
	tenantIndexes := map[string]int{}
	for tenant := range m.AllTenants() {
		if selected == 0 || tenant.ID == selected {
			tenantIndexes[tenant.Name] = len(report.Tenants)
			report.Tenants = append(report.Tenants, TenantUsage{ID: tenant.ID.String(), Name: tenant.Name})
		}
	}
	for _, bucket := range report.Buckets {
		report.Total.addBucket(bucket)
		report.Tenants[tenantIndexes[bucket.TenantName]].addBucket(bucket)
		if bucket.Error != "" {
			report.FailedBucketCount++
		}
	}
	return report, nil
}
