package register_test

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/admin"
	"ringstore/internal/storage/memstore"
)

func (c *scriptedCluster) findLostQuorums() (partitions []admin.Partition) {
	var status controlapi.Status
	for _, node := range c.Nodes {
		statistics := controlapi.Statistics{PartialReplicaCount: int64(node.Server.CountPartialReplicas())}
		status.Nodes = append(status.Nodes, controlapi.NodeStatus{ID: node.ID, HasHeartbeat: true, Statistics: statistics})
		status.Statistics.Add(statistics)
	}
	inspector := c.Node(6)
	c.requireNoError(c.runTask(&inspector.Client, func() error {
		partitions = admin.FindLostQuorums(inspector.Environment, &status)
		return nil
	}))
	return partitions
}

func (c *scriptedCluster) requireNoLostQuorum() {
	c.t.Helper()
	lost := c.findLostQuorums()
	if len(lost) > 0 {
		c.t.Errorf("partitions=%+v, expected no lost quorum", lost)
	}
}

func (c *scriptedCluster) replaceDisksSequentially(ids ...ring.NodeID) {
	for _, id := range ids {
		c.RestartWithLoss(id, nil)
		c.requireActive()
	}
}

func TestStatusReportsAKeyThatThreeVotersHaveLost(t *testing.T) {
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
		c.replaceDisksSequentially(2, 1, 5)
		c.resumeNodes(3)
		c.requireOnlyFirstKeyUnavailable()
		lost := c.findLostQuorums()
		if len(lost) != 1 || lost[0].ID != hotPartition || lost[0].Current[0].VoterState != register.VoterLostData {
			c.t.Fatalf("partitions=%+v, expected partition=%v with lost data on its first voter", lost, hotPartition)
		}
		c.completeRebuild()
		c.requireValue(firstKey, 2)
		c.requireNoLostQuorum()
	})
}

func TestStatusRequestsNoRebuildAfterALostKeyIsDecided(t *testing.T) {
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
		c.replaceDisksSequentially(2, 4, 5)
		c.resumeNodes(3)
		c.requireValue(firstKey, 2)
		c.requireNoLostQuorum()
	})
}
