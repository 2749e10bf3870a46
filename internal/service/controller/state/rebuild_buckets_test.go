package state_test

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestRebuildOrderNamesLastBucketFromClusterVersion3(t *testing.T) {
	t.Parallel()
	for _, clusterVersion := range []rpc.ClusterVersion{rpc.BaseClusterVersion, rpc.ClusterVersion3} {
		d := statetest.NewDriver(t, 5, 8)
		d.State = state.New()
		d.Execute(state.Command{
			ReferenceTime: statetest.StartTime, ActivateVersion: uint8(clusterVersion),
			Initialize: &state.Initialization{Spec: statetest.MakeClusterSpec(5, 8), ClusterID: "test"},
		}, 0)
		d.AdvanceRings(false)
		expected := d.CreateBucket(d.CreateTenant("first"), "bucket")
		if clusterVersion < rpc.ClusterVersion3 {
			expected = 0
		}
		d.Administer(controlapi.AdminChange{
			OrderRebuild: &controlapi.RebuildRequest{Partitions: []controlapi.PartitionEpoch{{Epoch: 1}}, Reason: "fire"},
		}, 0)
		if lastBucket := d.Map().RebuildOrders[0].LastBucket; lastBucket != expected {
			t.Errorf("cluster_version=%d: last_bucket=%d, expected %d", clusterVersion, lastBucket, expected)
		}
	}
}
