package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

// startMoveWithoutSpace returns a function that gives the old devices of the root shard space again.
func (c *objectCluster) startMoveWithoutSpace() (freeSpace func()) {
	c.putUncommitted()
	current := c.getRootPlacement().Current
	setOutOfSpace := func(isOutOfSpace bool) {
		for _, device := range current {
			c.Node(ring.NodeID(device)).Store.SetOutOfSpace(isOutOfSpace)
		}
	}
	c.startRootMove(ring.DeviceID(len(c.Nodes)))
	setOutOfSpace(true)
	c.World.RunFor(time.Minute)
	return func() { setOutOfSpace(false) }
}

func TestMoveOffDevicesWithoutReserve(t *testing.T) {
	t.Parallel()
	for _, isAborted := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_aborted=%t", isAborted), func(t *testing.T) {
			c := newObjectCluster(t, 1)
			freeSpace := c.startMoveWithoutSpace()
			testutil.RequireNoError(t, c.flushRootPrimaries())
			if isAborted {
				c.Publisher.Publish(catalogtest.SetPlacement(c.Map(), c.rootPartition, c.getRootPlacement().Current, nil))
				c.World.RunFor(c.Publisher.MaxDelay)
			} else {
				c.finishRootMove(func() {})
			}
			freeSpace()
			c.checkIndexAfterRollingRestart()
		})
	}
}

func TestRepeatedTransferAddsNoUpdate(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.startMoveWithoutSpace()
	placement, key := c.getRootPlacement(), shardKey{bucket: testBucket, id: rootShard}
	sender, receiver := c.servers[c.Node(ring.NodeID(placement.Current[0]))], c.servers[c.Node(ring.NodeID(placement.Next[0]))]
	var updateCounts [2]int
	for index := range updateCounts {
		testutil.RequireNoError(t, c.flushRootPrimaries())
		sender.findSession(key).feed.transferredEpoch = 0
		updateCounts[index] = len(receiver.findSession(key).feed.unapplied)
	}
	if updateCounts[0] == 0 || updateCounts[1] != updateCounts[0] {
		t.Errorf("update_counts=%v, expected two equal positive counts", updateCounts)
	}
}
