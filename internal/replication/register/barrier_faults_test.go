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

// The last write of each partition is not known to be chosen, so its next coordinator polls the voters.
func TestBarrierPassesWithTwoPausedNodesAfterWritesToManyPartitions(t *testing.T) {
	t.Parallel()
	c := &scriptedCluster{t: t, Cluster: registertest.NewCluster(registertest.Options{
		Seed: 1, Machine: swapMachine{}, Catalog: catalogtest.Options{PartitionCount: 1024},
	})}
	defer c.Close()
	c.gateway = c.NewClient(rpc.RoleGateway)
	c.requireNoError(c.runTask(c.gateway, func() error {
		return sched.TryEach(c.gateway.Process, 3000, 64, func(index int) error {
			key := catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint("key-", index))
			_, err := executeOperation(c.gateway, key, operation{isWrite: true, value: 1})
			return err
		})
	}))
	c.Node(1).Process.Pause()
	c.Node(2).Process.Pause()
	c.completeRestriction()
}

// Node 3 takes over during the request, so it trusts its own suspicion of node 2 only if the leader confirms it.
func TestSettlementDoesNotPollAVoterThatIsSilentForTheLeader(t *testing.T) {
	t.Parallel()
	for _, silentDevices := range [][]ring.DeviceID{{1}, {1, 2}} {
		c := newClusterWithoutChanges(t)
		c.startUnsentWrite(3)
		c.Node(1).Process.Pause()
		c.Node(2).Process.Pause()
		isPolled := false
		c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			isPolled = isPolled || method.Name == "register.fetch" && to == rpc.NodePeer(2)
			return 0, false
		}
		c.publishRestriction()
		m, leader := c.Map(), c.NewClient(rpc.RoleController)
		request := &register.BarrierRequest{Revision: m.Revision, MapRevision: m.Revision, Epoch: m.Epoch, SilentDevices: silentDevices}
		c.requireNoError(c.runTask(leader, func() error {
			deadline := leader.Process.Now().Add(changeTimeout)
			_, err := register.BarrierMethod.Call(leader.Process, leader.Environment.Transport, rpc.NodePeer(3), request, deadline)
			return err
		}))
		if expected := !slices.Contains(silentDevices, 2); isPolled != expected {
			t.Errorf("silent_devices=%v: node 2 has is_polled=%t, expected %t", silentDevices, isPolled, expected)
		}
	}
}

// newClusterWithoutChanges has value 1 for firstKey. Without the checkpoint, a settlement would propose that value again, which
// supersedes a later proposal without any obsolete range.
func newClusterWithoutChanges(t *testing.T) *scriptedCluster {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	return c
}

// Nodes 2, 3 and 4 store the range. Node 5 holds the proposal, and is not restarted, because its recovery would give it the range.
func TestMoveKeepsObsoleteRangesOnQuorum(t *testing.T) {
	t.Parallel()
	c := newClusterWithoutChanges(t)
	c.startUnsentWrite(5)
	c.World.RunFor(2 * time.Second)
	c.omitNodes(1)
	c.dropRequests("")
	c.Node(5).Process.Pause()
	c.SetDown(5, true)
	c.completeRestriction()

	next := ring.List{2, 3, 6, 7, 5}
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, next)
	c.requireNoError(c.runTask(c.daemon, func() error {
		return c.daemon.Records.SynchronizeMove(catalogtest.GetPlacement(c.Map(), hotPartition))
	}))
	c.setPlacement(next, nil)
	c.requireValue(firstKey, 1)

	c.omitNodes(2, 3)
	c.Node(5).Process.Resume()
	c.SetDown(5, false)
	c.World.RunFor(10 * time.Second)
	c.requireValue(firstKey, 1)
}

// strandReproposal lets node 1 propose value 2 under two ballots, and settles the partition without it. Afterwards nodes 2 and 4
// are down and out. If hasOtherWrite, a chosen write of secondKey lies between the two proposals.
func strandReproposal(t *testing.T, receivers []ring.NodeID, hasOtherWrite, hasLineage bool) *scriptedCluster {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.startUnsentWrite(receivers...)
	c.Network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		return 0, register.IsAcceptOf(request, firstKey) && !slices.Contains(receivers, ring.NodeID(to.ID))
	}
	c.World.RunFor(15 * time.Second)
	if hasOtherWrite {
		c.writeValue(secondKey, 1)
		// This accept shows the first as chosen.
		c.writeValue(catalog.MakeObjectKey(catalogtest.HotBucket, "third"), 1)
	}
	reader := c.NewClient(rpc.RoleGateway)
	reader.Process.Run(3*time.Second, func() { _, _ = executeOperation(reader, firstKey, operation{}) })
	reader.Process.Kill()
	if c.Node(1).Server.Statistics().ReproposalCount == 0 {
		t.Fatal("node 1 has made no re-proposal")
	}
	if !hasLineage {
		c.removeLineage(firstKey, 1, 5)
	}
	c.omitNodes(1, 5)
	c.dropRequests("")
	c.completeRestriction()
	c.requireValue(firstKey, 1)

	c.omitNodes(2, 4)
	for _, id := range []ring.DeviceID{2, 4} {
		c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), id, func(device *catalog.Device) { device.IsOut = true }))
	}
	c.restartNodes(1, 5)
	c.requireActive()
	return c
}

func TestObsoleteReproposalIsDroppedWhileTwoVotersAreOut(t *testing.T) {
	t.Parallel()
	for _, receivers := range [][]ring.NodeID{nil, {5}} {
		for _, hasLineage := range []bool{false, true} {
			t.Run(fmt.Sprintf("receivers=%v,has_lineage=%t", receivers, hasLineage), func(t *testing.T) {
				strandReproposal(t, receivers, false, hasLineage).requireValue(firstKey, 1)
			})
		}
	}
}

// Without a lineage, the version between the two ranges may be a chosen re-proposal of the same write.
func TestReproposalInSecondObsoleteRangeWaitsForVoterThatIsOut(t *testing.T) {
	t.Parallel()
	c := strandReproposal(t, nil, true, false)
	c.requireUnavailable(firstKey)
	c.Restart(2)
	c.requireActive()
	c.requireValue(firstKey, 1)
}

// Each ballot with a write adds a range, and node 1 prevents checkpoints.
func TestSettlementWithTooManyRangesKeepsEarlierOnes(t *testing.T) {
	t.Parallel()
	for _, ballotCount := range []int{40, 70} {
		t.Run(fmt.Sprint("ballot_count=", ballotCount), func(t *testing.T) {
			c := newClusterWithoutChanges(t)
			c.startUnsentWrite()
			c.omitNodes(1)
			c.dropRequests("")
			c.completeRestriction()
			for index := range ballotCount {
				c.writeValue(catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint("key-", index)), 1)
				c.writeValue(secondKey, 1)
				c.Restart(5)
				c.requireActive()
			}
			c.publishRestriction()
			c.World.RunFor(time.Second)
			c.requireNoError(c.runTask(c.gateway, func() error { return c.gateway.Records.SettlePartition(hotPartition) }))
			c.omitNodes(2, 5)
			c.Restart(1)
			c.requireActive()
			c.requireValue(firstKey, 1)
			c.completeRestriction()
		})
	}
}
