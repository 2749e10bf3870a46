package register_test

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
)

func TestDownMarksDoNotRefuseWritesWithoutControllers(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	for _, id := range []ring.NodeID{1, 2, 4} {
		c.SetDown(id, true)
	}
	c.World.RunFor(time.Second)
	c.gateway.Source.IsDisconnected = true
	for _, node := range c.Nodes {
		node.Source.IsDisconnected = true
	}
	c.Kill(1)
	c.writeValue(firstKey, 2)
	c.requireValue(firstKey, 2)
}

func TestCoordinatorThatCannotPersistCatalogYields(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	c.Node(1).Source.IsFrozen = true
	c.Node(1).Server.CheckCatalog = func() error { return errors.New("the state directory has failed") }
	c.setPlacement(ring.List{1, 2, 3, 5, 4}, nil)
	c.requireCoordinator(2)
}
