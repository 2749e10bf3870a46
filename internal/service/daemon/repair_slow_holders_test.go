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
	"ringstore/internal/transport/rpc"
)

func TestRepairResumesSoonAfterSlowHolderRecovers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	slowPeer, slowMethods := rpc.NodePeer(c.getNodeID(ring.Cold.CopyCount()-1)), []string{"blob.inventory", "blob.put_copies"}
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to == slowPeer && slices.Contains(slowMethods, method.Name)
	}
	c.requestSurveys()
	c.World.RunFor(15 * time.Minute)
	isRepaired := func() bool { return c.sumStatistics() == controlapi.Statistics{} }
	if isRepaired() {
		t.Fatal("the slow holder has left no incomplete object")
	}
	slowMethods = nil
	c.World.RunFor(90 * time.Second)
	if !isRepaired() {
		t.Errorf("statistics=%+v, expected no incomplete object 90 s after the recovery", c.sumStatistics())
	}
}

func TestLostObjectKeepsLongRetryDelays(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.deleteFragments(ring.ParityFragmentCount + 1)
	c.requestSurveys()
	c.World.RunFor(5 * time.Minute)
	if statistics := c.sumStatistics(); statistics.LostObjectCount != 1 {
		t.Fatalf("statistics=%+v, expected one lost object", statistics)
	}
	counts := c.countDaemonRequests()
	c.World.RunFor(5 * time.Minute)
	// An attempt asks each device once.
	if attemptCount := counts["blob.inventory"] / testNodeCount; attemptCount > 2 {
		t.Errorf("attempt_count=%d in the second 5 minutes, expected at most 2", attemptCount)
	}
}

// stallAtEachRequest pauses a node for stallDuration whenever one of methods is sent to it. So it is suspected before each answer, as
// a node that lacks processor time is.
func (c *testCluster) stallAtEachRequest(id ring.NodeID, methods ...string) {
	const stallDuration = 3 * time.Second
	process := c.Node(id).Process
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if to == rpc.NodePeer(id) && slices.Contains(methods, method.Name) && !process.IsPaused() {
			process.Pause()
			c.World.Schedule(stallDuration, process.Resume)
		}
		return 0, false
	}
}

func TestRepairWaitsForSuspectedHolder(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.deleteFragments(2)
	c.stallAtEachRequest(c.getNodeID(1), "blob.inventory")
	c.requestSurveys()
	c.waitForStatistics(controlapi.Statistics{})
	c.Network.Intercept = nil
	c.requireHealth(repair.Complete)
}

func TestCheckpointWaitsForSuspectedPrimary(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.stallAtEachRequest(c.getNodeID(2), "register.seal", "register.mark_repaired", "register.commit")
	c.waitForCheckpoint()
}

// countRequestsDuringFlaps marks a node down for one second in four during duration, and drops the requests of droppedMethod to it.
// It returns the number of requests of countedMethod to the first primary.
func (c *testCluster) countRequestsDuringFlaps(id ring.NodeID, duration time.Duration, droppedMethod, countedMethod string) (count int) {
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if to == rpc.NodePeer(c.getNodeID(0)) && method.Name == countedMethod {
			count++
		}
		return 0, to == rpc.NodePeer(id) && method.Name == droppedMethod
	}
	for second := range int(duration.Seconds()) {
		node := *c.Map().FindNode(id)
		if isDown := second%4 == 3; isDown != node.IsDown {
			node.IsDown, node.DownSince = isDown, c.World.Now().UnixMilli()
			c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{Nodes: []*catalog.Node{&node}}))
		}
		c.World.RunFor(time.Second)
	}
	c.SetDown(id, false)
	c.Network.Intercept = nil
	return count
}

func TestFlappingHolderDoesNotShortenRetryDelays(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	c.requestSurveys()
	// A delay of 32 s allows 19 attempts, and a few shorter ones precede it.
	const maxCount = 30
	count := c.countRequestsDuringFlaps(c.getNodeID(ring.Cold.CopyCount()-1), 10*time.Minute, "blob.inventory", "blob.inventory")
	if count == 0 || count > maxCount {
		t.Errorf("inventory_count=%d, expected 1 to %d", count, maxCount)
	}
	c.waitForStatistics(controlapi.Statistics{})
}

func TestRestartOfSlowHolderEndsRetryDelay(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	slow, requestCount := c.getNodeID(ring.Cold.CopyCount()-1), 0
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		isDropped := to == rpc.NodePeer(slow) && method.Name == "blob.inventory"
		if isDropped {
			requestCount++
		}
		return 0, isDropped
	}
	c.requestSurveys()
	c.World.RunUntil(time.Hour, func() bool { return requestCount > 2*maxSlowRetryCount })
	c.Network.Intercept = nil
	c.Restart(slow)
	c.World.RunFor(15 * time.Second)
	if statistics := c.sumStatistics(); statistics != (controlapi.Statistics{}) {
		t.Errorf("statistics=%+v, expected no incomplete object 15 s after the restart", statistics)
	}
}

func TestBriefOutagesCauseNoSurvey(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	if count := c.countRequestsDuringFlaps(c.getNodeID(ring.Cold.CopyCount()-1), time.Minute, "", "blob.inventory"); count > 0 {
		t.Errorf("inventory_count=%d, expected 0", count)
	}
}

func TestFailingCheckpointsBackOff(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.Publisher.Publish(catalogtest.ChangeSettings(c.Map(), "checkpoint-interval=30s"))
	c.putObjects(1)
	const maxCount = 30
	count := c.countRequestsDuringFlaps(c.getNodeID(2), 10*time.Minute, "register.seal", "register.checkpoint")
	if count == 0 || count > maxCount {
		t.Errorf("checkpoint_count=%d, expected 1 to %d", count, maxCount)
	}
	c.waitForCheckpoint()
}
