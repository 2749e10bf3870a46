package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func newDriverWithoutNonces(t *testing.T) *statetest.Driver {
	d := statetest.NewDriver(t, 5, 8)
	snapshot := d.Map().Snapshot()
	snapshot.ClusterVersion = uint8(rpc.ClusterVersion3)
	d.SetMap(testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot)))
	return d
}

func TestTwoForcedRestoresOfOneBackupIssueDifferentNodeIDs(t *testing.T) {
	d := newDriverWithoutNonces(t)
	backup := d.Snapshot().Encode()
	var issued []*catalog.Device
	for _, age := range []time.Duration{time.Hour, time.Hour + 4*time.Second, 2 * time.Hour, 24 * time.Hour, 400 * 24 * time.Hour} {
		for _, added := range restoreAndAddNodes(d, backup, age, 8) {
			for _, earlier := range issued {
				if added.ID == earlier.ID || added.Node == earlier.Node {
					t.Fatalf("age=%v: device_id=%d or node_id=%d was issued before", age, added.ID, added.Node)
				}
			}
			issued = append(issued, added)
		}
	}
}

func TestSuccessiveForcedRestoresLeaveMemberIDs(t *testing.T) {
	d := newDriverWithoutNonces(t)
	for range 40 {
		restoreAt(d, d.Snapshot().Encode(), 2*time.Hour)
	}
	restoreAndAddNodes(d, d.Snapshot().Encode(), 2*time.Hour, 1)
}
