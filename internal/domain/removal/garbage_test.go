package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/transport/rpc"
)

func TestTrashingAsksOneReplicaAndFreeingWithoutTheNodesPlanAsksAQuorum(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("trash-retention=0s")
		c.putObjects(2)
		c.deleteObjects()
		holder, counts := c.getNodeID(c.policy.CopyCount()-1), c.countRequests()
		c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobGarbage)))
		requireEqual(c, "trashed_count", c.readInventory().trashedCount, 2)
		requireEqual(c, "probe_count", counts["register.probe"], 1)
		c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobTrash)))
		requireEqual(c, "copy_count", len(c.listCopies(holder)), 0)
		requireEqual(c, "probe_count", counts["register.probe"], 1+c.policy.QuorumSize())
	})
}

func TestUnchosenRecordOfTheCoordinatorIsNoEvidence(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(1)
		acceptCount := 0
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			isAccept := method.Name == "register.accept"
			if isAccept {
				acceptCount++
			}
			return 0, isAccept
		}
		c.gateway.Process.Go(func() { _, _ = c.objects.Delete(object.DeleteInput{Target: c.makeTarget(makeName(0))}) })
		c.World.RunFor(50 * time.Millisecond)
		requireEqual(c, "has_proposed", acceptCount > 0, true)
		holder := c.getNodeID(1)
		c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobGarbage)))
		requireEqual(c, "trashed_count", c.readInventory().trashedCount, 0)
	})
}

func TestChosenRecordThatPredatesAnUploadIsNoEvidenceForItsParts(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObject("upload")
	deposed, holder := c.getNodeID(0), c.getNodeID(c.policy.CopyCount()-1)
	c.World.RunFor(time.Second)
	for _, node := range c.Nodes {
		if node.ID != deposed && node.ID != holder {
			c.Network.SetLinkCut(rpc.NodePeer(node.ID), rpc.NodePeer(deposed), true)
		}
	}
	c.pauseNode(deposed)
	c.uploadParts("upload", 1)
	c.resumeNode(deposed)
	c.World.RunFor(time.Second)
	requireEqual(c, "copy_count", len(c.listCopies(holder)), 2)
	c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobGarbage)))
	requireEqual(c, "trashed_count", c.readInventory().trashedCount, 0)
}
