package daemon

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

func TestRecentWriteWithTenFragmentsPermitsOnlyTwoStops(t *testing.T) {
	t.Parallel()
	c := newTestClusterWithNodes(t, 1, ring.Cold, 14)
	list, hot := c.getPlacement().Current, c.Map().Rings[ring.Hot].Placement(0).Current
	// These three leave the hot partition its quorum.
	positions := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, func(position int) bool {
		return slices.Contains(hot, list[position])
	})[:3]
	c.putObjects(1)
	c.waitUntil("the nodes can stop", func() bool { return c.canStop(positions...) })
	c.killDaemons()
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "blob.put" && slices.Index(list, ring.DeviceID(to.ID)) >= ring.DataFragmentCount+ring.MinParityCount
	}
	c.putObjects(1)
	c.Network.Intercept = nil
	if c.canStop(positions...) {
		t.Fatal("three nodes can stop, which leaves 7 fragments")
	}
	if !c.canStop(positions[:2]...) {
		t.Fatal("two nodes cannot stop")
	}
	c.restartDaemons()
	c.waitUntil("the nodes can stop after the repair", func() bool { return c.canStop(positions...) })
	c.requireHealth(repair.Complete)
}
