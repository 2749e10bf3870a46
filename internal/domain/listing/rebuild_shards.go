package listing

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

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
	for start := known[0]; start.Name != endOfNames; {
		next := boundary{Name: endOfNames}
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
