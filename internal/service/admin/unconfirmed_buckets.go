package admin

import (
	"context"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
)

// The values of UnconfirmedBucket.Suspended.
const (
	SuspendedLifecycle = "lifecycle"
	SuspendedImport    = "import"
	SuspendedLink      = "link"
	SuspendedPurge     = "purge"
)

// UnconfirmedBucket is a bucket of a restored catalog that may be outdated. Its trash is not emptied.
type UnconfirmedBucket struct {
	ID     catalog.BucketID `json:"id"`
	Name   string           `json:"name"`
	Tenant string           `json:"tenant"`
	// Suspended names the orders that do not act.
	Suspended []string `json:"suspended"`
}

func describeUnconfirmed(m *catalog.Map, bucket *catalog.Bucket) UnconfirmedBucket {
	described := UnconfirmedBucket{bucket.ID, bucket.Name, m.FindTenant(bucket.Tenant).Name, []string{}}
	orders, hasLink := bucket.GetUnconfirmed(), bucket.Import.FindLink() != nil
	for name, isSuspended := range map[string]bool{
		SuspendedLifecycle: orders.HasLifecycle, SuspendedPurge: orders.HasPurge,
		SuspendedImport: orders.HasImport && !hasLink, SuspendedLink: orders.HasImport && hasLink,
	} {
		if isSuspended {
			described.Suspended = append(described.Suspended, name)
		}
	}
	slices.Sort(described.Suspended)
	return described
}

func listUnconfirmedBuckets(m *catalog.Map) (buckets []UnconfirmedBucket) {
	for bucket := range m.AllBucketsByName() {
		if bucket.Unconfirmed != nil {
			buckets = append(buckets, describeUnconfirmed(m, bucket))
		}
	}
	return buckets
}

// ListUnconfirmedBuckets returns the unconfirmed buckets in order of name. Unless names is empty, it returns only those of names.
func (c *Client) ListUnconfirmedBuckets(ctx context.Context, names ...string) ([]UnconfirmedBucket, error) {
	m, err := c.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if _, err := FindBucket(m, name); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(listUnconfirmedBuckets(m), func(bucket UnconfirmedBucket) bool {
		return len(names) > 0 && !slices.Contains(names, bucket.Name)
	}), nil
}

func (r *Report) assessUnconfirmedBuckets(m *catalog.Map) {
	const action = "review them with `ringstore controller confirm --all --dry-run`, and then confirm them"
	var suspended []string
	buckets := listUnconfirmedBuckets(m)
	for _, bucket := range buckets {
		if len(bucket.Suspended) > 0 {
			suspended = append(suspended, bucket.Name+" ("+strings.Join(bucket.Suspended, ", ")+")")
		}
	}
	r.addCount(HealthCritical, "ring_lost", "cold objects answer 503, because the restored catalog predates their ring; replicas of that ring",
		r.Statistics.RinglessReplicaCount, "run `ringstore join node` until the ring exists, and then `ringstore partition rebuild --all --dry-run`")
	r.addNames(HealthAttention, "orders_suspended", "buckets whose orders from a restored backup do not act", suspended, action)
	r.addCount(HealthOK, "restore_unconfirmed", "the restore may have lost later buckets (`ringstore bucket dropped`), "+
		"policies, versioning, locks, links, settings and revocations; unconfirmed buckets, which keep their trash", int64(len(buckets)), action)
}
