package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) overwriteValue(value uint64) {
	c.t.Helper()
	c.requireNoError(c.runTask(c.gateway, func() error { return c.receiveRequest().commitChange(c.gateway, value, true) }))
}

// startDeferredWrite lets value 2 overtake value 1. requireResult fails unless the latter has ended with expected.
func (c *scriptedCluster) startDeferredWrite() (requireResult func(expected rpc.Code)) {
	delayed, gateway, results := c.receiveRequest(), c.NewClient(rpc.RoleGateway), make(chan error, 1)
	c.World.RunFor(time.Second)
	c.overwriteValue(2)
	gateway.Process.Go(func() { results <- delayed.commitChange(gateway, 1, true) })
	return func(expected rpc.Code) {
		c.t.Helper()
		if len(results) == 0 {
			c.t.Fatal("the deferred write has no result")
		}
		register.RequireCode(c.t, <-results, expected)
	}
}

func (c *scriptedCluster) startBallot(coordinator ring.NodeID) {
	c.t.Helper()
	node := c.Node(coordinator)
	c.requireNoError(c.runTask(&node.Client, func() error { return node.Server.TakeOver(node.Disk.ID, hotPartition) }))
}

// Only the coordinator of the current ballot receives the overwrite that a deferred write waits for.
func TestDeferredWriteFollowsChangeOfBallot(t *testing.T) {
	t.Parallel()
	for _, successor := range []ring.NodeID{1, 2} {
		t.Run(fmt.Sprint("successor=", successor), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			requireResult := c.startDeferredWrite()
			// The gateway's next lookup of the coordinator is then 3 s away.
			c.World.RunFor(3 * time.Second)
			c.startBallot(successor)
			c.World.RunFor(time.Second)
			c.overwriteValue(3)
			c.World.RunFor(time.Second)
			requireResult(0)
			c.requireValue(firstKey, 3)
		})
	}
}

// Each ballot defers the write again. At its deadline, the gateway would report an unknown outcome.
func TestDeferredWriteIsRefusedBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	requireResult := c.startDeferredWrite()
	for range 3 {
		c.World.RunFor(5 * time.Second)
		c.startBallot(1)
	}
	c.World.RunFor(10 * time.Second)
	requireResult(rpc.CodeOverloaded)
	c.requireValue(firstKey, 2)
}
