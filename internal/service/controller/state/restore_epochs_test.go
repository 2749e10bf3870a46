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
	restoreAtVersion := func(clusterVersion rpc.ClusterVersion) *catalog.Map {
		backup, snapshot := testutil.MustSucceed(state.Decode(d.Snapshot().Encode())), d.Map().Snapshot()
		snapshot.ClusterVersion = uint8(clusterVersion)
		encoded := testutil.MustSucceed(state.PrepareRestore(backup, testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot))))
		return testutil.MustSucceed(state.Decode(encoded)).Map()
	}
	m := restoreAtVersion(rpc.ClusterVersion3)
	if expected := []catalog.EpochRange{{After: d.Map().Epoch, Before: m.Epoch}}; !slices.Equal(m.SkippedEpochs, expected) {
		t.Errorf("skipped_epochs=%v, expected %v", m.SkippedEpochs, expected)
	}
	testutil.ExpectFailure(t, "a restore below cluster version 3 records no skipped epochs, so a move recovers a discarded placement",
		len(restoreAtVersion(rpc.BaseClusterVersion).SkippedEpochs) == 0)
}
