package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// outageKeyCount changes follow the last checkpoint, and maxWorkCount bounds each kind of work that must not depend on them.
const outageKeyCount, maxWorkCount = 3000, 500

// outageCluster counts the work that follows the writes of an outage.
type outageCluster struct {
	*fedCluster
	listedCount int
	// isCopyDelayed delays each batch of missed records by several seconds.
	isCopyDelayed bool
}

func makeOutageKey(index int) catalog.Key {
	return catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index))
}

func newOutageCluster(t *testing.T, absent ring.NodeID) *outageCluster {
	c := &outageCluster{fedCluster: newFedCluster(t, outageKeyCount)}
	c.Kill(absent)
	c.SetDown(absent, true)
	c.writeKeys(0, outageKeyCount)
	c.Network.Intercept = c.interceptRequest
	return c
}

func (c *outageCluster) interceptRequest(_, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
	c.listedCount += c.Node(ring.NodeID(to.ID)).Server.CountListedChanges(request)
	if c.isCopyDelayed && register.CountFetchedKeys(request) > 200 {
		return 8 * time.Second, false
	}
	if c.isCopyDelayed && method.Name == "register.changes" {
		return 50 * time.Millisecond, false
	}
	return 0, false
}

func (c *outageCluster) restartUnclean(ids ...ring.NodeID) {
	for _, id := range ids {
		c.Kill(id)
		c.RestartUnclean(id, c.Node(id).Store.Snapshot())
	}
}

func TestWorkAfterOutageIsIndependentOfItsWrites(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name        string
		injectFault func(*outageCluster)
	}{
		{"takeover", func(c *outageCluster) { c.Kill(1) }},
		{"coordinator restarts", func(c *outageCluster) { c.restartUnclean(1) }},
		{"primary returns", func(c *outageCluster) { c.restartUnclean(3) }},
		{"current primary returns without the handoff", func(c *outageCluster) { c.Kill(4); c.Restart(3) }},
		{"all voters restart", func(c *outageCluster) { c.restartUnclean(1, 2, 3, 4, 5) }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			c := newOutageCluster(t, 3)
			c.feeds[1].keyCount = 0
			testCase.injectFault(c)
			c.requireActive()
			c.requireCoordinatorValue(makeOutageKey(0), 1)
			c.settleChanges()
			fedCount, reproposalCount := c.feeds[1].keyCount+c.feeds[2].keyCount+c.feeds[3].keyCount, int(c.sumStatistics().ReproposalCount)
			t.Logf("listed_count=%d fed_count=%d reproposal_count=%d", c.listedCount, fedCount, reproposalCount)
			if max(c.listedCount, fedCount, reproposalCount) > maxWorkCount {
				t.Errorf("expected no count above %d", maxWorkCount)
			}
		})
	}
}

func TestSettlementVisitsOnlyRecentChanges(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 3)
	c.Kill(1)
	c.settleChanges()
	if count, err := c.Node(2).Server.CountChangeBounds(2, hotPartition); err != nil || count != 2 {
		t.Errorf("visited_count=%d err=%v, expected the first and the last change", count, err)
	}
}

// startCatchUp makes node 1, which has missed the writes, the only primary that is left, and returns its coordinator.
func (c *outageCluster) startCatchUp() register.Coordinator {
	c.Restart(1)
	c.requireActive()
	c.isCopyDelayed = true
	for _, id := range []ring.NodeID{2, 3} {
		c.Kill(id)
		c.SetDown(id, true)
	}
	c.writeValue(secondKey, 2)
	route := c.Map().MakeRoute(catalogtest.GetPlacement(c.Map(), hotPartition), 1)
	coordinator, err := c.Node(1).Server.FindLocalCoordinator(rpc.NodePeer(1), route)
	c.requireNoError(err)
	return coordinator
}

func (c *outageCluster) countLocalRecords(coordinator register.Coordinator, kind catalog.KeyKind) (count int) {
	c.requireNoError(coordinator.Iterate("", "", func(key catalog.Key, _ *register.State) (catalog.Key, bool) {
		if key.Kind() == kind {
			count++
		}
		return "", true
	}))
	return count
}

func TestRequestsDoNotWaitForCopyOfMissedObjects(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 1)
	c.requireNoError(c.runTask(&c.Node(2).Client, func() error {
		route := c.Map().MakeRoute(catalogtest.GetPlacement(c.Map(), hotPartition), 2)
		coordinator, err := c.Node(2).Server.FindLocalCoordinator(rpc.NodePeer(2), route)
		if err != nil {
			return err
		}
		return coordinator.Modify([]catalog.Key{catalog.MakeIndexKey(catalogtest.HotBucket, 0, "h")}, false, time.Time{},
			func(int, *register.Record) *register.State { return &register.State{Value: []byte{1}} })
	}))
	c.writeValue(firstKey, 7)
	coordinator := c.startCatchUp()
	c.requireNoError(c.runTask(&c.Node(1).Client, func() error { return coordinator.Confirm(c.Node(1).Process.Now().Add(time.Second)) }))
	indexCount, objectCount := c.countLocalRecords(coordinator, catalog.KindIndex), c.countLocalRecords(coordinator, catalog.KindObject)
	if indexCount != 1 || objectCount > maxWorkCount {
		t.Errorf("index_record_count=%d object_record_count=%d, expected 1 and at most %d", indexCount, objectCount, maxWorkCount)
	}
	c.requireValue(makeOutageKey(outageKeyCount-1), 1)
	c.requireCoordinatorValue(makeOutageKey(outageKeyCount-2), 1)
	c.settleChanges()
	if count := c.countLocalRecords(coordinator, catalog.KindObject); count != outageKeyCount+2 {
		t.Errorf("object_record_count=%d after the catch-up, expected %d", count, outageKeyCount+2)
	}
}

func TestSettlementDuringCatchUpDeclaresNoMissedRecordObsolete(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 1)
	coordinator := c.startCatchUp()
	c.requireNoError(c.runTask(&c.Node(1).Client, func() error { return c.Node(1).Server.SettleLocally(1, hotPartition) }))
	c.requireNoError(c.runTask(c.daemon, func() error {
		for index := 0; index < outageKeyCount; index += 100 {
			result, err := c.daemon.Records.Read(makeOutageKey(index), register.ReadOptions{})
			if err != nil {
				return err
			}
			if c.Node(1).Server.IsStoredAsObsolete(1, hotPartition, result.Record.Version) {
				t.Errorf("the chosen version=%v is obsolete", result.Record.Version)
			}
		}
		return nil
	}))
	localCount, reproposalCount := c.countLocalRecords(coordinator, catalog.KindObject), c.Node(1).Server.Statistics().ReproposalCount
	if localCount > maxWorkCount || reproposalCount > 1 {
		t.Errorf("object_record_count=%d reproposal_count=%d, expected at most %d and 1", localCount, reproposalCount, maxWorkCount)
	}
}

func TestCatchUpCompletesNoProposalThatItsMergeHasNotSeen(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 1)
	c.Restart(1)
	c.requireActive()
	c.writeValue(firstKey, 7)
	c.dropRequests("register.accept", 1, 3, 4, 5)
	writer := c.NewClient(rpc.RoleGateway)
	writer.Process.Run(100*time.Millisecond, func() { _, _ = executeOperation(writer, firstKey, operation{isWrite: true, value: 8}) })
	writer.Process.Kill()
	c.isCopyDelayed = true
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		delay, _ := c.interceptRequest(from, to, method, request)
		return delay, method.Name == "register.accept" && from == rpc.NodePeer(2) || method.Name == "register.prepare" && to.ID == 2
	}
	c.requireNoError(c.runTask(&c.Node(1).Client, func() error { return c.Node(1).Server.TakeOver(1, hotPartition) }))
	c.World.RunFor(6 * time.Second)
	c.requireCoordinatorValue(firstKey, 7)
}

func TestReadDuringCatchUpCompletesProposalOfMinority(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 1)
	c.Restart(1)
	c.requireActive()
	c.writeValue(firstKey, 7)
	c.dropRequests("register.accept", 1, 3, 5)
	writer := c.NewClient(rpc.RoleGateway)
	writer.Process.Run(time.Second, func() { _, _ = executeOperation(writer, firstKey, operation{isWrite: true, value: 8}) })
	writer.Process.Kill()
	c.Kill(2)
	c.Kill(3)
	c.Network.Intercept, c.isCopyDelayed = c.interceptRequest, true
	c.writeValue(secondKey, 2)
	c.World.RunFor(time.Second)
	previousCount := c.Node(1).Server.Statistics().ReproposalCount
	c.requireNoError(c.runTask(c.daemon, func() error { _, err := c.daemon.Records.Read(firstKey, register.ReadOptions{}); return err }))
	if count := c.Node(1).Server.Statistics().ReproposalCount - previousCount; count != 1 {
		t.Errorf("reproposal_count=%d, expected 1", count)
	}
}

func TestCatchUpStartsAnotherBallotWhenItsQuorumFails(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 1)
	coordinator := c.startCatchUp()
	c.World.RunFor(time.Second)
	c.Kill(4)
	c.World.RunFor(time.Minute)
	if coordinator.IsCurrent() {
		t.Error("the ballot has outlasted the quorum that its merge compared")
	}
	c.isCopyDelayed = false
	c.Restart(4)
	c.World.RunFor(10 * time.Second)
	if count := c.countLocalRecords(coordinator, catalog.KindObject); count < outageKeyCount {
		t.Errorf("object_record_count=%d without a further request, expected at least %d", count, outageKeyCount)
	}
}

func TestDamagedDiskForgetsItsAcceptedSpans(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 3)
	node, batch := c.Node(2), &storage.Batch{}
	iterator, err := node.Store.NewIterator([]byte{0}, nil)
	c.requireNoError(err)
	for isValid := iterator.SeekGE([]byte{0}); isValid; isValid = iterator.Next() {
		if prefix := iterator.Key()[0]; prefix == storage.PrefixRecord || prefix == storage.PrefixChange {
			batch.Delete(iterator.Key())
		}
	}
	c.requireNoError(c.runTask(&node.Client, func() error { return storage.CommitAndWait(node.Process, node.Store, batch) }))
	c.RestartWithLoss(2, node.Store.Snapshot())
	c.requireActive()
	c.Kill(1)
	c.settleChanges()
	c.requireCoordinatorValue(makeOutageKey(0), 1)
}

func TestRefusedProposalLeavesNoGapInAcceptedSpans(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	node := c.Node(1)
	coordinator, err := node.Server.FindLocalCoordinator(rpc.NodePeer(1), c.Map().MakeRoute(catalogtest.GetPlacement(c.Map(), hotPartition), 1))
	c.requireNoError(err)
	// The full coordinator must not hand the partition over.
	c.dropRequests("register.observe", 2, 3)
	for _, expected := range []rpc.Code{rpc.CodeNoSpace, 0} {
		node.Store.SetFull(expected != 0)
		c.requireCode(c.runTask(&node.Client, func() error {
			return coordinator.Modify([]catalog.Key{secondKey}, false, time.Time{},
				func(int, *register.Record) *register.State { return &register.State{Value: []byte{1}} })
		}), expected)
	}
	if count := c.Node(2).Server.CountAcceptedSpans(2, hotPartition); count != 1 {
		t.Errorf("span_count=%d, expected 1", count)
	}
}

// Node 2 lacks the write, so it has no change to report. The other voters have promised its ballot, and reach it.
func TestChosenWriteIsFedAfterFailedElection(t *testing.T) {
	t.Parallel()
	c := newFedCluster(t, 0)
	// A short retention of tombstones, or the recent start of the nodes, would prevent the deferral of reports.
	settings := c.Map().Settings
	settings.TombstoneRetention = 7 * 24 * time.Hour
	c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{Settings: &settings}))
	c.World.RunFor(5 * time.Second)
	c.dropRequests("register.accept", 2)
	c.writeValue(firstKey, 1)
	c.requireNoError(c.runTask(&c.Node(2).Client, func() error { return c.Node(2).Server.PrepareUnusedBallot(2, hotPartition) }))
	c.dropRequests("")
	c.capacity = 10
	if !c.World.RunUntil(time.Minute, func() bool { return c.index[firstKey] }) {
		t.Error("the write was not fed within a minute")
	}
}

func TestTakeoverFeedsChosenChangesThatWereDropped(t *testing.T) {
	t.Parallel()
	for _, hasMissedThem := range []bool{false, true} {
		const keyCount = 10
		c := newFedCluster(t, 0)
		if hasMissedThem {
			c.dropRequests("register.accept", 2)
		}
		c.writeKeys(0, keyCount)
		c.Kill(1)
		c.dropRequests("")
		c.capacity = 2 * keyCount
		c.settleChanges()
		c.feeds[2].WaitUntilFed(hotPartition, time.Time{})
		if len(c.index) != keyCount {
			t.Errorf("has_missed_them=%v: the index has key_count=%d, expected %d", hasMissedThem, len(c.index), keyCount)
		}
	}
}

func TestRecoveryRefillsEmptiedHandoffDuringOutage(t *testing.T) {
	t.Parallel()
	c := newOutageCluster(t, 3)
	c.RestartWithLoss(4, nil)
	c.requireActive()
	c.Restart(3)
	c.requireActive()
	c.Kill(1)
	c.Kill(2)
	c.requireValue(makeOutageKey(outageKeyCount/2), 1)
}
