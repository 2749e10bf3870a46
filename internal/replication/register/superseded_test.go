package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// startCloneOfThirdPrimary returns the superseded process. Only the nodes that the recovery reaches learn of the clone.
func (c *scriptedCluster) startCloneOfThirdPrimary() *registertest.Node {
	c.Publisher.MaxDelay = 1000 * time.Hour
	superseded := c.StartClone(3, nil)
	superseded.Source.IsFrozen = true
	c.requireActive()
	return superseded
}

func TestReadDoesNotCountSupersededProcess(t *testing.T) {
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
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.startCloneOfThirdPrimary().Attach()
	c.writeValue(firstKey, 2)
	c.Node(3).Attach()
	c.dropRequests("register.probe", 1, 2)
	c.requireValue(firstKey, 2)
}

func TestSupersededProcessGivesNoInventory(t *testing.T) {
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
