package register_test

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// readAtNode reads firstKey at the gateway of a node, and returns the remote calls of that read.
func (c *scriptedCluster) readAtNode(id ring.NodeID, expected uint64) (methodNames []string) {
	c.t.Helper()
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from == rpc.NodePeer(id) && from != to && (method.Name == "register.probe" || method.Name == "register.resolve") {
			methodNames = append(methodNames, method.Name)
		}
		return 0, false
	}
	var result register.ReadResult
	c.requireNoError(c.runTask(&c.Node(id).Client, func() (err error) {
		result, err = c.Node(id).Records.Read(firstKey, register.ReadOptions{WithBlob: true})
		return err
	}))
	if result.Record == nil || decodeValue(result.Record.State.Value) != expected {
		c.t.Fatalf("node=%d has read record=%+v, expected value=%d", id, result.Record, expected)
	}
	return methodNames
}

func TestReadAtAnyVoterMakesTwoRemoteCalls(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	expected := []string{"register.probe", "register.probe"}
	for _, hasCheckpoint := range []bool{false, true} {
		if hasCheckpoint {
			c.requireNoError(c.takeCheckpoint())
		}
		for id := ring.NodeID(1); id <= 5; id++ {
			if calls := c.readAtNode(id, 1); !slices.Equal(calls, expected) {
				t.Errorf("node=%d has_checkpoint=%t: remote_calls=%v, expected %v", id, hasCheckpoint, calls, expected)
			}
		}
	}
}

func TestReadAtHandoffIgnoresItsOldRecord(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.dropRequests("register.accept", 2)
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 2, 4)
	c.writeValue(firstKey, 2)
	c.readAtNode(4, 2)
	c.Kill(1)
	c.readAtNode(4, 2)
}
