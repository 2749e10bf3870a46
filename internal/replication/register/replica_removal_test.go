package register_test

import (
	"testing"
	"time"

	"ringstore/internal/replication/register"
)

func TestSurplusRemovalFindsRecordsBelowItsCursor(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 3)
	c.Restart(3)
	c.requireActive()
	raiseHandoffFloor := func() {
		c.requireNoError(c.takeCheckpoint())
		c.World.RunFor(2 * time.Minute)
	}
	node, removedCount := c.Node(4), 0
	removeBatches := func(batchCount int) {
		for range batchCount {
			c.requireNoError(c.runTask(&node.Client, func() error {
				plan, err := node.Server.PlanRecordRemoval(4, hotPartition)
				if plan == nil {
					return err
				}
				count, err := node.Server.ExecuteRecordRemoval(plan, func() error { return nil })
				removedCount += count
				return err
			}))
		}
	}
	raiseHandoffFloor()
	removeBatches(outageKeyCount / register.MaxBatchSize)
	c.dropRequests("register.accept", 3, 5)
	c.writeValue(makeOutageKey(0), 2)
	c.dropRequests("")
	raiseHandoffFloor()
	removeBatches(2)
	if removedCount != outageKeyCount+1 {
		t.Errorf("removed_count=%d, expected %d", removedCount, outageKeyCount+1)
	}
}
