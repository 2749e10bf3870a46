package controller

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// supplyCatalog makes the nodes 1 to nodeCount offer m, and one of them upload it.
func supplyCatalog(t *testing.T, r *restoration, m *catalog.Map, nodeCount int) {
	for index := range nodeCount {
		if offerCatalog(r, ring.NodeID(index+1), m) {
			testutil.RequireNoError(t, r.adoptCatalogLocked(m.Snapshot().Encode()))
		}
	}
}

func TestRestoreSuspendsOrdersUnlessTheNodesConfirmIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		offerCount            int
		isForked, isConfirmed bool
	}{
		"no node":           {},
		"minority of nodes": {offerCount: 2},
		"majority of nodes": {offerCount: 3, isConfirmed: true},
		"all nodes":         {offerCount: 5, isConfirmed: true},
		"fork":              {offerCount: 4, isForked: true},
	} {
		t.Run(name, func(t *testing.T) {
			d, r := statetest.NewDriver(t, 5, 4), new(restoration)
			bucket := d.CreateBucket(1, "purged")
			backup := d.Snapshot().Encode()
			testutil.RequireNoError(t, r.adoptBackupLocked(backup, "test"))
			d.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: bucket}}, 0)
			supplyCatalog(t, r, d.Map(), testCase.offerCount)
			if testCase.isForked {
				d.State = testutil.MustSucceed(state.Decode(backup))
				d.CreateBucket(1, "forked")
				offerCatalog(r, 5, d.Map())
				testutil.RequireNoError(t, r.adoptCatalogLocked(d.Map().Snapshot().Encode()))
			}
			restored := testutil.MustSucceed(state.Decode(testutil.MustSucceed(encodeRestore(r, 1, true)))).Map().FindBucket(bucket)
			if (restored.Unconfirmed == nil) != testCase.isConfirmed || (restored.State == catalog.BucketPurging) != testCase.isConfirmed {
				t.Errorf("bucket=%+v, expected is_confirmed=%t", restored, testCase.isConfirmed)
			}
		})
	}
}

func TestRestoreRecordsClusterTimeOfAnotherHistoryAsGap(t *testing.T) {
	const step = 72 * time.Hour
	for _, holder := range []string{"backup", "node", "catalog"} {
		t.Run(holder, func(t *testing.T) {
			d, r := statetest.NewDriver(t, 5, 4), new(restoration)
			bucket := d.CreateBucket(1, "purged")
			d.Administer(controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: bucket}}, 0)
			backup, lockedAt := d.Snapshot().Encode(), d.ClusterTime()
			d.Execute(state.Command{Administer: &controlapi.AdminChange{StepClusterTime: step}, ReferenceTime: lockedAt + step.Milliseconds()}, 0)
			stepped, selected, selectedTime := d.State, d.Map(), d.ClusterTime()
			if holder != "catalog" {
				// A first restore has lost the step.
				first := testutil.MustSucceed(state.Decode(backup))
				d.State = state.New()
				d.Execute(state.Command{Restore: testutil.MustSucceed(state.PrepareRestore(first, first.Map()))}, 0)
				selected, selectedTime = d.Map(), lockedAt
			}
			if holder == "backup" {
				backup = stepped.Snapshot().Encode()
			}
			testutil.RequireNoError(t, r.adoptBackupLocked(backup, "test"))
			supplyCatalog(t, r, selected, 5)
			for node, offer := range r.offers {
				offer.ClusterTime = selectedTime
				if holder == "node" && node == 5 {
					offer.Revision, offer.Hash, offer.ClusterTime = stepped.Map().Revision, stepped.Map().Hash(), stepped.ClusterTime()
				}
				r.offers[node] = offer
			}
			restored := testutil.MustSucceed(state.Decode(testutil.MustSucceed(encodeRestore(r, 1, false))))
			gapSize, purgeAfter := restored.Map().TimeGaps.SumSince(time.UnixMilli(lockedAt)), restored.Map().FindBucket(bucket).PurgeAfter
			if restored.ClusterTime() != stepped.ClusterTime() || gapSize != step || purgeAfter != stepped.Map().FindBucket(bucket).PurgeAfter {
				t.Errorf("cluster_time=%d gap_size=%v purge_after=%d, expected those after step=%v", restored.ClusterTime(), gapSize, purgeAfter, step)
			}
		})
	}
}

func TestRestorePassesTheRevisionOfARunningGateway(t *testing.T) {
	const heldRevision = 1 << 42
	d, r := statetest.NewDriver(t, 5, 4), new(restoration)
	_, err := r.recordOffer(rpc.Peer{Role: rpc.RoleGateway, ID: 1}, &controlapi.PollRequest{Revision: heldRevision})
	requireCode(t, err, rpc.CodeUnavailable)
	testutil.RequireNoError(t, r.adoptBackupLocked(d.Snapshot().Encode(), "test"))
	if revision := testutil.MustSucceed(state.Decode(testutil.MustSucceed(encodeRestore(r, 1, true)))).Map().Revision; revision <= heldRevision {
		t.Errorf("revision=%d, expected one above %d", revision, heldRevision)
	}
}
