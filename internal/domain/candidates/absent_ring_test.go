package candidates

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
)

// A restored catalog may predate the ring of a stored partition.
func TestPlanSkipsPartitionOfAbsentRing(t *testing.T) {
	iterator, plan := &jobs.CopyIterator{Partitions: []ring.PartitionID{ring.MakePartitionID(ring.Cold, 3)}}, new(removal.PendingPlan)
	if err := new(device).planPages(catalog.NewMap(), iterator, nil, plan); err != nil || len(plan.Targets)+len(iterator.Partitions) > 0 {
		t.Errorf("error=%v targets=%v remaining_partitions=%v, expected none", err, plan.Targets, iterator.Partitions)
	}
}
