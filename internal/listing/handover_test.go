package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/ring"
)

func TestChangeOfCoordinatorHidesNoWrite(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, []int{0, 16}[seed%2])
		c.runTask(func() error {
			for index := range 300 {
				c.writeSummary(drawWrite(c.gateway.Uint64(), int64(index+1)))
				for _, partition := range c.partitions {
					if c.world.DrawBool(0.5) {
						placement, _ := c.publisher.Latest().FindPlacement(partition.id)
						partition.electDevice(placement.Primaries()[c.world.Random.IntN(ring.Hot.QuorumSize())])
					}
				}
				if err := checkIndex(c.client, c.sizes); err != nil {
					return fmt.Errorf("after write %d: %w", index, err)
				}
			}
			return nil
		})
	})
}

func TestListingWaitsForNoWrite(t *testing.T) {
	c := newTestCluster(t, 1, 0)
	c.writeSequence(10)
	c.writeDelay = time.Second
	start := c.world.Now()
	c.writeSequence(2 * commitThreshold)
	if c.checkIndex(); c.world.Now().Sub(start) >= c.writeDelay {
		t.Errorf("simulated elapsed=%v, expected less than write_delay=%v", c.world.Now().Sub(start), c.writeDelay)
	}
}
