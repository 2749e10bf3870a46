package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/tools/bench"
	"ringstore/internal/transport/rpc"
)

// changeConcurrency lets changes share their waits for the Raft log and for the absent nodes.
const changeConcurrency = 64

// ErrClusterHasStarted means that the cluster may hold data.
var ErrClusterHasStarted = errors.New("only a cluster in which no node has ever started can be seeded")

// fetchUnstartedMap returns the latest catalog, unless a device has started.
func fetchUnstartedMap(follower *controlapi.Follower) (*catalog.Map, error) {
	if err := follower.Sync(); err != nil {
		return nil, err
	}
	m := follower.Current()
	for _, device := range m.Devices {
		if device != nil && device.Incarnation != 0 {
			return nil, fmt.Errorf("%w: node=%q device=%q has incarnation=%d", ErrClusterHasStarted,
				m.FindNode(device.Node).Name, device.Name, device.Incarnation)
		}
	}
	return m, nil
}

// CreateBuckets creates the missing tenants and buckets of dataset. connection is that of an administrator.
func CreateBuckets(ctx context.Context, connection *member.Connection, dataset *bench.Dataset) error {
	if _, err := fetchUnstartedMap(connection.Follower); err != nil {
		return err
	}
	err := runTasks(ctx, changeConcurrency, len(dataset.Tenants), func(index int) error {
		key := dataset.Tenants[index]
		creation := controlapi.TenantCreation{
			Name: fmt.Sprintf("seed-%d", index), AccessKey: catalog.AccessKey{ID: key.AccessKey, Secret: key.SecretKey},
		}
		return ignoreConflict(connection.Client.Administer(controlapi.AdminChange{CreateTenant: &creation}))
	})
	if err = cmp.Or(err, connection.Follower.Sync()); err != nil {
		return fmt.Errorf("create tenants: %w", err)
	}
	m, planned := connection.Follower.Current(), dataset.ListBuckets()
	err = runTasks(ctx, changeConcurrency, len(planned), func(index int) error {
		bucket := planned[index]
		key := m.FindAccessKey(dataset.Tenants[bucket.TenantIndex].AccessKey)
		if key == nil {
			return fmt.Errorf("tenant=seed-%d belongs to another dataset", bucket.TenantIndex)
		}
		creation := controlapi.BucketCreation{Name: bucket.Name, Tenant: key.Tenant, Policy: getPolicy(bucket)}
		return ignoreConflict(connection.Client.ChangeBucket(controlapi.BucketChange{Create: &creation}))
	})
	if err = cmp.Or(err, connection.Follower.Sync()); err != nil {
		return fmt.Errorf("create buckets: %w", err)
	}
	_, err = resolveBuckets(connection.Follower.Current(), dataset)
	return err
}

func ignoreConflict(_ *controlapi.ChangeReply, err error) error {
	if rpc.GetCode(err) == rpc.CodeConflict {
		return nil
	}
	return err
}

func getPolicy(bucket *bench.DatasetBucket) ring.Policy {
	if bucket.IsCold {
		return ring.Cold
	}
	return ring.Hot
}

// bucket is a bucket of the dataset with its entry in the catalog.
type bucket struct {
	*bench.DatasetBucket
	entry *catalog.Bucket
	// firstSequence is the version.Version.Sequence of the first object. The objects of all buckets are numbered consecutively from 1.
	firstSequence uint64
	template      *objectTemplate
}

// resolveBuckets returns the buckets of dataset in the order of their IDs, which is that of their keys.
func resolveBuckets(m *catalog.Map, dataset *bench.Dataset) (buckets []bucket, _ error) {
	sequence := uint64(1)
	for _, planned := range dataset.ListBuckets() {
		entry := m.FindBucketByName(planned.Name)
		if entry == nil || entry.Policy != getPolicy(planned) {
			return nil, fmt.Errorf("the cluster has no bucket=%q with policy=%v; run `ringstore seed buckets` with this dataset",
				planned.Name, getPolicy(planned))
		}
		template, err := newObjectTemplate(m, entry, dataset.ObjectBytes)
		if err != nil {
			return nil, err
		}
		buckets, sequence = append(buckets, bucket{planned, entry, sequence, template}), sequence+uint64(planned.ObjectCount)
	}
	slices.SortFunc(buckets, func(a, b bucket) int { return cmp.Compare(a.entry.ID, b.entry.ID) })
	return buckets, nil
}

// runTasks calls runTask for each index below taskCount, until one fails or ctx ends.
func runTasks(ctx context.Context, concurrency, taskCount int, runTask func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := 0; index < taskCount && groupContext.Err() == nil; index++ {
		group.Go(func() error { return runTask(index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
