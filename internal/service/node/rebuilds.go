package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

const (
	rebuildReportInterval   = time.Second
	maxReportedRebuildCount = 1024
)

// listOrderedPlacements returns the placements with an open rebuild order of which node serves a primary.
func listOrderedPlacements(m *catalog.Map, node ring.NodeID) (placements []ring.Placement) {
	for _, order := range m.RebuildOrders {
		placement, found := m.FindPlacement(order.Partition)
		if found && !order.IsFinished && order.Epoch == placement.Epoch &&
			slices.ContainsFunc(placement.Primaries(), func(device ring.DeviceID) bool { return m.FindDevice(device).Node == node }) {
			placements = append(placements, placement)
		}
	}
	return placements
}

// reportFinishedRebuilds closes each rebuild order once its partition has an active quorum, so that the
// order cannot permit a second loss.
func reportFinishedRebuilds(ctx context.Context, connection *member.Connection) {
	node := ring.NodeID(connection.Credentials.Peer().ID)
	for sched.SleepContext(ctx, rebuildReportInterval) {
		m, err := connection.Follower.WaitUntil(ctx, func(m *catalog.Map) bool { return len(listOrderedPlacements(m, node)) > 0 })
		if err != nil {
			return
		}
		var finished []controlapi.PartitionEpoch
		for _, placement := range listOrderedPlacements(m, node) {
			if len(finished) < maxReportedRebuildCount && register.InspectQuorum(connection.Environment, m, placement).HasActiveQuorum {
				finished = append(finished, controlapi.PartitionEpoch{Partition: placement.Partition, Epoch: placement.Epoch})
			}
		}
		if len(finished) == 0 {
			continue
		}
		if err := connection.Client.Report(controlapi.Report{FinishedRebuilds: finished}); err != nil {
			slog.Warn("could not report finished rebuilds", "partition_count", len(finished), "error", err)
		}
	}
}
