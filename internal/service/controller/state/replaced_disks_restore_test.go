package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
)

var originalDiskPosition = controlapi.Position{Incarnation: 1, Sequence: 100}

// replaceOriginalDisk starts device 1 on an empty disk, and returns backups from before and after that start.
func replaceOriginalDisk(d *statetest.Driver) (earlier, later []byte) {
	earlier = d.Snapshot().Encode()
	d.ConfirmDevice(1, originalDiskPosition.Incarnation, originalDiskPosition.Sequence)
	d.ConfirmDevice(1, d.StartDevice(1, controlapi.Position{}).Incarnation, 10)
	return earlier, d.Snapshot().Encode()
}

// restoreConfirmed restores the encoded backup with the current catalog.
func restoreConfirmed(d *statetest.Driver, encoded []byte) {
	backup := testutil.MustSucceed(state.Decode(encoded))
	d.State = testutil.MustSucceed(state.Decode(testutil.MustSucceed(state.PrepareRestore(backup, d.Map()))))
}

func TestReturnOfAReplacedDiskIsRecognizedAfterRestore(t *testing.T) {
	t.Parallel()
	for name, loseState := range map[string]func(d *statetest.Driver, earlier, later []byte){
		"earlier backup": func(d *statetest.Driver, earlier, _ []byte) { restoreConfirmed(d, earlier) },
		"later backup":   func(d *statetest.Driver, _, later []byte) { restoreConfirmed(d, later) },
		"rollback": func(d *statetest.Driver, _, _ []byte) {
			d.Execute(state.Command{SeenClusterTime: d.ClusterTime() + 1}, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := statetest.NewDriver(t, 5, 8)
			earlier, later := replaceOriginalDisk(d)
			loseState(d, earlier, later)
			if started := d.StartDevice(1, originalDiskPosition); !started.HasLostData || d.Map().Devices[1].ReturnedDisk == nil {
				t.Errorf("started=%+v device=%+v, expected a returned disk", started, d.Map().Devices[1])
			}
		})
	}
}

// The original disk returns and votes after the backup, so a copy from before its return lacks acknowledged writes.
func TestCopyOfAReturnedDiskIsOldAfterRestore(t *testing.T) {
	t.Parallel()
	for _, hasNodeCatalogs := range []bool{false, true} {
		d := statetest.NewDriver(t, 5, 8)
		_, backup := replaceOriginalDisk(d)
		d.ConfirmDevice(1, d.StartDevice(1, originalDiskPosition).Incarnation, 200)
		if hasNodeCatalogs {
			restoreConfirmed(d, backup)
		} else {
			restoreUnconfirmed(d, backup, time.Hour)
		}
		started := d.StartDevice(1, originalDiskPosition)
		if disk := d.Map().Devices[1].ReturnedDisk; !started.HasLostData || disk != nil {
			t.Errorf("has_node_catalogs=%t started=%+v returned_disk=%+v, expected a loss and no returned disk", hasNodeCatalogs, started, disk)
		}
	}
}
