package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

func TestMoveOffDevicesWithoutReserve(t *testing.T) {
	c := newObjectCluster(t, 1)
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
	testutil.ExpectFailure(t, "the flush of a departing primary waits for space on the old devices", c.flushRootPrimaries() != nil)

	setOutOfSpace(false)
	c.World.RunFor(time.Minute)
	c.finishRootMove(func() {})
	c.checkIndexAfterRollingRestart()
}
