package usage

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
)

func TestMoveOfRootShardMakesBothNodesCount(t *testing.T) {
	world := sim.NewWorld(1)
	defer world.Close()
	before := catalogtest.NewMap(catalogtest.Options{NodeCount: 5, SpareNodeCount: 1, PartitionCount: 8})
	root := testutil.MustSucceed(before.Locate(catalog.MakeIndexKey(catalogtest.HotBucket, 0, "")))
	after := catalogtest.CommitMove(catalogtest.StartReplacement(before, root.Partition, 0, 6), root.Partition)
	for _, device := range after.Devices[1:] {
		c := &objectCounter{node: device.Node}
		c.Runtime = world.NewProcess()
		c.startPass(before)
		c.remaining = nil
		if isDue, expected := c.IsDue(after), device.ID == root.Current[0] || device.ID == 6; isDue != expected {
			t.Errorf("node_id=%d: IsDue() = %t, expected %t", device.Node, isDue, expected)
		}
	}
}

func TestFailureOfAnyNodeRenewsTheCount(t *testing.T) {
	world := sim.NewWorld(1)
	defer world.Close()
	before := catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 8})
	root := testutil.MustSucceed(before.Locate(catalog.MakeIndexKey(catalogtest.HotBucket, 0, "")))
	for failedPosition, countingPosition := range []int{1, 0, 0, 0, 0} {
		c := &objectCounter{node: before.FindDevice(root.Current[countingPosition]).Node}
		c.Runtime = world.NewProcess()
		c.startPass(before)
		c.remaining = nil
		after := catalogtest.SetNodeDown(before, before.FindDevice(root.Current[failedPosition]).Node, true)
		isDue := c.IsDue(after)
		c.startPass(after)
		if !isDue || !slices.Contains(c.remaining, catalogtest.HotBucket) {
			t.Errorf("failed_position=%d: is_due=%t counted_buckets=%v, expected a new count", failedPosition, isDue, c.remaining)
		}
		c.remaining = nil
		if c.IsDue(catalogtest.Apply(after, catalog.Delta{})) {
			t.Errorf("failed_position=%d: a second count is due for the same failure", failedPosition)
		}
	}
}
