package tracer

import (
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// Milliseconds is a duration as the results show it.
type Milliseconds float64

func toMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

func (m Milliseconds) String() string { return fmt.Sprintf("%.1f", float64(m)) }

func getNodeName(m *catalog.Map, id ring.NodeID) string {
	if node := m.FindNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("(node %d)", id)
}

// getDeviceNames returns the names of a device and of its node.
func getDeviceNames(m *catalog.Map, id ring.DeviceID) (node, device string) {
	if id == 0 {
		return "(several)", ""
	}
	if entry := m.FindDevice(id); entry != nil {
		return getNodeName(m, entry.Node), entry.Name
	}
	return "(removed)", fmt.Sprint(id)
}

func getTenantName(m *catalog.Map, id catalog.TenantID) string {
	if id == 0 {
		return "(unauthenticated)"
	}
	if tenant := m.FindTenant(id); tenant != nil {
		return tenant.Name
	}
	return fmt.Sprintf("(tenant %d)", id)
}
