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

// removeLineage leaves the record of key on the nodes as a release before cluster version 5 has stored it.
func (c *scriptedCluster) removeLineage(key catalog.Key, ids ...ring.NodeID) {
	for _, id := range ids {
		node := c.Node(id)
		c.requireNoError(c.runTask(&node.Client, func() error { return node.Server.RemoveLineage(node.Disk.ID, hotPartition, key) }))
	}
}

// strandChosenWrite has value 2 chosen, and chosen again under a second version by the nodes 1, 3 and 4. Only node 1 stores a
// third version. The first and the third become obsolete, and the nodes 3 and 4 then fail.
func strandChosenWrite(t *testing.T, previousValue uint64, hasLineage bool) *scriptedCluster {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(secondKey, 1)
	if previousValue != 0 {
		c.writeValue(firstKey, previousValue)
	}
	c.requireNoError(c.takeCheckpoint())
	c.writeValue(firstKey, 2)

	c.omitNodes(2, 5)
	c.Restart(1)
	c.requireActive()
	c.requireValue(firstKey, 2)
	for _, name := range []string{"third", "fourth"} {
		c.writeValue(catalog.MakeObjectKey(catalogtest.HotBucket, name), 1)
	}

	c.omitNodes(1)
	c.pauseNodes(3, 4)
	c.Network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		return 0, register.IsAcceptOf(request, firstKey)
	}
	c.restartNodes(2, 5, 1)
	c.startUnsentReproposal()
	if !hasLineage {
		c.removeLineage(firstKey, 1, 2, 5)
	}

	c.omitNodes(1, 2)
	c.dropRequests("")
	c.resumeNodes(3, 4)
	c.requireActive()
	c.completeRestriction()
	c.omitNodes(3, 4)
	c.restartNodes(1, 2)
	c.requireActive()
	return c
}

func TestChosenWriteWithObsoleteReproposalSurvivesTwoVoters(t *testing.T) {
	t.Parallel()
	for _, previousValue := range []uint64{0, 1} {
		t.Run(fmt.Sprint("previous_value=", previousValue), func(t *testing.T) {
			strandChosenWrite(t, previousValue, true).requireValue(firstKey, 2)
		})
	}
}

func TestReproposalWithoutLineageIsCompletedOnceAbsentVotersAreDeclaredLost(t *testing.T) {
	t.Parallel()
	c := strandChosenWrite(t, 0, false)
	c.takeNodesOut(3, 4)
	for _, id := range []ring.NodeID{3, 4} {
		c.requireUnavailable(firstKey)
		c.DeclareLost(id)
	}
	c.requireValue(firstKey, 2)
}

func TestFailedWriteInSeparateObsoleteRangesIsDropped(t *testing.T) {
	t.Parallel()
	strandReproposal(t, nil, true, true).requireValue(firstKey, 1)
}
