package admin

import (
	"context"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

const quorumInspectionConcurrency = 64

// ListLostQuorums returns the partitions whose voters answer, but too few of them with their data. They
// stay unavailable until more voters return or an administrator orders a rebuild.
func (c *Client) ListLostQuorums(ctx context.Context, status *controlapi.Status) ([]Partition, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return FindLostQuorums(connection.Environment, status), nil
}

// FindLostQuorums is ListLostQuorums for an environment whose Map is at least as new as status.
func FindLostQuorums(environment catalog.Environment, status *controlapi.Status) []Partition {
	if status.Statistics.RecoveringPartitionCount == 0 {
		return nil
	}
	m, isRecovering := environment.Maps.Current(), map[ring.NodeID]bool{}
	for _, node := range status.Nodes {
		isRecovering[node.ID] = node.Statistics.RecoveringPartitionCount > 0 || !node.HasHeartbeat
	}
	isCertainlyIntact := func(id ring.DeviceID) bool {
		device := m.FindDevice(id)
		return !m.IsDeviceDown(id) && (device.LostIncarnation == 0 || !isRecovering[device.Node])
	}
	var candidates []ring.Placement
	for placement := range m.AllPlacements() {
		// The only primary that took part in a rebuild may have lost its data before the others returned.
		wasRebuilt := m.FindLatestRebuildOrder(placement.Partition) != nil
		if (wasRebuilt || !placement.HasQuorum(isCertainlyIntact)) && m.HasQuorum(placement) {
			candidates = append(candidates, placement)
		}
	}
	partitions := make([]Partition, len(candidates))
	sched.ForEach(environment.Runtime, len(candidates), quorumInspectionConcurrency, func(index int) {
		partitions[index] = inspectPartition(environment, m, candidates[index])
	})
	return slices.DeleteFunc(partitions, func(p Partition) bool { return !p.HasQuorum || p.PossibleLoss == register.LossNone })
}

func (r *Report) addLostQuorums(partitions []Partition) {
	var names []string
	for _, partition := range partitions {
		names = append(names, partition.Name)
	}
	r.addNames(HealthCritical, "quorum_lost", "partitions that answer 503 because too many voters have lost their data", names,
		"bring back any missing node or original disk; only if there is none, run `ringstore partition rebuild --all --dry-run`")
	r.sortFindings()
}
