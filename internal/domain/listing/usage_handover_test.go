package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// checkUsageWithin reads the usage without a preceding page, which would wait for the handover.
func (c *objectCluster) checkUsageWithin(timeout time.Duration) {
	c.t.Helper()
	runTask(c.t, c.daemon.Process, func() error {
		start := c.World.Now()
		usage, err := c.client.GetUsage(testBucket)
		if elapsed := c.World.Now().Sub(start); err == nil && (elapsed > timeout || usage.ObjectCount != int64(len(c.sizes))) {
			return fmt.Errorf("elapsed=%v object_count=%d, expected at most %v and exactly %d", elapsed, usage.ObjectCount, timeout, len(c.sizes))
		}
		return err
	})
}

func TestUsageDoesNotWaitForUnreachablePrimary(t *testing.T) {
	for name, injectFault := range map[string]func(*objectCluster, ring.NodeID){
		"killed": func(c *objectCluster, id ring.NodeID) { c.Kill(id) },
		"paused": func(c *objectCluster, id ring.NodeID) { c.Node(id).Process.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newObjectCluster(t, 1)
			c.putObject("key")
			c.checkIndex()
			injectFault(c, ring.NodeID(catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0]))
			c.checkUsageWithin(time.Second)
		})
	}
}

func TestUsageWaitsForHandoverOfReachablePrimary(t *testing.T) {
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		if _, isHandover := message.(*handoverRequest); isHandover {
			return time.Second, false
		}
		return dropFeedRequests(from, to, method, message)
	}
	c.resignDevice(catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0])
	c.checkUsageWithin(maxClientDelay)
}
