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
	return !d.isRequired || d.record.Stage == StageExecution || rules.NeedsConfirmation(rules.BallotEvidence{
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

// confirmOnQuorum fails if a higher ballot had chosen a record, or a restricting change that voids one of accesses had returned,
// before the call. If the quorum shows that local is outdated, it proposes the later record again, and returns its view.
// needsSecondPrimary makes it fail without a voter that can show that.
func (c *coordinator) confirmOnQuorum(
	key catalog.Key, local view, accesses []catalog.Access, needsSecondPrimary bool,
) (restored *view, err error) {
	if len(accesses) == 0 {
		accesses = []catalog.Access{{}}
	}
	request := readRequest{Keys: []catalog.Key{key}, WithHistory: rules.MayBeOutdated(local.toHeldVersion())}
	var replies quorum.Votes[*readReply]
	for _, request.Access = range accesses {
		replies, err = c.fetchWithAccess(request, needsSecondPrimary && request.WithHistory)
		if err != nil {
			return nil, err
		}
	}
	if !request.WithHistory {
		return nil, nil
	}
	views, err := c.evaluateQuorum(request.Keys, replies)
	if err != nil {
		return nil, err
	}
	if !rules.IsOutdated(local.toHeldVersion(), views[0].toHeldVersion()) {
		return nil, nil
	}
	return &views[0], c.repropose(makeChanges(request.Keys), []int{0}, views)
}

// fetchWithAccess sends request, which has one key, to a quorum. It fails if a restricting change that returned before the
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

// loadForUpdate is loadChosen for one key whose record a node is about to replace, in a proposal that has no Checkpoint.
func (c *coordinator) loadForUpdate(key catalog.Key, needsSecondPrimary bool) ([]view, error) {
	views, err := c.loadChosen([]change{{Key: key}})
	if err != nil || !rules.MayBeOutdated(views[0].toHeldVersion()) && !c.isIdle() {
		return views, err
	}
	restored, err := c.confirmOnQuorum(key, views[0], nil, needsSecondPrimary)
	if restored != nil {
		views[0] = *restored
	}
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
