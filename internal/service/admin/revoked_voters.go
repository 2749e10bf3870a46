package admin

import (
	"slices"

	"ringstore/internal/cluster/controlapi"
)

// describeRevokedNodeStep returns a suffix for an action that starts nodes. It is empty unless a list has a device of a revoked node.
func (r *Report) describeRevokedNodeStep() string {
	if r.Status == nil {
		return ""
	}
	for _, node := range r.Nodes {
		if node.IsRevoked && slices.ContainsFunc(node.Devices, func(device controlapi.DeviceStatus) bool { return device.PartitionCount > 0 }) {
			return "; a revoked node starts after `ringstore node reweight NAME 100 --new-credentials` and `ringstore credentials node NAME`"
		}
	}
	return ""
}
