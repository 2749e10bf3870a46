package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
)

func TestListingConvergesAfterCrashDuringMove(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newObjectCluster(t, seed)
		for index := range testPartitionCount {
			c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), ring.MakePartitionID(ring.Hot, index), 0, ring.DeviceID(len(c.Nodes))))
		}
		c.World.RunFor(time.Second)
		c.Network.Intercept = dropFeedRequests
		for index := range 32 {
			c.putObject(formatName(index))
		}
		for _, step := range []func(ring.NodeID){c.Kill, c.Restart} {
			for index := range c.Nodes {
				step(ring.NodeID(index + 1))
			}
		}
		c.Network.Intercept = nil
		c.World.RunFor(time.Minute)
		c.checkIndex()
	})
}
