package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// Until the Barrier has settled every partition once, a client's read settles its own.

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
	m := a.client.environment.Maps.Current()
	if !m.NeedsReadSettlement() || a.access == (catalog.Access{}) {
		return false, nil
	}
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
	if _, err := a.client.settlePartition(m, a.placement, m.Revision, a.deadline); err != nil {
		return false, err
	}
	a.settledRevision = m.Revision
	return true, nil
}

// getSettledRevision returns 0 if the replica knows none.
func (r *replica) getSettledRevision(m *catalog.Map) catalog.Revision {
	if !m.NeedsReadSettlement() {
		return 0
	}
	revision := catalog.Revision(r.settledRevision.Load())
	if c := r.coordinator.Load(); c != nil && revision < m.Revision {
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

// checkQueuedProposals refuses a client's probe while a write to one of its keys from an earlier revision is not durable.
// The reply would hide that proposal from read rule 5.
func (r *replica) checkQueuedProposals(m *catalog.Map, request *readRequest) error {
	if !m.NeedsReadSettlement() || request.Access == (catalog.Access{}) {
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

// publishSettledRevision lets the voters report revision, once a quorum has stored the ranges of its settlement.
func (c *coordinator) publishSettledRevision(revision catalog.Revision) error {
	if !c.server.environment.Maps.Current().NeedsReadSettlement() {
		return nil
	}
	if err := c.storeSettlement(settlementRequest{Revision: revision}); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.coversAllPrimaries = true
	return nil
}
