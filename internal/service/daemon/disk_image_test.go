package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

func TestWriteThatAnImageLacksWaitsForDownHolderOfItsBlob(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.checkWriteThatAnImageLacks(func() {
		if c.Node(c.getNodeID(0)).Server.Statistics().RecoveringCount == 0 {
			t.Error("the image has recovered without the other holders")
		}
	})
}

// checkWriteThatAnImageLacks writes to positions 0, 1 and 3. The first reverts to an image, the second has a corrupt copy,
// and the third is down. duringAbsence runs while neither of those two answers.
func (c *testCluster) checkWriteThatAnImageLacks(duringAbsence func()) {
	restartNodes := func(positions ...int) {
		for _, position := range positions {
			c.Restart(c.getNodeID(position))
			c.SetDown(c.getNodeID(position), false)
		}
		c.World.RunFor(time.Minute)
	}
	c.killDaemons()
	image := c.Node(c.getNodeID(0)).Store.Snapshot()
	c.stopNode(c.getNodeID(2))
	c.stopNode(c.getNodeID(4))
	c.putObjects(1)
	c.corruptCopy(testutil.MustSucceed(c.inspectObjects())[0], c.getNodeID(1), 1)
	c.Node(c.getNodeID(1)).Process.Pause()
	c.SetDown(c.getNodeID(1), true)
	c.stopNode(c.getNodeID(3))
	c.RestartUnclean(c.getNodeID(0), image)
	restartNodes(2, 4)
	duringAbsence()

	c.Node(c.getNodeID(1)).Process.Resume()
	c.SetDown(c.getNodeID(1), false)
	c.restartDaemons()
	c.World.RunFor(2 * time.Minute)
	restartNodes(3)
	c.waitForCheckpoint()
	c.checkContents()
}
