package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
)

func restoreAt(d *statetest.Driver, encoded []byte, age time.Duration) {
	backup := testutil.MustSucceed(state.Decode(encoded))
	backup.SkipIssuedIDs(time.UnixMilli(backup.ClusterTime()).Add(age))
	backup.SkipDeviceIDs(backup.Map())
	d.State = testutil.MustSucceed(state.Decode(testutil.MustSucceed(state.PrepareRestore(backup, backup.Map()))))
}

func TestTwoRestoresOfOneBackupIssueDifferentIDs(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	backup := d.Snapshot().Encode()
	restoreAt(d, backup, time.Hour)
	tenant, bucket, epoch := d.CreateTenant("earlier"), d.CreateBucket(1, "earlier"), d.Map().Epoch
	restoreAt(d, backup, time.Hour+time.Second)
	if d.CreateTenant("later") <= tenant || d.CreateBucket(1, "later") <= bucket || d.Map().Epoch <= epoch {
		t.Errorf("the second restore has not passed all of tenant_id=%d, bucket_id=%d and epoch=%d", tenant, bucket, epoch)
	}
}

func TestSecondRestoreSkipsRandomIDSteps(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	backup := d.Snapshot().Encode()
	restoreAt(d, backup, time.Hour)
	highest := d.CreateBucket(1, "earlier") + 10*state.MaxIDStep
	restoreAt(d, backup, time.Hour+time.Second)
	if bucket := d.CreateBucket(1, "later"); bucket <= highest {
		t.Errorf("bucket_id=%d, expected one above %d", bucket, highest)
	}
}

func TestForcedRestoreSkipsTheIDsOfDroppedDevices(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	backup, addition := d.Snapshot().Encode(), controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6)}}
	d.ChangeMembership(addition, 0)
	dropped := d.Map().Devices[6]
	restoreAt(d, backup, time.Hour)
	d.ChangeMembership(addition, 0)
	added := d.Map().ListNodeDevices(d.Map().FindNodeByName("node-6").ID)[0]
	if added.ID <= dropped.ID {
		t.Errorf("device_id=%d, expected one above %d", added.ID, dropped.ID)
	}
	if added.Node <= dropped.Node {
		t.Errorf("node_id=%d, expected one above %d", added.Node, dropped.Node)
	}
}

func TestTwoForcedRestoresOfOneBackupIssueDifferentNodeIDs(t *testing.T) {
	d := statetest.NewDriver(t, 5, 8)
	backup := d.Snapshot().Encode()
	restoreAndAddNode := func(age time.Duration) ring.NodeID {
		restoreAt(d, backup, age)
		d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6)}}, 0)
		return d.Map().FindNodeByName("node-6").ID
	}
	testutil.ExpectFailure(t, "two forced restores of one backup issue the same node ID",
		restoreAndAddNode(time.Hour) == restoreAndAddNode(2*time.Hour))
}
