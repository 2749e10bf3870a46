package scheduler

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// maxMargin is the margin of a cold partition whose devices are all up.
const maxMargin = ring.ParityFragmentCount

// Each start of a move costs its partition an election. One epoch therefore starts the moves of only a
// fraction of a ring's healthy partitions (journal/repair/repair-pacing.md).
const (
	healthyStartDivisor  = 32
	minHealthyStartCount = 48
)

// batch collects the changes of one epoch.
type batch struct {
	Input
	changes [ring.PolicyCount][]ring.Change
	// jointCount and incomingCounts, which is indexed by device, include the changes so far.
	jointCount     int64
	incomingCounts []int64
}

func (b *batch) addChange(partition ring.PartitionID, current, next ring.List) {
	b.changes[partition.Policy()] = append(b.changes[partition.Policy()], ring.Change{Index: partition.Index(), Current: current, Next: next})
}

// settleJointMoves commits the finished moves and aborts those that are held or obsolete.
func (b *batch) settleJointMoves() (hasAborted bool) {
	for _, policyRing := range b.Map.Rings {
		for placement := range policyRing.JointPlacements() {
			switch isFinished := b.FinishedMoves[placement.Partition] == placement.Epoch; {
			case b.Map.FindRebuildOrder(placement) != nil:
				// Another epoch would end the order, perhaps in the middle of its rebuild.
				b.countMove(placement, placement.Next)
			case b.Map.IsRestoredMove(placement):
				b.renewRestoredMove(placement)
			case b.Holds.Contains(placement.Partition) || !isFinished && b.isObsolete(placement) || b.isBlockedByNextList(placement):
				b.addChange(placement.Partition, placement.Current, nil)
				hasAborted = true
			case isFinished:
				b.addChange(placement.Partition, placement.Next, nil)
			case !b.needsRebuildOrder(placement):
				b.countMove(placement, placement.Next)
			}
		}
	}
	return hasAborted
}

// isObsolete reports whether the move adds a device that should hold nothing, or waits for one that
// is not expected back.
func (b *batch) isObsolete(placement ring.Placement) bool {
	return slices.ContainsFunc(placement.Next, func(device ring.DeviceID) bool {
		isAssignable := b.Map.IsAssignable(placement.Partition.Policy(), b.Map.Devices[device])
		return !isAssignable && (!isUp(b.Map, device) || !slices.Contains(placement.Current, device))
	})
}

// needsRebuildOrder reports whether some voters know a discarded placement, and the running others are no quorum.
// A move of placement then does no work.
func (b *batch) needsRebuildOrder(placement ring.Placement) bool {
	isDiscarded := func(device ring.DeviceID) bool { return b.isDiscarded(device, placement.Partition) }
	return len(b.DiscardedPartitions) > 0 && slices.ContainsFunc(placement.Voters(), isDiscarded) &&
		!placement.HasQuorum(func(device ring.DeviceID) bool { return isUp(b.Map, device) && !isDiscarded(device) })
}

// awaitsReports reports whether placement predates a restore, and no quorum has shown that it knows no discarded placement. Releases
// before cluster version 3 recorded no skipped epochs, so their discarded ballots are recognizable only under the restored epoch.
func (b *batch) awaitsReports(placement ring.Placement) bool {
	return placement.Epoch < b.Map.GetRestoreEpoch() && !placement.HasQuorum(func(device ring.DeviceID) bool {
		_, isUnreported := slices.BinarySearch(b.UnreportedDevices, device)
		return !isUnreported && !b.isDiscarded(device, placement.Partition)
	})
}

func (b *batch) isDiscarded(device ring.DeviceID, partition ring.PartitionID) bool {
	_, found := slices.BinarySearch(b.DiscardedPartitions[device], partition)
	return found
}

func isUp(m *catalog.Map, device ring.DeviceID) bool {
	return !m.IsDeviceDown(device) && m.Devices[device].Incarnation > 0
}

func (b *batch) countMove(placement ring.Placement, target ring.List) {
	b.jointCount++
	for position, device := range target[:placement.Partition.Policy().CopyCount()] {
		if device != placement.Current[position] {
			b.incomingCounts[device]++
		}
	}
}

// getMargin returns the number of further devices that placement can lose before it loses its blobs
// or its quorum.
func getMargin(placement ring.Placement, isDeviceUp []bool) int {
	policy := placement.Partition.Policy()
	var downCopyCount, downVoterCount int
	for position, device := range placement.Current {
		if !isDeviceUp[device] && position < policy.CopyCount() {
			downCopyCount++
		}
		if !isDeviceUp[device] && position < policy.VoterCount() {
			downVoterCount++
		}
	}
	return max(0, policy.FaultTolerance()-max(downCopyCount, downVoterCount))
}

// canStart reports whether a move can finish with the devices that are up, within their limits.
func (b *batch) canStart(placement ring.Placement, target ring.List, isDeviceUp []bool) bool {
	policy := placement.Partition.Policy()
	if placement.IsJoint() || b.Holds.Contains(placement.Partition) || b.needsRebuildOrder(placement) || b.awaitsReports(placement) ||
		b.Map.IsEpochSkipped(placement.Epoch) || b.addsEmptiedDevice(placement, target) {
		return false
	}
	for position, device := range target {
		holdsCopy := position < policy.CopyCount()
		if holdsCopy && device != placement.Current[position] && b.incomingCounts[device] >= b.Map.Settings.DeviceMoveLimit {
			return false
		}
		if !isDeviceUp[device] && (holdsCopy || !slices.Contains(placement.Current, device)) {
			return false
		}
	}
	return placement.Current.HasQuorum(policy, func(device ring.DeviceID) bool {
		return isDeviceUp[device]
	}) && b.Map.FindRebuildOrder(placement) == nil
}

// startMoves starts pending moves, lowest margin first, until a limit is reached.
func (b *batch) startMoves(pendingMoves *[ring.PolicyCount][]ring.Move) {
	if b.jointCount >= b.Map.Settings.MoveLimit {
		return
	}
	isDeviceUp, isDeviceLive := make([]bool, len(b.Map.Devices)), make([]bool, len(b.Map.Devices))
	for device := range b.Map.AllDevices() {
		isDeviceUp[device.ID] = isUp(b.Map, device.ID)
		isDeviceLive[device.ID] = isDeviceUp[device.ID] && (device.IsAssignable() || !slices.Contains(b.LateNodes, device.Node))
	}
	var candidates [maxMargin + 1][ring.PolicyCount][]*ring.Move
	for policy, moves := range pendingMoves {
		for index, move := range moves {
			if placement := b.Map.Rings[policy].Placement(move.Index); b.canStart(placement, move.Target, isDeviceUp) {
				margin := getMargin(placement, isDeviceLive)
				candidates[margin][policy] = append(candidates[margin][policy], &moves[index])
			}
		}
	}
	for margin, movesByPolicy := range candidates {
		for policy, moves := range movesByPolicy {
			limit := b.Map.Settings.MoveLimit
			if len(moves) > 0 && margin == ring.Policy(policy).FaultTolerance() {
				limit = min(limit, b.jointCount+int64(max(b.Map.Rings[policy].PartitionCount()/healthyStartDivisor, minHealthyStartCount)))
			}
			for _, move := range moves {
				if b.jointCount >= limit {
					break
				}
				if placement := b.Map.Rings[policy].Placement(move.Index); b.canStart(placement, move.Target, isDeviceUp) {
					b.addChange(placement.Partition, placement.Current, move.Target)
					b.countMove(placement, move.Target)
				}
			}
		}
	}
}
