package register

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// sequenceLifetime is how long the last sequence number from a node serves as a recent version.
const sequenceLifetime = 5 * time.Second

// ballotListInterval is the least time between two requests for all ballots of a device.
const ballotListInterval = 15 * time.Second

// sharerCount is the number of locks for the reads in progress.
const sharerCount = 256

// Client implements Records and Router. It is safe for concurrent use.
type Client struct {
	environment           catalog.Environment
	blobs                 *blob.Client
	probeHedge, scanHedge quorum.Hedge
	reads                 [sharerCount]readSharer
	freeAttempts          sched.FreeList[readAttempt]
	// freeAcceptRounds belongs to the Server of this Client.
	freeAcceptRounds sched.FreeList[acceptRound]
	abandoned        abandonQueue
	recovered        recoveredVoters

	// ballots is indexed by policy and partition, and nodes by ID.
	ballots [ring.PolicyCount]denseTable[knownBallot]
	nodes   denseTable[knownNode]

	mutex sync.Mutex
	// ballotsListedAt holds the time of the last request for all ballots of each device.
	ballotsListedAt map[ring.DeviceID]time.Time
}

// knownBallot is the last known ballot of a partition, or zero.
type knownBallot struct {
	mutex  sync.Mutex
	ballot version.Ballot
}

// knownNode is what a Client keeps for the coordinators on all devices of one node.
type knownNode struct {
	mutex sync.Mutex
	// sample is the last sequence number from the node.
	sample sequenceSample
	clock  clockBounds
	// clockObservedAt is the BootNow of the last reply to an observeRequest.
	clockObservedAt time.Time
	// acknowledgments holds the finished writes that the node has yet to learn of.
	acknowledgments []blob.ID
}

type sequenceSample struct {
	sequence  uint64
	expiresAt time.Time
}

// NewClient returns a Client. Reads prefer the blob copies on blobs.LocalNode.
func NewClient(environment catalog.Environment, blobs *blob.Client) *Client {
	return &Client{environment: environment, blobs: blobs, ballotsListedAt: map[ring.DeviceID]time.Time{}}
}

// getKnownBallot requires a partition that exists.
func (c *Client) getKnownBallot(partition ring.PartitionID) *knownBallot {
	return c.ballots[partition.Policy()].getElement(partition.Index())
}

// getKnownNode returns the node of device. All unknown devices share one.
func (c *Client) getKnownNode(device ring.DeviceID) *knownNode {
	return c.nodes.getElement(int(c.environment.Maps.Current().DevicePeer(device).ID))
}

// updateBallot replaces the known ballot of partition with the result of update, unless the partition does not exist.
func (c *Client) updateBallot(partition ring.PartitionID, update func(known version.Ballot) version.Ballot) {
	if _, exists := c.environment.Maps.Current().FindPlacement(partition); exists {
		known := c.getKnownBallot(partition)
		known.mutex.Lock()
		defer known.mutex.Unlock()
		known.ballot = update(known.ballot)
	}
}

func (c *Client) findPlacement(partition ring.PartitionID) (*catalog.Map, ring.Placement, error) {
	m := c.environment.Maps.Current()
	placement, found := m.FindPlacement(partition)
	if !found {
		return nil, placement, rpc.Errorf(rpc.CodeInvalid, "partition=%v does not exist", partition)
	}
	return m, placement, nil
}

// recordSequence keeps a sample that is later than sampledAt. The node may have restarted between the two, and the
// sequence of its previous process would lie in the future of its new ballots.
func (c *Client) recordSequence(device ring.DeviceID, sequence uint64, sampledAt time.Time) {
	node, sample := c.getKnownNode(device), sequenceSample{sequence: sequence, expiresAt: sampledAt.Add(sequenceLifetime)}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if !sample.expiresAt.Before(node.sample.expiresAt) {
		node.sample = sample
	}
}

// ForgetCoordinator implements Router.
func (c *Client) ForgetCoordinator(partition ring.PartitionID, device ring.DeviceID) {
	c.updateBallot(partition, func(known version.Ballot) version.Ballot {
		if known.Device == device {
			return version.Ballot{}
		}
		return known
	})
}

// observe returns a recent version of a ballot that satisfies request, from the cache if possible.
func (c *Client) observe(m *catalog.Map, placement ring.Placement, request observeRequest, deadline time.Time) (version.Version, error) {
	ballot := c.getCachedBallot(placement.Partition)
	// recordObservation stores the sample first, so this one is no older than the ballot.
	node := c.getKnownNode(ballot.Device)
	node.mutex.Lock()
	sample := node.sample
	node.mutex.Unlock()
	isUsable := ballot.Epoch == placement.Epoch && request.Above.Less(ballot) && !request.NeedsSpace
	if isUsable && c.environment.Runtime.Now().Before(sample.expiresAt) && c.environment.IsReachable(m, ballot.Device) {
		return version.Version{Ballot: ballot, Sequence: sample.sequence}, nil
	}
	// A gateway of a large cluster seldom writes twice to a partition, but often to its coordinator.
	request.WithBallots = ballot.Epoch != placement.Epoch && c.claimBallotList(placement.Current[0])
	return c.observePrimaries(m, placement, request, deadline)
}

// claimBallotList reports whether the caller should ask device for all of its ballots.
func (c *Client) claimBallotList(device ring.DeviceID) bool {
	now := c.environment.Runtime.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Before(c.ballotsListedAt[device].Add(ballotListInterval)) {
		return false
	}
	c.ballotsListedAt[device] = now
	return true
}

func (c *Client) recordObservation(partition ring.PartitionID, reply *observeReply, sentAt time.Time) {
	c.recordSequence(reply.Observed.Ballot.Device, reply.Observed.Sequence, sentAt)
	c.updateBallot(partition, func(version.Ballot) version.Ballot { return reply.Observed.Ballot })
	for _, listed := range reply.Ballots {
		c.updateBallot(listed.Partition, func(known version.Ballot) version.Ballot {
			if known.Less(listed.Ballot) {
				return listed.Ballot
			}
			return known
		})
	}
}

// splitPrimaries puts the reachable primaries last that shed their coordination.
func (c *Client) splitPrimaries(m *catalog.Map, placement ring.Placement) (reachable, suspected ring.List) {
	var shedding ring.List
	for _, primary := range placement.Primaries() {
		switch {
		case !c.environment.IsReachable(m, primary):
			suspected = append(suspected, primary)
		case c.environment.FindLoadLevel(m, primary) >= loadsignal.LevelCoordination:
			shedding = append(shedding, primary)
		default:
			reachable = append(reachable, primary)
		}
	}
	return append(reachable, shedding...), suspected
}

// observePrimaries asks the primaries in order, the reachable ones first, until one names a coordinator.
func (c *Client) observePrimaries(
	m *catalog.Map, placement ring.Placement, request observeRequest, deadline time.Time,
) (_ version.Version, err error) {
	reachable, suspected := c.splitPrimaries(m, placement)
	for index, primary := range append(reachable, suspected...) {
		if index > 0 {
			_, suspected = c.splitPrimaries(m, placement)
		}
		request.Route = m.MakeRoute(placement, primary)
		// A process that receives nothing suspects all primaries, and must not depose their coordinator.
		request.Suspected = nil
		if !slices.Contains(suspected, primary) {
			request.Suspected = suspected
		}
		observed, callErr := c.observePrimary(placement.Partition, request, deadline)
		if callErr == nil {
			return observed, nil
		}
		if rpc.GetCode(callErr) == rpc.CodeStaleMap {
			return version.Version{}, callErr
		}
		if err == nil || rpc.GetCode(err) == rpc.CodeUnreachable {
			err = toRefusal(callErr)
		}
	}
	return version.Version{}, err
}

func (c *Client) getCachedBallot(partition ring.PartitionID) version.Ballot {
	known := c.getKnownBallot(partition)
	known.mutex.Lock()
	defer known.mutex.Unlock()
	return known.ballot
}

// observePrimary sends request to the primary of request.Route, and caches the coordinator that it names.
func (c *Client) observePrimary(partition ring.PartitionID, request observeRequest, deadline time.Time) (version.Version, error) {
	sentAt, requestedAt := c.environment.Runtime.Now(), c.environment.Runtime.BootNow()
	reply, err := quorum.CallDevice(c.environment, observeMethod, request.Route, &request, deadline)
	if err != nil {
		return version.Version{}, err
	}
	c.recordClock(reply.Observed.Ballot.Device, reply.Clock, requestedAt, true)
	c.recordObservation(partition, reply, sentAt)
	return reply.Observed, nil
}

// requestCoordinatorWithSpace asks, in the background, a primary that is not full to take over.
func (c *Client) requestCoordinatorWithSpace(placement ring.Placement) {
	c.environment.Runtime.Go(func() {
		// The caller repeats its write, and with it this request.
		_, _ = c.observePrimaries(c.environment.Maps.Current(), placement, observeRequest{NeedsSpace: true},
			c.environment.Runtime.Now().Add(callTimeout))
	})
}

// authorization caches the Access of a request under the latest Map that the request has seen.
type authorization struct {
	authorizer Authorizer
	m          *catalog.Map
	access     catalog.Access
	err        error
}

func (a *authorization) refresh(m *catalog.Map) error {
	if a.authorizer != nil && a.m != m && a.err == nil {
		a.m = m
		a.access, a.err = a.authorizer.Authorize(m)
	}
	return a.err
}

const (
	// callTimeout bounds one round of requests.
	callTimeout = 10 * time.Second
	// operationRetry selects the failures after which a Client starts another attempt. An overload reaches its caller at once.
	operationRetry = rpc.RetryNoReply | rpc.RetryUnreachable | rpc.RetryCatchUp | rpc.RetryNewLeader | rpc.RetryPartitionState
)

// newRound returns a round that calls all targets or, if that is nil, a quorum.
func newRound[Request, Reply rpc.Message](
	environment catalog.Environment, method *rpc.Method[Request, Reply], placement ring.Placement, targets ring.List,
) *quorum.Round[Request, Reply] {
	r := quorum.NewRound(environment, method, placement, environment.Runtime.Now().Add(callTimeout))
	r.Targets = targets
	return r
}

// retryState paces the attempts of one operation.
type retryState struct {
	runtime      sched.Runtime
	deadline     time.Time
	failureCount int
	// unreachableSince is the start of the current run of failures to reach enough devices.
	unreachableSince time.Time
}

func (c *Client) makeRetryState(timeout time.Duration) retryState {
	return retryState{runtime: c.environment.Runtime, deadline: c.environment.Runtime.Now().Add(timeout)}
}

func (r *retryState) makeAttemptDeadline() time.Time {
	return sched.Earliest(r.deadline, r.runtime.Now().Add(callTimeout))
}

// waitBeforeRetry reports whether another attempt may follow one that failed with err. The first retry has no delay.
func (r *retryState) waitBeforeRetry(err error) bool {
	if !operationRetry.Covers(err) {
		return false
	}
	now := r.runtime.Now()
	switch code := rpc.GetCode(err); {
	case code != rpc.CodeUnreachable && code != rpc.CodeUnavailable:
		r.unreachableSince = time.Time{}
	case r.unreachableSince.IsZero():
		r.unreachableSince = now
	case now.Sub(r.unreachableSince) >= quorum.UnreachableTimeout:
		return false
	}
	r.failureCount++
	if r.failureCount == 1 {
		return now.Before(r.deadline)
	}
	return quorum.RetryBackoff.SleepBefore(r.runtime, r.failureCount-2, r.deadline)
}

// firstOverdueDelay precedes the first lookup for an unanswered write. Each further delay is twice as long.
const firstOverdueDelay = 400 * time.Millisecond

// overdueWrite looks up the coordinator of a write whose device answers pings but not the write, which may wait for a
// read from a hung disk. A lookup deposes no coordinator: it makes the device check its disk, and finds a successor.
type overdueWrite struct {
	client    *Client
	placement ring.Placement
	ballot    version.Ballot
	lookupAt  time.Time
	delay     time.Duration
	// hasSuccessor is nil before the first lookup.
	hasSuccessor *atomic.Bool
}

// isSuperseded reports whether another device has won a higher ballot, under which the write can be repeated. It never blocks.
func (w *overdueWrite) isSuperseded() bool {
	environment := w.client.environment
	now := environment.Runtime.Now()
	if w.lookupAt.IsZero() {
		w.lookupAt, w.delay, w.hasSuccessor = now.Add(firstOverdueDelay), firstOverdueDelay, new(atomic.Bool)
	}
	if now.After(w.lookupAt) {
		w.delay *= 2
		w.lookupAt = now.Add(w.delay)
		lookup := *w
		environment.Runtime.Go(func() {
			observed, err := lookup.client.observePrimaries(lookup.client.environment.Maps.Current(), lookup.placement,
				observeRequest{HasOverdueWrite: true}, lookup.lookupAt)
			if err == nil && lookup.ballot.Less(observed.Ballot) && observed.Ballot.Device != lookup.ballot.Device {
				lookup.hasSuccessor.Store(true)
			}
		})
	}
	return w.hasSuccessor.Load()
}
