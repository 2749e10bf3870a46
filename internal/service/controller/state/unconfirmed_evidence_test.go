package state_test

import (
	"testing"
	"time"

	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
)

func TestReturnOfAReplacedDiskIsRecognizedAfterUnconfirmedRestore(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	_, backup := replaceOriginalDisk(d)
	restoreUnconfirmed(d, backup, time.Hour)
	if started := d.StartDevice(1, originalDiskPosition); !started.HasLostData {
		t.Errorf("started=%+v, expected a loss", started)
	}
	testutil.ExpectFailure(t, "an original disk counts as an old image after an unconfirmed restore", d.Map().Devices[1].ReturnedDisk == nil)
}

// The gateway that holds the revision of the first restore does not poll during the second.
func TestRestoreWithLateClockPassesTheRevisionOfASilentGateway(t *testing.T) {
	d := statetest.NewDriver(t, 5, 4)
	backup := d.Snapshot().Encode()
	restoreUnconfirmed(d, backup, 2*time.Hour)
	heldRevision := d.Map().Revision
	restoreUnconfirmed(d, backup, 3*time.Hour)
	if d.Map().Revision <= heldRevision {
		t.Errorf("revision=%d with a correct clock, expected one above %d", d.Map().Revision, heldRevision)
	}
	restoreUnconfirmed(d, backup, time.Hour)
	testutil.ExpectFailure(t, "a restore with a late clock stays below the revision of a silent gateway", d.Map().Revision < heldRevision)
}
