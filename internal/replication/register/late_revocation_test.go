package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// checkRevokedWrite runs sendWrite, which must write the value 2 without success and kill failedNodes, for up to two failed voters.
func checkRevokedWrite(t *testing.T, sendWrite func(c *scriptedCluster, failedNodes []ring.NodeID)) {
	for _, failedNodes := range [][]ring.NodeID{{}, {2}, {5}, {4, 5}} {
		t.Run(fmt.Sprint("failed_nodes=", failedNodes), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.writeValue(firstKey, 1)
			sendWrite(c, failedNodes)
			c.requireValue(firstKey, 1)
		})
	}
}

func TestWriteUnderCatalogLeaseOfStoppedClock(t *testing.T) {
	checkRevokedWrite(t, func(c *scriptedCluster, failedNodes []ring.NodeID) {
		c.Node(1).Source.KeepsCatalogLease = true
		c.requireCode(c.commitRevokedWrite(operation{value: 2}, failedNodes...), rpc.CodeForbidden)
	})
}

func TestRestrictingChangeStopsWriteInProgress(t *testing.T) {
	checkRevokedWrite(t, func(c *scriptedCluster, failedNodes []ring.NodeID) {
		write := c.beginWrite(firstKey)
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, method.Name == "register.prepare" || method.Name == "register.accept"
		}
		c.requireCode(c.commitWrite(write, 2, nil), rpc.CodeUnavailable)
		c.publishRestriction()
		if c.RunBarrier(0, 5*time.Second) {
			c.t.Fatal("the change has returned although no primary can win a ballot")
		}
		c.Network.Intercept = nil
		if !c.RunBarrier(0, time.Minute) {
			c.t.Fatal("the repeated change has not returned")
		}
		for _, id := range failedNodes {
			c.Kill(id)
		}
	})
}

// Nodes 1 to 3 hold the same records as in TestRestrictingChangeStopsWriteInProgress, but the write was acknowledged.
func TestAcknowledgedWriteOutlastsRestrictingChangeAndTwoFailures(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 2, 3)
	c.writeValue(firstKey, 2)
	c.Kill(1)
	c.publishRestriction()
	c.World.RunFor(time.Second)
	c.omitNodes(4, 5)
	c.dropRequests("")
	c.Restart(1)
	c.requireActive()
	c.requireValue(firstKey, 2)
}
