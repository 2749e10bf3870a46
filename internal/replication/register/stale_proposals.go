package register

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// This file decides whether a coordinator completes a proposal of an earlier ballot. It drops one only if a quorum
// that has promised its ballot holds lower versions, which proves that the proposal was never chosen.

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
	Postpone(key catalog.Key, state State, clusterTime time.Time) (State, error)
}

// dropPolicy states how much effort goes into the proof that a proposal was not chosen.
type dropPolicy uint8

const (
	dropNever dropPolicy = iota
	// dropIfProven completes the proposal unless the voters that answer now give the proof.
	dropIfProven
	// dropAwaitsSilent fails while voters that do not answer could still give the proof.
	dropAwaitsSilent
	// dropAwaitsIntact also counts recovering voters with intact disks, whose recovery may depend on the key.
	dropAwaitsIntact
)

// dropStaleProposals returns the latest view of key, from v down, that is chosen or is to be completed.
func (c *coordinator) dropStaleProposals(key catalog.Key, v view) (view, error) {
	for !v.isChosen {
		policy, err := c.selectDropPolicy(key, v)
		if err != nil || policy == dropNever {
			return v, err
		}
		below, silent := c.pollVoters(key, v.record, policy)
		if !c.placement.HasQuorum(below.Contains) {
			if policy >= dropAwaitsSilent &&
				c.placement.HasQuorum(func(device ring.DeviceID) bool { return below.Contains(device) || slices.Contains(silent, device) }) {
				c.recordUndecided(key, v.record.Version)
				err = rpc.Errorf(rpc.CodeUnreachable, "only silent_devices=%v can show whether version=%v of key=%v was chosen",
					silent, v.record.Version, key)
			}
			return v, err
		}
		views, err := evaluateKeys(c.placement, below, 1)
		if err != nil {
			return view{}, err
		}
		v = views[0]
	}
	return v, nil
}

func (c *coordinator) selectDropPolicy(key catalog.Key, v view) (dropPolicy, error) {
	// The listing index and an intent only repeat what chosen records say.
	if key.Kind() == catalog.KindIndex || v.record.isIntent() {
		return dropNever, nil
	}
	if isObsolete(c.obsoleteRanges, v.record.Version) || c.hasDeclaredObsolete(v.record.Version) {
		return dropAwaitsIntact, nil
	}
	// The usual case after the failure of a coordinator needs no request.
	if !c.placement.HasQuorum(func(device ring.DeviceID) bool {
		return device != v.record.Version.Ballot.Device && !slices.Contains(v.holders, device)
	}) {
		return dropNever, nil
	}
	policy, err := c.surveyIntroducedBlobs(key, v.record)
	// The participants of a recovery may include a disk that lacks its last second, and so do not drop a write needlessly.
	if policy == dropNever && c.participants == nil && c.mayHaveLostAuthority(key, v.record) {
		policy = dropIfProven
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

// surveyIntroducedBlobs returns dropNever if the blobs of the last writes of record, other than its inline ones, are readable.
// Repair covers only chosen records, so the blobs of any other only lose copies.
func (c *coordinator) surveyIntroducedBlobs(key catalog.Key, record *Record) (dropPolicy, error) {
	environment, writes := c.server.environment, record.History.Writes
	machine, hasBlobs := c.server.machine.(ProposalMachine)
	age := time.Duration(environment.GetStampTime()-record.WrittenAt) * time.Millisecond
	if !hasBlobs || len(writes) == 0 || age.Abs() < recentProposalAge || c.isBucketFinished(key) {
		return dropNever, nil
	}
	refs, err := machine.ListBlobs(key, record.State)
	if err != nil {
		return dropNever, err
	}
	var references []blob.Reference
	for _, ref := range refs {
		write := record.History.findWrite(ref.ID)
		if write != nil && write.Version == writes[len(writes)-1].Version && !slices.Contains(record.Attached, ref.ID) {
			references = append(references, blob.Reference{Owner: key.Owner(), Ref: ref})
		}
	}
	policy := dropNever
	for _, status := range c.server.blobs.Survey(c.placement, references, blob.SurveyOptions{PageTimeout: pollTimeout}) {
		switch {
		case status.ComputeMargin() >= 0:
		case len(status.SilentDevices) > 0:
			policy = dropAwaitsSilent
		default:
			return dropAwaitsIntact, nil
		}
		if !status.IsComplete() && c.participants == nil {
			policy = max(policy, dropIfProven)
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

// pollVoters returns the replies of the voters that hold a lower version of key than record, and the voters that may
// still give such a reply. Those exclude a device that has lost its data, or is out or removed.
//
// A voter that may be a disk image counts only if all voters reply and below has the predecessor of record. It is silent while another is.
func (c *coordinator) pollVoters(key catalog.Key, record *Record, policy dropPolicy) (below quorum.Votes[*readReply], silent ring.List) {
	environment, voters := c.server.environment, c.placement.Voters()
	m := environment.Maps.Current()
	// A node that has just been reconnected suspects voters that are healthy.
	isSuspicionTrusted := environment.Runtime.Now().Sub(c.startedAt) > quorum.UnreachableTimeout
	replies, errs := make([]*readReply, len(voters)), make([]error, len(voters))
	mayBeImage := make([]bool, len(voters))
	sched.ForEach(environment.Runtime, len(voters), len(voters), func(index int) {
		device := voters[index]
		isSkipped := device == record.Version.Ballot.Device || m.IsDeviceDown(device) || isSuspicionTrusted && !environment.IsReachable(m, device)
		if policy > dropIfProven || !isSkipped {
			replies[index], mayBeImage[index], errs[index] = c.fetchVote(m, device, key, policy)
		}
	})
	for index, device := range voters {
		switch entry, reply := m.FindDevice(device), replies[index]; {
		case errs[index] != nil:
			if rpc.GetCode(errs[index]) == rpc.CodeNotLeader {
				c.end()
			}
			if !m.IsDeviceDown(device) || !entry.IsOut && !entry.IsRemoved {
				silent = append(silent, device)
			}
		case reply != nil && len(reply.Records) == 1 && reply.Records[0].Version.Less(record.Version):
			below = append(below, quorum.Vote[*readReply]{Device: device, Reply: reply})
		}
	}
	if !slices.Contains(replies, nil) && !lacksPredecessor(below, record) {
		return below, silent
	}
	var trusted quorum.Votes[*readReply]
	for _, vote := range below {
		if !mayBeImage[slices.Index(voters, vote.Device)] {
			trusted = append(trusted, vote)
		} else if len(silent) > 0 {
			silent = append(silent, vote.Device)
		}
	}
	return trusted, silent
}

// fetchVote reads key from device under the ballot. The reply is nil if that device does not count under policy.
func (c *coordinator) fetchVote(
	m *catalog.Map, device ring.DeviceID, key catalog.Key, policy dropPolicy,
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
	if err != nil || !status.IsIntact || policy < dropAwaitsIntact {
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
	record.State, err = machine.Postpone(key, record.State, now)
	return err
}
