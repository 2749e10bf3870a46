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

func TestActivationRecordsEpochsThatAnEarlierReleaseSkipped(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	backup, snapshot := testutil.MustSucceed(state.Decode(d.Snapshot().Encode())), d.Map().Snapshot()
	snapshot.ClusterVersion = uint8(rpc.BaseClusterVersion)
	// A leader without cluster version 3 proposes this command, whichever nodes are silent.
	restore := state.Command{Restore: testutil.MustSucceed(state.PrepareRestore(backup, testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot))))}
	d.State = state.New()
	d.Execute(restore, 0)
	if m := d.Map(); m.ClusterVersion != rpc.BaseClusterVersion || len(m.SkippedEpochs) != 0 {
		t.Fatalf("cluster_version=%d skipped_epochs=%v, expected version 2, which has no such field", m.ClusterVersion, m.SkippedEpochs)
	}
	d.Execute(state.Command{ActivateVersion: uint8(rpc.ClusterVersion3)}, 0)
	if version := d.Map().ClusterVersion; version != rpc.ClusterVersion3 {
		t.Fatalf("cluster_version=%d, expected 3", version)
	}
	testutil.ExpectFailure(t, "a restore by controllers without cluster version 3 records no skipped epochs", len(d.Map().SkippedEpochs) == 0)
}
