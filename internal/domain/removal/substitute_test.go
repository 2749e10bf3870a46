package removal_test

import (
	"testing"
	"time"
)

func TestSubstitutesRemoveGarbageForPausedDaemons(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(4)
		c.startDaemons()
		c.World.RunFor(time.Second)
		for position := range 3 {
			c.daemons[c.getNodeID(position)].Pause()
		}
		c.deleteObjects()
		c.World.RunFor(time.Minute)
		requireEqual(c, "live_count", c.readInventory().liveCount, 0)
	})
}
