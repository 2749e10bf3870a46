package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func restoreAt(d *statetest.Driver, encoded []byte, age time.Duration) {
	backup := testutil.MustSucceed(state.Decode(encoded))
	backup.SkipIssuedIDs(time.UnixMilli(backup.ClusterTime()).Add(age))
	backup.SkipDeviceIDs(backup.Map())
	d.State = testutil.MustSucceed(state.Decode(testutil.MustSucceed(state.PrepareRestore(backup, backup.Map()))))
}

func TestTwoRestoresOfOneBackupIssueDifferentIDs(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	backup := d.Snapshot().Encode()
	restoreAt(d, backup, time.Hour)
	highest := d.CreateBucket(1, "earlier") + 10*state.MaxIDStep
	restoreAt(d, backup, time.Hour+time.Second)
	if bucket := d.CreateBucket(1, "later"); bucket <= highest {
		t.Errorf("bucket_id=%d, expected one above %d", bucket, highest)
	}
}

// restoreLater advances now, and restores the backup encoded at that time.
func restoreLater(d *statetest.Driver, now *time.Time, encoded []byte, isForced bool) {
	backup, newest := testutil.MustSucceed(state.Decode(encoded)), d.Map()
	*now = now.Add(4 * time.Second)
	backup.SkipIssuedIDs(*now)
	if isForced {
		backup.MarkUnconfirmed()
		newest = backup.Map()
	}
	backup.RaiseClusterTime(now.UnixMilli())
	d.State = state.New()
	encoded = testutil.MustSucceed(state.PrepareRestore(backup, newest))
	d.Execute(state.Command{Restore: encoded, ActivateVersion: uint8(rpc.SupportedClusterVersion)}, 0)
}

func TestConfirmedRestorePassesTheIDsOfAForcedOneInAnotherLineage(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	first, now := d.Snapshot().Encode(), time.UnixMilli(d.ClusterTime())
	restoreLater(d, &now, first, false)
	second := d.Snapshot().Encode()
	restoreLater(d, &now, second, true)
	bucket := d.CreateBucket(1, "lost")
	restoreLater(d, &now, first, true)
	restoreLater(d, &now, second, false)
	if !d.Map().IsBucketDropped(bucket) {
		t.Errorf("the restore has not skipped bucket_id=%d", bucket)
	}
}

func TestForcedRestorePassesTheIDsOfEarlierRestores(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ isBackupRenewed, areAllForced bool }{
		{}, {isBackupRenewed: true}, {areAllForced: true}, {isBackupRenewed: true, areAllForced: true},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			d := statetest.NewDriver(t, 5, 8)
			firstBackup, now := d.Snapshot().Encode(), time.UnixMilli(d.ClusterTime())
			restoreBackup := func(encoded []byte, isForced bool) { restoreLater(d, &now, encoded, isForced) }
			var tenant catalog.TenantID
			var bucket catalog.BucketID
			for index := range 5 {
				backup := firstBackup
				if testCase.isBackupRenewed {
					backup = d.Snapshot().Encode()
				}
				restoreBackup(backup, testCase.areAllForced)
				tenant, bucket = d.CreateTenant(fmt.Sprint("lost-", index)), d.CreateBucket(1, fmt.Sprint("lost-", index))
			}
			earlierEpoch := d.Map().GetRestoreEpoch()
			restoreBackup(firstBackup, true)
			if testCase.isBackupRenewed && testCase.areAllForced {
				// The gaps of these restores accumulate, so only the disks show the ID.
				report := &controlapi.Report{Evidence: &controlapi.EvidenceReport{UnknownBucket: uint64(bucket)}}
				d.Execute(state.Command{Node: 1, Report: d.ReduceReport(1, report)}, 0)
				if !d.Map().IsBucketDropped(bucket) || d.CreateBucket(1, "later") <= bucket || d.ReduceReport(1, report) != nil {
					t.Errorf("one report has not skipped bucket_id=%d", bucket)
				}
				// The tenant counter may be below a lost ID, so the disks that have seen the earlier restore must refuse this catalog.
				if m := d.Map(); !m.IsEpochSkipped(earlierEpoch) && earlierEpoch <= m.Epoch {
					t.Errorf("epoch=%d of the earlier restore is in the history of skipped_epochs=%v", earlierEpoch, m.SkippedEpochs)
				}
			} else if !d.Map().IsBucketDropped(bucket) || d.CreateTenant("later") <= tenant {
				t.Errorf("the forced restore has not skipped both bucket_id=%d and tenant_id=%d", bucket, tenant)
			}
		})
	}
}

func TestRestoreWithoutBackupAgeSkipsManyIDSteps(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	for index := range 2 {
		highest := d.CreateBucket(1, fmt.Sprint("earlier-", index)) + 1000*state.MaxIDStep
		restoreAt(d, d.Snapshot().Encode(), 0)
		d.CreateTenant(fmt.Sprint("tenant-", index))
		if !d.Map().IsBucketDropped(highest) {
			t.Errorf("restore_index=%d has not skipped bucket_id=%d", index, highest)
		}
	}
}

func TestRestoreIssuesNoDroppedBucketID(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	backup, snapshot := testutil.MustSucceed(state.Decode(d.Snapshot().Encode())), d.Map().Snapshot()
	snapshot.LastDroppedBucket = 1 << 50
	newest := testutil.MustSucceed(catalog.NewMapFromSnapshot(snapshot))
	d.State = testutil.MustSucceed(state.Decode(testutil.MustSucceed(state.PrepareRestore(backup, newest))))
	if bucket := d.CreateBucket(1, "later"); bucket <= newest.LastDroppedBucket {
		t.Errorf("bucket_id=%d, expected one above %d", bucket, newest.LastDroppedBucket)
	}
}

func TestForcedRestoreSkipsTheIDsOfDroppedDevices(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	backup, addition := d.Snapshot().Encode(), controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6)}}
	d.ChangeMembership(addition, 0)
	dropped := d.Map().Devices[6]
	restoreAt(d, backup, 0)
	d.ChangeMembership(addition, 0)
	added := d.Map().ListNodeDevices(d.Map().FindNodeByName("node-6").ID)[0]
	if added.ID <= dropped.ID {
		t.Errorf("device_id=%d, expected one above %d", added.ID, dropped.ID)
	}
	if added.Node <= dropped.Node {
		t.Errorf("node_id=%d, expected one above %d", added.Node, dropped.Node)
	}
}

func TestOnlyAddedMembersGetTheNonceOfACommand(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	d.Execute(state.Command{MemberNonce: 7, Administer: &controlapi.AdminChange{ChangeMembership: &controlapi.MembershipChange{
		AddNodes:   []controlapi.NodeSpec{statetest.MakeNodeSpec(6)},
		AddDevices: []controlapi.DeviceWeight{{Selector: controlapi.DeviceSelector{Node: "node-2", Device: "second"}, Weight: 1}},
		Revoke:     []string{"node-1"},
	}}}, 0)
	restoreAt(d, d.Snapshot().Encode(), time.Hour)
	m := d.Map()
	actual := []uint64{m.Nodes[1].Nonce, m.Devices[1].Nonce, m.Nodes[2].Nonce, m.Nodes[6].Nonce, m.Devices[6].Nonce, m.Devices[7].Nonce}
	if expected := []uint64{0, 0, 0, 7, 7, 7}; !slices.Equal(actual, expected) {
		t.Errorf("nonces=%v, expected %v", actual, expected)
	}
}
