package register

import (
	"maps"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

// A settlement is incomplete if it has skipped a key, or has found more obsolete ranges than a replica stores. It
// returns anyway, because most changes depend on few buckets, and the coordinator removes the cause in the background.

const (
	// maxNewRangeCount bounds the ranges of a complete settlement. A replica may also hold some of other settlements.
	maxNewRangeCount = maxObsoleteRangeCount * 3 / 4
	// allBuckets is in settlement.UndecidedBuckets if a range may have been dropped.
	allBuckets catalog.BucketID = 0
)

// selectStorableRanges returns nil if ranges are too many for a complete settlement. They could displace one on which an earlier change relies.
func selectStorableRanges(m *catalog.Map, ranges obsoleteRanges) obsoleteRanges {
	if len(ranges) > maxNewRangeCount && !m.NeedsReadSettlement() {
		return nil
	}
	return ranges
}

// listUnsettledKeys returns the uncertain keys whose proposals no range disproves.
func (c *coordinator) listUnsettledKeys() []catalog.Key {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.uncertain)), func(key catalog.Key) bool {
		return isProvenObsolete(c.obsoleteRanges, key, c.uncertain[key], c.uncertain[key])
	})
}

// startCompletion follows a settlement that has found ranges, and left keys. It returns the buckets that remain undecided.
func (c *coordinator) startCompletion(keys []catalog.Key, ranges obsoleteRanges) (buckets []catalog.BucketID) {
	if len(ranges) > maxNewRangeCount {
		buckets = append(buckets, allBuckets)
	}
	for _, key := range keys {
		buckets = append(buckets, key.Bucket())
	}
	if len(buckets) > 0 && c.settlements.isCompleting.CompareAndSwap(false, true) {
		runtime := c.server.environment.Runtime
		runtime.Go(func() {
			// The next settlement repeats what fails.
			sched.ForEach(runtime, len(keys), backgroundConcurrency, func(index int) { _ = c.supersedeKeys(keys[index : index+1]) })
			_ = c.joinRanges(ranges)
			c.settlements.isCompleting.Store(false)
		})
	}
	return slices.Compact(buckets)
}

// supersedeKeys gives each of keys a chosen record of the ballot.
func (c *coordinator) supersedeKeys(keys []catalog.Key) error {
	changes := makeChanges(keys)
	for index := range changes {
		changes[index].Version = version.Version{Ballot: c.ballot}
	}
	return forEachBatch(c, changes, func(batch []change) error { _, err := c.resolve(batch); return err })
}

// joinRanges supersedes the records between adjacent ranges, the shortest runs first, until maxNewRangeCount ranges remain.
func (c *coordinator) joinRanges(ranges obsoleteRanges) error {
	excessCount := len(ranges) - maxNewRangeCount
	if excessCount <= 0 || !c.waitForMerge(stageMerged, c.server.environment.Runtime.Now().Add(callTimeout)) {
		return nil
	}
	var superseded []catalog.Key
	isJoined := make([]bool, len(ranges))
	for maxKeyCount := 1; excessCount > 0; maxKeyCount *= 4 {
		for index := 1; index < len(ranges) && excessCount > 0; index++ {
			if isJoined[index] {
				continue
			}
			var keys []catalog.Key
			err := c.replica.iterateChanges(ranges[index-1].After, ranges[index].After, func(entry change, _ int64) bool {
				keys = append(keys, entry.Key)
				return len(keys) <= maxKeyCount
			})
			if err != nil {
				return err
			}
			if len(keys) <= maxKeyCount {
				superseded, isJoined[index], excessCount = append(superseded, keys...), true, excessCount-1
			}
		}
	}
	return c.supersedeKeys(slices.DeleteFunc(superseded, c.mayAwaitSilentVoter))
}
