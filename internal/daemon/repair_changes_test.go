package daemon

import (
	"testing"
	"time"

	"ringstore/internal/redundancy"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

func TestChangeIndexHoldsKeysThatAbsentPrimaryMissed(t *testing.T) {
	const objectCount, maxBacklogCount = 600, 300
	c := newTestCluster(t, 1, ring.Hot)
	id := c.getNodeID(2)
	c.Kill(id)
	c.putObjects(objectCount)
	c.World.RunFor(20 * time.Second)
	coordinator := c.getNodeID(0)
	c.killDaemons()
	peer := c.NewPeer(rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(coordinator)}, nil)
	err := c.runTask(peer.Process, func() error {
		stored, _, err := redundancy.Client{Environment: peer.Environment, Node: coordinator}.LoadProgress(ring.Hot)
		if len(stored) > 0 && stored[0].Incomplete.Misplaced > maxBacklogCount {
			t.Errorf("progress=%+v, expected at most %d misplaced objects", stored[0], maxBacklogCount)
		}
		return err
	})
	if peer.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	c.restartDaemons()
	c.World.RunFor(20 * time.Second)
	c.Restart(id)
	c.waitForCheckpoint()
	c.waitForHealth(redundancy.Complete)
}
