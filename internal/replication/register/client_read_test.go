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
	t.Parallel()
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
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.dropRequests("register.accept", 2)
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 2, 4)
	c.writeValue(firstKey, 2)
	c.readAtNode(4, 2)
	c.Kill(1)
	c.readAtNode(4, 2)
}

// The values differ in whether the store of the simulation has them cached, which must not affect a read.
const omittedValueCount = 12

func TestReadOfCheckpointedRecordTakesOneRound(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	for value := uint64(1); value <= omittedValueCount; value++ {
		c.writeValue(firstKey, value)
		c.requireNoError(c.takeCheckpoint())
		c.writeValue(secondKey, value)
		for id := ring.NodeID(1); id <= 5; id++ {
			if calls := c.readAtNode(id, value); len(calls) != 2 {
				t.Errorf("node=%d value=%d: remote_calls=%v, expected 2", id, value, calls)
			}
		}
	}
}

func TestReadOfCheckpointedRecordSurvivesAnySilentVoter(t *testing.T) {
	t.Parallel()
	for silent := ring.NodeID(1); silent <= 5; silent++ {
		c := newScriptedCluster(t, swapMachine{})
		for value := uint64(1); value <= omittedValueCount; value++ {
			c.Network.Intercept = nil
			c.writeValue(firstKey, value)
			c.requireNoError(c.takeCheckpoint())
			c.dropRequests("register.probe", silent)
			c.requireValue(firstKey, value)
		}
	}
}

// A restarted node counts from 0, so a sequence number of its previous process lies in the future of its new ballots.
func TestSlowReadDoesNotRestoreSequenceOfPreviousProcess(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	for value := range uint64(20) {
		c.writeValue(firstKey, value+1)
	}
	c.requireNoError(c.takeCheckpoint())
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from.Role == rpc.RoleGateway && method.Name == "register.probe" && to.ID != 1 {
			return 3 * time.Second, false
		}
		return 0, false
	}
	hasRead := false
	c.gateway.Process.Go(func() {
		_, err := c.gateway.Records.Read(firstKey, register.ReadOptions{})
		hasRead = err == nil
	})
	c.World.RunFor(10 * time.Millisecond)
	c.Restart(1)
	c.requireActive()
	c.writeValue(secondKey, 1)
	if hasRead || !c.World.RunUntil(time.Minute, func() bool { return hasRead }) {
		t.Fatal("the read must end after the write to the restarted node")
	}
	write := c.beginWrite(secondKey)
	c.requireNoError(c.commitWrite(write, 2, nil))
	var written register.ReadResult
	c.requireNoError(c.runTask(c.daemon, func() (err error) {
		written, err = c.daemon.Records.Read(secondKey, register.ReadOptions{})
		return err
	}))
	if start := write.Origin.UploadStartVersion; !start.Less(written.Record.Version) {
		t.Errorf("upload_start_version=%v, expected less than the version=%v of its write", start, written.Record.Version)
	}
}
