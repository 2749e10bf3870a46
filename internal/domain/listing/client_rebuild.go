package listing

import (
	"fmt"
	"slices"
	"sync/atomic"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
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
		func() error { return r.verifyEntries(table.VersionView) },
		func() error { return r.verifyEntries(table.UploadView) },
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
func (r rebuild) verifyEntries(v table.View) error {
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
		from = table.GetSuccessor(items[len(items)-1].Name)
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

// maxRestorePassCount bounds the passes of restoreShards.
const maxRestorePassCount = 16

// restoreShards repairs the shards that the root reaches through their successors, and drops all others.
// Those exist after a shard has lost its header or returned to an older one. A process that has cached
// one of their boundaries forgets it at its next request.
func (r rebuild) restoreShards() error {
	// An unreachable shard can split until it is dropped.
	for range maxRestorePassCount {
		unreachable, hasRestored, err := r.repairShards()
		if err == nil && hasRestored {
			// A merge may have dropped that shard during the walk. The next pass then finds it unreachable.
			continue
		}
		if err != nil || len(unreachable) == 0 {
			return err
		}
		if err := sched.TryEach(r.Runtime, len(unreachable), rebuildConcurrency, func(index int) error {
			return r.dropShard(shardKey{r.bucket, unreachable[index]})
		}); err != nil {
			return err
		}
	}
	return rpc.Errorf(rpc.CodeUnavailable, "unreachable shards remain after pass_count=%d", maxRestorePassCount)
}

// repairShards repairs the chain of shards and the shard map, and returns the shards outside the chain.
// It lists the shards first: each of them that a split can still publish is then a successor or a target.
func (r rebuild) repairShards() (unreachable []uint64, hasRestored bool, err error) {
	existing, err := r.listShards()
	if err != nil {
		return nil, false, err
	}
	boundaries, err := r.fetchBoundaries(r.bucket, r.makeDeadline(callTimeout))
	if err != nil {
		return nil, false, err
	}
	isReachable, hasRestored, err := r.repairChain(rootOnlyMap.merge(boundaries...))
	for index := 0; err == nil && index < len(boundaries); index++ {
		if !isReachable[boundaries[index].Shard] {
			err = r.sendBoundary(removeBoundaryMethod, r.bucket, boundaries[index])
		}
	}
	unreachable = slices.DeleteFunc(existing, func(id uint64) bool { return isReachable[id] })
	if err != nil || len(unreachable) == 0 {
		return nil, hasRestored, err
	}
	// A shard that a merge has dropped since the first list needs no further pass.
	remaining, err := r.listShards()
	slices.Sort(remaining)
	return slices.DeleteFunc(unreachable, func(id uint64) bool {
		_, exists := slices.BinarySearch(remaining, id)
		return !exists
	}), hasRestored, err
}

// listShards returns the ID of every shard but the root that has a record.
func (r rebuild) listShards() ([]uint64, error) {
	ids := make([][]uint64, r.Maps.Current().Rings[ring.Hot].PartitionCount())
	err := r.visitPartitions(ring.Hot, len(ids), func(partition ring.PartitionID) error {
		for after := uint64(rootShard); ; {
			reply, err := callPartition(r.caller, listShardsMethod, partition, r.makeDeadline(callTimeout),
				func(_ *catalog.Map, route catalog.Route) (*shardRequest, error) {
					return &shardRequest{shardAddress{route, r.bucket, after}}, nil
				})
			if err != nil {
				return err
			}
			ids[partition.Index()] = append(ids[partition.Index()], reply.Shards...)
			if len(reply.Shards) < maxListLength {
				return nil
			}
			after = reply.Shards[maxListLength-1]
		}
	})
	return slices.Concat(ids...), err
}

// repairChain follows the successors from the root. A shard without a header gets its range in known,
// and the shard map gets the boundaries that it lacks.
func (r rebuild) repairChain(known shardMap) (isReachable map[uint64]bool, hasRestored bool, err error) {
	isReachable = map[uint64]bool{}
	for start := known[0]; start.Name != table.EndOfNames; {
		next := boundary{Name: table.EndOfNames}
		if index := known.findIndex(start.Name) + 1; index < len(known) {
			next = known[index]
		}
		repaired, err := callShard(r.caller, repairMethod, shardKey{r.bucket, start.Shard}, r.makeDeadline(callTimeout),
			func(_ *catalog.Map, address shardAddress) (*repairRequest, error) {
				return &repairRequest{address, header{Lower: start.Name, Next: next}}, nil
			})
		if err == nil && known.lacks(start) {
			err = r.sendBoundary(putBoundaryMethod, r.bucket, start)
		}
		if err != nil {
			return nil, false, err
		}
		isReachable[start.Shard], isReachable[repaired.Header.Target.Shard] = true, true
		start, hasRestored = repaired.Header.Next, hasRestored || repaired.WasMissing && start.Shard != rootShard
	}
	return isReachable, hasRestored, nil
}
