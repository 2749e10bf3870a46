package register_test

import (
	"fmt"
	"strings"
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

// Nodes 4 and 5 have skipped the key, and only nodes 1 to 3 receive its record once it is decided.
func TestStatusRequestsNoRebuildIfAnotherVoterHoldsTheLostKey(t *testing.T) {
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
		c.replaceDisksSequentially(2, 4, 5)
		c.dropRequests("register.accept", 4, 5)
		c.resumeNodes(3)
		c.requireValue(firstKey, 2)
		c.dropRequests("")
		c.pauseNodes(3)
		c.requireNoLostQuorum()
		c.requireValue(firstKey, 2)
	})
}

// describeUndecidedKeys returns the message of the finding keys_undecided, or "".
func (c *scriptedCluster) describeUndecidedKeys() (message string) {
	status := controlapi.Status{Revision: c.Map().Revision}
	for _, node := range c.Nodes {
		// A paused node sends no heartbeat.
		if node.Process.IsPaused() {
			continue
		}
		statistics := controlapi.Statistics{UndecidedKeyCount: int64(len(node.Server.ListUndecidedKeys()))}
		status.Nodes = append(status.Nodes, controlapi.NodeStatus{ID: node.ID, Name: fmt.Sprint("n", node.ID), Statistics: statistics})
	}
	inspector := c.Node(6)
	c.requireNoError(c.runTask(&inspector.Client, func() error {
		for _, finding := range admin.BuildReport(inspector.Environment, &status).Findings {
			if finding.Code == "keys_undecided" && finding.Severity == admin.HealthCritical {
				message = finding.Message
			}
		}
		return nil
	}))
	return message
}

// requireUndecidableKey checks whether `partition rebuild` accepts the partition although it has a quorum.
func (c *scriptedCluster) requireUndecidableKey(expected bool) {
	c.t.Helper()
	inspector := c.Node(6)
	c.requireNoError(c.runTask(&inspector.Client, func() error {
		if actual := admin.HasUndecidableKey(inspector.Environment, hotPartition); actual != expected {
			return fmt.Errorf("has_undecidable_key=%t, expected %t", actual, expected)
		}
		return nil
	}))
}

func TestStatusNamesAnUndecidedKey(t *testing.T) {
	requireSuffix := func(c *scriptedCluster, expected string) {
		c.t.Helper()
		if message := c.describeUndecidedKeys(); !strings.HasSuffix(message, expected) {
			c.t.Errorf("message=%q, expected suffix=%q", message, expected)
		}
	}
	test := func(c *scriptedCluster) {
		c.requireOnlyFirstKeyUnavailable()
		requireSuffix(c, `: "hot/first" (partition hot/0)`)
		c.requireUndecidableKey(false)
		c.dropRequests("register.list_undecided", 1, 2)
		if message := c.describeUndecidedKeys(); !strings.Contains(message, ": 1 of node n") {
			c.t.Errorf("message=%q, expected the count of the silent node", message)
		}
		c.dropRequests("")
		c.resumeNodes(3)
		c.requireValue(firstKey, 2)
		if message := c.describeUndecidedKeys(); message != "" {
			c.t.Errorf("message=%q after the decision, expected none", message)
		}
	}
	runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) { test(c) })
	runWithSkippedKey(t, test)
	runWithSkippedKey(t, func(c *scriptedCluster) {
		// No voter that answers holds the proposal.
		c.pauseNodes(1)
		test(c)
	})
}
