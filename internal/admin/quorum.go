package admin

import (
	"context"
	"slices"

	"ringstore/internal/control"
	"ringstore/internal/register"
	"ringstore/internal/ring"
	"ringstore/internal/sched"
)

const quorumInspectionConcurrency = 64

// ListLostQuorums returns the partitions whose voters answer, but too few of them with their data. They
// stay unavailable until more voters return or an administrator orders a rebuild.
func (c *Client) ListLostQuorums(ctx context.Context, status *control.Status) ([]Partition, error) {
	if status.Statistics.RecoveringPartitionCount == 0 {
		return nil, nil
	}
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	m, isRecovering := connection.Follower.Current(), map[ring.NodeID]bool{}
	for _, node := range status.Nodes {
		isRecovering[node.ID] = node.Statistics.RecoveringPartitionCount > 0 || !node.HasHeartbeat
	}
	isCertainlyIntact := func(id ring.DeviceID) bool {
		device := m.FindDevice(id)
		return !m.IsDeviceDown(id) && (device.LostIncarnation == 0 || !isRecovering[device.Node])
	}
	var candidates []ring.Placement
	for placement := range m.AllPlacements() {
		if !placement.HasQuorum(isCertainlyIntact) && m.HasQuorum(placement) {
			candidates = append(candidates, placement)
		}
	}
	partitions := make([]Partition, len(candidates))
	sched.ForEach(sched.System{}, len(candidates), quorumInspectionConcurrency, func(index int) {
		partitions[index] = inspectPartition(connection.Environment, m, candidates[index])
	})
	return slices.DeleteFunc(partitions, func(p Partition) bool { return !p.HasQuorum || p.PossibleLoss == register.LossNone }), nil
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
