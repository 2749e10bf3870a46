package register

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// isEpochDiscarded reports whether promise belongs to a placement that a restore of the controllers has omitted from m,
// and that no rebuild order has followed. In a ring that replaces a lost one, it holds for every promise, including the zero ballot.
func isEpochDiscarded(m *catalog.Map, placement ring.Placement, promise version.Ballot) bool {
	if m.IsEpochSkipped(placement.Epoch) {
		return true
	}
	if order := m.FindLatestRebuildOrder(placement.Partition); order != nil && promise.Epoch < order.Epoch {
		return false
	}
	return placement.Epoch < promise.Epoch && promise.Epoch <= m.Epoch || m.IsEpochSkipped(promise.Epoch)
}

// checkEpochNotDiscarded keeps the voters of an outdated list from serving reads or electing a coordinator, also in a later epoch.
func checkEpochNotDiscarded(d destination) error {
	promise := d.visible.Load().promise
	// The controllers skip such an epoch once a heartbeat has reported it. If d.m is merely old, so is the placement of the request.
	isUnknown := d.m.GetRestoreEpoch() > 0 && promise.Epoch > d.m.Epoch
	if isUnknown || isEpochDiscarded(d.m, d.placement, promise) {
		return rpc.Errorf(rpc.CodeRecovering, "a restore has discarded the epoch of ballot=%v, so partition=%v needs a rebuild order",
			promise, d.partition)
	}
	return nil
}

// isPlacementLost reports whether a voter has promised a ballot of a discarded placement, and the active others are no quorum.
func isPlacementLost(m *catalog.Map, placement ring.Placement, statuses quorum.Votes[*statusReply]) bool {
	others := slices.DeleteFunc(slices.Clone(statuses), func(status quorum.Vote[*statusReply]) bool {
		return isEpochDiscarded(m, placement, status.Reply.Promise)
	})
	return len(others) < len(statuses) && !placement.HasQuorum(makeActiveTest(others))
}

// ListDiscardedPartitions returns, in order, the partitions in which each device has promised a ballot of a discarded placement.
func (s *Server) ListDiscardedPartitions() map[ring.DeviceID][]ring.PartitionID {
	m := s.environment.Maps.Current()
	if s.isRecovered.Load() && len(m.SkippedEpochs) == 0 {
		return nil
	}
	partitions := map[ring.DeviceID][]ring.PartitionID{}
	for _, r := range s.listReplicas(func(r *replica) bool {
		placement, found := m.FindPlacement(r.partition)
		return found && isEpochDiscarded(m, placement, r.visible.Load().promise) && slices.Contains(placement.Voters(), r.device.ID)
	}) {
		partitions[r.device.ID] = append(partitions[r.device.ID], r.partition)
	}
	return partitions
}

// FindUnknownEpoch returns the highest promised epoch if a restore has left the catalog below it, and otherwise 0.
func (s *Server) FindUnknownEpoch() (highest ring.Epoch) {
	m := s.environment.Maps.Current()
	if m.GetRestoreEpoch() == 0 {
		return 0
	}
	for _, r := range s.listReplicas(func(r *replica) bool { return r.visible.Load().promise.Epoch > m.Epoch }) {
		highest = max(highest, r.visible.Load().promise.Epoch)
	}
	return highest
}

// CountRinglessReplicas counts the replicas with a promise whose ring was created after the backup of the restored catalog.
func (s *Server) CountRinglessReplicas() int {
	m := s.environment.Maps.Current()
	if m.GetRestoreEpoch() == 0 || !slices.Contains(m.Rings[:], nil) {
		return 0
	}
	return len(s.listReplicas(func(r *replica) bool { return !m.HasRing(r.partition.Policy()) && !r.visible.Load().promise.IsZero() }))
}

// ListConfirmedMoves returns, in order, the moves from before the restore at restoreEpoch in which each device is an active voter
// and knows no discarded placement. It omits a replica that is locked. A device that has stopped in this process has not voted since,
// so its state in memory still confirms.
func (s *Server) ListConfirmedMoves() (partitions map[ring.DeviceID][]ring.PartitionID, restoreEpoch ring.Epoch) {
	m, devices := s.environment.Maps.Current(), slices.Concat(s.devices.ListValues(), s.stoppedDevices.ListValues())
	partitions = map[ring.DeviceID][]ring.PartitionID{}
	for _, policyRing := range m.Rings {
		for placement := range policyRing.JointPlacements() {
			if !m.IsRestoredMove(placement) {
				continue
			}
			for _, d := range devices {
				if slices.Contains(placement.Voters(), d.ID) && d.getReplica(placement.Partition).confirmsMove(m, placement) {
					partitions[d.ID] = append(partitions[d.ID], placement.Partition)
				}
			}
		}
	}
	return partitions, m.GetRestoreEpoch()
}

// confirmsMove considers a queued promise, and does not wait for the mutex, whose holder may be reading a hung disk.
func (r *replica) confirmsMove(m *catalog.Map, placement ring.Placement) bool {
	isLocked := r.mutex.TryLock()
	if !isLocked {
		return false
	}
	defer r.mutex.Unlock()
	return !r.isRecovering.Load() && !isEpochDiscarded(m, placement, r.state.Promise) &&
		!r.device.mayLackRestoredVotes(m, placement, r.state.ActiveIncarnation)
}

// copyPromises returns a device with only the state that confirmsMove reads, so that the Store of d can be freed. d must be removed.
// A replica that is locked counts as recovering.
func (d *device) copyPromises() *device {
	stopped := &device{
		Disk: Disk{ID: d.ID}, runtime: d.runtime, storedLossIncarnation: d.storedLossIncarnation, replicas: map[ring.PartitionID]*replica{},
		tables: versiontable.NewPool(versiontable.Options{}, 0),
	}
	for _, r := range d.listReplicas(func(*replica) bool { return true }) {
		copied, isLocked := stopped.getReplica(r.partition), r.mutex.TryLock()
		copied.isRecovering.Store(!isLocked || r.isRecovering.Load())
		if isLocked {
			copied.state = replicaState{Promise: r.state.Promise, ActiveIncarnation: r.state.ActiveIncarnation}
			r.mutex.Unlock()
		}
	}
	return stopped
}

// A restore of the controllers can make a device a voter of any partition that it ever held, and can omit or keep any of its losses.
// So only the disk decides: after its latest loss, a replica must have been refilled, or have voted as a new member of a list.

// mayLackRestoredVotes reports whether the disk's latest loss may have erased votes on which placement relies after a restore.
// d is a voter of placement, and activeIncarnation is that of its replica.
func (d *device) mayLackRestoredVotes(m *catalog.Map, placement ring.Placement, activeIncarnation catalog.Incarnation) bool {
	if activeIncarnation >= d.storedLossIncarnation {
		return false
	}
	// Below cluster version 3, a restore shows only as a loss that the catalog lacks.
	if m.GetRestoreEpoch() == 0 && m.FindDevice(d.ID).LostIncarnation >= d.storedLossIncarnation {
		return false
	}
	return m.IsRestoredMove(placement) || slices.Contains(placement.Current[:placement.Partition.Policy().VoterCount()], d.ID)
}

// suspendForRestore makes r recover from a loss if mayLackRestoredVotes holds.
func (s *Server) suspendForRestore(m *catalog.Map, placement ring.Placement, r *replica) {
	if !r.device.mayLackRestoredVotes(m, placement, r.visible.Load().activeIncarnation) {
		return
	}
	r.mutex.Lock()
	isSuspended := r.device.mayLackRestoredVotes(m, placement, r.state.ActiveIncarnation)
	if isSuspended {
		r.hasLostData, r.activeEpoch, r.suspendedRevision = true, 0, max(r.suspendedRevision, m.Revision)
		r.isRecovering.Store(true)
		r.recovery.Store(nil)
	}
	r.mutex.Unlock()
	if isSuspended {
		s.resumeRecovery()
	}
}

// listUnprovenVoters returns the replicas that are voters in m, and have neither been refilled nor promised a ballot
// since the latest loss of their disk.
func (s *Server) listUnprovenVoters(m *catalog.Map) (replicas []*replica) {
	for _, d := range s.devices.ListValues() {
		if d.storedLossIncarnation == 0 {
			continue
		}
		for _, policyRing := range m.Rings {
			for placement := range policyRing.PlacementsWithDevices(d.ID) {
				if slices.Contains(placement.Voters(), d.ID) && d.getReplica(placement.Partition).isUnproven() {
					replicas = append(replicas, d.getReplica(placement.Partition))
				}
			}
		}
	}
	return replicas
}

func (r *replica) isUnproven() bool {
	return r.visible.Load().activeIncarnation < r.device.storedLossIncarnation
}

// proveVoters makes each of replicas either recover, or promise the current ballot as a new member: an election asks only
// a quorum. It returns those that need another attempt.
func (s *Server) proveVoters(m *catalog.Map, replicas []*replica) []*replica {
	runtime := s.environment.Runtime
	replicas = slices.DeleteFunc(replicas, func(r *replica) bool {
		placement, _ := m.FindPlacement(r.partition)
		if r.device.isRemoved.Load() || !slices.Contains(placement.Voters(), r.device.ID) {
			return true
		}
		s.suspendForRestore(m, placement, r)
		return !r.isUnproven()
	})
	sched.ForEach(runtime, len(replicas), backgroundConcurrency, func(index int) {
		r := replicas[index]
		if r.isRecovering.Load() {
			return
		}
		placement, _ := m.FindPlacement(r.partition)
		if observed, err := s.client.observePrimaries(m, placement, observeRequest{}, runtime.Now().Add(relayTimeout)); err == nil {
			// The next attempt repeats a failure.
			_, _ = s.checkReadHeader(rpc.NodePeer(s.node), header{Route: m.MakeRoute(placement, r.device.ID), Ballot: observed.Ballot})
		}
	})
	return replicas
}
