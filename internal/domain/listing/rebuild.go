package listing

import (
	"fmt"
	"sync/atomic"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// rebuildConcurrency is the number of partitions that a rebuild scans at a time.
	rebuildConcurrency = 16
	// rebuildBacklog is the backlog at which a rebuild waits for the index.
	rebuildBacklog = backlogLimit / 4
)

// rebuild is one call of Client.Rebuild.
type rebuild struct {
	*Client
	bucket catalog.BucketID
	feeder *Feeder
}

// Rebuild makes the index of bucket agree with its records: it restores missing shards and entries,
// and removes the entries of absent keys. It is idempotent and safe under concurrent writes. Only
// nodes and daemons may call it.
func (c *Client) Rebuild(records register.Records, bucket catalog.BucketID) error {
	return rebuild{c, bucket, NewFeeder(c.Environment, c.router, records)}.runSteps()
}

func (r rebuild) runSteps() error {
	defer r.feeder.Close()
	m, bucket := r.Maps.Current(), r.bucket
	described := m.FindBucket(bucket)
	if described == nil || described.IsFinished() {
		return rpc.Errorf(rpc.CodeNotFound, "bucket_id=%d does not exist", bucket)
	}
	partitionCount := m.Rings[described.Policy].PartitionCount()
	for _, step := range []func() error{
		r.restoreShards,
		func() error { return r.verifyEntries(versionView) },
		func() error { return r.verifyEntries(uploadView) },
		func() error { return r.visitPartitions(described.Policy, partitionCount, r.feedPartition) },
		func() error { return r.visitPartitions(described.Policy, partitionCount, r.waitForPartition) },
		func() error { return r.markRebuilt(findStaleEpoch(m, bucket)) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("rebuild index of bucket_id=%d: %w", bucket, err)
		}
	}
	return nil
}

func (r rebuild) markRebuilt(staleEpoch ring.Epoch) error {
	if staleEpoch == 0 {
		return nil
	}
	return r.sendRebuiltEpoch(markRebuiltMethod, r.bucket, staleEpoch, r.makeDeadline(callTimeout))
}

// visitPartitions stops at the first error.
func (r rebuild) visitPartitions(policy ring.Policy, partitionCount int, visit func(ring.PartitionID) error) error {
	var hasFailed atomic.Bool
	return sched.TryEach(r.Runtime, partitionCount, rebuildConcurrency, func(index int) error {
		if hasFailed.Load() {
			return nil
		}
		err := visit(ring.MakePartitionID(policy, index))
		if err != nil {
			hasFailed.Store(true)
		}
		return err
	})
}

// verifyEntries publishes each entry of v without a read time, so that the Feeder reads its record.
func (r rebuild) verifyEntries(v view) error {
	for from := ""; ; {
		t := r.startTraversal(r.bucket)
		t.acceptsStaleIndex = true
		items, err := t.scanItems(Query{}, v, from, MaxPageSize)
		if err != nil || len(items) == 0 {
			return err
		}
		for _, listed := range items {
			key := catalog.MakeObjectKey(r.bucket, listed.Name)
			placement, err := r.Maps.Current().Locate(key)
			if err != nil {
				return err
			}
			r.feeder.publishChange(&change{key: key, partition: placement.Partition, value: listed.Value})
		}
		if err := r.waitForCapacity(); err != nil {
			return err
		}
		from = getSuccessor(items[len(items)-1].Name)
	}
}

func (r rebuild) feedPartition(partition ring.PartitionID) error {
	for lower, upper := catalog.MakeObjectRange(r.bucket); lower != ""; {
		since := r.Runtime.Now()
		records, next, err := r.feeder.records.Scan(partition, lower, upper, register.MaxBatchSize, register.ReadOptions{})
		if err != nil {
			return fmt.Errorf("scan partition=%v: %w", partition, err)
		}
		for _, record := range records {
			r.feeder.PublishRecord(partition, record, since, nil)
		}
		if err := r.waitForCapacity(); err != nil {
			return err
		}
		lower = next
	}
	return nil
}

func (r rebuild) waitForCapacity() error {
	for deadline := r.makeDeadline(callTimeout); r.feeder.Backlog() >= rebuildBacklog; r.Runtime.Sleep(timerInterval) {
		if r.Runtime.Now().After(deadline) {
			return rpc.Errorf(rpc.CodeUnavailable, "backlog=%d did not shrink within timeout=%v", r.feeder.Backlog(), callTimeout)
		}
	}
	return nil
}

func (r rebuild) waitForPartition(partition ring.PartitionID) error {
	if isFed, hasDropped := r.feeder.WaitUntilFed(partition, r.makeDeadline(callTimeout)); !isFed || hasDropped {
		return rpc.Errorf(rpc.CodeUnavailable, "partition=%v was not indexed within timeout=%v", partition, callTimeout)
	}
	return nil
}
