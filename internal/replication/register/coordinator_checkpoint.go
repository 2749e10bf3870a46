package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// urgentChangeCount bounds the changes that a merge or a recovery of a busy partition compares.
const urgentChangeCount = 256

// maxScansPerPage bounds the work of one ListChanges.
const maxScansPerPage = 256

// sparseChangeCount is the limit of Work.IsSparse.
const sparseChangeCount = 128

func (r *replica) setNeedsCheckpoint(isNeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.needsCheckpoint = isNeeded
}

// findFirstReachable returns 0 if no device of devices is reachable.
func findFirstReachable(environment catalog.Environment, m *catalog.Map, devices ring.List) ring.DeviceID {
	for _, device := range devices {
		if environment.IsReachable(m, device) {
			return device
		}
	}
	return 0
}

func areAllReachable(environment catalog.Environment, m *catalog.Map, devices ring.List) bool {
	return !slices.ContainsFunc(devices, func(device ring.DeviceID) bool { return !environment.IsReachable(m, device) })
}

func (s *Server) handleListWork(rpc.Peer, *rpc.Empty) (*workReply, error) {
	m, reply := s.environment.Maps.Current(), &workReply{}
	reply.Recovering = listPartitions(slices.DeleteFunc(s.listRecovering(), func(r *replica) bool { return r.device.HasLostData }))
	slices.Sort(reply.Recovering)
	for _, r := range s.listReplicas(func(r *replica) bool { return holdsBallot(r) && !r.isBlockedByRead() }) {
		placement, _ := m.FindPlacement(r.partition)
		r.mutex.Lock()
		latest, checkpoint, isRequested := r.highest, r.state.Markers.CompleteThrough, r.needsCheckpoint
		r.mutex.Unlock()
		switch c := r.findCoordinator(placement); {
		case c == nil || !isRequested && !checkpoint.Less(latest):
		case c.getCatchUp().members != nil:
			// ListChanges would wait for the copy of the missed records, and the daemon's other partitions with it.
		case placement.IsJoint():
			// The changes need repair, although no checkpoint is possible before the move ends.
			reply.Work = append(reply.Work, Work{Partition: r.partition, Latest: latest})
		default:
			changeCount := c.changeCount.Load()
			work := Work{
				Partition: r.partition, Latest: latest, CanCheckpoint: areAllReachable(s.environment, m, placement.Primaries()),
				IsUrgent: changeCount >= urgentChangeCount, IsSparse: changeCount < sparseChangeCount,
				Confirmed: c.describeConfirmed(checkpoint),
			}
			// The checkpoint also settles earlier ballots, hands the partition back, and lets tombstones be reclaimed.
			work.CanDefer = work.IsSparse && !isRequested && !work.Confirmed.Through.IsZero() && !c.hasMissedProposal(checkpoint) &&
				r.device.ID == placement.Primaries()[0] && !r.device.Store.Status().IsUnderDiskPressure
			reply.Work = append(reply.Work, work)
		}
	}
	local := s.devices.ListIDs()
	for policy, policyRing := range m.Rings {
		for _, placement := range s.localPlacements[policy].ListPlacements(policyRing, local...) {
			if placement.IsJoint() && slices.Contains(local, findFirstReachable(s.environment, m, placement.Primaries())) {
				reply.Work = append(reply.Work, Work{Partition: placement.Partition, IsJoint: true})
			}
		}
	}
	return reply, nil
}

// settleChanges returns a new version at or below which the local change index is final and durable.
func (c *coordinator) settleChanges() (version.Version, error) {
	err := c.resolveUncertain(c.server.environment.Runtime.Now().Add(maintenanceTimeout))
	through := version.Version{Ballot: c.ballot, Sequence: c.server.sequence.Add(1)}
	if err == nil {
		err = c.waitForRounds()
	}
	if err == nil {
		err = c.replica.drainPending()
	}
	return through, err
}

func (s *Server) handleListChanges(caller rpc.Peer, request *listChangesRequest) (*ChangePage, error) {
	c, err := s.findCoordinator(caller, request.Route)
	if err != nil {
		return nil, err
	}
	through, err := c.settleChanges()
	if err != nil {
		return nil, err
	}
	page, cursor := &ChangePage{HasMore: true}, version.Max(request.After, c.replica.visible.Load().markers.CompleteThrough)
	isListed := map[catalog.Key]bool{}
	for scanCount := 0; page.HasMore && len(page.Keys) < MaxBatchSize/2 && scanCount < maxScansPerPage; scanCount++ {
		// The scan has no upper bound, because a change above through replaces the entry of an earlier change of its key.
		listed, err := c.replica.listChanges(cursor, version.Highest, MaxBatchSize-len(page.Keys))
		if err != nil {
			return nil, err
		}
		page.Through, page.HasMore = through, listed.HasMore
		if listed.HasMore {
			cursor = listed.Changes[len(listed.Changes)-1].Version
			page.Through = version.Min(cursor, through)
		}
		for _, changed := range c.omitConfirmed(listed.Changes, request.Generation) {
			// Index records reference no blobs. Pages of them would not keep up with the writes of a busy shard.
			if changed.Key.Kind() != catalog.KindIndex && !isListed[changed.Key] {
				page.Keys, isListed[changed.Key] = append(page.Keys, changed.Key), true
			}
		}
	}
	return page, c.waitForRounds()
}

func (s *Server) handleCheckpoint(caller rpc.Peer, request *sealRequest) (*rpc.Empty, error) {
	c, err := s.findCoordinator(caller, request.Header.Route)
	if err != nil {
		return nil, err
	}
	if c.placement.IsJoint() || request.Through.Ballot != c.ballot || c.observeVersion().Less(request.Through) {
		return nil, rpc.Errorf(rpc.CodeConflict, "partition=%v cannot take checkpoint=%v under ballot=%v", c.placement.Partition,
			request.Through, c.ballot)
	}
	if !areAllReachable(s.environment, s.environment.Maps.Current(), c.placement.Primaries()) {
		return nil, rpc.Errorf(rpc.CodeConflict, "a primary of partition=%v is unreachable", c.placement.Partition)
	}
	return c.runMaintenance(func() error { return c.takeCheckpoint(request.Through, request.Generation) })
}

// takeCheckpoint seals, repairs and commits all primaries.
func (c *coordinator) takeCheckpoint(through version.Version, generation Generation) error {
	s, primaries := c.server, c.placement.Primaries()
	c.changeCount.Store(0)
	if err := c.waitUntilFed(allTargets); err != nil {
		return err
	}
	seals, err := callTargets(c, sealMethod, primaries, callTimeout, func(h header) *sealRequest {
		return &sealRequest{Header: h, Through: through, Generation: generation}
	})
	if err != nil {
		return err
	}
	surveyed, err := makeSurvey(seals)
	surveyed.roundTimeout = callTimeout
	if err == nil {
		err = c.installPrimaries(surveyed, seals)
	}
	if err != nil {
		return err
	}
	// The scan has no upper bound, because a later record hides the earlier one of its key.
	err = c.copyChanges(surveyed, version.Highest, primaries, func(changed heldChange) bool { return len(changed.holders) < len(primaries) })
	if err != nil {
		return err
	}
	makeRequest := func(h header) *checkpointRequest {
		h.Incarnation = seals.Find(h.Route.Device).Reply.Incarnation
		return &checkpointRequest{h, through}
	}
	// Without this round, a primary that crashed before its commit would need an Install of the whole partition.
	_, err = callTargets(c, repairedMethod, primaries, callTimeout, makeRequest)
	if err == nil {
		_, err = callTargets(c, commitMethod, primaries, callTimeout, makeRequest)
	}
	c.replica.setNeedsCheckpoint(err != nil)
	if err != nil {
		return err
	}
	s.counters.checkpoints.Add(1)
	c.forgetConfirmed(through)
	// The first primary now holds every record, so it takes over at little cost.
	if first := seals.Find(primaries[0]); first.Device != c.ballot.Device && !first.Reply.IsFull && !s.writeHedge.IsSlow(first.Device) &&
		!first.Reply.IsSlow && s.environment.Runtime.Now().After(c.handBackAt) {
		c.retire()
	}
	return nil
}
