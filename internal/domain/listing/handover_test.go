package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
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

func TestPageWaitsOnlyForCommitOfItsOwnNames(t *testing.T) {
	c := newTestCluster(t, 1, 0)
	c.writeSequence(10)
	c.checkIndex()
	c.writeDelay = time.Second
	c.runTask(func() error {
		c.writeSummary("uncommitted", makeObjectSummary(1))
		for _, prefix := range []string{"key", "uncommitted"} {
			start := c.world.Now()
			if err := c.checkPages(Query{Bucket: testBucket, Prefix: prefix, MaxKeys: MaxPageSize}); err != nil {
				return err
			}
			if elapsed := c.world.Now().Sub(start); (elapsed >= c.writeDelay) != (prefix == "uncommitted") {
				return fmt.Errorf("prefix=%q: simulated elapsed=%v with write_delay=%v", prefix, elapsed, c.writeDelay)
			}
		}
		return nil
	})
}
