package register_test

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
)

func TestJointPartitionFeedsDroppedChanges(t *testing.T) {
	const keyCount = 10
	c := newFedCluster(t, 0)
	target := slices.Clone(catalogtest.GetPlacement(c.Map(), 0).Current)
	slices.Reverse(target)
	c.Publisher.Publish(catalogtest.StartMove(c.Map(), 0, target))
	c.World.RunFor(time.Second)
	c.writeKeys(0, keyCount)
	c.World.RunFor(time.Second)
	c.capacity = keyCount
	c.World.RunFor(time.Minute)
	if len(c.index) != keyCount {
		t.Errorf("the index has key_count=%d, expected %d", len(c.index), keyCount)
	}
}
