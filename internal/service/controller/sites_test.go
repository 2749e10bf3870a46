package controller

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

func TestSitesNeedTheirClusterVersion(t *testing.T) {
	for zone, isGated := range map[string]bool{"": false, "rack": false, "site/rack": true} {
		for _, change := range []*controlapi.MembershipChange{
			{AddNodes: []controlapi.NodeSpec{{Zone: zone}}}, {Rezone: []controlapi.NodeZone{{Zone: zone}}},
		} {
			earlierErr, err := change.CheckGates(rpc.ClusterVersion3), change.CheckGates(rpc.ClusterVersion4)
			if (earlierErr != nil) != isGated || err != nil {
				t.Errorf("change=%+v: error=%v at version 3 and %v at version 4", change, earlierErr, err)
			}
		}
	}
}
