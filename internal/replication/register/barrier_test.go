package register_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// changeTimeout is the time for which the controllers let a restricting change wait.
const changeTimeout = 3400 * time.Millisecond

func (c *scriptedCluster) publishRestriction() {
	c.Publisher.Publish(catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}))
}

// completeRestriction requires that a restricting change returns in time.
func (c *scriptedCluster) completeRestriction() {
	c.t.Helper()
	c.publishRestriction()
	if !c.RunBarrier(0, changeTimeout) {
		c.t.Fatalf("the barrier has not passed within timeout=%v", changeTimeout)
	}
}

// startUnsentWrite returns while the coordinator proposes value 2 for firstKey. Its accepts reach only receivers.
func (c *scriptedCluster) startUnsentWrite(receivers ...ring.NodeID) {
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.accept" && !slices.Contains(receivers, ring.NodeID(to.ID))
	}
	writer := c.NewClient(rpc.RoleGateway)
	writer.Process.Run(200*time.Millisecond, func() { _, _ = executeOperation(writer, firstKey, operation{isWrite: true, value: 2}) })
	writer.Process.Kill()
}

func (c *scriptedCluster) countRequests(methodName string) (requestCount int) {
	for method, count := range c.Network.RequestCounts {
		if method.Name == methodName {
			requestCount += count
		}
	}
	return requestCount
}

func runWithNodePairs(t *testing.T, lowest ring.NodeID, run func(c *scriptedCluster, pair ...ring.NodeID)) {
	for first := lowest; first <= 5; first++ {
		for second := first + 1; second <= 5; second++ {
			t.Run(fmt.Sprintf("nodes=%d,%d", first, second), func(t *testing.T) {
				c := newScriptedCluster(t, swapMachine{})
				c.writeValue(firstKey, 1)
				c.completeRestriction()
				run(c, first, second)
			})
		}
	}
}

func TestBarrierOfHealthyClusterSettlesNoPartition(t *testing.T) {
	t.Parallel()
	c := &scriptedCluster{t: t, Cluster: registertest.NewCluster(registertest.Options{
		Seed: 1, Machine: swapMachine{}, Catalog: catalogtest.Options{NodeCount: 20, PartitionCount: 256},
	})}
	defer c.Close()
	c.gateway = c.NewClient(rpc.RoleGateway)
	c.writeValue(firstKey, 1)
	c.completeRestriction()
	if barrierCount, settleCount := c.countRequests("register.barrier"), c.countRequests("register.settle"); barrierCount != 20 || settleCount != 0 {
		t.Errorf("barrier_count=%d settle_count=%d, expected 20 and 0", barrierCount, settleCount)
	}
	c.Restart(1)
	c.requireActive()
	c.completeRestriction()
	afterRestart := c.countRequests("register.settle")
	c.writeValue(firstKey, 2)
	c.completeRestriction()
	if settleCount := c.countRequests("register.settle"); afterRestart == 0 || settleCount != afterRestart {
		t.Errorf("settle_count=%d, expected only the %d of the first change after the restart", settleCount, afterRestart)
	}
}

func TestBarrierPassesWithAnyTwoSilentNodes(t *testing.T) {
	t.Parallel()
	runWithNodePairs(t, 1, func(c *scriptedCluster, pair ...ring.NodeID) {
		c.startUnsentWrite()
		for _, id := range pair {
			c.Node(id).Process.Pause()
		}
		c.dropRequests("")
		c.completeRestriction()
	})
}

func TestBarrierWaitsWhileAllPrimariesAreSilent(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.omitNodes(1, 2, 3)
	if c.RunBarrier(0, time.Minute) {
		t.Error("the barrier has passed without a primary of the partition")
	}
}

func TestBarrierSettlesProposalOfSilentPrimary(t *testing.T) {
	t.Parallel()
	runWithNodePairs(t, 2, func(c *scriptedCluster, pair ...ring.NodeID) {
		c.crashDuringWrite(1, c.beginWrite(firstKey), 2)
		c.completeRestriction()
		c.omitNodes(pair...)
		c.Restart(1)
		c.requireActive()
		c.requireValue(firstKey, 1)
	})
}

// requireStableValue requires that the quorums with and without holder, which has a proposal, return the same value.
func (c *scriptedCluster) requireStableValue(holder ring.NodeID, others ...ring.NodeID) {
	c.t.Helper()
	c.dropRequests("register.probe", holder)
	expected := c.readValue(firstKey)
	c.omitNodes(others...)
	c.dropRequests("")
	c.World.RunFor(10 * time.Second)
	c.requireValue(firstKey, expected)
}

func TestBarrierSettlesProposalThatRestartedPrimaryHasLost(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.completeRestriction()
	image := c.Node(1).Store.Snapshot()
	c.startUnsentWrite(5)
	c.RestartUnclean(1, image)
	c.dropRequests("register.prepare", 5)
	c.requireActive()
	c.completeRestriction()
	c.requireStableValue(5, 2, 4)
}

func TestBarrierSettlesProposalOfFormerPrimary(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.completeRestriction()
	settleCount := c.countRequests("register.settle")
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, ring.List{6, 2, 3, 4, 5})
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, nil)
	c.completeRestriction()
	if c.countRequests("register.settle") == settleCount {
		t.Error("the barrier has not settled a partition that device=6 may have coordinated")
	}
}

func TestBarrierWaitsForRoundOfRunningPrimary(t *testing.T) {
	t.Parallel()
	for _, hasFailed := range []bool{false, true} {
		t.Run(fmt.Sprint("has_failed=", hasFailed), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.writeValue(firstKey, 1)
			c.completeRestriction()
			c.startUnsentWrite()
			if hasFailed {
				c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
					return 0, method.Name == "register.prepare" || method.Name == "register.accept"
				}
				c.World.RunFor(15 * time.Second)
			}
			// A change of another kind lets the round continue.
			c.SetDown(10, true)
			if c.RunBarrier(0, changeTimeout) {
				t.Fatal("the barrier has passed although no quorum can decide the proposal")
			}
			c.dropRequests("")
			c.World.RunFor(15 * time.Second)
			c.completeRestriction()
			c.requireStableValue(1, 4, 5)
		})
	}
}

func TestUndecidedKeyDelaysOnlyChangesOfItsBucket(t *testing.T) {
	t.Parallel()
	c, write, _ := startBlobWrite(t)
	c.crashDuringWrite(1, write, 2)
	c.settleWithUnreadableBlob()
	for bucket, expected := range []bool{0: false, catalogtest.HotBucket: false, catalogtest.ColdBucket: true} {
		if isSettled := c.RunBarrier(catalog.BucketID(bucket), changeTimeout); isSettled != expected {
			t.Errorf("bucket_id=%d has is_settled=%t, expected %t", bucket, isSettled, expected)
		}
	}
}

// While one round lasts, each later write leaves a gap in the change index of the next coordinator.
func TestBarrierCoversProposalBelowMoreGapsThanRanges(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.startUnsentWrite()
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		if method.Name != "register.accept" {
			return 0, false
		}
		// The delay makes the accepts reach all voters, so that the next coordinator need not propose them again.
		return 1500 * time.Millisecond, register.IsAcceptOf(request, firstKey)
	}
	c.requireNoError(c.runTask(c.gateway, func() error {
		return sched.TryEach(c.gateway.Process, 100, 100, func(index int) error {
			c.gateway.Process.Sleep(time.Duration(index) * 10 * time.Millisecond)
			key := catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint("key-", index))
			_, err := executeOperation(c.gateway, key, operation{isWrite: true, value: 1})
			return err
		})
	}))
	c.World.RunFor(time.Second)
	c.omitNodes(1)
	c.dropRequests("")
	c.completeRestriction()
	c.omitNodes(2, 4)
	c.Restart(1)
	c.requireActive()
	c.requireValue(firstKey, 1)
}

func TestSettlementNeedsQuorumThatKnowsTheChange(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	for id := ring.NodeID(3); id <= 5; id++ {
		c.Node(id).Source.IsFrozen = true
	}
	c.publishRestriction()
	c.World.RunFor(time.Second)
	if c.runTask(c.gateway, func() error { return c.gateway.Records.SettlePartition(hotPartition) }) == nil {
		t.Error("the settlement has succeeded although a quorum lacks its revision")
	}
}

func TestConcurrentRequestsShareOneSettlement(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.runTask(c.gateway, func() error {
		return sched.TryEach(c.gateway.Process, 512, 512, func(int) error { return c.gateway.Records.SettlePartition(hotPartition) })
	}))
	if requestCount := c.countRequests("register.store_settlement"); requestCount > ring.Hot.VoterCount() {
		t.Errorf("request_count=%d, expected at most one to each voter", requestCount)
	}
}

func TestSupersededProcessWinsNoBallotAfterBarrier(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.Node(1).Source.IsFrozen, c.gateway.Source.IsFrozen = true, true
	superseded := c.StartClone(1, nil)
	c.RestartUnclean(1, nil)
	c.requireActive()
	c.RunBarrier(0, changeTimeout)
	superseded.Attach()
	ballotCount := superseded.Server.Statistics().BallotCount
	err := c.runTask(c.gateway, func() error {
		_, err := executeOperation(c.gateway, firstKey, operation{isWrite: true, value: 2})
		return err
	})
	if actual := superseded.Server.Statistics().BallotCount; actual != ballotCount {
		t.Errorf("the superseded process has ballot_count=%d after a write with error=%v, expected %d", actual, err, ballotCount)
	}
}

// Node 1 would omit the partition that it has left, and the new primaries may have answered before they had it.
func TestNodeRefusesBarrierOfEarlierRingEpoch(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	request := &register.BarrierRequest{Revision: c.Map().Revision, MapRevision: c.Map().Revision, Epoch: c.Map().Epoch}
	c.setPlacement(ring.List{6, 7, 8, 9, 10}, nil)
	leader := c.NewClient(rpc.RoleController)
	c.requireCode(c.runTask(leader, func() error {
		_, err := register.BarrierMethod.Call(leader.Process, leader.Environment.Transport, rpc.NodePeer(1), request,
			leader.Process.Now().Add(changeTimeout))
		return err
	}), rpc.CodeStaleMap)
}

// A task that holds the lock of a key may have read it from another quorum than the merge has.
func TestSettlementWaitsForHolderOfKeyLock(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	node, isLocked := c.Node(1), false
	node.Process.Go(func() {
		node.Server.HoldKeyLock(node.Disk.ID, hotPartition, firstKey, func() {
			isLocked = true
			node.Process.Sleep(2 * time.Second)
			isLocked = false
		})
	})
	if !c.World.RunUntil(time.Second, func() bool { return isLocked }) {
		t.Fatal("the task has not locked the key")
	}
	c.completeRestriction()
	if isLocked {
		t.Error("the barrier has passed while the key was locked")
	}
}
