package ring

import (
	"slices"
	"sync"
)

// PlacementCache keeps the placements of some devices from one Ring of a policy to the next. The zero
// value is ready for use, and it is safe for concurrent use.
type PlacementCache struct {
	mutex      sync.Mutex
	ring       *Ring
	devices    List
	placements []Placement
}

// ListPlacements returns r.PlacementsWithDevices(devices...), and reads only the chunks that have changed
// since the last call. The caller must not modify the result.
func (c *PlacementCache) ListPlacements(r *Ring, devices ...DeviceID) []Placement {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case r == nil || c.ring == nil || r.policy != c.ring.policy || r.partitionCount != c.ring.partitionCount ||
		!slices.Equal(devices, c.devices):
		c.devices, c.placements = slices.Clone(devices), slices.Collect(r.PlacementsWithDevices(devices...))
	case r != c.ring:
		isChanged := func(chunkIndex int) bool { return r.chunks[chunkIndex] != c.ring.chunks[chunkIndex] }
		unchanged := slices.DeleteFunc(slices.Clone(c.placements), func(placement Placement) bool {
			return isChanged(placement.Partition.Index() / chunkLength)
		})
		c.placements = slices.AppendSeq(unchanged, r.filterByDevices(isChanged, devices))
		slices.SortFunc(c.placements, func(a, b Placement) int { return a.Partition.Index() - b.Partition.Index() })
	}
	c.ring = r
	return c.placements
}
