package catalog

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// RefuseUnservedDevice returns the error of node for a request to a device that it does not serve. A device of its own
// is stopped, so the caller continues with other devices. A request to any other device is misrouted.
func (m *Map) RefuseUnservedDevice(node ring.NodeID, id ring.DeviceID) error {
	if device := m.FindDevice(id); device != nil && device.Node == node {
		return rpc.Errorf(rpc.CodeUnreachable, "device=%d is stopped", id)
	}
	return rpc.Errorf(rpc.CodeInvalid, "device=%d is not served by this node", id)
}
