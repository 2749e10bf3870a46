package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// The handoffs answer before a recovery, and the emptied primary after it. None of the three has the record. The primary
// has started before the read, so the Map does not change during the read, and only read rule 4 rejects that quorum.
func TestReadSpansRecoveryOfPrimaryThatStartedEarlier(t *testing.T) {
	t.Parallel()
	readDuringRecovery(t, func(c *scriptedCluster) { c.requireValue(firstKey, 2) })
}

// Read rule 5 repeats only a client's probes, so it cannot replace read rule 4 here.
func TestDaemonReadSpansRecoveryOfPrimaryThatStartedEarlier(t *testing.T) {
	t.Parallel()
	readDuringRecovery(t, func(c *scriptedCluster) {
		var result register.ReadResult
		c.requireNoError(c.runTask(c.daemon, func() (err error) {
			result, err = c.daemon.Records.Read(firstKey, register.ReadOptions{})
			return err
		}))
		if result.Record == nil || decodeValue(result.Record.State.Value) != 2 {
			t.Errorf("record=%+v, expected value=2", result.Record)
		}
	})
}

func readDuringRecovery(t *testing.T, read func(*scriptedCluster)) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.RestartWithLoss(3, nil)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.recover" {
			return time.Second, false
		}
		return 0, method.Name == "register.probe" && to.ID < 3 && c.Node(3).Server.IsRecovering(3, hotPartition)
	}
	c.World.RunFor(2 * c.Publisher.MaxDelay)
	// This write leaves the record on a quorum without the primary, so the recovery does not copy it.
	writer := c.NewClient(rpc.RoleGateway)
	writeErr := rpc.Errorf(rpc.CodeInternal, "the write did not finish during the read")
	writer.Process.Go(func() {
		writer.Process.Sleep(200 * time.Millisecond)
		_, writeErr = executeOperation(writer, firstKey, operation{isWrite: true, value: 2})
	})
	read(c)
	c.requireNoError(writeErr)
}

// startCloneOfThirdPrimary returns the superseded process. Only the nodes that the recovery reaches learn of the clone.
func (c *scriptedCluster) startCloneOfThirdPrimary() *registertest.Node {
	c.Publisher.MaxDelay = 1000 * time.Hour
	superseded := c.StartClone(3, nil)
	superseded.Source.IsFrozen = true
	c.requireActive()
	return superseded
}

func TestReadDoesNotCountSupersededProcess(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	reader := c.NewClient(rpc.RoleGateway)
	superseded := c.startCloneOfThirdPrimary()
	c.writeValue(firstKey, 2)
	// The handoffs and the superseded process lack the write.
	superseded.Attach()
	c.dropRequests("register.probe", 1, 2)
	c.gateway = reader
	c.requireUnavailable(firstKey)
	c.dropRequests("")
	c.requireValue(firstKey, 2)
}

func TestWriteDoesNotCountSupersededProcess(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.startCloneOfThirdPrimary().Attach()
	c.writeValue(firstKey, 2)
	c.Node(3).Attach()
	c.dropRequests("register.probe", 1, 2)
	c.requireValue(firstKey, 2)
}

func TestSupersededProcessGivesNoInventory(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	superseded := c.startCloneOfThirdPrimary()
	inspector := c.NewClient(rpc.RoleDaemon)
	listCopies := func() error {
		placement, deadline := catalogtest.GetPlacement(c.Map(), hotPartition), inspector.Process.Now().Add(time.Second)
		_, err := inspector.Blobs.ListCopies(placement, ring.DeviceID(3), blob.Query{}, nil, deadline)
		return err
	}
	c.requireNoError(c.runTask(inspector, listCopies))
	superseded.Attach()
	c.requireCode(c.runTask(inspector, listCopies), rpc.CodeUnreachable)
}
