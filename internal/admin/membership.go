package admin

import (
	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

// DescribeNode returns the spec of the node with the name, without its removed devices.
func DescribeNode(m *catalog.Map, name string) (control.NodeSpec, error) {
	node := m.FindNodeByName(name)
	if node == nil {
		return control.NodeSpec{}, rpc.Errorf(rpc.CodeNotFound, "node=%q does not exist", name)
	}
	spec := control.NodeSpec{ID: node.ID, Name: node.Name, Zone: node.Zone, Address: node.Address}
	for _, device := range m.ListNodeDevices(node.ID) {
		if !device.IsRemoved {
			spec.Devices = append(spec.Devices, control.DeviceSpec{Name: device.Name, Weight: device.Weight})
		}
	}
	return spec, nil
}

// AssignNodeIDs gives specs the IDs that follow those of m. The controllers refuse them if a concurrent
// change has taken one, so credentials that are issued for them never name another node.
func AssignNodeIDs(m *catalog.Map, specs []control.NodeSpec) {
	for index := range specs {
		specs[index].ID = ring.NodeID(max(len(m.Nodes), 1) + index)
	}
}
