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
	t.Parallel()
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
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	key := catalog.MakeObjectKey(d.CreateBucket(d.CreateTenant("studio"), "footage"), "master")
	backup := d.Snapshot().Encode()
	restoreUnconfirmed(d, backup, 2*time.Hour)
	heldRevision, heldAccess := d.Map().Revision, d.Map().MakeAccess(d.Map().FindBucket(key.Bucket()).Tenant)
	restoreUnconfirmed(d, backup, 3*time.Hour)
	if d.Map().Revision <= heldRevision {
		t.Errorf("revision=%d with a correct clock, expected one above %d", d.Map().Revision, heldRevision)
	}
	restoreUnconfirmed(d, backup, time.Hour)
	m := d.Map()
	route := catalog.Route{Partition: testutil.MustSucceed(m.Locate(key)).Partition}
	nextAccess := m.MakeAccess(heldAccess.Tenant)
	nextAccess.Revision++
	// A restore before cluster version 5 has no lineage.
	withoutLineage := *m
	withoutLineage.Lineage = catalog.Lineage{}
	for access, expected := range map[catalog.Access]rpc.Code{heldAccess: rpc.CodeStaleMap, nextAccess: 0} {
		for _, m := range []*catalog.Map{m, &withoutLineage} {
			if err := m.CheckKey(route, key, access); rpc.GetCode(err) != expected {
				t.Errorf("access=%+v at revision=%d lineage=%+v has error=%v, expected code=%v", access, m.Revision, m.Lineage, err, expected)
			}
		}
	}
}
