package state_test

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

// makePermitRequest returns a current request under a new lease.
func makePermitRequest(
	d *statetest.Driver, class controlapi.RemovalClass, count uint32, buckets ...catalog.BucketID,
) *controlapi.PermitRequest {
	token := d.Execute(state.Command{Node: 1, AcquireLease: &controlapi.LeaseRequest{Name: "daemon"}}, 0).LeaseToken
	request := &controlapi.PermitRequest{Epoch: d.Map().Epoch, Lease: controlapi.Lease{Node: 1, Name: "daemon", Token: token}}
	request.ClusterTime = d.ClusterTime()
	for _, bucket := range buckets {
		request.Removals = append(request.Removals, controlapi.BucketRemoval{
			Bucket: bucket, Revision: d.Map().Revision, Class: class, ObjectCount: count,
		})
	}
	return request
}

func TestStalePermitRequestIsRefused(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name     string
		change   func(*statetest.Driver, controlapi.Lease)
		expected rpc.Code
	}{
		{"new epoch", func(d *statetest.Driver, _ controlapi.Lease) {
			d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-6"}}}, 0)
			d.AdvanceRings(false)
		}, rpc.CodeStaleMap},
		{"changed bucket", func(d *statetest.Driver, _ controlapi.Lease) {
			d.Execute(state.Command{
				ChangeBucket: &controlapi.BucketChange{
					Configure: &controlapi.BucketConfiguration{Bucket: 1, IfRevision: d.Map().Revision, Name: "lifecycle"},
				},
			}, 0)
		}, rpc.CodeStaleMap},
		{"superseded lease", func(d *statetest.Driver, _ controlapi.Lease) { makePermitRequest(d, 0, 0) }, rpc.CodeConflict},
		{"expired lease", func(d *statetest.Driver, lease controlapi.Lease) {
			d.Execute(state.Command{Tick: &state.Tick{ExpiredLeases: []controlapi.Lease{lease}}}, 0)
		}, rpc.CodeConflict},
		{"pause", func(d *statetest.Driver, _ controlapi.Lease) {
			d.Administer(controlapi.AdminChange{PauseRemovals: true}, 0)
		}, rpc.CodeConflict},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			d := statetest.NewDriver(t, 6, 8)
			request := makePermitRequest(d, controlapi.RemovalRedundant, 1, d.CreateBucket(1, "photos"))
			d.Restart()
			d.Execute(state.Command{Permit: request}, 0)
			testCase.change(d, request.Lease)
			d.Restart()
			d.Execute(state.Command{Permit: request}, testCase.expected)
			if count := d.Describe().RefusedRemovalCount; count != 1 {
				t.Errorf("refused_removal_count=%d, expected 1", count)
			}
		})
	}
}

func TestBreakers(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8, "tenant-breaker-minimum=100", "tenant-breaker-percent=10", "cluster-breaker-minimum=550",
		"cluster-breaker-percent=0")
	small, large := d.CreateBucket(1, "small"), d.CreateBucket(d.CreateTenant("second"), "large")
	counts := &controlapi.Report{ObjectCounts: &controlapi.ObjectCounts{Buckets: []controlapi.BucketObjectCount{{Bucket: large, Count: 5000}}}}
	d.Execute(state.Command{Node: 1, Report: d.ReduceReport(1, counts)}, 0)
	if d.ReduceReport(1, counts) != nil {
		t.Error("unchanged object counts need a command")
	}
	expire := func(count uint32, expected rpc.Code, buckets ...catalog.BucketID) {
		t.Helper()
		d.Restart()
		d.Execute(state.Command{Permit: makePermitRequest(d, controlapi.RemovalExpiry, count, buckets...)}, expected)
	}
	expire(100, 0, small)
	d.AdvanceTime(65 * time.Minute)
	expire(98, 0, small)
	d.AdvanceTime(time.Hour)
	expire(2, rpc.CodeConflict, large, small, small)
	d.AdvanceTime(24 * time.Hour)
	expire(1, rpc.CodeConflict, small)
	d.Execute(state.Command{Permit: makePermitRequest(d, controlapi.RemovalRedundant, 1e6, small)}, 0)
	// A refused batch charges none of its tenants.
	expire(400, rpc.CodeConflict, large, small)
	expire(500, 0, large)
	if status := d.Describe(); !slices.Equal(status.TrippedTenants, []catalog.TenantID{1}) || status.IsClusterBreakerTripped {
		t.Fatalf("tripped_tenants=%v cluster_tripped=%t, expected only tenant 1", status.TrippedTenants, status.IsClusterBreakerTripped)
	}

	d.Administer(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: 10_000}}, 0)
	expire(10_050, 0, small)
	expire(1, rpc.CodeConflict, small)
	if status := d.Describe(); len(status.TrippedTenants) > 0 || !status.IsClusterBreakerTripped {
		t.Fatalf("tripped_tenants=%v cluster_tripped=%t, expected only the cluster", status.TrippedTenants, status.IsClusterBreakerTripped)
	}
	d.Administer(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{}}, 0)
	expire(1, 0, small)
}

func TestPurge(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4, "purge-grace=1h")
	id, otherID := d.CreateBucket(1, "photos"), d.CreateBucket(d.CreateTenant("second"), "other")
	requestPermit := func(bucket catalog.BucketID, expected rpc.Code) {
		t.Helper()
		d.Execute(state.Command{Permit: makePermitRequest(d, controlapi.RemovalPurge, 1, bucket)}, expected)
	}
	reportEmpty := func(revision catalog.Revision, expected catalog.BucketState, partitions ...ring.PartitionID) {
		t.Helper()
		for _, partition := range partitions {
			placement, _ := d.Map().FindPlacement(partition)
			purged := []controlapi.PurgeReport{
				{Bucket: id, Revision: revision, Partitions: []controlapi.PartitionEpoch{{Partition: partition, Epoch: 1}}},
			}
			d.Execute(state.Command{Node: ring.NodeID(placement.Current[0]), Report: &state.Report{Purged: purged}}, 0)
			d.Restart()
		}
		if actual := d.Map().FindBucket(id).State; actual != expected {
			t.Fatalf("state=%v, expected %v", actual, expected)
		}
	}
	firstOrder := d.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: id}}, 0).Revision
	d.AdvanceTime(time.Hour - time.Millisecond)
	requestPermit(id, rpc.CodeConflict)
	reportEmpty(firstOrder, catalog.BucketPurging, 0, 1, 2, 3)
	d.AdvanceTime(time.Millisecond)
	requestPermit(id, 0)
	reportEmpty(firstOrder, catalog.BucketPurging, 0, 1, 2, 2)
	d.Administer(controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Bucket: id}}, 0)
	requestPermit(id, rpc.CodeConflict)
	reportEmpty(firstOrder, catalog.BucketActive, 3)

	secondOrder := d.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Tenant: 1}}, 0).Revision
	d.Execute(state.Command{ChangeBucket: &controlapi.BucketChange{Create: &controlapi.BucketCreation{Tenant: 1, Name: "late"}}},
		rpc.CodeConflict)
	requestPermit(id, rpc.CodeConflict)
	d.AdvanceTime(time.Hour)
	requestPermit(otherID, rpc.CodeConflict)
	reportEmpty(firstOrder, catalog.BucketPurging, 0, 1, 2, 3)
	reportEmpty(secondOrder, catalog.BucketPurging, 3)
	reportEmpty(secondOrder, catalog.BucketPurged, 0, 1, 2)
}

func TestRestoreFencesEarlierDaemons(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 8)
	backup := d.State
	d.Restart()
	stale := makePermitRequest(d, controlapi.RemovalRedundant, 1, d.CreateBucket(1, "photos"))
	encoded, err := state.PrepareRestore(backup, d.Map())
	if err != nil {
		t.Fatal(err)
	}
	d.Execute(state.Command{Restore: encoded}, rpc.CodeConflict)
	d.State = state.New()
	d.Restart()
	d.Execute(state.Command{Restore: encoded}, 0)
	fresh := makePermitRequest(d, controlapi.RemovalRedundant, 1, 1)
	d.Execute(state.Command{Permit: fresh}, rpc.CodeConflict)
	d.Administer(controlapi.AdminChange{ResumeRemovals: true}, 0)
	d.Execute(state.Command{Permit: fresh}, 0)
	d.Execute(state.Command{Permit: stale}, rpc.CodeStaleMap)
	if fresh.Lease.Token <= stale.Lease.Token {
		t.Errorf("token=%d, expected more than %d", fresh.Lease.Token, stale.Lease.Token)
	}
}
