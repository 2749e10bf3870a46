package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestRateLimitsNeedTheirClusterVersion(t *testing.T) {
	t.Parallel()
	for clusterVersion, expected := range map[rpc.ClusterVersion]rpc.Code{rpc.ClusterVersion3: rpc.CodeConflict, rpc.ClusterVersion4: 0} {
		d := statetest.NewDriver(t, 5, 8)
		d.State = state.New()
		d.Execute(state.Command{
			ReferenceTime: statetest.StartTime, ActivateVersion: uint8(clusterVersion),
			Initialize: &state.Initialization{Spec: statetest.MakeClusterSpec(5, 8), ClusterID: "test"},
		}, 0)
		tenant := d.CreateTenant("first")
		for _, quota := range []catalog.Quota{{MaxRequestsPerSecond: 1}, {MaxBytesPerSecond: catalog.MinBytesPerSecond}} {
			d.Administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: tenant, Quota: quota}}, expected)
		}
	}
}
