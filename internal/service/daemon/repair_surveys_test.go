package daemon

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

// deleteFirstCopy removes the copy of the first object at position 1 without any event.
func (c *testCluster) deleteFirstCopy() {
	inspected, node := testutil.MustSucceed(c.inspectObjects())[0], c.Node(c.getNodeID(1))
	id, batch := blob.CopyID{Blob: inspected.Blobs[0].Ref.ID, Fragment: blob.GetPositionFragment(c.policy, 1)}, &storage.Batch{}
	batch.DeleteBlob(blob.Address{Partition: c.partition, Owner: inspected.Key, CopyID: id}.StorageKey())
	testutil.RequireNoError(c.t, c.runTask(node.Process, func() error { return storage.CommitAndWait(node.Process, node.Store, batch) }))
}

func TestSurveyRepairsCopyThatVanishedWithoutEvent(t *testing.T) {
	t.Parallel()
	causes := map[string]func(c *testCluster){
		"period": func(c *testCluster) { c.surveys[c.policy][0].SurveyedAt -= controlapi.SurveyInterval.Milliseconds() },
		"verify": func(c *testCluster) {
			c.surveys.ApplyReports(c.Map(), 0, []controlapi.SurveyReport{{Kind: controlapi.SurveyRefuted, Partition: c.partition}}, 0)
		},
	}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			runForPolicies(t, func(t *testing.T, c *testCluster) {
				c.putObjects(3)
				c.waitForCheckpoint()
				c.deleteFirstCopy()
				c.World.RunFor(time.Minute)
				c.requireHealth(repair.Degraded)
				cause(c)
				c.waitForHealth(repair.Complete)
				c.waitForStatistics(controlapi.Statistics{})
				c.World.RunFor(5 * time.Second)
				counts := c.countDaemonRequests()
				c.World.RunFor(time.Minute)
				// A periodic survey is followed by the comparison, which scans each primary once.
				maxScanCount := map[string]int{"period": c.policy.QuorumSize()}[name]
				if counts["register.scan"] > maxScanCount || counts["blob.inventory"] != 0 {
					t.Errorf("requests=%v, expected no further survey", counts)
				}
			})
		})
	}
}

func TestPeriodicSurveysAreSpreadOverTheInterval(t *testing.T) {
	t.Parallel()
	const partitionCount = 64
	m, start := catalogtest.NewMap(catalogtest.Options{PartitionCount: partitionCount}), time.UnixMilli(1_800_000_000_000)
	for expected := 0; expected <= partitionCount; expected += 16 {
		dueCount, now := 0, start.Add(controlapi.SurveyInterval/partitionCount*time.Duration(expected))
		for index := range partitionCount {
			if isSurveyOld(m, ring.MakePartitionID(ring.Hot, index), controlapi.Survey{SurveyedAt: start.UnixMilli()}, now) {
				dueCount++
			}
		}
		if dueCount != expected {
			t.Errorf("due_count=%d after %v, expected %d", dueCount, now.Sub(start), expected)
		}
	}
}

func TestLossIsUnconfirmedWhileNoDaemonRuns(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(3)
	c.waitForCheckpoint()
	c.killDaemons()
	c.RestartWithLoss(c.getNodeID(1), nil)
	c.World.RunFor(10 * time.Minute)
	if statistics := c.sumStatistics(); statistics.ScanningPartitionCount != 1 {
		t.Errorf("statistics=%+v, expected an unconfirmed partition", statistics)
	}
}

func TestLostCountOutlivesTheNodeThatCountedIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(2)
	c.waitForCheckpoint()
	c.corruptFirstObject(5)
	c.waitForHealth(repair.Lost)
	c.waitUntil("the controllers have the count", func() bool { return c.surveys[c.policy][0].Incomplete.Lost == 1 })
	c.killDaemons()
	for _, node := range c.Nodes {
		c.Kill(node.ID)
	}
	if statistics := c.sumStatistics(); statistics.LostObjectCount != 1 {
		t.Errorf("statistics=%+v, expected one lost object", statistics)
	}
}

func TestVerifiedMoveIsReportedAsEvidenceOnlyIfComplete(t *testing.T) {
	t.Parallel()
	for _, corruptCount := range []int{0, 5} {
		c := newTestCluster(t, 1, ring.Cold)
		c.putObjects(2)
		c.corruptFirstObject(corruptCount)
		testutil.MustSucceed(c.inspectObjects())
		c.removeDevice(11)
		c.waitUntil("move", c.isMoveReported)
		if survey := c.surveys[c.policy][0]; survey.IsOfNextList != (corruptCount == 0) {
			t.Errorf("corrupt_count=%d survey=%+v", corruptCount, survey)
		}
	}
}

func TestWritesAreInspectedAtOnceAfterDeviceEvent(t *testing.T) {
	t.Parallel()
	c := newTestClusterWithNodes(t, 1, ring.Cold, ring.Cold.CopyCount())
	c.Publisher.Publish(catalogtest.ChangeSettings(c.Map(), "checkpoint-interval=1000h"))
	id := c.getNodeID(11)
	c.stopNode(id)
	c.World.RunFor(10 * time.Second)
	c.putObjects(3)
	c.Restart(id)
	c.waitUntil("the coordinator reports the inspection", func() bool { return c.hasInspectedWrites(0) })
	c.requireHealth(repair.Complete)
}

func (c *testCluster) hasInspectedWrites(position int) bool {
	return c.servers[c.getNodeID(position)].DescribeRepair().InspectedRevision == c.Map().Revision
}

// The loss of a handoff leaves the survey current, but may cost a recent write a copy.
func TestEveryPrimaryAwaitsCheckpointAfterLossOfHandoff(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.killDaemons()
	isInspected := func() []bool {
		return []bool{c.hasInspectedWrites(0), c.hasInspectedWrites(1), c.hasInspectedWrites(2)}
	}
	isInspected()
	c.putObjects(3)
	if results := isInspected(); slices.Contains(results, false) {
		t.Errorf("is_inspected=%v without an event", results)
	}
	c.RestartWithLoss(c.getNodeID(3), nil)
	c.World.RunFor(time.Minute)
	if results := isInspected(); slices.Contains(results, true) {
		t.Errorf("is_inspected=%v without a checkpoint", results)
	}
	c.restartDaemons()
	c.waitUntil("every primary has the checkpoint", func() bool { return !slices.Contains(isInspected(), false) })
}

func TestPageOfEarlierScanDoesNotAdvanceSurvey(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	b := newBacklog(repair.Client{Environment: c.gateway.Environment}, ring.Hot)
	b.setSurveyDigest(c.partition, 1)
	b.beginAttempt(c.partition, 1)
	b.setSurveyDigest(c.partition, 3)
	b.advanceScan(c.partition, catalog.Key(""))
	if progress := b.getProgress(c.partition); progress.Cursor != repair.FirstCursor {
		t.Errorf("progress=%+v, expected a scan at its first page", progress)
	}
}

// The node that has stored the count may have been a superseded process, so its absence does not show a repair.
func TestRecordedCountFallsOnlyThroughRepair(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(3)
	c.waitForCheckpoint()
	c.deleteFirstCopy()
	c.surveys[c.policy][0].Incomplete.Degraded = 1
	c.restartDaemons()
	c.waitForStatistics(controlapi.Statistics{})
	c.requireHealth(repair.Complete)
}
