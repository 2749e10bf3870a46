package register

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A primary that is absent may hold proposals that were never chosen. A later coordinator that finds one while other voters
// are down cannot tell it from an acknowledged write. A settlement stores on a quorum which versions are obsolete, so that it can.
//
// A partition is settled through a catalog revision if every proposal that a voter has accepted under an earlier
// revision is chosen, is superseded, or is covered by an obsolete range or a skippedKey that a quorum has stored.

// settlementState lets the requests for a settlement share one. coordinator.mutex guards running and latest.
type settlementState struct {
	running *settlementRun
	// latest is the result of the last run, or nil.
	latest *settlement
	// isComplete means that a quorum has stored ranges that disprove every unchosen proposal of an earlier ballot.
	isComplete atomic.Bool
	// isCompleting is set while the task of startCompletion runs.
	isCompleting atomic.Bool
	// storedRanges is nil until a run has succeeded.
	storedRanges atomic.Pointer[rules.ObsoleteRanges]
}

type settlementRun struct {
	finished sched.Event
	err      error
}

// settlePartition settles placement through revision. Like a write, it leaves a coordinator whose disk hangs.
func (c *Client) settlePartition(m *catalog.Map, placement ring.Placement, revision catalog.Revision, deadline time.Time) (*settlement, error) {
	observed, err := c.observe(m, placement, observeRequest{}, deadline)
	if err != nil {
		return nil, err
	}
	request := &header{Route: m.MakeRoute(placement, observed.Ballot.Device)}
	request.Route.Revision = revision
	overdue := overdueWrite{client: c, placement: placement, ballot: observed.Ballot}
	result, err := quorum.CallDeviceUnless(c.environment, settleMethod, request.Route, request, deadline, overdue.isSuperseded)
	if err != nil && IsCoordinatorFailure(err) {
		c.ForgetCoordinator(placement.Partition, observed.Ballot.Device)
	}
	return result, err
}

func (s *Server) handleSettle(caller rpc.Peer, request *header) (*settlement, error) {
	c, err := s.findCoordinator(caller, request.Route)
	if err == nil {
		err = checkRevision(s.environment.Maps.Current(), request.Route.Revision)
	}
	if err != nil {
		return nil, err
	}
	return c.shareSettlement(request.Route.Revision)
}

// shareSettlement returns a settlement through revision, which the node knows. A coordinator runs one at a time, and
// finishes it even if all of its callers time out.
func (c *coordinator) shareSettlement(revision catalog.Revision) (*settlement, error) {
	runtime := c.server.environment.Runtime
	for deadline := runtime.Now().Add(callTimeout); ; {
		latest, run := c.findOrStartSettlement(revision)
		switch {
		case latest != nil:
			return latest, nil
		case !run.finished.Wait(runtime, deadline):
			return nil, rpc.Errorf(rpc.CodeOverloaded, "the settlement of partition=%v is still in progress", c.placement.Partition)
		case run.err != nil:
			return nil, run.err
		}
	}
}

// findOrStartSettlement returns either a settlement through revision or the run in progress.
func (c *coordinator) findOrStartSettlement(revision catalog.Revision) (*settlement, *settlementRun) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.settlements
	if state.latest != nil && revision <= state.latest.Revision && (len(state.latest.UndecidedBuckets) == 0 || state.isCompleting.Load()) {
		return state.latest, nil
	}
	if state.running == nil {
		run := &settlementRun{}
		state.running = run
		c.server.environment.Runtime.Go(func() {
			result, err := c.runSettlement()
			c.mutex.Lock()
			defer c.mutex.Unlock()
			state.running, state.latest, run.err = nil, result, err
			run.finished.Set()
		})
	}
	return nil, state.running
}

// runSettlement settles the partition through the current revision.
func (c *coordinator) runSettlement() (*settlement, error) {
	m := c.server.environment.Maps.Current()
	skippedKeys, coveredThrough, err := c.resolveDecidable()
	if err != nil {
		return nil, err
	}
	unsettledKeys := c.listUnsettledKeys()
	var ranges rules.ObsoleteRanges
	if !c.settlements.isComplete.Load() {
		if err := c.waitForKeyLocks(); err != nil {
			return nil, err
		}
		ranges, err = c.listObsoleteRanges(skippedKeys, coveredThrough)
	}
	if err == nil {
		// A proposal in progress may predate m, or have hidden the chosen record of its key from the scan.
		err = c.waitForRounds()
	}
	merged := rules.MergeObsoleteRanges(c.replica.visible.Load().markers.CompleteThrough, c.getObsoleteRanges(), selectStorableRanges(ranges))
	if err == nil {
		err = c.storeSettlement(settlementRequest{ObsoleteRanges: merged, SkippedKeys: skippedKeys})
	}
	if err != nil {
		return nil, err
	}
	c.settlements.storedRanges.Store(&merged)
	result := &settlement{Ballot: c.ballot, Revision: m.Revision, UndecidedBuckets: c.startCompletion(unsettledKeys, ranges, coveredThrough)}
	c.settlements.isComplete.Store(len(result.UndecidedBuckets) == 0)
	return result, nil
}

// waitForKeyLocks outlasts the tasks that have read a key from another quorum before the merge, and may complete a proposal
// that the merge has not seen.
func (c *coordinator) waitForKeyLocks() error {
	c.mutex.Lock()
	keys := slices.Sorted(maps.Keys(c.keys))
	c.mutex.Unlock()
	keys, runtime := slices.DeleteFunc(keys, c.mayAwaitSilentVoter), c.server.environment.Runtime
	deadline := runtime.Now().Add(callTimeout)
	return sched.TryEach(runtime, len(keys), backgroundConcurrency, func(index int) error {
		return c.withKeysLocked(keys[index:index+1], deadline, func() error { return nil })
	})
}

// getObsoleteRanges returns those of the promises and of the settlements of the ballot.
func (c *coordinator) getObsoleteRanges() rules.ObsoleteRanges {
	if stored := c.settlements.storedRanges.Load(); stored != nil {
		return *stored
	}
	return c.obsoleteRanges
}

// storeSettlement sends request to a quorum, which also confirms the ballot.
func (c *coordinator) storeSettlement(request settlementRequest) error {
	r := newBallotRound(c, storeSettlementMethod, nil)
	r.Hedge = &c.server.writeHedge
	_, err := runBallotRound(c, r, func(h header) *settlementRequest {
		request.Header = h
		return new(request)
	})
	return err
}

func (s *Server) handleStoreSettlement(caller rpc.Peer, request *settlementRequest) (*rpc.Empty, error) {
	d, err := s.checkRoute(caller, request.Header.Route)
	if err == nil {
		// A primary that lacks the revision may win the next ballot. This quorum then refuses the accesses of its writes.
		err = checkRevision(d.m, request.Header.Route.Revision)
	}
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, d.update(func(batch *replicaBatch) error {
		// An empty batch takes no space on a full device.
		merged := rules.MergeObsoleteRanges(d.state.Markers.Floor, d.state.ObsoleteRanges, request.ObsoleteRanges)
		if !slices.EqualFunc(merged, d.state.ObsoleteRanges, record.VersionRange.IsEqual) {
			d.editStateLocked(batch).ObsoleteRanges, batch.RestoresReads = merged, true
		}
		d.addSkippedKeysLocked(batch, request.SkippedKeys)
		return d.voteLocked(batch, request.Header)
	})
}

// A settlement is incomplete if it has skipped a key, or has found more obsolete ranges than a replica stores. It
// returns anyway, because most changes depend on few buckets, and the coordinator removes the cause in the background.

const (
	// maxNewRangeCount bounds the ranges of a complete settlement. A replica may also hold some of other settlements.
	maxNewRangeCount = rules.MaxObsoleteRangeCount * 3 / 4
	// allBuckets is in settlement.UndecidedBuckets if a range may have been dropped.
	allBuckets catalog.BucketID = 0
)

// selectStorableRanges returns nil if ranges are too many for a complete settlement. They could displace one on which an earlier change relies.
func selectStorableRanges(ranges rules.ObsoleteRanges) rules.ObsoleteRanges {
	if len(ranges) > maxNewRangeCount {
		return nil
	}
	return ranges
}

// listUnsettledKeys returns the uncertain keys whose proposals no range disproves.
func (c *coordinator) listUnsettledKeys() []catalog.Key {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.uncertain)), func(key catalog.Key) bool {
		return rules.IsProvenObsolete(c.obsoleteRanges, key, c.uncertain[key], c.uncertain[key])
	})
}

// startCompletion follows a settlement that has found ranges, and left keys. It returns the buckets that remain undecided.
func (c *coordinator) startCompletion(
	keys []catalog.Key, ranges rules.ObsoleteRanges, coveredThrough version.Version,
) (buckets []catalog.BucketID) {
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
			_ = c.joinRanges(ranges, coveredThrough)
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
// It skips the stored ranges up to coveredThrough, which no settlement lists again.
func (c *coordinator) joinRanges(ranges rules.ObsoleteRanges, coveredThrough version.Version) error {
	excessCount := len(ranges) - maxNewRangeCount
	ranges = slices.DeleteFunc(slices.Clone(ranges), func(r record.VersionRange) bool { return !coveredThrough.Less(r.Before) })
	excessCount = min(excessCount, len(ranges)-1)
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

const (
	// maxListedRangeCount bounds the memory of listObsoleteRanges.
	maxListedRangeCount = 4096
)

// listObsoleteRanges returns the versions of earlier ballots that the local change index lacks once it has the latest
// chosen record of every key but skippedKeys, whose versions it omits. A result of more than maxNewRangeCount ranges may lack some.
func (c *coordinator) listObsoleteRanges(skippedKeys []record.SkippedKey, coveredThrough version.Version) (ranges rules.ObsoleteRanges, _ error) {
	known := c.replica.learnProgress(nil)
	checkpoint, end := c.replica.visible.Load().markers.CompleteThrough, version.Version{Ballot: c.ballot}
	previous, hashes := version.Max(checkpoint, coveredThrough), record.HashSkippedKeys(skippedKeys)
	// The stored ranges below coveredThrough count toward maxNewRangeCount, so that the new ones displace none of them.
	ranges = slices.DeleteFunc(rules.MergeObsoleteRanges(checkpoint, c.getObsoleteRanges()), func(stored record.VersionRange) bool {
		return coveredThrough.Less(stored.Before)
	})
	addRange := func(next version.Version) {
		if previous.Next().Less(next) && (previous.Ballot != next.Ballot || !known.isChosen(next)) {
			added := record.VersionRange{After: previous, Before: next}
			if len(skippedKeys) > 0 {
				added.IsUnproven, added.SkippedKeyHashes = true, hashes
			}
			if len(ranges) == maxListedRangeCount {
				ranges = rules.MergeObsoleteRanges(checkpoint, ranges)
			}
			ranges = append(ranges, added)
		}
		previous = version.Max(previous, next)
	}
	addRanges := func(next version.Version) {
		for ; len(skippedKeys) > 0 && !next.Less(skippedKeys[0].Version); skippedKeys = skippedKeys[1:] {
			addRange(skippedKeys[0].Version)
		}
		addRange(next)
	}
	if err := c.iterateChangeBounds(known, previous, end, addRanges); err != nil {
		return nil, err
	}
	addRanges(end)
	// A checkpoint during the scan removes chosen records from the change index.
	if c.replica.visible.Load().markers.CompleteThrough != checkpoint {
		return nil, rpc.Errorf(rpc.CodeConflict, "partition=%v has passed checkpoint=%v during its settlement", c.placement.Partition, checkpoint)
	}
	return ranges, nil
}
