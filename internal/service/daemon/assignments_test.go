package daemon

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/testing/testutil"
)

// pauseHalfOfDaemons pauses those of the first positions, which include all record primaries.
func (c *testCluster) pauseHalfOfDaemons() {
	var paused []ring.NodeID
	for _, device := range c.getPlacement().Current[:min(len(c.getPlacement().Current), testNodeCount/2+1)] {
		paused = append(paused, ring.NodeID(device))
	}
	for _, node := range c.Nodes {
		if len(paused) <= testNodeCount/2 && !slices.Contains(paused, node.ID) {
			paused = append(paused, node.ID)
		}
	}
	for _, id := range paused {
		c.daemons[id].Pause()
	}
}

func TestSubstitutesRepairAndTakeCheckpoints(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		c.pauseHalfOfDaemons()
		c.putObjects(10)
		c.waitForCheckpoint()
		for position := range 3 {
			c.RestartWithLoss(c.getNodeID(position), nil)
			c.WaitUntilActive(time.Minute)
			c.waitForStatistics(controlapi.Statistics{})
			c.requireHealth(repair.Complete)
		}
		c.checkContents()
	})
}

func TestSubstitutesFinishMovesAndDrains(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		c.putObjects(4)
		c.pauseHalfOfDaemons()
		c.removeDevice(1)
		c.waitUntil("move", c.isMoveReported)
		c.commitMove()
		c.waitUntil("drain", c.isDrainReported)
	})
}

func TestSilentSubstituteIsReplaced(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	last := c.getNodeID(4)
	c.pauseHalfOfDaemons()
	c.World.RunFor(time.Minute)
	for _, node := range c.Nodes {
		c.daemons[node.ID].Pause()
	}
	c.daemons[last].Resume()
	c.putObjects(2)
	c.waitForCheckpoint()
}

func TestNodeReportsSilentDaemonUntilItResumes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	id := c.getNodeID(0)
	waitForRoleCounts := func(silentCount, unservedCount int) {
		t.Helper()
		if !c.World.RunUntil(time.Minute, func() bool {
			state := c.servers[id].DescribeRepair()
			return len(state.SilentRoles) == silentCount && len(state.UnservedRoles) == unservedCount
		}) {
			t.Fatalf("state=%+v, expected silent_count=%d unserved_count=%d", c.servers[id].DescribeRepair(), silentCount, unservedCount)
		}
	}
	c.daemons[id].Pause()
	waitForRoleCounts(2, 2)
	waitForRoleCounts(2, 0)
	c.daemons[id].Resume()
	waitForRoleCounts(0, 0)
	for _, node := range c.Nodes {
		if c.servers[id].IsSubstitute(makeDaemonPeer(node.ID)) {
			t.Errorf("the daemon of node_id=%d is still admitted", node.ID)
		}
	}
}

// The resumed daemon holds an entry for the partition, which must not replace what its substitute has stored.
func TestResumedDaemonKeepsTheFindingsOfItsSubstitute(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	owner, stopped := c.getNodeID(0), []ring.NodeID{c.getNodeID(6), c.getNodeID(7), c.getNodeID(12)}
	for _, id := range stopped {
		c.stopNode(id)
	}
	c.World.RunFor(10 * time.Second)
	c.daemons[owner].Pause()
	c.putObjects(10)
	c.waitForCheckpoint()
	c.daemons[owner].Resume()
	c.World.RunFor(time.Minute)
	c.waitForStatistics(controlapi.Statistics{DegradedObjectCount: 10})
	for _, id := range stopped {
		c.Restart(id)
	}
	c.waitForHealth(repair.Complete)
}

// The node owns no partition, so no report of its daemon would meet the replaced token.
func TestDaemonWithoutPartitionsContinuesTheWorkOfItsSubstitute(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	id := c.getNodeID(2)
	peer := c.NewPeer(makeDaemonPeer(id), nil)
	testutil.RequireNoError(t, c.runTask(peer.Process, func() error {
		node := repair.Client{Environment: peer.Environment, Node: id}
		_, token, err := node.LoadProgress(ring.Hot)
		return cmp.Or(err, node.SaveProgress([]repair.Progress{{Partition: c.partition, Cursor: repair.FirstCursor}}, token, new(uint64)))
	}))
	c.waitForStatistics(controlapi.Statistics{})
}
