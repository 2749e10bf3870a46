package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// After the commit of a move, only its next list may know of the latest records. So the leader commits a move only once
// the witnesses hold its announcement, and a catalog that they confirm shows which moves the lost controllers cannot have committed.

// PlanAnnouncement returns what the witnesses must hold before change follows m, or nil if m holds that already.
func PlanAnnouncement(m *catalog.Map, change *EpochChange) *catalog.CommitAnnouncement {
	planned := &catalog.CommitAnnouncement{Epoch: change.Epoch}
	for _, update := range change.RingChanges {
		for _, next := range update.Changes {
			placement, found := m.FindPlacement(ring.MakePartitionID(update.Policy, next.Index))
			if found && !slices.Equal(placement.Current, next.Current) {
				planned.Partitions = append(planned.Partitions, placement.Partition)
			}
		}
	}
	slices.Sort(planned.Partitions)
	// The first announcement shows that no later commit lacks one.
	isCovered := m.Announcement != nil && !slices.ContainsFunc(planned.Partitions, func(partition ring.PartitionID) bool {
		return !m.IsCommitAnnounced(partition)
	})
	if isCovered || len(change.RingChanges) == 0 || !m.ClusterVersion.Permits(rpc.GateCommitAnnouncement) {
		return nil
	}
	return planned
}

// renewUncommittedMoves gives the epoch of snapshot to each move of the confirmed catalog newest whose commit was not announced.
// It then is no restored move. The current list has all chosen records, and its voters refuse requests if they know a discarded abort.
func renewUncommittedMoves(snapshot *catalog.Delta, newest *catalog.Map) (err error) {
	if newest.Announcement == nil {
		return nil
	}
	for index, policyRing := range snapshot.NewRings {
		var changes []ring.Change
		for placement := range policyRing.JointPlacements() {
			if !newest.IsCommitAnnounced(placement.Partition) && !newest.IsRestoredMove(placement) && newest.FindRebuildOrder(placement) == nil {
				changes = append(changes, ring.Change{Index: placement.Partition.Index(), Current: placement.Current, Next: placement.Next})
			}
		}
		if len(changes) == 0 {
			continue
		}
		if snapshot.NewRings[index], err = policyRing.Apply(snapshot.Epoch, changes); err != nil {
			return err
		}
	}
	return nil
}
