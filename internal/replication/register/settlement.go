package register

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A primary that is absent may hold proposals that were never chosen. A later coordinator that finds one while other voters
// are down cannot tell it from an acknowledged write. A settlement stores on a quorum which versions are obsolete, so that it can.
//
// A partition is settled through a catalog revision if every proposal that a voter has accepted under an earlier
// revision is chosen, is superseded, or is covered by an obsolete range or a skippedKey that a quorum has stored.

// maxObsoleteRangeCount bounds the ranges of one replica.
const maxObsoleteRangeCount = 64

// obsoleteRanges is ordered and disjoint. No version in it is, or will ever be, the latest chosen one of its key,
// unless its range is unproven for that key.
type obsoleteRanges = []versionRange

func (r versionRange) containsVersion(v version.Version) bool {
	return r.After.Less(v) && v.Less(r.Before)
}

func isObsolete(ranges obsoleteRanges, v version.Version) bool {
	return slices.ContainsFunc(ranges, func(r versionRange) bool { return r.containsVersion(v) })
}

// isProvenObsolete reports whether one range that is proven for key contains all versions from first to last.
func isProvenObsolete(ranges obsoleteRanges, key catalog.Key, first, last version.Version) bool {
	return slices.ContainsFunc(ranges, func(r versionRange) bool {
		return r.isProvenFor(key) && r.containsVersion(first) && r.containsVersion(last)
	})
}

// isProvenFor reports whether every settlement that has contributed to r has resolved key.
func (r versionRange) isProvenFor(key catalog.Key) bool {
	return !r.hasUnknownSkippedKeys() && !slices.Contains(r.SkippedKeyHashes, xxh3.HashString(string(key)))
}

func (r versionRange) hasUnknownSkippedKeys() bool {
	return r.IsUnproven && len(r.SkippedKeyHashes) == 0
}

func (r versionRange) isEqual(other versionRange) bool {
	return r.After == other.After && r.Before == other.Before && r.IsUnproven == other.IsUnproven &&
		slices.Equal(r.SkippedKeyHashes, other.SkippedKeyHashes)
}

// mergeOverlapping requires that next starts within r. The result is proven only for the keys for which both are.
func (r versionRange) mergeOverlapping(next versionRange) versionRange {
	merged := versionRange{After: r.After, Before: version.Max(r.Before, next.Before), IsUnproven: r.IsUnproven || next.IsUnproven}
	if !r.hasUnknownSkippedKeys() && !next.hasUnknownSkippedKeys() {
		merged.SkippedKeyHashes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.SkippedKeyHashes, next.SkippedKeyHashes))))
	}
	return merged
}

func hashSkippedKeys(keys []skippedKey) (hashes []uint64) {
	for _, skipped := range keys {
		hashes = append(hashes, xxh3.HashString(string(skipped.Key)))
	}
	slices.Sort(hashes)
	return hashes
}

// mergeObsoleteRanges returns the union of lists, without the ranges that floor covers. If there are too many, it keeps
// those that include the end of a ballot, where the proposals with an unknown outcome are.
func mergeObsoleteRanges(floor version.Version, lists ...obsoleteRanges) (merged obsoleteRanges) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b versionRange) int { return a.After.Compare(b.After) })
	for _, r := range all {
		switch last := len(merged) - 1; {
		case !floor.Less(r.Before):
		case last >= 0 && r.After.Less(merged[last].Before):
			merged[last] = merged[last].mergeOverlapping(r)
		default:
			merged = append(merged, r)
		}
	}
	excessCount := len(merged) - maxObsoleteRangeCount
	merged = slices.DeleteFunc(merged, func(r versionRange) bool {
		if excessCount <= 0 || r.After.Ballot != r.Before.Ballot {
			return false
		}
		excessCount--
		return true
	})
	return merged[max(excessCount, 0):]
}

func containsAllPrimaries(placement ring.Placement, contains func(ring.DeviceID) bool) bool {
	return !slices.ContainsFunc(placement.Primaries(), func(device ring.DeviceID) bool { return !contains(device) })
}

// findLatestCrash returns the revision of the latest unclean start of a primary, or 0. That primary may have lost
// proposals of its own, which then only handoffs hold.
func findLatestCrash(m *catalog.Map, placement ring.Placement) (revision catalog.Revision) {
	for _, id := range placement.Primaries() {
		if device := m.FindDevice(id); device != nil {
			revision = max(revision, device.UncleanRevision)
		}
	}
	return revision
}

// settleIfRequired is read rule 5: a client's read requires that the partition is settled through the latest restricting change
// or, if all primaries have replied, through their latest crash. If it has requested that, the caller must probe again.
func (a *readAttempt) settleIfRequired(key catalog.Key, replies quorum.Votes[*readReply]) (hasSettled bool, err error) {
	if a.access == (catalog.Access{}) {
		return false, nil
	}
	m := a.client.environment.Maps.Current()
	// A bucket that is shared has the writes of other tenants.
	required := m.LatestTenantRevision()
	if bucket := m.FindBucket(key.Bucket()); bucket != nil {
		required = max(required, bucket.Revision)
	}
	if containsAllPrimaries(a.placement, replies.Contains) {
		required = min(required, findLatestCrash(m, a.placement))
	}
	if required <= a.settledRevision ||
		slices.ContainsFunc(replies, func(v quorum.Vote[*readReply]) bool { return required <= v.Reply.SettledRevision }) {
		return false, nil
	}
	if err := a.client.settlePartition(m, a.placement, a.deadline); err != nil {
		return false, err
	}
	a.settledRevision = m.Revision
	return true, nil
}

// settlePartition settles placement through the revision of m. Like a write, it leaves a coordinator whose disk hangs.
func (c *Client) settlePartition(m *catalog.Map, placement ring.Placement, deadline time.Time) error {
	observed, err := c.observe(m, placement, observeRequest{}, deadline)
	if err != nil {
		return err
	}
	request := &header{Route: m.MakeRoute(placement, observed.Ballot.Device)}
	overdue := overdueWrite{client: c, placement: placement, ballot: observed.Ballot}
	_, err = quorum.CallDeviceUnless(c.environment, settleMethod, request.Route, request, deadline, overdue.isSuperseded)
	if err != nil && IsCoordinatorFailure(err) {
		c.ForgetCoordinator(placement.Partition, observed.Ballot.Device)
	}
	return err
}

// getSettledRevision returns 0 if the replica knows none.
func (r *replica) getSettledRevision() catalog.Revision {
	revision := catalog.Revision(r.settledRevision.Load())
	if c := r.coordinator.Load(); c != nil && revision < c.server.environment.Maps.Current().Revision {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		revision = max(revision, c.getSettledRevisionLocked())
	}
	return revision
}

func (r *replica) raiseSettledRevisionLocked(revision catalog.Revision) {
	r.settledRevision.Store(max(r.settledRevision.Load(), uint64(revision)))
}

// getSettledRevisionLocked returns 0 while earlier ballots are not settled. A higher ballot, of which c knows nothing, may
// have made proposals since confirmedRevision.
func (c *coordinator) getSettledRevisionLocked() catalog.Revision {
	switch {
	case !c.coversAllPrimaries || len(c.uncertain) > 0 || c.isEnded.Load():
		return 0
	case len(c.rounds) > 0:
		return min(c.confirmedRevision, c.rounds[0].revision)
	}
	return c.confirmedRevision
}

// hasCoveredAllPrimaries is true for the nil coordinator, whose merge lets a later one skip no change.
func (c *coordinator) hasCoveredAllPrimaries() bool {
	if c == nil {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.coversAllPrimaries
}

func (s *Server) handleSettle(caller rpc.Peer, request *header) (*rpc.Empty, error) {
	c, err := s.findCoordinator(caller, request.Route)
	if err != nil {
		return nil, err
	}
	m := s.environment.Maps.Current()
	if err := checkRevision(m, request.Route.Revision); err != nil {
		return nil, err
	}
	skippedKeys, coveredThrough, err := c.resolveDecidable()
	if err != nil {
		return nil, err
	}
	ranges, err := c.listObsoleteRanges(skippedKeys, coveredThrough)
	if err != nil {
		return nil, err
	}
	runRound := func(ranges obsoleteRanges, revision catalog.Revision) error {
		r := newBallotRound(c, storeSettlementMethod, nil)
		r.Hedge = &s.writeHedge
		_, err := runBallotRound(c, r, func(h header) *settlementRequest {
			return &settlementRequest{Header: h, ObsoleteRanges: ranges, Revision: revision, SkippedKeys: skippedKeys}
		})
		return err
	}
	// No voter may report the revision before a quorum has stored the ranges.
	err = runRound(ranges, 0)
	if err == nil {
		err = runRound(nil, m.Revision)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.coversAllPrimaries = c.coversAllPrimaries || err == nil
	return &rpc.Empty{}, err
}

// listObsoleteRanges returns the versions of earlier ballots that the local change index lacks once it has the latest
// chosen record of every key but skippedKeys, whose versions it omits. On success, every proposal of the ballot that began before
// the call is chosen.
func (c *coordinator) listObsoleteRanges(skippedKeys []skippedKey, coveredThrough version.Version) (obsoleteRanges, error) {
	ranges := slices.Clone(c.obsoleteRanges)
	if c.hasCoveredAllPrimaries() {
		return ranges, c.waitForRounds()
	}
	known := c.replica.learnProgress(nil)
	checkpoint, end := c.replica.visible.Load().markers.CompleteThrough, version.Version{Ballot: c.ballot}
	previous, hashes := version.Max(checkpoint, coveredThrough), hashSkippedKeys(skippedKeys)
	addRange := func(next version.Version) {
		if previous.Next().Less(next) && (previous.Ballot != next.Ballot || !known.isChosen(next)) {
			added := versionRange{After: previous, Before: next}
			if len(skippedKeys) > 0 {
				added.IsUnproven, added.SkippedKeyHashes = true, hashes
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
	// A proposal in progress may have hidden the chosen record of its key from the scan.
	return mergeObsoleteRanges(checkpoint, ranges), c.waitForRounds()
}

func (s *Server) handleStoreSettlement(caller rpc.Peer, request *settlementRequest) (*rpc.Empty, error) {
	d, err := s.checkRoute(caller, request.Header.Route)
	if err != nil {
		return nil, err
	}
	if request.Revision != 0 {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.raiseSettledRevisionLocked(request.Revision)
		return &rpc.Empty{}, nil
	}
	return &rpc.Empty{}, d.update(func(batch *replicaBatch) error {
		// An empty batch takes no space on a full device.
		merged := mergeObsoleteRanges(d.state.Markers.Floor, d.state.ObsoleteRanges, request.ObsoleteRanges)
		if !slices.EqualFunc(merged, d.state.ObsoleteRanges, versionRange.isEqual) {
			d.editStateLocked(batch).ObsoleteRanges, batch.RestoresReads = merged, true
		}
		d.addSkippedKeysLocked(batch, request.SkippedKeys)
		return d.voteLocked(batch, request.Header)
	})
}

// checkQueuedProposals refuses a client's probe while a write to one of its keys from an earlier revision is not durable.
// The reply would hide that proposal from read rule 5.
func (r *replica) checkQueuedProposals(request *readRequest) error {
	if request.Access == (catalog.Access{}) {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range request.Keys {
		entry := r.pending[key]
		if entry != nil && entry.Record != nil && entry.Record.Revision != 0 && entry.Record.Revision < request.Access.Revision {
			return rpc.Errorf(rpc.CodeOverloaded, "key=%v has an unsynced proposal of revision=%d", key, entry.Record.Revision)
		}
	}
	return nil
}
