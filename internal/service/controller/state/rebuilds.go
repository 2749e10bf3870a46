package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// orderRebuild gives each partition a new placement epoch with the same lists. The disks that knew the highest ballot
// may all be lost or omitted, so only a new epoch puts later writes above the records of a voter that returns.
func (t *transaction) orderRebuild(request *controlapi.RebuildRequest) error {
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > maxReasonLength {
		return rpc.Errorf(rpc.CodeInvalid, "a rebuild order needs a reason of 1 to %d bytes", maxReasonLength)
	}
	if count := len(request.Partitions); count < 1 || count > controlapi.MaxRebuildPartitionCount {
		return rpc.Errorf(rpc.CodeInvalid, "partition_count=%d is outside [1, %d]", count, controlapi.MaxRebuildPartitionCount)
	}
	requested := slices.SortedFunc(slices.Values(request.Partitions), func(a, b controlapi.PartitionEpoch) int {
		return cmp.Compare(a.Partition, b.Partition)
	})
	delta := t.editCatalog()
	delta.Epoch = t.current.Epoch + 1
	var lastBucket catalog.BucketID
	if t.current.ClusterVersion >= rpc.ClusterVersion3 {
		lastBucket = t.persistent.LastBucket
	}
	var changes [ring.PolicyCount][]ring.Change
	for index, entry := range requested {
		placement, err := t.getPlacement(entry.Partition)
		switch {
		case err != nil:
			return err
		case index > 0 && entry.Partition == requested[index-1].Partition:
			return rpc.Errorf(rpc.CodeInvalid, "partition=%v is listed twice", entry.Partition)
		case placement.Epoch != entry.Epoch:
			return rpc.Errorf(rpc.CodeConflict, "partition=%v has placement_epoch=%d, not %d",
				entry.Partition, placement.Epoch, entry.Epoch)
		}
		isAfterDiscard := t.current.IsEpochSkipped(placement.Epoch) || slices.Contains(request.DiscardedPartitions, entry.Partition)
		if open := t.current.FindRebuildOrder(placement); open != nil {
			isAfterDiscard = isAfterDiscard || open.IsAfterDiscard
			replaced := *open
			replaced.IsFinished = true
			delta.RebuildOrders = append(delta.RebuildOrders, &replaced)
		}
		delta.RebuildOrders = append(delta.RebuildOrders, &catalog.RebuildOrder{
			Revision: delta.Revision, Partition: entry.Partition, Epoch: delta.Epoch,
			OrderedAt: t.persistent.ClusterTime, Reason: request.Reason, LastBucket: lastBucket,
			IsAfterDiscard: isAfterDiscard && t.current.ClusterVersion.Permits(rpc.GateDiscardedRecords),
		})
		policy := entry.Partition.Policy()
		unchanged := ring.Change{Index: entry.Partition.Index(), Current: placement.Current, Next: placement.Next}
		changes[policy] = append(changes[policy], unchanged)
	}
	for policy, policyChanges := range changes {
		if policyChanges != nil {
			delta.RingChanges = append(delta.RingChanges, catalog.RingChanges{Policy: ring.Policy(policy), Changes: policyChanges})
		}
	}
	return nil
}

// cancelOpenOrders returns a finished copy of each open order of m. In a delta, each replaces its original.
func cancelOpenOrders(m *catalog.Map) (orders []*catalog.RebuildOrder) {
	for _, order := range m.RebuildOrders {
		if !order.IsFinished {
			cancelled := *order
			cancelled.IsFinished = true
			orders = append(orders, &cancelled)
		}
	}
	return orders
}

// discardOrderedPlacements gives a skipped epoch to each placement of snapshot whose open order follows an earlier restore. That order
// may be for a discarded placement, whose voters would count as intact once it has ended, although they may lack all records.
func discardOrderedPlacements(snapshot *catalog.Delta, newest *catalog.Map) (err error) {
	if newest.GetRestoreEpoch() == 0 {
		return nil
	}
	for index, policyRing := range snapshot.NewRings {
		var changes []ring.Change
		for placement := range policyRing.Placements() {
			if newest.FindRebuildOrder(placement) != nil {
				changes = append(changes, ring.Change{Index: placement.Partition.Index(), Current: placement.Current, Next: placement.Next})
			}
		}
		if snapshot.NewRings[index], err = policyRing.Apply(snapshot.Epoch-1, changes); err != nil {
			return err
		}
	}
	return nil
}

// PlanOrderCancellations returns the commands that end the open orders from before findUnrecordedRestore, which the lost
// controllers may have finished. They are reports of primaries, so that controllers of earlier releases apply them too.
func (s *State) PlanOrderCancellations() (commands []Command) {
	if len(s.current.RebuildOrders) == 0 {
		return nil
	}
	restoreEpoch, ordersByNode := s.findUnrecordedRestore(), map[ring.NodeID][]controlapi.PartitionEpoch{}
	for _, order := range s.current.RebuildOrders {
		placement, found := s.current.FindPlacement(order.Partition)
		if found && order.Epoch < restoreEpoch && s.current.FindRebuildOrder(placement) == order {
			node := s.current.FindDevice(placement.Current[0]).Node
			ordersByNode[node] = append(ordersByNode[node], controlapi.PartitionEpoch{Partition: order.Partition, Epoch: order.Epoch})
		}
	}
	for _, node := range slices.Sorted(maps.Keys(ordersByNode)) {
		for batch := range slices.Chunk(ordersByNode[node], controlapi.MaxRebuildPartitionCount) {
			commands = append(commands, Command{Node: node, Report: &Report{FinishedRebuilds: batch}})
		}
	}
	return commands
}
