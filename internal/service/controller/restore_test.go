package controller

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// offerCatalog reports whether r asks node to upload m.
func offerCatalog(r *restoration, node ring.NodeID, m *catalog.Map) bool {
	_, err := r.recordOffer(rpc.NodePeer(node), &controlapi.PollRequest{Revision: m.Revision, Hash: m.Hash(), Fingerprint: m.Fingerprint()})
	return err == nil
}

func encodeRestore(r *restoration, backupCount int, isForced bool) ([]byte, error) {
	keepVersion := func(m *catalog.Map, _ bool) (rpc.ClusterVersion, error) { return m.ClusterVersion, nil }
	encoded, _, err := r.encodeState(rpc.Peer{Role: rpc.RoleAdmin}, backupCount, isForced, keepVersion, slog.New(slog.DiscardHandler))
	return encoded, err
}

func TestForcedRestoreNeedsEveryOfferedCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, r := statetest.NewDriver(t, 5, 16), new(restoration)
		backup := d.Snapshot().Encode()
		d.CreateBucket(1, "older")
		stale := d.Map()
		d.CreateBucket(1, "newest")
		newest := d.Map()
		forceRestore := func(backupCount int, expected rpc.Code) []byte {
			t.Helper()
			encoded, err := encodeRestore(r, backupCount, true)
			requireCode(t, err, expected)
			return encoded
		}
		uploadCatalog := func(node ring.NodeID, m *catalog.Map) {
			t.Helper()
			if !r.isUploadExpected() || !offerCatalog(r, node, m) {
				t.Fatalf("the restore does not wait for the upload of node_id=%d", node)
			}
			testutil.RequireNoError(t, r.adoptCatalogLocked(m.Snapshot().Encode()))
		}
		testutil.RequireNoError(t, r.adoptBackupLocked(backup, newest.ClusterID))

		// The first uploader stalls, and the second has an older revision.
		offerCatalog(r, 1, newest)
		time.Sleep(uploadIdleTimeout + time.Second)
		forceRestore(1, rpc.CodeConflict)
		uploadCatalog(2, stale)
		forceRestore(1, rpc.CodeConflict)
		uploadCatalog(3, newest)
		forceRestore(1, 0)

		// The command is repeated while its first request waits.
		testutil.RequireNoError(t, r.adoptBackupLocked(backup, newest.ClusterID))
		forceRestore(2, rpc.CodeConflict)
		uploadCatalog(3, newest)
		forceRestore(1, rpc.CodeConflict)
		if testutil.MustSucceed(state.Decode(forceRestore(2, 0))).Map().FindBucketByName("newest") == nil {
			t.Error("the restored catalog lacks the newest bucket")
		}
	})
}

func TestNodeKeepsCatalogThatRestoreOmitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	backup := testutil.MustSucceed(c.admin.Backup())
	c.createBucket("omitted")
	c.startFollower(rpc.NodePeer(1)).Close()
	c.eraseControllers(1)
	c.startControllers(1)
	testutil.MustSucceed(c.admin.Restore(backup, true))
	c.startFollower(rpc.NodePeer(1)).Close()

	directory := c.getDirectory(rpc.NodePeer(1))
	paths := testutil.MustSucceed(filepath.Glob(filepath.Join(directory, "catalog.log.revision-*")))
	if len(paths) != 1 {
		t.Fatalf("preserved catalogs=%q, expected one", paths)
	}
	testutil.RequireNoError(t, os.Rename(paths[0], filepath.Join(directory, "catalog.log")))
	preserved := testutil.MustSucceed(controlapi.NewFollower(controlapi.FollowerConfig{StateDirectory: directory}))
	defer preserved.Close()
	if preserved.Current().FindBucketByName("omitted") == nil {
		t.Error("the preserved catalog lacks the omitted bucket")
	}
}

func TestRestoreSkipsTheRandomIDsOfALeader(t *testing.T) {
	runInVirtualTime(t, testRestoreSkipsTheRandomIDsOfALeader)
}

func testRestoreSkipsTheRandomIDsOfALeader(t *testing.T) {
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	// This state has the ID counters of a backup of c.
	d := statetest.NewDriver(t, 5, 16)
	d.SkipIssuedIDs(time.UnixMilli(d.ClusterTime()))
	encoded := testutil.MustSucceed(state.PrepareRestore(d.State, d.Map()))
	d.State = state.New()
	d.Execute(state.Command{Restore: encoded}, 0)
	nextTenant := d.CreateTenant("later")
	for index := range 4 {
		name := fmt.Sprint("lost-", index)
		bucket, tenant := c.createBucket(name).Bucket, testutil.MustSucceed(c.admin.CreateTenant(name)).Tenant
		if !d.Map().IsBucketDropped(bucket) || tenant >= nextTenant {
			t.Errorf("the restore has not skipped both bucket_id=%d and tenant_id=%d", bucket, tenant)
		}
	}
}

// This test is not parallel, because it gathers the metrics of the whole process.
func TestEmptyControllersReportTheCatalogOfANode(t *testing.T) {
	c := startCluster(t, 1, useShortTimeouts)
	c.startWaitingFollower(rpc.NodePeer(5))
	if status := c.getStatus(); status.IsHalted() {
		t.Fatalf("fork_evidence=%q, expected none before the initialization", status.ForkEvidence)
	}
	c.initialize(5, 16)
	c.startNodes(4)
	backup := testutil.MustSucceed(c.admin.Backup())
	c.eraseControllers(1)
	c.startControllers(1)
	testutil.WaitUntil(t, testTimeout, "the loss was reported", func() bool { return c.getStatus().ForkEvidence != "" })
	isHalted := false
	for _, family := range testutil.MustSucceed(prometheus.DefaultGatherer.Gather()) {
		isHalted = isHalted || family.GetName() == "ringstore_cluster_halted" && family.GetMetric()[0].GetGauge().GetValue() == 1
	}
	if !isHalted {
		t.Error("ringstore_cluster_halted is absent or 0, expected 1")
	}
	testutil.MustSucceed(c.admin.Restore(backup, true))
	if status := c.getStatus(); status.IsHalted() {
		t.Errorf("fork_evidence=%q, expected none after the restore", status.ForkEvidence)
	}
}
