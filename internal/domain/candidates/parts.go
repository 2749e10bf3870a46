package candidates

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// partsPlanner plans the part records of the uploads that the local coordinators have closed. removal.JobCleanup
// finds those that it misses.
type partsPlanner struct {
	*Server
	partition ring.PartitionID
	owners    []blob.Name
	// cursor is within the keys of owners[0].
	cursor catalog.Key
}

func (p *partsPlanner) IsDue(m *catalog.Map) bool {
	return len(p.owners) > 0 || p.closedUploads.isDue(p.makeBatchCutoff(m.Settings.CheckpointInterval))
}

func (p *partsPlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) error {
	for pageCount := 0; pageCount < planPageCount && len(plan.Versions) < removal.VersionBatchSize; pageCount++ {
		for len(p.owners) == 0 {
			batch := p.closedUploads.popBatch(p.Runtime.Now())
			if batch == nil {
				return nil
			}
			slices.SortFunc(batch.names, blob.CompareNames)
			if placement, _ := m.FindPlacement(batch.partition); !placement.IsJoint() {
				p.partition, p.owners = batch.partition, slices.Compact(batch.names)
			}
		}
		owner := p.owners[0].Owner
		entries, next, err := p.Records.Scan(p.partition, cmp.Or(p.cursor, owner.Next()), owner.PrefixEnd(), scanPageLength,
			register.ReadOptions{})
		p.cursor = next
		if err != nil || next == "" {
			p.owners, p.cursor = p.owners[1:], ""
		}
		for index := 0; err == nil && index < len(entries); index++ {
			var removals []object.Removal
			removals, err = p.Objects.PlanRemovals(entries[index].Key, entries[index].Record)
			plan.Versions, plan.Cost = append(plan.Versions, removals...), plan.Cost+scanCost
		}
		if err != nil {
			return err
		}
	}
	return nil
}
