package state_test

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRestoreRecordsSkippedEpochs(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	for _, clusterVersion := range []rpc.ClusterVersion{0, rpc.BaseClusterVersion, rpc.ClusterVersion3} {
		backup, snapshot := testutil.MustSucceed(state.Decode(d.Snapshot().Encode())), d.Map().Snapshot()
		snapshot.ClusterVersion = uint8(clusterVersion)
		backup.SetRestoredVersion(rpc.ClusterVersion3)
		encoded := testutil.MustSucceed(state.PrepareRestore(backup, testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot))))
		restored := state.New()
		_, _, err := restored.Apply(&state.Command{Restore: encoded, ActivateVersion: uint8(rpc.ClusterVersion3)})
		testutil.RequireNoError(t, err)
		m := restored.Map()
		expected := []catalog.EpochRange{{After: d.Map().Epoch, Before: m.Epoch}}
		if !slices.Equal(m.SkippedEpochs, expected) || m.ClusterVersion != rpc.ClusterVersion3 {
			t.Errorf("backup_version=%d: skipped_epochs=%v cluster_version=%d, expected %v and 3",
				clusterVersion, m.SkippedEpochs, m.ClusterVersion, expected)
		}
	}
}
