package register

import (
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// Server is the acceptor and coordinator of the partitions on the devices of one node.
type Server struct {
	// OnRetirement, if set before the first request, receives the Outcome.Retired and
	// Outcome.RetiresUnlisted of each chosen update that has either. It must not block.
	OnRetirement func(partition ring.PartitionID, key catalog.Key, retired []blob.ID, retiresUnlisted bool)
	// CheckCatalog, if set before the first request, returns an error while the node cannot adopt a newer Map. It must not block.
	CheckCatalog func() error
	// Outboxes, if set before the first request, trims the records that the Server replaces.
	Outboxes OutboxTrimmer

	environment catalog.Environment
	client      *Client
	blobs       *blob.Client
	machine     Machine
	feed        Feed
	node        ring.NodeID
	// clockOrigin is the BootNow from which a clockReading counts.
	clockOrigin      time.Time
	referenceOffsets referenceOffsets
	devices          ring.DeviceTable[*device]
	// stoppedDevices holds the device.copyPromises of each device that RemoveDisk has removed, until it is served again.
	stoppedDevices ring.DeviceTable[*device]

	// sequence is the last sequence number that any ballot of this node has assigned.
	sequence                atomic.Uint64
	writeHedge, readHedge   quorum.Hedge
	slowAccepts             quorum.SlowRequestCounts
	acknowledgments         acknowledgmentSet
	fullDevices             fullDeviceSet
	isRecovered, isResigned atomic.Bool
	counters                counters
	// tableBuildCount is the number of devices whose version tables are being built.
	tableBuildCount atomic.Int32
	localPlacements [ring.PolicyCount]ring.PlacementCache
	// silenceReport is that of the last BarrierRequest, or nil.
	silenceReport atomic.Pointer[silenceReport]
	outageBarrier outageBarrier
}

type counters struct{ ballots, reproposals, checkpoints, installs, recoveries, clientRequests atomic.Uint64 }

// Statistics holds the counters of a Server since its start.
type Statistics struct {
	BallotCount, ReproposalCount, CheckpointCount, InstallCount, RecoveryCount uint64
	// RecoveringCount is the number of replicas that do not vote yet.
	RecoveringCount int
}

// NewServer loads the replicas of disks, which must not be empty. The Map of client must contain their incarnations.
func NewServer(client *Client, disks []Disk, machine Machine, feed Feed) (*Server, error) {
	s := &Server{environment: client.environment, client: client, blobs: client.blobs, machine: machine, feed: feed}
	s.clockOrigin = s.environment.Runtime.BootNow()
	s.sampleReferenceOffset()
	s.node = s.environment.Maps.Current().FindDevice(disks[0].ID).Node
	for _, disk := range disks {
		d, err := openDevice(s.environment.Runtime, disk, s.environment.Maps.Current())
		if err != nil {
			return nil, err
		}
		s.devices.SetValue(d.ID, d)
	}
	return s, nil
}

// Register adds the handlers of s to mux.
func (s *Server) Register(mux *rpc.Mux) {
	s.registerAcceptor(mux)
	observeMethod.Handle(mux, s.handleObserve)
	updateMethod.HandleAsync(mux, s.handleUpdate)
	updateBatchMethod.HandleAsync(mux, s.handleUpdateBatch)
	resolveMethod.Handle(mux, s.handleResolve)
	recoverMethod.Handle(mux, s.handleRecover)
	fenceMethod.Handle(mux, s.handleRaiseFence)
	listChangesMethod.Handle(mux, s.handleListChanges)
	checkpointMethod.Handle(mux, s.handleCheckpoint)
	flushFeedMethod.Handle(mux, s.handleFlushFeed)
	nodeFeedMethod.Handle(mux, s.handlePollNodeFeeds)
	moveMethod.Handle(mux, s.handleMove)
	rewriteMethod.Handle(mux, s.handleRewrite)
	workMethod.Handle(mux, s.handleListWork)
	changedMethod.Handle(mux, s.handleListChanged)
	bucketMethod.Handle(mux, s.handleFindBucket)
}

// Start begins the recovery of the replicas, their monitoring, and the scan for their version tables. All end with Resign.
func (s *Server) Start() {
	s.environment.Runtime.Go(s.runRecovery)
	s.environment.Runtime.Go(s.runMonitor)
	if s.environment.Load != nil {
		s.environment.Runtime.Go(s.runShedding)
	}
	s.startTableBuilds()
}

// Resign finishes the proposals in progress and stops coordinating permanently. The node still votes.
func (s *Server) Resign() {
	s.isResigned.Store(true)
	s.retireCoordinators(s.listReplicas(holdsBallot))
}

// Statistics returns the current counters.
func (s *Server) Statistics() Statistics {
	c := &s.counters
	return Statistics{
		c.ballots.Load(), c.reproposals.Load(), c.checkpoints.Load(), c.installs.Load(), c.recoveries.Load(),
		len(s.listRecovering()),
	}
}

// CountClientRequests returns the number of probes and updates that the Server has received for clients.
func (s *Server) CountClientRequests() uint64 { return s.counters.clientRequests.Load() }

func (s *Server) recordAccess(access catalog.Access) {
	if access != (catalog.Access{}) {
		s.counters.clientRequests.Add(1)
	}
}

func (s *Server) listReplicas(isSelected func(*replica) bool) (replicas []*replica) {
	for _, d := range s.devices.ListValues() {
		replicas = append(replicas, d.listReplicas(isSelected)...)
	}
	return replicas
}

func (s *Server) findDevice(id ring.DeviceID) (*device, error) {
	if d := s.devices.FindValue(id); d != nil {
		return d, nil
	}
	return nil, s.environment.Maps.Current().RefuseUnservedDevice(s.node, id)
}

// destination is a replica that a validated Route names.
type destination struct {
	*replica
	m         *catalog.Map
	placement ring.Placement
}

// checkRoute verifies that route names a current placement and a local voter of it.
func (s *Server) checkRoute(caller rpc.Peer, route catalog.Route) (destination, error) {
	m := s.environment.LearnFromRoute(caller, route)
	if route.Revision > m.Revision && s.CheckCatalog != nil {
		// After rpc.CodeStaleMap the caller would wait for this node, instead of turning to another.
		if err := s.CheckCatalog(); err != nil {
			return destination{}, rpc.Errorf(rpc.CodeUnreachable, "catalog revision=%d is below %d: %v", m.Revision, route.Revision, err)
		}
	}
	placement, err := m.CheckRoute(route)
	if err != nil {
		return destination{}, err
	}
	d, err := s.findDevice(route.Device)
	if err != nil {
		return destination{}, err
	}
	if !slices.Contains(placement.Voters(), route.Device) {
		return destination{}, rpc.Errorf(rpc.CodeInvalid, "device=%d is not a voter of partition=%v", route.Device, route.Partition)
	}
	if err := m.CheckIncarnation(route, d.Incarnation); err != nil {
		return destination{}, err
	}
	r := d.getReplica(route.Partition)
	if err := r.checkBlockedCount(); err != nil {
		return destination{}, err
	}
	s.suspendForRestore(m, placement, r)
	s.suspendForRebuild(m, placement, r)
	return destination{replica: r, m: m, placement: placement}, nil
}

func (d destination) isPrimary() bool { return slices.Contains(d.placement.Primaries(), d.device.ID) }

// checkPrimaryRoute is checkRoute for a request that only a primary serves.
func (s *Server) checkPrimaryRoute(caller rpc.Peer, route catalog.Route) (destination, error) {
	d, err := s.checkRoute(caller, route)
	if err == nil && !d.isPrimary() {
		err = rpc.Errorf(rpc.CodeInvalid, "device=%d is not a primary of partition=%v", route.Device, route.Partition)
	}
	return d, err
}

// FindLocalCoordinator implements LocalCoordinators.
func (s *Server) FindLocalCoordinator(caller rpc.Peer, route catalog.Route) (Coordinator, error) {
	c, err := s.findCoordinator(caller, route)
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (s *Server) findCoordinator(caller rpc.Peer, route catalog.Route) (*coordinator, error) {
	d, err := s.checkRoute(caller, route)
	if err != nil {
		return nil, err
	}
	if c := d.findCoordinator(d.placement); c != nil {
		return c, nil
	}
	return nil, rpc.Errorf(rpc.CodeNotLeader, "device=%d does not coordinate partition=%v", route.Device, route.Partition)
}

// findCoordinator returns nil unless the replica coordinates placement.
func (r *replica) findCoordinator(placement ring.Placement) *coordinator {
	if c := r.coordinator.Load(); c != nil && c.ballot.Epoch == placement.Epoch && !c.isClosed.Load() {
		return c
	}
	return nil
}

// LoadDisk loads the replicas of a device that starts while s runs. serve makes s answer for them, and begins their
// recovery. The Map must contain the incarnation of disk, and s must not serve an earlier one.
func (s *Server) LoadDisk(disk Disk) (serve func(), err error) {
	d, err := openDevice(s.environment.Runtime, disk, s.environment.Maps.Current())
	if err != nil {
		return nil, err
	}
	d.isAdded = true
	// runMonitor may have passed the event of this start already.
	for _, r := range d.replicas {
		r.awaitedVersion = r.highest
	}
	return func() {
		s.stoppedDevices.RemoveValue(d.ID)
		s.devices.SetValue(d.ID, d)
		s.resumeRecovery()
	}, nil
}

// RemoveDisk refuses further requests to a device, and finishes the proposals that it coordinates. The caller then closes
// its Store. A task that is still running holds the replicas of this incarnation, and so reaches only that Store.
func (s *Server) RemoveDisk(id ring.DeviceID) {
	if d := s.devices.RemoveValue(id); d != nil {
		d.isRemoved.Store(true)
		s.stoppedDevices.SetValue(id, d.copyPromises())
		s.retireCoordinators(d.listReplicas(holdsBallot))
	}
}

// CountInitialRecoveries is Statistics.RecoveringCount without the devices of LoadDisk.
func (s *Server) CountInitialRecoveries() (count int) {
	for _, r := range s.listRecovering() {
		if !r.device.isAdded {
			count++
		}
	}
	return count
}

// resumeRecovery follows a change that has made a replica recover.
func (s *Server) resumeRecovery() {
	if wasRecovered := s.isRecovered.Swap(false); wasRecovered {
		s.environment.Runtime.Go(s.runRecovery)
	}
}

// recordRecoveredDevices tells the evidence of each device without a recovering replica that its whole disk is current.
func (s *Server) recordRecoveredDevices() {
	for _, d := range s.devices.ListValues() {
		if !d.Continuity.IsCurrent() && len(d.listReplicas(isRecovering)) == 0 {
			d.Continuity.RecordRecovery(d.Incarnation)
		}
	}
}
