package console

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

// The states of a partition, in rising order of severity. Each digit is an index into the legend in
// assets/partitions.js.
const (
	stateFull byte = '0' + iota
	stateMoving
	stateRepairing
	stateOneDown
	stateSeveralDown
	stateUnavailable
)

// ringMap holds one state digit for each partition of a policy.
type ringMap struct {
	Policy string `json:"policy"`
	States string `json:"states"`
}

func describeRings(m *catalog.Map, reports map[rpc.Peer]*activity.Report, unavailable ...ring.PartitionID) (rings []ringMap) {
	reportedStates := map[ring.PartitionID]byte{}
	for _, partition := range unavailable {
		reportedStates[partition] = stateUnavailable
	}
	for _, report := range reports {
		for _, partition := range report.Repairing {
			reportedStates[partition] = max(reportedStates[partition], stateRepairing)
		}
		for _, partition := range report.Lost {
			reportedStates[partition] = stateUnavailable
		}
	}
	for _, policyRing := range m.Rings {
		if policyRing == nil {
			continue
		}
		states := make([]byte, 0, policyRing.PartitionCount())
		for placement := range policyRing.Placements() {
			states = append(states, max(classifyPlacement(m, placement), reportedStates[placement.Partition]))
		}
		rings = append(rings, ringMap{policyRing.Policy().String(), string(states)})
	}
	return rings
}

// maxListedPartitionCount bounds affectedPartitions.Partitions.
const maxListedPartitionCount = 48

// affectedPartitions describes the partitions of a node whose state is not stateFull.
type affectedPartitions struct {
	Count int `json:"count"`
	// Partitions holds those with the most severe states.
	Partitions []partitionState `json:"partitions"`
}

type partitionState struct {
	Name string `json:"name"`
	// State is the value of a digit of ringMap.States.
	State byte `json:"state"`
}

// listAffectedPartitions includes the partitions that are moving to node. rings is a result of describeRings for m.
func listAffectedPartitions(m *catalog.Map, rings []ringMap, node ring.NodeID) affectedPartitions {
	var devices []ring.DeviceID
	for _, device := range m.ListNodeDevices(node) {
		devices = append(devices, device.ID)
	}
	partitions := []partitionState{}
	for _, policyRing := range m.Rings {
		if policyRing == nil {
			continue
		}
		states := rings[slices.IndexFunc(rings, func(described ringMap) bool { return described.Policy == policyRing.Policy().String() })].States
		for placement := range policyRing.PlacementsWithDevices(devices...) {
			if state := states[placement.Partition.Index()]; state != stateFull {
				partitions = append(partitions, partitionState{placement.Partition.String(), state - stateFull})
			}
		}
	}
	slices.SortStableFunc(partitions, func(a, b partitionState) int { return cmp.Compare(b.State, a.State) })
	return affectedPartitions{len(partitions), partitions[:min(len(partitions), maxListedPartitionCount)]}
}

// partitionDetails is a partition with the verdict of `ringstore partition show`.
type partitionDetails struct {
	admin.Partition
	Quorum string `json:"quorum"`
}

func describePartition(partition admin.Partition) partitionDetails {
	return partitionDetails{partition, partition.DescribeQuorum()}
}

// classifyPlacement counts the copy holders of the current list, which has the data until a move is committed.
func classifyPlacement(m *catalog.Map, placement ring.Placement) byte {
	policy, downCount := placement.Partition.Policy(), 0
	for _, device := range placement.BlobPrimaries() {
		if m.IsDeviceDown(device) {
			downCount++
		}
	}
	switch {
	case downCount > policy.FaultTolerance() || !m.HasQuorum(placement):
		return stateUnavailable
	case downCount > 1:
		return stateSeveralDown
	case downCount == 1:
		return stateOneDown
	case placement.IsJoint(), slices.ContainsFunc(placement.Current, func(id ring.DeviceID) bool { return m.FindDevice(id).IsDraining() }):
		return stateMoving
	}
	return stateFull
}
