package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// Only node 1 holds the re-proposal. The receivers hold the first proposal, and the handoffs 4 and 5 have no checkpoint.
func TestObsoleteReproposalIsReplacedByPreviousState(t *testing.T) {
	t.Parallel()
	for _, previousValue := range []uint64{0, 1} {
		for _, nodes := range []struct{ receivers, out []ring.NodeID }{
			{nil, []ring.NodeID{2, 4}}, {[]ring.NodeID{5}, []ring.NodeID{2, 4}}, {nil, []ring.NodeID{2, 3}},
		} {
			t.Run(fmt.Sprintf("previous_value=%d,nodes=%+v", previousValue, nodes), func(t *testing.T) {
				c := newScriptedCluster(t, swapMachine{})
				c.writeValue(secondKey, 1)
				if previousValue != 0 {
					c.writeValue(firstKey, previousValue)
				}
				c.requireNoError(c.takeCheckpoint())
				c.startUnsentWrite(nodes.receivers...)
				c.startUnsentReproposal()
				c.omitNodes(1, 5)
				c.dropRequests("")
				c.completeRestriction()

				c.takeNodesOut(nodes.out...)
				c.restartNodes(1, 5)
				c.requireActive()
				c.requireValue(firstKey, previousValue)
			})
		}
	}
}

// Nodes 1, 2 and 3 choose the first write of firstKey, and its re-proposal reaches only node 1.
func TestObsoleteReproposalOfChosenFirstWriteIsNotDropped(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(secondKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.writeValue(firstKey, 2)
	c.omitNodes(3)
	c.dropRequests("register.accept")
	c.Restart(1)
	c.startUnsentReproposal()
	c.omitNodes(1)
	c.dropRequests("")
	c.Restart(3)
	c.requireActive()
	c.completeRestriction()

	c.takeNodesOut(2, 3)
	c.Restart(1)
	c.requireActive()
	c.requireValue(firstKey, 2)
}

// startUnsentReproposal makes node 1 propose firstKey again under a new ballot, and drops the accepts.
func (c *scriptedCluster) startUnsentReproposal() {
	c.t.Helper()
	c.Network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		return 0, register.IsAcceptOf(request, firstKey)
	}
	c.World.RunFor(15 * time.Second)
	reader := c.NewClient(rpc.RoleGateway)
	reader.Process.Run(3*time.Second, func() { _, _ = executeOperation(reader, firstKey, operation{}) })
	reader.Process.Kill()
	if c.Node(1).Server.Statistics().ReproposalCount == 0 {
		c.t.Fatal("node 1 has made no re-proposal")
	}
}

func (c *scriptedCluster) takeNodesOut(ids ...ring.NodeID) {
	c.omitNodes(ids...)
	for _, id := range ids {
		c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), ring.DeviceID(id), func(device *catalog.Device) { device.IsOut = true }))
	}
}

// A settlement that meets the obsolete proposal of node 2 lists only the ranges above it. Node 1 prevents checkpoints.
func TestSettlementAboveObsoleteProposalKeepsEarlierRanges(t *testing.T) {
	t.Parallel()
	for _, ballotCount := range []int{20, 40} {
		t.Run(fmt.Sprint("ballot_count=", ballotCount), func(t *testing.T) {
			c := newClusterWithoutChanges(t)
			addRanges := func(prefix string) {
				for index := range ballotCount {
					c.writeValue(catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(prefix, index)), 1)
					c.writeValue(secondKey, 1)
					c.setPlacement(ring.List{1, 2, 3, 4, 5}, nil)
					c.World.RunFor(time.Second)
				}
			}
			c.startUnsentWrite()
			c.omitNodes(1)
			c.dropRequests("")
			c.completeRestriction()
			addRanges("early-")

			thirdKey := catalog.MakeObjectKey(catalogtest.HotBucket, "third")
			c.writeValue(secondKey, 1)
			var proposer ring.NodeID
			c.Network.Intercept = func(from, _ rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
				if register.IsAcceptOf(request, thirdKey) {
					proposer = ring.NodeID(from.ID)
				}
				return 0, register.IsAcceptOf(request, thirdKey)
			}
			writer := c.NewClient(rpc.RoleGateway)
			writer.Process.Run(200*time.Millisecond, func() { _, _ = executeOperation(writer, thirdKey, operation{isWrite: true, value: 2}) })
			writer.Process.Kill()
			c.Node(proposer).Process.Pause()
			c.SetDown(proposer, true)
			c.completeRestriction()
			c.dropRequests("")
			addRanges("late-")
			c.Node(proposer).Process.Resume()
			c.SetDown(proposer, false)
			c.Node(5).Process.Pause()
			c.SetDown(5, true)
			c.World.RunFor(10 * time.Second)
			c.setPlacement(ring.List{1, 2, 3, 4, 5}, nil)
			c.completeRestriction()
			c.omitNodes(2, 5)
			c.Restart(1)
			c.requireActive()
			c.requireValue(firstKey, 1)
			c.requireValue(thirdKey, 0)
		})
	}
}
