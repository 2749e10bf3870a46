package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

func TestRepeatedRequestTakesEffectOnce(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	command := state.Command{
		ID: controlapi.RequestID{1}, ChangeBucket: &controlapi.BucketChange{Create: &controlapi.BucketCreation{Tenant: 1, Name: "photos"}},
	}
	first := d.Execute(command, 0)
	d.Restart()
	if second := d.Execute(command, 0); second.Bucket != first.Bucket || d.Map().Revision != first.Revision {
		t.Errorf("the repetition gave %+v at revision=%d, expected %+v", second, d.Map().Revision, first)
	}
	command.ID[0]++
	d.Execute(command, rpc.CodeConflict)
}

func TestBucketDeletion(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	id := d.CreateBucket(1, "photos")
	setState := func(revision catalog.Revision, next catalog.BucketState, expected rpc.Code) catalog.Revision {
		t.Helper()
		return d.Execute(state.Command{
			ChangeBucket: &controlapi.BucketChange{SetState: &controlapi.BucketTransition{Bucket: id, IfRevision: revision, State: next}},
		}, expected).Revision
	}
	setState(d.Map().Revision, catalog.BucketDeleted, rpc.CodeConflict)
	setState(d.Map().Revision, catalog.BucketPurging, rpc.CodeInvalid)
	abandoned := setState(d.Map().Revision, catalog.BucketDeleting, 0)
	d.Restart()
	d.AdvanceTime(state.DeletionTimeout)
	current := setState(d.Map().Revision, catalog.BucketDeleting, 0)
	// The first emptiness check predates a period in which the bucket accepted writes.
	setState(abandoned, catalog.BucketDeleted, rpc.CodeConflict)
	setState(setState(current, catalog.BucketDeleted, 0), catalog.BucketActive, rpc.CodeConflict)
	if successor := d.CreateBucket(1, "photos"); successor == id || d.Map().FindBucket(id).State != catalog.BucketDeleted {
		t.Errorf("bucket_id=%d was reused or revived", id)
	}
}

func TestRestrictingChanges(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	id, quota := d.CreateBucket(1, "photos"), catalog.Quota{MaxByteCount: 7}
	configuration := state.Command{
		ChangeBucket: &controlapi.BucketChange{
			Configure: &controlapi.BucketConfiguration{Bucket: id, IfRevision: d.Map().Revision, Name: "policy", Document: []byte("deny")},
		},
	}
	for index, result := range []state.Result{
		d.Execute(configuration, 0),
		d.Administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Bucket: id, Quota: quota}}, 0),
		d.Administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: 1, Quota: quota}}, 0),
		d.Administer(controlapi.AdminChange{RevokeAccessKey: "first"}, 0),
	} {
		if !result.IsRestricting {
			t.Errorf("change=%d is not restricting", index)
		}
	}
	d.Execute(configuration, rpc.CodeConflict)
	d.Restart()
	m := d.Map()
	if bucket, tenant := m.FindBucket(id), m.FindTenant(1); string(bucket.Configurations["policy"]) != "deny" || bucket.Quota != quota ||
		tenant.Quota != quota || tenant.Revision != m.Revision || m.FindAccessKey("first") != nil {
		t.Errorf("bucket=%+v tenant=%+v lack one of the changes", bucket, tenant)
	}
}

func TestRefusedChangesHaveNoEffect(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	foreignBucket := d.CreateBucket(d.CreateTenant("second"), "foreign")
	before := d.Map()
	for expected, changes := range map[rpc.Code][]controlapi.AdminChange{
		rpc.CodeInvalid: {
			{},
			{PauseRemovals: true, ResumeMoves: true},
			{ChangeSettings: []string{"purge-grace=0s", "unknown=1"}},
			{CreateTenant: &controlapi.TenantCreation{Name: "../third", AccessKey: controlapi.GenerateAccessKey(0)}},
			{CreateTenant: &controlapi.TenantCreation{Name: "third"}},
			{OrderPurge: &controlapi.PurgeSelector{}},
			{OrderPurge: &controlapi.PurgeSelector{Bucket: 1, Tenant: 1}},
			{SetQuota: &controlapi.QuotaChange{Tenant: 1, Quota: catalog.Quota{MaxObjectCount: -1}}},
			{AbortMoves: &controlapi.MoveAbort{}},
			{StepClusterTime: -time.Second},
			{OrderRebuild: &controlapi.RebuildRequest{Partitions: []controlapi.PartitionEpoch{{Epoch: 1}}, Reason: " "}},
			{OrderRebuild: &controlapi.RebuildRequest{Partitions: []controlapi.PartitionEpoch{{Epoch: 1}, {Epoch: 1}}, Reason: "fire"}},
			{OrderRebuild: &controlapi.RebuildRequest{Reason: "fire"}},
		},
		rpc.CodeNotFound: {
			{RevokeAccessKey: "unknown"},
			{CreateAccessKey: &catalog.AccessKey{ID: "scoped", Secret: "test-secret", Tenant: 1, Buckets: []catalog.BucketID{foreignBucket}}},
			{OrderPurge: &controlapi.PurgeSelector{Tenant: 9}},
			{ResetBreaker: &controlapi.BreakerReset{Tenant: 9}},
			{AbortMoves: &controlapi.MoveAbort{Partitions: []ring.PartitionID{0, 8}}},
		},
		rpc.CodeConflict: {
			{CreateTenant: &controlapi.TenantCreation{Name: "first"}},
			{CancelPurge: &controlapi.PurgeSelector{Bucket: foreignBucket}},
			{OrderRebuild: &controlapi.RebuildRequest{Partitions: []controlapi.PartitionEpoch{{Epoch: 2}}, Reason: "fire"}},
		},
	} {
		for _, change := range changes {
			d.Administer(change, expected)
		}
	}
	for _, creation := range []controlapi.BucketCreation{
		{Tenant: 1, Name: ".internal"}, {Tenant: 1, Name: "cold", Policy: ring.Cold}, {Tenant: 1, Name: "other", Policy: 9},
	} {
		d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{Create: &creation}}, rpc.CodeInvalid)
	}
	d.Execute(state.Command{Initialize: &state.Initialization{Spec: statetest.MakeClusterSpec(5, 8)}}, rpc.CodeConflict)
	if d.Map() != before || d.Holds().Contains(0) || d.CreateTenant("third") != 3 {
		t.Error("a refused change altered the state")
	}
}

func TestTimeStepStopsAtReferenceTime(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	for _, step := range []struct{ reference, expected int64 }{{5000, 2000}, {3000, 3000}, {0, 3000}} {
		d.Execute(state.Command{
			ReferenceTime: statetest.StartTime + step.reference, Administer: &controlapi.AdminChange{StepClusterTime: 2 * time.Second},
		}, 0)
		if elapsed := d.ClusterTime() - statetest.StartTime; elapsed != step.expected {
			t.Errorf("elapsed_ms=%d, expected %d", elapsed, step.expected)
		}
	}
}

func TestRebuildOrderIsFinishedByAPrimary(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	placement, _ := d.Map().FindPlacement(0)
	d.Administer(controlapi.AdminChange{
		OrderRebuild: &controlapi.RebuildRequest{Partitions: []controlapi.PartitionEpoch{{Epoch: 1}}, Reason: "fire"},
	}, 0)
	for _, position := range []int{4, 0} {
		d.Execute(state.Command{
			Node: ring.NodeID(placement.Current[position]), Report: &state.Report{FinishedRebuilds: []controlapi.PartitionEpoch{{Epoch: 2}}},
		}, 0)
		if orders := d.Map().RebuildOrders; len(orders) != 1 || orders[0].IsFinished != (position == 0) {
			t.Errorf("after a report from position=%d: order=%+v", position, orders[0])
		}
	}
}
