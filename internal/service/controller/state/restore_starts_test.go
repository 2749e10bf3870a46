package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
)

func TestRestoreKeepsStartsOfDiscardedBranch(t *testing.T) {
	t.Parallel()
	for _, isBackupForked := range []bool{false, true} {
		d := statetest.NewDriver(t, 5, 16)
		backup := d.Snapshot().Encode()
		d.CreateBucket(1, "newer")
		selected := d.Map()
		d.State = testutil.MustSucceed(state.Decode(backup))
		started := d.StartDevice(1, controlapi.Position{Incarnation: 1, Sequence: 9})
		d.ConfirmDevice(1, started.Incarnation, 10)
		lost := d.StartDevice(2, controlapi.Position{})
		forked := d.Map()
		if isBackupForked {
			backup = d.Snapshot().Encode()
		}
		encoded := testutil.MustSucceed(state.PrepareRestore(testutil.MustSucceed(state.Decode(backup)), selected, selected, forked))
		d.State = testutil.MustSucceed(state.Decode(encoded))

		known := d.Map().Devices[1].Incarnation
		if known != started.Incarnation || d.Map().Devices[1].LostIncarnation != 0 || d.Map().Devices[2].LostIncarnation != lost.Incarnation {
			t.Errorf("is_backup_forked=%t: devices=%+v and %+v, expected the start of the first and the loss of the second",
				isBackupForked, d.Map().Devices[1], d.Map().Devices[2])
		}
		found := []controlapi.DevicePosition{{Device: 1, Position: controlapi.Position{Incarnation: started.Incarnation, Sequence: 10}}}
		d.Execute(state.Command{Node: 1, Start: &state.Start{Found: found, Known: []catalog.Incarnation{known}}}, 0)
	}
}
