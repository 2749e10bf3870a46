package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestRestartRepeatsNoRecentCleanup(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.changeSettings("trash-retention=10m")
	c.putObjects(4)
	c.startDaemons()
	c.World.RunFor(11 * time.Minute)
	responsible := c.getNodeID(0)
	c.restartNode(responsible)
	counts := c.countRequestsFrom(responsible)
	c.World.RunFor(2 * time.Minute)
	requireEqual(c, "scans after the restart", counts["register.scan"], 0)
	c.World.RunFor(8 * time.Minute)
	requireEqual(c, "has scans after one interval", counts["register.scan"] > 0, true)
}

// A pass over the partition would ask for the records of all blobs, and a missed retirement only for its own.
func TestReturnedDeviceInspectsOnlyTheRetiredBlobs(t *testing.T) {
	t.Parallel()
	const objectCount = 600
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(objectCount)
	c.startDaemons()
	c.World.RunFor(time.Minute)
	paused := c.getNodeID(1)
	c.pauseNode(paused)
	c.deleteObject(makeName(0))
	c.World.RunFor(30 * time.Second)
	counts := c.countRequestsFrom(paused)
	c.resumeNode(paused)
	c.waitUntil("the retired blob is in the trash", func() bool { return c.readInventory().liveCount == 3*(objectCount-1) })
	c.World.RunFor(time.Minute)
	if readCount := counts["register.probe"] + counts["register.scan"]; readCount > 3 {
		t.Errorf("requests=%v, expected at most one read of a quorum", counts)
	}
}

// countRequestsFrom is countRequests for one node.
func (c *testCluster) countRequestsFrom(id ring.NodeID) map[string]int {
	counts := map[string]int{}
	c.Network.Intercept = func(sender, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if sender == rpc.NodePeer(id) {
			counts[method.Name]++
		}
		return 0, false
	}
	return counts
}
