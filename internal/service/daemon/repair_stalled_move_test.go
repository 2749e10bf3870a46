package daemon

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/repair"
)

// startStalledMove starts to replace the second primary with spareDevice, whose node fails at once.
func (c *testCluster) startStalledMove() {
	c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.partition, 1, spareDevice))
	c.stopNode(spareDevice)
	c.World.RunFor(10 * time.Minute)
}

// waitForMargin also requires that the move is unfinished.
func (c *testCluster) waitForMargin(expected int) {
	c.t.Helper()
	c.waitUntil("margin", func() bool {
		objects, err := c.inspectObjects()
		return err == nil && len(objects) == len(c.contents) &&
			!slices.ContainsFunc(objects, func(inspected repair.Object) bool { return inspected.Blobs[0].ComputeMargin() < expected })
	})
	if c.isMoveReported() {
		c.t.Fatal("the move has not stalled")
	}
}

func TestEmptyDiskIsRefilledDuringStalledMove(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		c.putObjects(4)
		c.waitForCheckpoint()
		c.startStalledMove()
		// The verification of the move would also add the copies.
		c.dropRequests("redundancy.finish_moves")
		c.RestartWithLoss(c.getNodeID(2), nil)
		c.waitForMargin(c.policy.FaultTolerance())
	})
}

func TestOutageIsRepairedDuringStalledMove(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		c.putObjects(4)
		c.waitForCheckpoint()
		c.startStalledMove()
		c.stopNode(c.getNodeID(2))
		c.World.RunFor(c.Map().Settings.RepairAfter)
		c.waitForMargin(c.policy.FaultTolerance())
	})
}

func TestStalledMoveFillsItsReachableDevices(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		c.putObjects(4)
		c.waitForCheckpoint()
		c.startStalledMove()
		c.requireHealth(repair.Misplaced)
	})
}

func TestWritesDuringStalledMoveAreRepaired(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		c.dropRequests("redundancy.finish_moves")
		c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.partition, 1, spareDevice))
		c.World.RunFor(time.Minute)
		c.putObjects(4)
		c.World.RunFor(time.Minute)
		c.stopNode(spareDevice)
		c.waitForMargin(c.policy.FaultTolerance())
	})
}
