// Package scheduler decides which rings to create and which moves to start, commit and abort in the
// next ring epoch. It has no clock, goroutine or I/O. Its plan is derived from the catalog, so a new
// leader continues a rebalance by planning again.
package scheduler

import (
	"errors"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
)

// Input is the immutable state from which the next epoch follows.
type Input struct {
	Map            *catalog.Map
	PartitionCount int
	Holds          state.Holds
	// FinishedMoves holds the placement epoch at which a primary reported each move as finished.
	FinishedMoves map[ring.PartitionID]ring.Epoch
	// LateNodes have missed a heartbeat. The moves off their devices have the priority that they will have once the nodes are down.
	LateNodes []ring.NodeID
	// DiscardedPartitions holds, in order, the partitions in which each device gives no vote before a rebuild order.
	DiscardedPartitions map[ring.DeviceID][]ring.PartitionID
	// ConfirmedMoves holds, in order, the restored moves in which each device is an active voter and knows no discarded placement.
	ConfirmedMoves map[ring.DeviceID][]ring.PartitionID
	// EmptiedMoves holds the controlapi.DeviceHeartbeat.EmptiedMoves of each device.
	EmptiedMoves map[ring.DeviceID][]ring.PartitionID
	// UnreportedDevices holds, in order, the devices whose DiscardedPartitions of the latest restore are unknown or truncated.
	UnreportedDevices []ring.DeviceID
	// HasRinglessReplicas means that a device holds replicas of a ring that a restore has lost.
	HasRinglessReplicas bool
}

// Scheduler caches the plan of one membership. The zero value is ready for use.
type Scheduler struct {
	// members holds nil for a policy whose plan must be computed again.
	members [ring.PolicyCount][]ring.Member
	// lostDevices is the result of listLostDevices for the plan of each policy.
	lostDevices [ring.PolicyCount][]ring.DeviceID
	// pendingMoves holds the moves that have not started, by policy.
	pendingMoves [ring.PolicyCount][]ring.Move
	// counts is the result of the latest UpdatePlan, for countedMap.
	countedMap *catalog.Map
	counts     MoveCounts
}

func listMembers(m *catalog.Map, policy ring.Policy) (members []ring.Member) {
	for device := range m.AllDevices() {
		if m.IsAssignable(policy, device) {
			members = append(members, ring.Member{Device: device.ID, Node: device.Node, Zone: m.Nodes[device.Node].Zone, Weight: device.Weight})
		}
	}
	return members
}

// listLostDevices returns the devices that are down and must leave the ring of policy. Repair writes their copies to handoffs.
func listLostDevices(m *catalog.Map, policy ring.Policy) (devices []ring.DeviceID) {
	for device := range m.AllDevices() {
		if !m.IsAssignable(policy, device) && m.IsDeviceDown(device.ID) {
			devices = append(devices, device.ID)
		}
	}
	return devices
}

// planMoves returns no move while too few nodes are left for the ring.
func planMoves(policyRing *ring.Ring, members []ring.Member, lostDevices []ring.DeviceID) ([]ring.Move, error) {
	if policyRing == nil {
		return nil, nil
	}
	moves, err := ring.Plan(policyRing, members, lostDevices...)
	if errors.Is(err, ring.ErrTooFewNodes) {
		return nil, nil
	}
	return moves, err
}

// buildMissingRings returns the rings that m lacks and has enough nodes for, with placements of epoch.
func buildMissingRings(m *catalog.Map, partitionCount int, epoch ring.Epoch) (rings []*ring.Ring, err error) {
	for policy := range ring.Policy(ring.PolicyCount) {
		if m.HasRing(policy) {
			continue
		}
		switch newRing, err := ring.Build(policy, partitionCount, listMembers(m, policy), epoch); {
		case err == nil:
			rings = append(rings, newRing)
		case !errors.Is(err, ring.ErrTooFewNodes):
			return nil, err
		}
	}
	return rings, nil
}

// selectNewRings returns the rings to create in the next epoch. After a restore, a ring may replace a lost one with unrelated lists.
// It then gets a skipped epoch, so that no partition serves, moves or loses a blob before its rebuild order.
func selectNewRings(input Input) ([]*ring.Ring, error) {
	m := input.Map
	if input.HasRinglessReplicas && m.GetRestoreEpoch() > 0 {
		return buildMissingRings(m, input.PartitionCount, m.GetRestoreEpoch()-1)
	}
	mayHoldReplicas := func(id ring.DeviceID) bool { return m.Devices[id].IsInService() && m.Devices[id].Incarnation > 0 }
	if slices.ContainsFunc(input.UnreportedDevices, mayHoldReplicas) {
		return nil, nil
	}
	return buildMissingRings(m, input.PartitionCount, m.Epoch+1)
}

// MoveCounts holds the numbers of partitions that have yet to move.
type MoveCounts struct {
	// MovingCount partitions are joint, or wait to move and are not held.
	MovingCount int
	HeldCount   int
}

// UpdatePlan brings the plan up to date.
func (s *Scheduler) UpdatePlan(input Input) (counts MoveCounts, err error) {
	for policy, policyRing := range input.Map.Rings {
		if policyRing == nil {
			continue
		}
		members, lostDevices := listMembers(input.Map, policyRing.Policy()), listLostDevices(input.Map, policyRing.Policy())
		if s.members[policy] == nil || !slices.Equal(members, s.members[policy]) || !slices.Equal(lostDevices, s.lostDevices[policy]) {
			s.members[policy] = nil
			if s.pendingMoves[policy], err = planMoves(policyRing, members, lostDevices); err != nil {
				return counts, err
			}
			s.members[policy], s.lostDevices[policy] = members, lostDevices
		}
		counts.MovingCount += policyRing.JointCount()
		s.pendingMoves[policy] = slices.DeleteFunc(s.pendingMoves[policy], func(move ring.Move) bool {
			return slices.Equal(move.Target, policyRing.Placement(move.Index).Target())
		})
		for _, move := range s.pendingMoves[policy] {
			switch placement := policyRing.Placement(move.Index); {
			case placement.IsJoint():
			case input.Holds.Contains(placement.Partition):
				counts.HeldCount++
			default:
				counts.MovingCount++
			}
		}
	}
	s.countedMap, s.counts = input.Map, counts
	return counts, nil
}

// AreAllFinished reports whether the next epoch would commit the last moves of the plan, so that waiting would batch nothing.
func (s *Scheduler) AreAllFinished(input Input) bool {
	jointCount := 0
	for _, policyRing := range input.Map.Rings {
		if policyRing != nil {
			jointCount += policyRing.JointCount()
		}
	}
	// The rebalancer asks many times for each Map, and UpdatePlan takes time for each device and pending move.
	if jointCount == 0 || len(input.FinishedMoves) < jointCount || s.countedMap == input.Map && s.counts.MovingCount > jointCount {
		return false
	}
	counts, err := s.UpdatePlan(input)
	return err == nil && counts.MovingCount == jointCount
}

// SelectChanges returns the next epoch, or nil if nothing can change. It requires UpdatePlan with
// the same input. The caller may fail to commit the result.
func (s *Scheduler) SelectChanges(input Input) (*state.EpochChange, error) {
	newRings, err := selectNewRings(input)
	if err != nil {
		return nil, err
	}
	b := batch{Input: input, incomingCounts: make([]int64, len(input.Map.Devices))}
	if hasAborted := b.settleJointMoves(); hasAborted || len(newRings) > 0 {
		clear(s.members[:])
	}
	b.startMoves(&s.pendingMoves)
	change := &state.EpochChange{Epoch: input.Map.Epoch + 1, NewRings: newRings}
	for policy, changes := range b.changes {
		if len(changes) > 0 {
			change.RingChanges = append(change.RingChanges, catalog.RingChanges{Policy: ring.Policy(policy), Changes: changes})
		}
	}
	if len(change.NewRings)+len(change.RingChanges) == 0 {
		return nil, nil
	}
	return change, nil
}
