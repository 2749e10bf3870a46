package register

import (
	"slices"
	"sync"
	"time"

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
	clock  clockSample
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
	known := c.getKnownBallot(placement.Partition)
	known.mutex.Lock()
	ballot := known.ballot
	known.mutex.Unlock()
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

func (c *Client) splitPrimaries(m *catalog.Map, placement ring.Placement) (reachable, suspected ring.List) {
	for _, primary := range placement.Primaries() {
		if c.environment.IsReachable(m, primary) {
			reachable = append(reachable, primary)
		} else {
			suspected = append(suspected, primary)
		}
	}
	return reachable, suspected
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
		sentAt, requestedAt := c.environment.Runtime.Now(), c.environment.Runtime.BootNow()
		reply, callErr := quorum.CallDevice(c.environment, observeMethod, request.Route, new(request), deadline)
		if callErr == nil {
			c.recordClock(reply.Observed.Ballot.Device, clockSample{reading: reply.Clock, requestedAt: requestedAt})
			c.recordObservation(placement.Partition, reply, sentAt)
			return reply.Observed, nil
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
