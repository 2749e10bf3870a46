package register

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// This file collects the evidence for rules.DecideProposal, and completes or drops a proposal of an earlier ballot accordingly.

const (
	// pollTimeout bounds each request of that decision.
	pollTimeout = time.Second
	// recentProposalAge is the age up to which the receipts of a proposal count as they did in its first round.
	recentProposalAge = quorum.UnreachableTimeout + pollTimeout
)

// ProposalMachine is a Machine whose states reference blobs, or depend on the time at which they take effect.
type ProposalMachine interface {
	Machine
	// ListBlobs returns the blobs that state names directly.
	ListBlobs(key catalog.Key, state State) ([]blob.Ref, error)
	// Postpone returns state, the result of an internal update, with no period starting before clusterTime.
	Postpone(m *catalog.Map, key catalog.Key, state State, clusterTime time.Time) (State, error)
}

// dropStaleProposals returns the latest view of key, from v down, that is chosen or is to be completed.
func (c *coordinator) dropStaleProposals(key catalog.Key, v view) (view, error) {
	for !v.isChosen {
		policy, err := c.selectDropPolicy(key, v)
		if err != nil || policy == rules.DropNever {
			return v, err
		}
		var isDropped bool
		v, isDropped, err = c.dropProposal(key, v, policy)
		if err != nil || !isDropped {
			return v, err
		}
	}
	return v, nil
}

// dropProposal returns the view that replaces v, or else v, which is then to be completed.
func (c *coordinator) dropProposal(key catalog.Key, v view, policy rules.DropPolicy) (_ view, isDropped bool, _ error) {
	polled := c.pollVoters(key, v.record.Version.Ballot.Device, policy)
	below := polled.selectBelow(v.record.Version)
	lower, err := below.evaluateVotes(c.placement)
	evidence := rules.ProposalEvidence{Policy: policy, Unclean: below.unclean, Silent: below.silent}
	for _, vote := range below.votes {
		evidence.Lower = append(evidence.Lower, vote.Device)
	}
	own, isDisproved := c.findOwnWrites(key, v.record, below, policy)
	evidence.IsDisproved, evidence.IsRefuted = isDisproved, v.isRefuted || isRefutedBy(polled.votes, 0, v.record)
	outcome := rules.DecideProposal(c.placement, evidence)
	if outcome == rules.ProposalDropped {
		return lower, true, err
	}
	if outcome == rules.ProposalNeedsPredecessor {
		if err == nil && rules.IsPredecessor(lower.toRulesView(), v.toRulesView(), own) {
			lower, err = c.restorePredecessor(key, lower, v.record)
			return lower, true, err
		}
		if retained, isFound, err := c.fetchRetainedPredecessor(key, v, polled); isFound || err != nil {
			return retained, isFound, err
		}
		evidence.IsPredecessorMissing = true
	}
	// The search for the predecessor takes time, so these are read after it.
	evidence.MayRepeatObsolete = policy == rules.DropObsolete && c.mayRepeatObsolete(key, v.record, lower.record)
	evidence.HasDeclaredLoss, evidence.HasNoAbsentVoter = polled.hasDeclaredLoss, !polled.hasAbsentVoter
	evidence.MayLosePredecessor = c.mayLosePredecessor(v.record)
	outcome = rules.DecideProposal(c.placement, evidence)
	if outcome == rules.ProposalCompleted {
		return v, false, nil
	}
	c.recordUndecided(key, v.record.Version)
	if outcome == rules.ProposalAwaitsPredecessor {
		return v, false, rpc.Errorf(rpc.CodeUnreachable, "version=%v of key=%v is obsolete, and no running voter has the record before it",
			v.record.Version, key)
	}
	return v, false, rpc.Errorf(rpc.CodeUnreachable, "only silent_devices=%v can show whether version=%v of key=%v was chosen",
		below.silent, v.record.Version, key)
}

// mayLosePredecessor reports whether a rebuild order has followed proposed, which may then replace a record that no voter has.
// The holders of a proposal from before cluster version 3 have not retained that record.
func (c *coordinator) mayLosePredecessor(proposed *Record) bool {
	order := c.server.environment.Maps.Current().FindLatestRebuildOrder(c.placement.Partition)
	return order != nil && proposed.Version.Ballot.Epoch < order.Epoch
}

func (c *coordinator) selectDropPolicy(key catalog.Key, v view) (rules.DropPolicy, error) {
	// The listing index and an intent only repeat what chosen records say.
	if key.Kind() == catalog.KindIndex || v.record.IsIntent() {
		return rules.DropNever, nil
	}
	if rules.IsProvenObsolete(c.getObsoleteRanges(), key, v.record.Version, v.record.Version) {
		if c.repeatsChosenContents(v) {
			return rules.DropIfProven, nil
		}
		return rules.DropObsolete, nil
	}
	if rules.IsObsolete(c.getObsoleteRanges(), v.record.Version) || v.isRefuted {
		policy, err := c.surveyIntroducedBlobs(key, v.record)
		return max(policy, rules.DropAwaitsIntact), err
	}
	// The usual case after the failure of a coordinator needs no request.
	if !c.placement.HasQuorum(func(device ring.DeviceID) bool {
		return device != v.record.Version.Ballot.Device && !slices.Contains(v.holders, device)
	}) {
		return rules.DropNever, nil
	}
	policy, err := c.surveyIntroducedBlobs(key, v.record)
	// The participants of a recovery may include a disk that lacks its last second, and so do not drop a write needlessly.
	if policy == rules.DropNever && c.participants == nil && c.mayHaveLostAuthority(key, v.record) {
		policy = rules.DropIfProven
	}
	return policy, err
}

// mayHaveLostAuthority is false only for a proposal of client writes that no restricting change has followed.
func (c *coordinator) mayHaveLostAuthority(key catalog.Key, record *Record) bool {
	maps := c.server.environment.Maps
	if record.Revision == 0 || record.Stage == StageExecution || !maps.HoldsCatalogLease() {
		return true
	}
	return predatesRestriction(maps.Current(), key, record)
}

func predatesRestriction(m *catalog.Map, key catalog.Key, record *Record) bool {
	bucket := m.FindBucket(key.Bucket())
	return bucket != nil && record.Revision < max(bucket.Revision, m.LatestTenantRevision())
}

// surveyIntroducedBlobs returns rules.DropNever if the blobs of the last writes of record, other than its inline ones, are readable.
// Repair covers only chosen records, so the blobs of any other only lose copies.
func (c *coordinator) surveyIntroducedBlobs(key catalog.Key, record *Record) (rules.DropPolicy, error) {
	environment, writes := c.server.environment, record.History.Writes
	machine, hasBlobs := c.server.machine.(ProposalMachine)
	age := time.Duration(environment.GetStampTime()-record.WrittenAt) * time.Millisecond
	if !hasBlobs || len(writes) == 0 || age.Abs() < recentProposalAge || c.isBucketFinished(key) {
		return rules.DropNever, nil
	}
	refs, err := machine.ListBlobs(key, record.State)
	if err != nil {
		return rules.DropNever, err
	}
	var references []blob.Reference
	for _, ref := range refs {
		write := record.History.FindWrite(ref.ID)
		if write != nil && write.Version == writes[len(writes)-1].Version && !slices.Contains(record.Attached, ref.ID) {
			references = append(references, blob.Reference{Owner: key.Owner(), Ref: ref})
		}
	}
	policy := rules.DropNever
	for _, status := range c.server.blobs.Survey(c.placement, references, blob.SurveyOptions{PageTimeout: pollTimeout}) {
		switch {
		case status.ComputeMargin() >= 0:
		case len(status.SilentDevices) > 0:
			policy = rules.DropAwaitsSilent
		default:
			return rules.DropLostBlob, nil
		}
		if !status.IsComplete() && c.participants == nil {
			policy = max(policy, rules.DropIfProven)
		}
	}
	return policy, nil
}

// isBucketFinished reports whether the blobs of key are removed, or no longer served, whatever its record says.
func (c *coordinator) isBucketFinished(key catalog.Key) bool {
	m := c.server.environment.Maps.Current()
	bucket := m.FindBucket(key.Bucket())
	return bucket != nil && bucket.IsFinished() || m.IsBucketDropped(key.Bucket())
}

// isDownAndOut reports whether no decision waits for the return of a device.
func isDownAndOut(m *catalog.Map, id ring.DeviceID) bool {
	device := m.FindDevice(id)
	return m.IsDeviceDown(id) && (device.IsOut || device.IsRemoved || device.IsDeclaredLost)
}

// pollVoters reads key from all voters. Under rules.DropIfProven it omits proposer, and the voters that are unreachable.
func (c *coordinator) pollVoters(key catalog.Key, proposer ring.DeviceID, policy rules.DropPolicy) (p poll) {
	environment, voters := c.server.environment, c.placement.Voters()
	m := environment.Maps.Current()
	// A node that has just been reconnected suspects voters that are healthy.
	isSuspicionTrusted := environment.Runtime.Now().Sub(c.startedAt) > quorum.UnreachableTimeout
	replies, errs := make([]*readReply, len(voters)), make([]error, len(voters))
	mayBeImage, votePolicy := make([]bool, len(voters)), policy
	// The voters for which a skipped key has waited are still recovering when its blob becomes readable.
	if c.replica.selectSkippedKeys(func(skipped record.SkippedKey) bool { return skipped.Key == key }) != nil {
		votePolicy = rules.DropAwaitsIntact
	}
	sched.ForEach(environment.Runtime, len(voters), len(voters), func(index int) {
		device := voters[index]
		isSkipped := device == proposer || m.IsDeviceDown(device) ||
			(isSuspicionTrusted || c.server.isSilentForLeader(device)) && !environment.IsReachable(m, device)
		if policy > rules.DropIfProven || !isSkipped {
			replies[index], mayBeImage[index], errs[index] = c.fetchVote(m, device, key, votePolicy)
		}
	})
	for index, device := range voters {
		switch reply := replies[index]; {
		case errs[index] != nil:
			if rpc.GetCode(errs[index]) == rpc.CodeNotLeader {
				c.end()
			}
			isLost := m.FindDevice(device) != nil && m.FindDevice(device).IsDeclaredLost
			p.hasDeclaredLoss, p.hasAbsentVoter = p.hasDeclaredLoss || isLost, p.hasAbsentVoter || !isLost
			// A rebuild voids the votes of the absent devices.
			if !isDownAndOut(m, device) && (!c.isRebuilding() || c.participants.Contains(device)) {
				p.silent = append(p.silent, device)
			}
		case reply != nil && len(reply.Records) == 1:
			p.votes = append(p.votes, quorum.Vote[*readReply]{Device: device, Reply: reply})
			if mayBeImage[index] {
				p.unclean = append(p.unclean, device)
			}
		}
	}
	return p
}

// fetchVote reads key from device under the ballot. The reply is nil if that device does not count under policy.
func (c *coordinator) fetchVote(
	m *catalog.Map, device ring.DeviceID, key catalog.Key, policy rules.DropPolicy,
) (reply *readReply, mayBeImage bool, err error) {
	participant := c.participants.Find(device)
	if participant != nil && !participant.Reply.IsIntact {
		return nil, false, nil
	}
	environment, h := c.server.environment, c.makeHeader(m, device)
	deadline := environment.Runtime.Now().Add(pollTimeout)
	fetch := func() (*readReply, error) {
		// Unlike quorum.CallDevice, this call waits for a device that is suspected.
		request := &readRequest{Header: h, Keys: []catalog.Key{key}, WithHistory: true}
		reply, err := fetchMethod.Call(environment.Runtime, environment.Transport, m.DevicePeer(device), request, deadline)
		environment.LearnFromError(m.DevicePeer(device), err)
		return reply, err
	}
	reply, err = fetch()
	if rpc.GetCode(err) != rpc.CodeRecovering {
		return reply, participant != nil && mayBeDiskImage(m, device, participant.Reply), err
	}
	status, err := quorum.CallDevice(environment, statusMethod, h.Route, &header{Route: h.Route}, deadline)
	if err != nil || !status.IsIntact || policy < rules.DropAwaitsIntact {
		return nil, false, err
	}
	h.Incarnation = status.Incarnation
	reply, err = fetch()
	return reply, mayBeDiskImage(m, device, status), err
}

// postponeExecution lets the periods of an internal update, such as the retention of what it has moved to the trash, start when
// it is completed. That is also safe if record was chosen before.
func (c *coordinator) postponeExecution(key catalog.Key, record *Record) (err error) {
	machine, hasPeriods := c.server.machine.(ProposalMachine)
	if !hasPeriods {
		return nil
	}
	environment := c.server.environment
	now := time.UnixMilli(environment.GetStampTime())
	// Without a lease, the cluster time of the node may be as old as the proposal.
	if environment.Maps.HoldsCatalogLease() {
		now = environment.Maps.ClusterTime()
	}
	record.State, err = machine.Postpone(environment.Maps.Current(), key, record.State, now)
	return err
}

// selectInlineDropPolicy applies to a proposal whose inline blobs are not all readable.
func (c *coordinator) selectInlineDropPolicy(key catalog.Key, record *Record) rules.DropPolicy {
	isLost := func(id blob.ID) bool {
		return c.checkNoIntactCopy(blob.Name{Owner: key.Owner(), ID: id}, isDownAndOut) == nil
	}
	if slices.ContainsFunc(record.Attached, isLost) {
		return rules.DropLostBlob
	}
	return rules.DropAwaitsIntact
}

// omitLostBlobs returns the proposal of record without those inline blobs of which no device has an intact copy. No quorum can
// prove that record was not chosen, so it may be an acknowledged write, whose object is lost.
func (c *coordinator) omitLostBlobs(key catalog.Key, record Record) (proposal, error) {
	// The record still refers to an omitted blob, so a copy on a device that is down counts again once that returns.
	attached, result := record.Attached, proposal{Key: key, Record: &record}
	record.Attached = nil
	for _, id := range attached {
		inline, err := c.fetchInlineBlobs(key, []blob.ID{id})
		if err == nil {
			record.Attached, result.Blobs = append(record.Attached, id), append(result.Blobs, inline...)
		} else if err := c.checkNoIntactCopy(blob.Name{Owner: key.Owner(), ID: id}, c.server.environment.IsKnownDown); err != nil {
			return proposal{}, toRefusal(err)
		}
	}
	return result, nil
}

// checkNoIntactCopy requires every device of the placement for which isExempt is false to show that it has no intact copy.
func (c *coordinator) checkNoIntactCopy(name blob.Name, isExempt func(*catalog.Map, ring.DeviceID) bool) error {
	environment, query := c.server.environment, blob.Query{Blobs: []blob.Name{name}, Verify: true}
	m := environment.Maps.Current()
	devices := slices.DeleteFunc(slices.Clone(c.placement.Devices()), func(id ring.DeviceID) bool { return isExempt(m, id) })
	return sched.TryEach(environment.Runtime, len(devices), len(devices), func(index int) error {
		page, err := c.server.blobs.ListCopies(c.placement, devices[index], query, nil, environment.Runtime.Now().Add(pollTimeout))
		if err == nil && slices.ContainsFunc(page.Copies, func(info blob.CopyInfo) bool { return !info.IsCorrupt }) {
			return rpc.Errorf(rpc.CodeUnreachable, "device=%d has blob=%x, but has not sent it", devices[index], name.ID)
		}
		return err
	})
}

// poll is what all voters show of one key.
type poll struct {
	// votes omits the voters that have lost their data.
	votes quorum.Votes[*readReply]
	// unclean holds the voters that may be disk images.
	unclean ring.List
	// silent holds the voters that may still reply. It omits those that are down and out or removed.
	silent ring.List
	// Of the voters that have not replied, one is declared lost, or one is not.
	hasDeclaredLoss, hasAbsentVoter bool
}

func (p poll) isTrusted(device ring.DeviceID) bool {
	return p.votes.Contains(device) && !slices.Contains(p.unclean, device)
}

// selectBelow keeps the votes that rules.SelectLowerVoters selects.
func (p poll) selectBelow(bound version.Version) poll {
	votes := make([]rules.Vote, len(p.votes))
	for index, v := range p.votes {
		votes[index] = rules.Vote{
			Device: v.Device, Version: v.Reply.Records[0].Version,
			CompleteThrough: v.Reply.Markers.CompleteThrough, SkippedKeys: v.Reply.SkippedKeys,
		}
	}
	lower, unclean := rules.SelectLowerVoters(votes, bound)
	p.votes = slices.DeleteFunc(slices.Clone(p.votes), func(v quorum.Vote[*readReply]) bool { return !slices.Contains(lower, v.Device) })
	p.unclean = slices.Concat(p.unclean, unclean)
	return p
}

func (p poll) evaluateVotes(placement ring.Placement) (view, error) {
	views, err := evaluateKeys(placement, p.votes, 1)
	if err != nil {
		return view{}, err
	}
	return views[0], nil
}
