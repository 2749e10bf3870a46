package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// exhaustBudgets keeps every node's budget for repair in its greatest debt, so that each step and request waits as long as it can.
func (c *testCluster) exhaustBudgets() {
	c.isSaturated = true
	for _, node := range c.Nodes {
		node.Process.Go(func() {
			for {
				c.servers[node.ID].Budget.ChargeCost(budget.Repair, time.Hour)
				node.Process.Sleep(100 * time.Millisecond)
			}
		})
	}
	c.World.RunFor(time.Second)
}

// countByClass returns the counts of the later requests that have a Class, and of the waits for steps, by method name.
func (c *testCluster) countByClass() map[string]int {
	counts := map[string]int{}
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Class != 0 || method.ID == budget.WaitMethod.ID {
			counts[method.Name]++
		}
		return 0, false
	}
	return counts
}

func (c *testCluster) setRepairShare(percent string) {
	c.Publisher.Publish(catalogtest.ChangeSettings(c.Map(), "repair-share-percent="+percent))
}

func TestMoveFinishesWithExhaustedBudgets(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(repair.PageLength + 10)
		c.waitForCheckpoint()
		c.exhaustBudgets()
		counts := c.countByClass()
		c.removeDevice(1)
		c.carryOverSurvey()
		c.waitUntil("move", func() bool {
			if statistics := c.sumStatistics(); statistics.DegradedObjectCount > 0 {
				t.Fatalf("a deferred request has counted as damage: statistics=%+v", statistics)
			}
			return c.isMoveReported()
		})
		for _, name := range []string{budget.WaitMethod.Name, "register.scan", "blob.inventory", "blob.read_copies", "blob.put_copies"} {
			if counts[name] == 0 {
				t.Errorf("no request of method=%s was charged: counts=%v", name, counts)
			}
		}
		c.commitMove()
		c.waitForHealth(repair.Complete)
	})
}

func TestCheckpointTakesNoBudget(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.exhaustBudgets()
		counts := c.countByClass()
		c.Kill(c.getNodeID(2))
		c.putObjects(20)
		c.Restart(c.getNodeID(2))
		c.waitForCheckpoint()
		c.requireHealth(repair.Complete)
		if len(counts) > 0 {
			t.Errorf("counts=%v, expected no deferrable request", counts)
		}
	})
}

func TestShareOfZeroPausesMoveUntilMarginIsGone(t *testing.T) {
	t.Parallel()
	for _, isResumed := range []bool{true, false} {
		c := newTestCluster(t, 1, ring.Hot)
		c.putObjects(20)
		c.waitForCheckpoint()
		c.setRepairShare("0")
		c.World.RunFor(time.Second)
		counts := c.countDaemonRequests()
		c.stopNode(c.getNodeID(2))
		c.removeDevice(2)
		c.World.RunFor(time.Minute)
		if c.isMoveReported() || counts["redundancy.finish_moves"]+counts[putCopyCount] > 0 {
			t.Fatalf("the move has advanced during the pause: counts=%v", counts)
		}
		if isResumed {
			c.setRepairShare("1")
			c.waitUntil("move", c.isMoveReported)
			continue
		}
		c.exhaustBudgets()
		c.stopNode(c.getNodeID(1))
		if !c.World.RunUntil(budget.MaxStepDelay/2, func() bool { return counts[putCopyCount] >= 20 && counts["redundancy.finish_moves"] > 0 }) {
			t.Errorf("a partition without a margin has waited: counts=%v", counts)
		}
	}
}

// No primary is down, so only the first page shows that the objects have no margin. The empty partition of the other policy
// takes one step too.
func TestObjectsWithoutMarginTakeNoBudget(t *testing.T) {
	t.Parallel()
	const objectCount = 4*repair.PageLength + 10
	for lostCount, expectedWaitCount := range map[int]int{1: 6, 2: 2} {
		c := newTestCluster(t, 1, ring.Hot)
		c.putObjects(objectCount)
		c.waitForCheckpoint()
		c.killDaemons()
		for position := 1; position <= lostCount; position++ {
			c.RestartWithLoss(c.getNodeID(position), nil)
			c.WaitUntilActive(time.Minute)
		}
		counts := c.countByClass()
		c.restartDaemons()
		c.waitForHealth(repair.Complete)
		if counts[budget.WaitMethod.Name] != expectedWaitCount || (counts["blob.put_copies"] == 0) != (lostCount == 2) {
			t.Errorf("lost_count=%d: counts=%v, expected wait_count=%d", lostCount, counts, expectedWaitCount)
		}
	}
}

func TestClusterVersion5SendsNoClass(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	m := catalogtest.Apply(c.Map(), catalog.Delta{})
	m.ClusterVersion = rpc.ClusterVersion5
	c.Publisher.Publish(m)
	c.putObjects(repair.PageLength + 10)
	counts := c.countByClass()
	c.removeDevice(1)
	c.waitUntil("move", c.isMoveReported)
	if len(counts) > 0 {
		t.Errorf("counts=%v, expected no request that an earlier release lacks", counts)
	}
}

// The second failure occurs during a step that takes minutes, because each transfer of a large object waits for the budget.
func TestStepWithBudgetYieldsToPartitionWithoutMargin(t *testing.T) {
	t.Parallel()
	for name, startRepair := range map[string]func(*testCluster){
		"scan": func(c *testCluster) { c.Publisher.Publish(catalogtest.ChangeSettings(c.Map(), "repair-after=1s")) },
		"move": func(c *testCluster) { c.removeDevice(2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 1, ring.Hot)
			c.contents["large"] = make([]byte, 12*blob.GetRepairRoundSize(ring.Hot))
			c.requireSuccess(func() error {
				_, err := c.objects.Put(object.PutInput{Target: c.makeTarget("large"), Payload: makePayload(c.contents["large"])})
				return err
			})
			c.waitForCheckpoint()
			c.exhaustBudgets()
			counts := c.countDaemonRequests()
			c.stopNode(c.getNodeID(2))
			startRepair(c)
			if !c.World.RunUntil(5*time.Minute, func() bool { return counts[putCopyCount] > 0 }) {
				t.Fatalf("the repair has not started: counts=%v", counts)
			}
			c.stopNode(c.getNodeID(1))
			// One wait for the budget is in progress.
			c.World.RunFor(budget.MaxStepDelay + 5*time.Second)
			objects, err := c.inspectObjects()
			if err != nil || len(objects) != 1 || repair.ContainsMarginlessBlob(c.Map(), objects) {
				t.Errorf("error=%v object_count=%d counts=%v, expected one object with a margin", err, len(objects), counts)
			}
			if name == "move" {
				c.waitUntil("move", func() bool { return counts["redundancy.finish_moves"] > 0 })
			}
		})
	}
}

func TestMoveFinishesWhileNoWaitForBudgetIsAnswered(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(repair.PageLength + 10)
	c.waitForCheckpoint()
	lostCount := 0
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (delay time.Duration, isLost bool) {
		isLost = method.ID == budget.WaitMethod.ID
		if isLost {
			lostCount++
		}
		return 0, isLost
	}
	c.removeDevice(1)
	c.waitUntil("move", c.isMoveReported)
	if lostCount == 0 {
		t.Error("the move has not asked for the budget")
	}
}
