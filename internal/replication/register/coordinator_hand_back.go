package register

import (
	"slices"
	"time"

	"ringstore/internal/cluster/ring"
)

// earlyHandBackInterval is how long an arriving primary merges before each offer of its partition.
const earlyHandBackInterval = 500 * time.Millisecond

// startEarlyHandBack ends the ballot of an arriving primary that must first copy its partition, once a current primary can take over.
// Until that copy has ended, which no hand-back after a checkpoint can precede, its listing shards accept no write and serve no page.
func (c *coordinator) startEarlyHandBack() {
	s, primaries := c.server, c.placement.Current[:c.placement.Partition.Policy().QuorumSize()]
	if slices.Contains(primaries, c.ballot.Device) {
		return
	}
	runtime := s.environment.Runtime
	runtime.Go(func() {
		for runtime.Sleep(earlyHandBackInterval); c.IsCurrent() && !c.waitForMerge(stageIndexCopied, runtime.Now()); {
			for _, primary := range primaries {
				if c.offerPartition(primary) {
					return
				}
			}
			runtime.Sleep(earlyHandBackInterval)
		}
	})
}

// offerPartition reports whether primary has taken over, and the ballot has ended.
func (c *coordinator) offerPartition(primary ring.DeviceID) bool {
	s := c.server
	m := s.environment.Maps.Current()
	if !s.environment.IsReachable(m, primary) {
		return false
	}
	// Above makes the receiver take over. A full one would return the partition at its first write.
	request := observeRequest{Route: m.MakeRoute(c.placement, primary), Above: c.ballot, NeedsSpace: true}
	_, err := s.client.observePrimary(c.placement.Partition, request, s.environment.Runtime.Now().Add(relayTimeout))
	if err == nil {
		c.retire()
	}
	return err == nil
}
