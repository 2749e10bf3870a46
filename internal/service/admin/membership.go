package admin

import (
	"context"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// DescribeNode returns the spec of the node with the name, without its removed devices.
func DescribeNode(m *catalog.Map, name string) (controlapi.NodeSpec, error) {
	node := m.FindNodeByName(name)
	if node == nil {
		return controlapi.NodeSpec{}, rpc.Errorf(rpc.CodeNotFound, "node=%q does not exist", name)
	}
	spec := controlapi.NodeSpec{ID: node.ID, Name: node.Name, Zone: node.Zone, Address: node.Address, Nonce: node.Nonce}
	for _, device := range m.ListNodeDevices(node.ID) {
		if !device.IsRemoved {
			spec.Devices = append(spec.Devices, controlapi.DeviceSpec{Name: device.Name, Weight: device.Weight, Class: device.Class})
		}
	}
	return spec, nil
}

// AssignNodeIDs gives specs the IDs that follow those of m. The controllers refuse them if a concurrent
// change has taken one, so credentials that are issued for them never name another node.
func AssignNodeIDs(m *catalog.Map, specs []controlapi.NodeSpec) {
	for index := range specs {
		specs[index].ID = m.GetNextNodeID() + ring.NodeID(index)
	}
}

// FetchNonces sets the Nonce of each of specs, which the controllers have added.
func (c *Client) FetchNonces(ctx context.Context, specs []controlapi.NodeSpec) error {
	m, err := c.FetchUnconfirmedMap(ctx)
	if err != nil {
		return err
	}
	for index, spec := range specs {
		added, err := DescribeNode(m, spec.Name)
		if err != nil {
			return err
		}
		specs[index].Nonce = added.Nonce
	}
	return nil
}
