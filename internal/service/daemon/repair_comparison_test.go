package daemon

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

// beginComparisonSlot makes the weekly slot of the partition pass, by backdating its survey and its comparison.
func (c *testCluster) beginComparisonSlot() {
	survey := &c.surveys[c.policy][0]
	survey.SurveyedAt -= controlapi.SurveyInterval.Milliseconds()
	survey.ComparedAt = max(survey.ComparedAt-controlapi.SurveyInterval.Milliseconds(), 0)
}

// deleteLastRecord removes a checkpointed record of the first primary without any event. isRestored reports whether it is back.
func (c *testCluster) deleteLastRecord() (isRestored func() bool) {
	node := c.Node(c.getNodeID(0))
	iterator := testutil.MustSucceed(node.Store.NewIterator([]byte{storage.PrefixRecord}, []byte{storage.PrefixRecord + 1}))
	iterator.Last()
	lostKey, batch := slices.Clone(iterator.Key()), &storage.Batch{}
	testutil.MustSucceed(0, iterator.Close())
	batch.Delete(lostKey)
	testutil.MustSucceed(0, c.runTask(node.Process, func() error { return storage.CommitAndWait(node.Process, node.Store, batch) }))
	return func() bool { return testutil.MustSucceed(node.Store.Get(lostKey)) != nil }
}

// requireComparisonWithin checks that one rewrite, which only a comparison requests, restores the record within timeout,
// and that no scan follows, even after a restart of the daemons.
func (c *testCluster) requireComparisonWithin(timeout time.Duration, isRestored func() bool) {
	c.t.Helper()
	counts := c.countDaemonRequests()
	c.World.RunFor(timeout)
	if !isRestored() || counts["register.rewrite"] != 1 {
		c.t.Errorf("is_restored=%t requests=%v, expected one rewrite that restores the record", isRestored(), counts)
	}
	clear(counts)
	c.restartDaemons()
	c.World.RunFor(2 * time.Minute)
	if counts["register.scan"] > 0 {
		c.t.Errorf("requests=%v, expected no further comparison", counts)
	}
}

func TestComparisonRestoresRecordThatAnIndexHasLost(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(3)
		c.waitForCheckpoint()
		isRestored, counts := c.deleteLastRecord(), c.countDaemonRequests()
		// A survey that is not periodic causes no comparison.
		c.surveys.ApplyReports(c.Map(), 0, []controlapi.SurveyReport{{Kind: controlapi.SurveyRefuted, Partition: c.partition}}, 0)
		c.World.RunFor(2 * time.Minute)
		surveyScanCount := counts["register.scan"]
		clear(counts)
		for range 2 {
			c.beginComparisonSlot()
			c.World.RunFor(2 * time.Minute)
		}
		if !isRestored() || counts["register.rewrite"] != 1 || counts["register.scan"] != 2*(surveyScanCount+c.policy.QuorumSize()) {
			t.Errorf("requests=%v, expected two comparisons and one rewrite that restores the record", counts)
		}
		c.checkContents()
	})
}

// missComparisonSlot lets the slot pass while a primary is down.
func (c *testCluster) missComparisonSlot() (isRestored func() bool) {
	c.putObjects(3)
	c.waitForCheckpoint()
	c.SetDown(c.getNodeID(2), true)
	c.beginComparisonSlot()
	c.World.RunFor(2 * time.Minute)
	return c.deleteLastRecord()
}

func TestComparisonFollowsOutageInItsSlot(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	isRestored := c.missComparisonSlot()
	c.SetDown(c.getNodeID(2), false)
	c.requireComparisonWithin(2*time.Minute, isRestored)
}

func TestOverdueComparisonSurvivesRestartOfDaemon(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	isRestored := c.missComparisonSlot()
	// After a survey with another cause, only the node knows that the comparison is due.
	c.surveys[c.policy][0].SurveyedAt = c.World.Now().UnixMilli()
	c.restartDaemons()
	c.SetDown(c.getNodeID(2), false)
	c.requireComparisonWithin(2*time.Minute, isRestored)
}

func TestComparisonFollowsSlotWithoutDaemon(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{time.Second, time.Hour} {
		c := newTestCluster(t, 1, ring.Hot)
		c.putObjects(3)
		c.waitForCheckpoint()
		c.killDaemons()
		isRestored := c.deleteLastRecord()
		c.beginComparisonSlot()
		c.World.RunFor(downtime)
		c.restartDaemons()
		c.requireComparisonWithin(2*time.Minute, isRestored)
	}
}

func TestOverdueComparisonSurvivesLossOfItsNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.missComparisonSlot()
	// After a survey with another cause, the time of the survey no longer shows that the comparison is due.
	c.surveys.ApplyReports(c.Map(), 0, []controlapi.SurveyReport{{Kind: controlapi.SurveyRequested, Partition: c.partition}}, 0)
	c.waitUntil("survey", func() bool { return !c.surveys[c.policy][0].IsRequested })
	c.daemons[c.getNodeID(0)].Kill()
	c.stopNode(c.getNodeID(0))
	c.SetDown(c.getNodeID(2), false)
	c.removeDevice(0)
	c.waitUntil("move", c.isMoveReported)
	c.commitMove()
	c.waitForCheckpoint()
	c.requireComparisonWithin(15*time.Minute, c.deleteLastRecord())
	isRestored := c.deleteLastRecord()
	c.beginComparisonSlot()
	c.requireComparisonWithin(2*time.Minute, isRestored)
}

func TestComparisonIsReportedOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	isRestored := c.missComparisonSlot()
	c.SetDown(c.getNodeID(2), false)
	c.requireComparisonWithin(2*time.Minute, isRestored)
	if comparedAt := c.surveys[c.policy][0].ComparedAt; c.comparisonReportCount != 1 || comparedAt == 0 {
		t.Errorf("report_count=%d compared_at=%d, expected one report with a time", c.comparisonReportCount, comparedAt)
	}
}
