package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestWritesDoNotWaitForInstallOfArrivingCoordinator(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		c.putObject("first")
		c.World.RunFor(time.Second)
		runTask(t, c.daemon.Process, func() error { return c.daemon.TakeCheckpoint(c.rootPartition) })
		arriving := ring.DeviceID(len(c.Nodes))
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, method.Name == "register.stage"
		}
		c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.rootPartition, 0, arriving))
		c.World.RunFor(time.Second)

		// One caller that briefly suspects the current primaries elects the arriving one.
		peer := rpc.Peer{Role: rpc.RoleGateway, ID: 2000}
		caller := c.NewPeer(peer, nil)
		for _, primary := range c.getRootPlacement().Current[:ring.Hot.QuorumSize()] {
			c.Network.SetLinkCut(peer, c.Map().DevicePeer(primary), true)
		}
		runTask(t, caller.Process, func() error {
			route, err := caller.Records.FindCoordinator(c.rootPartition, caller.Environment.Runtime.Now().Add(callTimeout))
			if route.Device != arriving {
				t.Errorf("device=%d coordinates, expected %d", route.Device, arriving)
			}
			return err
		})

		startedAt := c.World.Now()
		c.putObject("second")
		c.checkIndex()
		if elapsed := c.World.Now().Sub(startedAt); elapsed > 2*time.Second {
			t.Errorf("a write and a listing took elapsed=%v, expected at most 2s", elapsed)
		}
	})
}
