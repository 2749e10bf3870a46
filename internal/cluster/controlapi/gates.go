package controlapi

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// gatedUse says whether a change uses what rpc.GateVersion6 adds.
type gatedUse struct {
	isUsed bool
	name   string
}

func checkGatedUses(version rpc.ClusterVersion, uses ...gatedUse) error {
	for _, use := range uses {
		if use.isUsed && !version.Permits(rpc.GateVersion6) {
			return rpc.Errorf(rpc.CodeConflict, "%s needs cluster_version=%d, but %d is active: upgrade every process",
				use.name, rpc.GateVersion6, version)
		}
	}
	return nil
}

// CheckGates refuses a change that uses a field which version does not permit. A controller of an earlier release ignores such a field,
// in a request and in its log. So Client checks before the call, and the leader before the append. It passes one
// gatedUse for each such field.
func (c *AdminChange) CheckGates(version rpc.ClusterVersion) error {
	checkSetting := func(name string) gatedUse {
		isAssignment := func(assignment string) bool { return strings.HasPrefix(assignment, name) }
		return gatedUse{isUsed: slices.ContainsFunc(c.ChangeSettings, isAssignment), name: name}
	}
	return checkGatedUses(version, checkSetting(catalog.AcceptedRestoreSetting), checkSetting(catalog.RepairShareSetting))
}

// checkActiveVersion applies checkGates to the active cluster version. It asks the leader only if the lowest version does not pass.
func (c *Client) checkActiveVersion(checkGates func(rpc.ClusterVersion) error) error {
	if checkGates(rpc.MinClusterVersion) == nil {
		return nil
	}
	status, err := c.GetStatus()
	// Controllers without a catalog refuse the change themselves.
	if err != nil || status.Revision == 0 {
		return err
	}
	return checkGates(rpc.ClusterVersion(status.ClusterVersion))
}
