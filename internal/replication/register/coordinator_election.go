package register

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// relayTimeout is how long a primary waits for the presumed coordinator before it takes over.
	relayTimeout = time.Second
	// handBackDelay is the minimum duration of a ballot that is not held by the first primary.
	handBackDelay    = 10 * time.Second
	electionAttempts = 3
)

func (r *replica) recordBallot(ballot version.Ballot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.highestBallot.Less(ballot) {
		r.highestBallot = ballot
	}
}

func (r *replica) findHighestBallot() version.Ballot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.highestBallot.Less(r.state.Promise) {
		return r.state.Promise
	}
	return r.highestBallot
}

// runElection runs body unless another election is in progress, in which case it waits for that one.
func (r *replica) runElection(body func()) {
	r.mutex.Lock()
	if running := r.election; running != nil {
		r.mutex.Unlock()
		running.Wait(r.device.runtime, r.device.runtime.Now().Add(callTimeout))
		return
	}
	r.runNextElectionAndUnlock(body)
}

// runNextElection runs body once the election in progress has finished. No other election starts in between.
func (r *replica) runNextElection(body func()) {
	r.mutex.Lock()
	r.runNextElectionAndUnlock(body)
}

func (r *replica) runNextElectionAndUnlock(body func()) {
	running, finished := r.election, &sched.Event{}
	r.election = finished
	r.mutex.Unlock()
	if running != nil {
		running.Wait(r.device.runtime, time.Time{})
	}
	body()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	finished.Set()
	if r.election == finished {
		r.election = nil
	}
}

// checkCandidate refuses a request for coordination that another primary would serve better.
func (s *Server) checkCandidate(d destination, needsSpace bool) error {
	switch status := d.device.Store.Status(); {
	case s.isResigned.Load():
		return rpc.Errorf(rpc.CodeNotLeader, "device=%d is shutting down", d.device.ID)
	case d.device.isStalled.Load():
		return rpc.Errorf(rpc.CodeNotLeader, "device=%d has finished no commit for timeout=%v", d.device.ID, stallTimeout)
	case status.IsOffline:
		return storage.ErrOffline
	case status.HasDelayedReads:
		return rpc.Errorf(rpc.CodeNotLeader, "the reads of device=%d make no progress", d.device.ID)
	case status.IsFull && needsSpace:
		return storage.ErrNoSpace
	}
	return s.checkQuorum(d.m, d.placement, needsSpace)
}

func (s *Server) handleObserve(caller rpc.Peer, request *observeRequest) (reply *observeReply, err error) {
	if caller.Role == rpc.RoleObserver {
		// An observer finds the coordinator of a listing shard, but cannot have it replaced.
		request = &observeRequest{Route: request.Route, WithBallots: request.WithBallots}
	}
	d, err := s.checkPrimaryRoute(caller, request.Route)
	if err == nil {
		err = d.checkActive(header{})
	}
	if err == nil {
		err = s.checkCandidate(d, request.NeedsSpace)
	}
	if err == nil && request.Above.Epoch > d.placement.Epoch {
		err = rpc.Errorf(rpc.CodeInvalid, "ballot=%v is newer than placement_epoch=%d", request.Above, d.placement.Epoch)
	}
	if err == nil && (request.Above.Device == d.device.ID || request.HasOverdueWrite) {
		s.startStallCheck(d.device)
	}
	for attempt := 0; reply == nil && err == nil; attempt++ {
		if c := d.findCoordinator(d.placement); c != nil && request.Above.Less(c.ballot) {
			if request.NeedsCheckpoint {
				d.setNeedsCheckpoint(true)
			}
			reply = &observeReply{Observed: c.observeVersion(), Clock: s.readClock()}
			if request.WithBallots {
				reply.Ballots = d.device.listBallots()
			}
			return reply, nil
		}
		if attempt == electionAttempts || attempt > 0 && request.IsRelayed {
			return nil, rpc.Errorf(rpc.CodeNotLeader, "device=%d does not coordinate partition=%v", d.device.ID, d.partition)
		}
		d.runElection(func() {
			if !request.IsRelayed {
				reply, err = s.relayOrTakeOver(d, request)
			}
		})
	}
	return reply, err
}

func (d *device) listBallots() (ballots []partitionBallot) {
	for _, r := range d.listReplicas(holdsBallot) {
		if c := r.coordinator.Load(); c != nil && !c.isClosed.Load() {
			ballots = append(ballots, partitionBallot{r.partition, c.ballot})
		}
	}
	return ballots
}

// relayOrTakeOver returns the answer of another coordinator, or nil after it has won a ballot.
func (s *Server) relayOrTakeOver(d destination, request *observeRequest) (*observeReply, error) {
	d.recordBallot(request.Above)
	if s.isFirstCandidate(d) && !request.NeedsSpace {
		// A refusal means that the epoch already has a coordinator, which the pre-vote finds.
		if err := s.takeOverForClients(d); rpc.GetCode(err) != rpc.CodeNotLeader {
			return nil, err
		}
	}
	if err := s.runPreVote(d); err != nil {
		return nil, err
	}
	highest := d.findHighestBallot()
	switch {
	case highest.Epoch != d.placement.Epoch || !request.Above.Less(highest) || highest.Device == d.device.ID:
	case !s.environment.IsReachable(d.m, highest.Device):
		if reply := s.delegateContendedElection(d, request, highest); reply != nil {
			return reply, nil
		}
	case !slices.Contains(request.Suspected, highest.Device):
		relayed := *request
		relayed.Route, relayed.IsRelayed = d.m.MakeRoute(d.placement, highest.Device), true
		if reply, err := quorum.CallDevice(s.environment, observeMethod, relayed.Route, &relayed,
			s.environment.Runtime.Now().Add(relayTimeout)); err == nil {
			return reply, nil
		}
	}
	if err := s.checkCandidate(d, request.NeedsSpace); err != nil {
		return nil, err
	}
	return nil, s.takeOverForClients(d)
}

func (s *Server) takeOverForClients(d destination) error {
	c, _, err := s.takeOver(d, nil)
	if err == nil {
		c.startEarlyHandBack()
	}
	return err
}

// isFirstCandidate reports whether d knows no ballot of the placement epoch, and callers ask d before any other primary. A pre-vote
// would then almost never find a coordinator. It holds at most once in each epoch.
func (s *Server) isFirstCandidate(d destination) bool {
	return d.findHighestBallot().Epoch < d.placement.Epoch && findFirstReachable(s.environment, d.m, d.placement.Primaries()) == d.device.ID
}

// runPreVote learns the promises of a quorum of active voters, and changes none of them.
func (s *Server) runPreVote(d destination) error {
	r := newRound(s.environment, statusMethod, d.placement, nil)
	r.First, r.Hedge = d.device.ID, &s.readHedge
	r.IsSufficient = func(statuses quorum.Votes[*statusReply]) bool { return d.placement.HasQuorum(makeActiveTest(statuses)) }
	// Waiting for unreachable voters, or for those that refuse, would delay the recovery that the others need.
	r.Check = func(m *catalog.Map) error {
		isActive := makeActiveTest(r.Votes())
		hasRecovering := slices.ContainsFunc(r.Votes(), isRecoveringVoter)
		if d.placement.HasQuorum(func(device ring.DeviceID) bool {
			isRefusing := hasRecovering && r.HasFailed(device)
			return isActive(device) || !r.Votes().Contains(device) && !isRefusing && s.environment.IsReachable(m, device)
		}) {
			return nil
		}
		return rpc.Errorf(rpc.CodeRecovering, "partition=%v has no quorum of active voters", d.partition)
	}
	statuses, err := runStatusRound(r, d.placement)
	s.recordStatuses(d, statuses)
	if err != nil || hasCompleteActiveQuorum(d.placement, statuses) {
		return err
	}
	// A ballot without the checkpoint serves no request, and would preempt each recovery of the voter that has it.
	statuses = s.collectStatuses(d)
	if slices.ContainsFunc(statuses, isRecoveringVoter) && !hasCompleteActiveQuorum(d.placement, statuses) {
		return rpc.Errorf(rpc.CodeRecovering, "no active voter of partition=%v has its checkpoint", d.partition)
	}
	return nil
}

func isRecoveringVoter(status quorum.Vote[*statusReply]) bool { return status.Reply.IsRecovering }

func makeActiveTest(statuses quorum.Votes[*statusReply]) func(ring.DeviceID) bool {
	return func(device ring.DeviceID) bool {
		return statuses.Contains(device) && !statuses.Find(device).Reply.IsRecovering
	}
}

func (s *Server) recordStatuses(d destination, statuses quorum.Votes[*statusReply]) {
	for _, status := range statuses {
		d.recordBallot(status.Reply.Promise)
		s.fullDevices.setFull(status.Device, status.Reply.IsFull)
	}
}

// runStatusRound reads statuses under no ballot.
func runStatusRound(r *quorum.Round[*header, *statusReply], placement ring.Placement) (quorum.Votes[*statusReply], error) {
	return r.Run(func(m *catalog.Map, device ring.DeviceID) *header {
		return &header{Route: m.MakeRoute(placement, device)}
	})
}

// takeOver wins a ballot that announces the given incarnations, and starts to serve clients under it.
func (s *Server) takeOver(d destination, announced []deviceIncarnation) (*coordinator, quorum.Votes[*statusReply], error) {
	c, promises, err := s.prepareBallot(d, announced, nil)
	if err != nil {
		return nil, nil, err
	}
	c.startMerge(promises)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.coordinator.Store(c)
	if c.ballot.Less(d.state.Promise) {
		c.end()
	}
	return c, promises, nil
}

// prepareBallot returns a new ballot and the promises that count for it.
func (s *Server) prepareBallot(
	d destination, announced []deviceIncarnation, participants quorum.Votes[*statusReply],
) (*coordinator, quorum.Votes[*statusReply], error) {
	d.coordinator.Load().retire()
	ballot := version.Ballot{Epoch: d.placement.Epoch, Counter: 1, Device: d.device.ID}
	if highest := d.findHighestBallot(); highest.Epoch == ballot.Epoch {
		ballot.Counter = highest.Counter + 1
	}
	d.recordBallot(ballot)
	c := &coordinator{
		server: s, replica: d.replica, placement: d.placement, ballot: ballot, participants: participants,
		handBackAt: s.environment.Runtime.Now().Add(handBackDelay), keys: map[catalog.Key]*keyState{}, startedAt: s.environment.Runtime.Now(),
		confirmedAt: s.environment.Runtime.BootNow(),
	}
	// The offset spreads the feed checks of partitions whose ballots start together.
	c.uncheckedCount.Store(int64(s.environment.Runtime.Uint64() % feedCheckInterval))
	d.mutex.Lock()
	sent := mergeIncarnations(d.placement, d.state.Incarnations, announced)
	d.mutex.Unlock()

	var revision catalog.Revision
	if announced != nil {
		revision = d.m.Revision
	}
	r := newBallotRound(c, prepareMethod, nil)
	if participants == nil {
		r.Hedge = &s.writeHedge
		r.IsSufficient = func(promises quorum.Votes[*statusReply]) bool {
			counted, _ := countPromises(d.placement, sent, promises)
			return d.placement.HasQuorum(counted.Contains)
		}
	}
	promises, err := runBallotRound(c, r, func(h header) *prepareRequest {
		return &prepareRequest{Header: h, Incarnations: sent, Revision: revision}
	})
	if err != nil {
		return nil, nil, err
	}
	promises, c.incarnations = countPromises(d.placement, sent, promises)
	if len(promises) < len(participants) {
		return nil, nil, rpc.Errorf(rpc.CodeConflict, "a voter of partition=%v restarted during its recovery", d.partition)
	}
	for _, promise := range promises {
		c.obsoleteRanges = rules.MergeObsoleteRanges(version.Version{}, c.obsoleteRanges, promise.Reply.ObsoleteRanges)
		c.promisedRevision = max(c.promisedRevision, promise.Reply.Revision)
		c.outageEndedAt = mergeOutageAge(c.outageEndedAt, promise.Reply.OutageAge, s.environment.Runtime.BootNow())
	}
	if participants != nil {
		c.outageEndedAt = s.environment.Runtime.BootNow()
	}
	s.recordStatuses(d, promises)
	s.counters.ballots.Add(1)
	return c, promises, nil
}

// countPromises drops the promises of superseded incarnations, whose disks may have forgotten them.
func countPromises(
	placement ring.Placement, known []deviceIncarnation, promises quorum.Votes[*statusReply],
) (counted quorum.Votes[*statusReply], _ []deviceIncarnation) {
	for _, promise := range promises {
		known = mergeIncarnations(placement, known, promise.Reply.Incarnations)
	}
	for _, promise := range promises {
		if promise.Reply.Incarnation >= findIncarnation(known, promise.Device) {
			counted = append(counted, promise)
		}
	}
	return counted, known
}

// Two primaries whose link has failed would depose each other at every request, and no ballot would last long enough
// for the handover of a listing shard. Both refer their callers to a third primary once that one coordinates.

// contentionWindow spans several hand-backs to the first primary, each of which restarts the contention.
const contentionWindow = 6 * handBackDelay

// contentionDelay is how long a primary leaves the ballot to its rival if no third primary has ended their contention, so that
// each serves its callers in turn.
const contentionDelay = 1250 * time.Millisecond

// deposition is the last attempt of a primary to replace a coordinator that it could not reach.
type deposition struct {
	ballot      version.Ballot
	attemptedAt time.Time
	// isRepeated means that the attempt has followed one against a lower ballot sooner than a hand-back could.
	isRepeated bool
}

// delegateContendedElection asks a third primary to replace the unreachable coordinator of highest, if that device has won
// again since d last deposed it. It returns nil if d must take over itself.
func (s *Server) delegateContendedElection(d destination, request *observeRequest, highest version.Ballot) *observeReply {
	now := s.environment.Runtime.Now()
	previous := d.lastDeposition.Load()
	isContended := previous != nil && previous.ballot.Less(highest) && !s.environment.IsKnownDown(d.m, highest.Device)
	isRepeated := isContended && now.Sub(previous.attemptedAt) < handBackDelay/2
	d.lastDeposition.Store(&deposition{ballot: highest, attemptedAt: now, isRepeated: isRepeated})
	if isRepeated && previous.isRepeated {
		s.environment.Runtime.Sleep(contentionDelay)
		now = s.environment.Runtime.Now()
	}
	if !isContended || previous.ballot.Device != highest.Device || now.Sub(previous.attemptedAt) > contentionWindow {
		return nil
	}
	for _, primary := range d.placement.Primaries() {
		if primary == d.device.ID || !s.environment.IsReachable(d.m, primary) || slices.Contains(request.Suspected, primary) {
			continue
		}
		// Above makes the receiver take over without relaying or delegating.
		delegated := *request
		delegated.Route, delegated.Above = d.m.MakeRoute(d.placement, primary), highest
		if reply, err := quorum.CallDevice(s.environment, observeMethod, delegated.Route, &delegated, now.Add(relayTimeout)); err == nil {
			return reply
		}
	}
	return nil
}
