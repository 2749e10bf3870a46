package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// DroppedBucket has objects on the disks, but no entry in the restored catalog.
type DroppedBucket struct {
	ID     catalog.BucketID `json:"id,string"`
	Policy string           `json:"policy"`
	// Key is the name of one object, by which its owner can recognize the bucket.
	Key string `json:"key"`

	policy ring.Policy
}

// ListDroppedBuckets asks every node that is up, and returns the buckets in order of ID.
func (c *Client) ListDroppedBuckets(ctx context.Context) (buckets []DroppedBucket, _ error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	m, err := c.FetchMap(ctx)
	if err != nil || m.GetRestoreEpoch() == 0 {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Collect(m.AllNodes()), func(node *catalog.Node) bool { return node.IsDown || node.IsRevoked })
	replies := make([][]register.DroppedBucket, len(nodes))
	err = sched.TryEach(connection.Environment.Runtime, len(nodes), quorumInspectionConcurrency, func(index int) (err error) {
		if replies[index], err = register.FetchDroppedBuckets(connection.Environment, nodes[index].ID); err != nil {
			return fmt.Errorf("node=%q: %w", nodes[index].Name, err)
		}
		return nil
	})
	found := map[catalog.BucketID]DroppedBucket{}
	for _, bucket := range slices.Concat(replies...) {
		if id := bucket.Key.Bucket(); m.IsBucketDropped(id) {
			found[id] = DroppedBucket{id, bucket.Policy.String(), bucket.Key.Name(), bucket.Policy}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(found)) {
		buckets = append(buckets, found[id])
	}
	return buckets, err
}

// PlanBucketRecovery returns the change that makes the dropped bucket with id the bucket name of a tenant.
func (c *Client) PlanBucketRecovery(ctx context.Context, id catalog.BucketID, name, tenantName string) (*controlapi.BucketRecovery, error) {
	_, tenant, err := c.fetchTenantFilter(ctx, tenantName)
	if err != nil {
		return nil, err
	}
	buckets, err := c.ListDroppedBuckets(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(buckets, func(bucket DroppedBucket) bool { return bucket.ID == id })
	if index < 0 {
		return nil, rpc.Errorf(rpc.CodeNotFound, "no node holds objects of a dropped bucket_id=%d: run `ringstore bucket dropped`", id)
	}
	return &controlapi.BucketRecovery{Bucket: id, Name: name, Tenant: tenant, Policy: buckets[index].policy}, nil
}
