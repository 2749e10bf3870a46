package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A coordinator evaluates a command with its own ballot, catalog and record, and a quorum must confirm all three. The Accept of a
// client's write normally does that. A separate round does it if there is no proposal, for an internal update, and
// if rules.NeedsConfirmation holds. Only another primary can show that the coordinator's disk has lost a checkpointed record, so
// a conditional write waits for one.

// needsConfirmation reports whether confirmOnQuorum must follow the evaluation of d.
func (c *coordinator) needsConfirmation(d *draft) bool {
	maps := c.server.environment.Maps
	return d.needsSecondPrimary || !d.isRequired || d.record.Stage == StageExecution || rules.NeedsConfirmation(rules.BallotEvidence{
		Revision: maps.Current().Revision, PromisedRevision: c.promisedRevision, IsRecent: maps.HoldsCatalogLease() && !c.isIdle(),
	})
}

// isIdle reports whether the ballot may long have been replaced. Under one that was replaced over record.HistoryAge ago, the
// outcome of a proposal would stay unknown.
func (c *coordinator) isIdle() bool {
	now := c.server.environment.Runtime.BootNow()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Sub(c.confirmedAt) >= record.HistoryAge/2
}

// confirmDrafts is confirmOnQuorum for the records and the accesses with which drafts were evaluated.
func (c *coordinator) confirmDrafts(drafts []*draft) (isRestored bool, err error) {
	keys, views, needsSecondPrimary := make([]catalog.Key, len(drafts)), make([]view, len(drafts)), false
	var accesses []catalog.Access
	for index, d := range drafts {
		keys[index], views[index], accesses = d.key, d.current, mergeAccesses(accesses, d.accesses)
		needsSecondPrimary = needsSecondPrimary || d.needsSecondPrimary
	}
	return c.confirmOnQuorum(keys, views, accesses, needsSecondPrimary)
}

// mergeAccesses returns the union of the arguments, and modifies neither.
func mergeAccesses(merged, added []catalog.Access) []catalog.Access {
	if len(merged) == 0 {
		return added
	}
	for _, access := range added {
		if !slices.Contains(merged, access) {
			merged = append(slices.Clip(merged), access)
		}
	}
	return merged
}

// confirmOnQuorum fails if a higher ballot had chosen a record, or a restricting change that voids one of accesses had returned,
// before the call. keys belong to one bucket, and views holds their local records. If the quorum shows that one is outdated,
// it proposes the later record again, and replaces that view. needsSecondPrimary makes it fail without a voter that can show that.
func (c *coordinator) confirmOnQuorum(
	keys []catalog.Key, views []view, accesses []catalog.Access, needsSecondPrimary bool,
) (isRestored bool, err error) {
	if len(accesses) == 0 {
		accesses = []catalog.Access{{}}
	}
	var request readRequest
	var comparedIndexes []int
	for index, local := range views {
		if rules.MayBeOutdated(local.toHeldVersion()) {
			request.Keys, comparedIndexes = append(request.Keys, keys[index]), append(comparedIndexes, index)
		}
	}
	request.WithHistory = len(comparedIndexes) > 0
	if !request.WithHistory {
		// The ballot and the accesses are the same for all keys of a bucket.
		request.Keys = keys[:1]
	}
	var replies quorum.Votes[*readReply]
	for _, request.Access = range accesses {
		replies, err = c.fetchWithAccess(request, needsSecondPrimary && request.WithHistory)
		if err != nil {
			return false, err
		}
	}
	if !request.WithHistory {
		return false, nil
	}
	remoteViews, err := c.evaluateQuorum(request.Keys, replies)
	if err != nil {
		return false, err
	}
	var outdatedIndexes []int
	for position, index := range comparedIndexes {
		if rules.IsOutdated(views[index].toHeldVersion(), remoteViews[position].toHeldVersion()) {
			views[index], outdatedIndexes = remoteViews[position], append(outdatedIndexes, index)
		}
	}
	if len(outdatedIndexes) == 0 {
		return false, nil
	}
	return true, c.repropose(makeChanges(keys), outdatedIndexes, views)
}

// fetchWithAccess sends request, whose keys belong to one bucket, to a quorum. It fails if a restricting change that returned before the
// call voids request.Access.
func (c *coordinator) fetchWithAccess(request readRequest, needsSecondPrimary bool) (quorum.Votes[*readReply], error) {
	r := newBallotRound(c, fetchMethod, nil)
	if needsSecondPrimary {
		if err := c.checkSecondPrimary(); err != nil {
			return nil, err
		}
		r.IsSufficient = func(replies quorum.Votes[*readReply]) bool { return c.hasSecondPrimary(replies.Contains) }
	}
	r.Check = func(m *catalog.Map) error {
		return checkAccess(m, m.MakeRoute(c.placement, c.ballot.Device), request.Keys[0], request.Access)
	}
	return runBallotRound(c, r, func(h header) *readRequest {
		request.Header = h
		return new(request)
	})
}

// checkSecondPrimary fails at once if no second primary is reachable, so that no other write of the key waits for one or fails with it.
func (c *coordinator) checkSecondPrimary() error {
	environment := c.server.environment
	if c.hasSecondPrimary(func(device ring.DeviceID) bool { return environment.IsReachable(environment.Maps.Current(), device) }) {
		return nil
	}
	return rpc.Errorf(rpc.CodeUnreachable, "a conditional write needs a second primary of partition=%v", c.placement.Partition)
}

// hasSecondPrimary reports whether isMember holds for a primary besides the coordinator, or all of those are declared lost.
func (c *coordinator) hasSecondPrimary(isMember func(ring.DeviceID) bool) bool {
	m := c.server.environment.Maps.Current()
	others := slices.DeleteFunc(slices.Clone(c.placement.Primaries()), func(device ring.DeviceID) bool {
		entry := m.FindDevice(device)
		return device == c.ballot.Device || entry == nil || entry.IsDeclaredLost
	})
	return len(others) == 0 || slices.ContainsFunc(others, isMember)
}

// loadForUpdate is loadChosen for keys of one bucket whose records a node is about to replace, in proposals that have no Checkpoint.
func (c *coordinator) loadForUpdate(keys []catalog.Key, needsSecondPrimary bool) ([]view, error) {
	views, err := c.loadChosen(makeChanges(keys))
	if err != nil || !slices.ContainsFunc(views, func(v view) bool { return rules.MayBeOutdated(v.toHeldVersion()) }) && !c.isIdle() {
		return views, err
	}
	_, err = c.confirmOnQuorum(keys, views, nil, needsSecondPrimary)
	return views, err
}

func (v view) toHeldVersion() rules.HeldVersion {
	return rules.HeldVersion{Version: v.record.GetVersion(), IsTombstone: !v.record.IsLive(), CompleteThrough: v.markers.CompleteThrough}
}

// checkPredecessorLocked refuses p if held shows that its predecessor is outdated. rpc.CodeNotLeader ends the round before it
// reaches the handoffs. The next ballot finds the same evidence with isRefutedBy.
func (r *replica) checkPredecessorLocked(p proposal, held heldRecord) error {
	if p.Checkpoint == nil || p.Predecessor == nil || !rules.IsOutdated(
		rules.HeldVersion{Version: *p.Predecessor, CompleteThrough: *p.Checkpoint},
		rules.HeldVersion{Version: held.Version, IsTombstone: held.IsTombstone, CompleteThrough: r.state.Markers.CompleteThrough},
	) {
		return nil
	}
	return rpc.Errorf(rpc.CodeNotLeader, "proposal for key=%v replaces version=%v, but checkpoint=%v covers version=%v",
		p.Key, *p.Predecessor, *p.Checkpoint, held.Version)
}

// isRefutedBy applies rules.IsRefuted to the record at keyIndex of each reply.
func isRefutedBy(replies quorum.Votes[*readReply], keyIndex int, proposed *Record) bool {
	var checkpoint version.Version
	for _, vote := range replies {
		checkpoint = version.Max(checkpoint, vote.Reply.Markers.CompleteThrough)
	}
	return slices.ContainsFunc(replies, func(vote quorum.Vote[*readReply]) bool {
		held := vote.Reply.Records[keyIndex]
		return rules.IsRefuted(proposed, checkpoint, rules.HeldVersion{
			Version: held.Version, IsTombstone: held.IsTombstone, CompleteThrough: vote.Reply.Markers.CompleteThrough,
		})
	})
}
