package admin

import (
	"fmt"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/enrollment"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// listUnusedDirectories returns the data directories of file without those of devices that have ever started.
// If such a directory is empty, its disk may only be unmounted.
func listUnusedDirectories(membership *enrollment.Membership, file config.File) ([]string, error) {
	node, isNode := file.(*config.Node)
	if !isNode {
		return listDataDirectories(file), nil
	}
	// The last credentials are those of the daemon. The controllers would take a poll of the node for its catalog's revision.
	credentials := membership.Credentials[len(membership.Credentials)-1]
	endpoint := rpc.NewEndpoint(credentials, func(peer rpc.Peer) (string, bool) {
		return controlapi.ResolveController(membership.Controllers, peer)
	})
	defer endpoint.Close()
	m, err := controlapi.FetchMap(endpoint, membership.Controllers)
	if err != nil {
		return nil, fmt.Errorf("find the devices that have never started (create another token and join again): %w", err)
	}
	var directories []string
	nodeID := ring.NodeID(credentials.Peer().ID)
	for _, device := range node.Devices {
		if entry := m.FindDeviceByName(nodeID, device.Name); entry == nil || entry.Incarnation == 0 {
			directories = append(directories, device.ListDirectories()...)
		}
	}
	return directories, nil
}
