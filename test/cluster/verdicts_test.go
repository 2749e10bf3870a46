package cluster_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestConcurrentDeviceStopsKeepTheQuorum(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, false)
	f.writeKeys("key", "value")
	f.waitUntilHealthy()
	var group sync.WaitGroup
	var stoppedCount atomic.Int32
	for _, node := range f.Nodes()[1:4] {
		group.Go(func() {
			if _, err := f.Admin.StopDevicesSafely(t.Context(), node.Name, []string{devcluster.DeviceName}); err == nil {
				stoppedCount.Add(1)
			}
		})
	}
	group.Wait()
	if stoppedCount.Load() > 2 {
		t.Fatalf("stopped_count=%d of five voters, expected at most 2", stoppedCount.Load())
	}
	f.requireBodies("key", "value")
}

func TestQuorumMetricCountsVotersWithEmptyDisks(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, true)
	f.writeKeys("key", "value")
	for _, action := range []func(*devcluster.Process) error{
		(*devcluster.Process).Kill, (*devcluster.Process).EmptyDataDirectory, (*devcluster.Process).Start,
	} {
		f.requireNoError(applyToAll(f.Nodes()[:3], action))
	}
	f.waitForReport(func(report *admin.Report) bool {
		return report.UpNodeCount == 5 && report.Statistics.RecoveringPartitionCount == 3*16
	})
	f.waitForLeaderMetric(`partitions_without_quorum\S* 16\n`)
}

func TestRemovalLogNamesDrainedNodeThatIsSilent(t *testing.T) {
	t.Parallel()
	h := &harness{Cluster: devclustertest.Start(t, devcluster.Options{NodeCount: 6, PartitionCount: 16}), t: t}
	h.runCommand("node remove node-5", 0, "Applied")
	h.runCommand("node progress node-5 --wait", 0, "safe to switch off")
	h.runCommand("removals log --json", 0, `"silent_nodes": []`)
	h.requireNoError(h.Nodes()[5].Kill())
	log := testutil.MustSucceed(h.Admin.QueryRemovalLog(t.Context(), admin.RemovalQuery{Limit: 1}))
	if !slices.Contains(log.SilentNodes, "node-5") {
		t.Errorf("silent_nodes=%q, expected node-5", log.SilentNodes)
	}
}

func TestLocalClusterResumesWithoutRevokedNode(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Directory: t.TempDir(), NodeCount: 6, PartitionCount: 16}
	options.BasePort = testutil.MustSucceed(devcluster.FindFreePorts(t.Context(), options.NodeCount))
	h := &harness{Cluster: devclustertest.Start(t, options), t: t}
	h.runCommand("node revoke node-5 --yes", 0, "Revoked")
	h.requireNoError(h.Stop())
	if resumed := devclustertest.Start(t, options); resumed.Nodes()[5].IsRunning() || len(resumed.Describe().Endpoints) != 5 {
		t.Errorf("endpoints=%q, expected all but that of node-5", resumed.Describe().Endpoints)
	}
}
