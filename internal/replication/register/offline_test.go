package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// The read finds the last write on a minority, and the client knows only the coordinator whose disk has failed.
func TestReadOutlastsFailedDiskOfCoordinator(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	write := c.beginWrite(firstKey)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.accept" && to.ID == 3
	}
	c.requireNoError(c.commitWrite(write, 2, nil))
	c.Network.Intercept = nil
	c.Node(1).Store.SetOffline(true)
	c.requireValue(firstKey, 2)
}

// Without a leader, all processes ignore the offline marks of devices 1 and 5. So each write starts a pre-vote on an active primary.
func TestRetriedWritesDoNotStarveRecoveryBesideOfflineDevices(t *testing.T) {
	t.Parallel()
	const writerCount, recoveryTimeout = 256, 3 * time.Second
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	for _, id := range []ring.NodeID{1, 5} {
		c.Node(id).Store.SetOffline(true)
		c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), c.Node(id).Disk.ID, func(device *catalog.Device) { device.IsOffline = true }))
	}
	// The writes begin before the first request for a recovery arrives.
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.recover" {
			return 200 * time.Millisecond, false
		}
		return 0, false
	}
	c.Restart(4)
	c.gateway.Source.IsDisconnected = true
	for _, node := range c.Nodes {
		node.Source.IsDisconnected = true
	}
	for range writerCount {
		c.gateway.Process.Go(func() {
			for {
				if _, err := executeOperation(c.gateway, secondKey, operation{isWrite: true, value: 2}); err == nil {
					return
				}
				c.gateway.Process.Sleep(10 * time.Millisecond)
			}
		})
	}
	if !c.WaitUntilActive(recoveryTimeout) {
		t.Fatalf("device=4 is still recovering after timeout=%v", recoveryTimeout)
	}
	c.requireValue(firstKey, 1)
}
