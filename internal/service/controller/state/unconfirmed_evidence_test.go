package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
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
func TestRequestOfSilentGatewayIsRefusedAfterRestoreWithLateClock(t *testing.T) {
	d := statetest.NewDriver(t, 5, 4)
	key := catalog.MakeObjectKey(d.CreateBucket(d.CreateTenant("studio"), "footage"), "master")
	backup := d.Snapshot().Encode()
	restoreUnconfirmed(d, backup, 2*time.Hour)
	heldRevision := d.Map().Revision
	restoreUnconfirmed(d, backup, 3*time.Hour)
	if d.Map().Revision <= heldRevision {
		t.Errorf("revision=%d with a correct clock, expected one above %d", d.Map().Revision, heldRevision)
	}
	restoreUnconfirmed(d, backup, time.Hour)
	m := d.Map()
	route := catalog.Route{Partition: testutil.MustSucceed(m.Locate(key)).Partition}
	for revision, expected := range map[catalog.Revision]rpc.Code{heldRevision: rpc.CodeStaleMap, m.Revision + 1: 0} {
		if err := m.CheckKey(route, key, catalog.Access{Tenant: m.FindBucket(key.Bucket()).Tenant, Revision: revision}); rpc.GetCode(err) != expected {
			t.Errorf("request_revision=%d at revision=%d has error=%v, expected code=%v", revision, m.Revision, err, expected)
		}
	}
}
