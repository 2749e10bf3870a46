package catalog

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// IsColdRingDeferred reports whether the cold ring is absent, and waits for its first use. A ring is permanent, and sets the minimum
// number of nodes. The initial rings are not deferred, nor is one that a restore may have lost.
func (m *Map) IsColdRingDeferred() bool {
	return m.HasRing(ring.Hot) && !m.HasRing(ring.Cold) && m.GetRestoreEpoch() == 0 && m.ClusterVersion.Permits(rpc.GateDeferredColdRing)
}

// MayRequestColdRing reports whether the controllers create the cold ring once a process asks for it.
func (m *Map) MayRequestColdRing() bool {
	if !m.IsColdRingDeferred() {
		return false
	}
	nodes := map[ring.NodeID]bool{}
	for device := range m.AllDevices() {
		if m.IsAssignable(ring.Cold, device) {
			nodes[device.Node] = true
		}
		if len(nodes) == ring.Cold.MinListLength() {
			return true
		}
	}
	return false
}

// ColdRingRequester is implemented by a Source that follows the controllers.
type ColdRingRequester interface {
	// RequestColdRing returns once Source.Current has the cold ring.
	RequestColdRing() error
}
