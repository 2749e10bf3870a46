package admin

import (
	"context"
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// deviceControlTimeout covers the opening of a disk with many blob files.
const deviceControlTimeout = 30 * time.Minute

// ControlDevices starts or stops devices of the running node with nodeName.
func (c *Client) ControlDevices(
	ctx context.Context, nodeName string, control controlapi.DeviceControl,
) (*controlapi.DeviceOutcomes, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	m := connection.Follower.Current()
	nodes, err := StopSelector{Names: []string{nodeName}, Devices: control.Names}.resolveNodes(m)
	if err != nil {
		return nil, err
	}
	control.Revision = m.Revision
	outcomes, err := controlapi.ControlDevicesMethod.Call(connection.Environment.Runtime, connection.Endpoint,
		rpc.NodePeer(nodes[0].ID), &control,
		time.Now().Add(deviceControlTimeout))
	if rpc.HasUnknownOutcome(err) {
		return nil, fmt.Errorf("node=%q did not answer, and may still make the change; repeat the command: %w", nodeName, err)
	} else if err != nil {
		return nil, fmt.Errorf("node=%q: %w", nodeName, err)
	}
	return outcomes, nil
}

func checkDeviceNames(m *catalog.Map, node *catalog.Node, names []string) error {
	for _, name := range names {
		if m.FindDeviceByName(node.ID, name) == nil {
			return rpc.Errorf(rpc.CodeNotFound, "node=%q has no device=%q", node.Name, name)
		}
	}
	return nil
}
