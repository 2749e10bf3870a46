package daemon

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestForgottenWriteWaitsForDownHolderOfItsBlob(t *testing.T) {
	c := newTestCluster(t, 1, ring.Hot)
	m := catalogtest.Apply(c.Map(), catalog.Delta{})
	m.ClusterVersion = rpc.ClusterVersion3
	c.Publisher.Publish(m)
	c.World.RunFor(2 * c.Publisher.MaxDelay)
	c.checkWriteThatAnImageLacks(func() { c.putObjects(1) })
}
