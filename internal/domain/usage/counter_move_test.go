package usage

import (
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
