package removal_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/removal"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// trashCopies has the last blob primary move its garbage to the trash, and returns that node.
func (c *testCluster) trashCopies(expectedCount int) ring.NodeID {
	holder := c.getNodeID(c.policy.CopyCount() - 1)
	c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobGarbage)))
	requireEqual(c, "trashed_count", c.readInventory().trashedCount, expectedCount)
	return holder
}

// emptyTrash serves the next plan of JobTrash, and returns the number of records that holder has requested for it.
func (c *testCluster) emptyTrash(holder ring.NodeID) (probeCount int, err error) {
	c.changeSettings("trash-retention=1s")
	c.World.RunFor(10 * time.Second)
	request, peer := c.makeRequest(holder, removal.JobTrash), c.replaceDaemon(holder)
	c.requireNoError(c.runTask(peer.Process, func() error {
		plan, err := removal.Client{Environment: peer.Environment, Node: holder}.Plan(removal.JobTrash)
		if err == nil {
			request.Plan = *plan
		}
		return err
	}))
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from == rpc.NodePeer(holder) && method.Name == "register.probe" {
			probeCount++
		}
		return 0, false
	}
	err = c.sendRequest(holder, holder, request)
	c.Network.Intercept = nil
	return probeCount, err
}

func TestFreeingGarbageReadsNoRecord(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(3)
		c.deleteObjects()
		holder := c.trashCopies(3)
		probeCount, err := c.emptyTrash(holder)
		c.requireNoError(err)
		requireEqual(c, "probe_count", probeCount, 0)
		requireEqual(c, "copy_count", len(c.listCopies(holder)), 0)
		freed := c.queryLog(removal.ActionRemoved, removal.ReasonGarbage)
		requireEqual(c, "entry_count", len(freed), 3)
		requireEqual(c, "has_record_version", freed[0].Version.IsZero(), false)
	})
}

func TestStoredEvidenceFreesNothingWithoutALivePermit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.deleteObjects()
	holder := c.trashCopies(1)
	c.applyAfterPermit(state.Command{Administer: &controlapi.AdminChange{PauseRemovals: true}})
	_, err := c.emptyTrash(holder)
	requireEqual(c, "code", rpc.GetCode(err), rpc.CodeConflict)
	requireEqual(c, "trashed_count", c.readInventory().trashedCount, 1)
}

// A rebuild of the partition of the object, which is not that of the fragments, can make them referenced again.
func TestFreeingAnchoredFragmentsReadsTheRecordsAgain(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putVersion(makeName(0), transitionSize, infrequentAccess)
	c.deleteObject(makeName(0))
	c.startDaemons()
	c.waitUntil("the fragments are trashed", func() bool { return len(c.queryLog(removal.ActionTrashed, removal.ReasonGarbage)) == 12 })
	c.stopDaemons()
	holder := ring.NodeID(c.Map().Rings[ring.Cold].Placement(0).Current[11])
	probeCount, err := c.emptyTrash(holder)
	c.requireNoError(err)
	requireEqual(c, "has_read_a_quorum", probeCount >= ring.Cold.QuorumSize(), true)
	requireEqual(c, "freed_count", len(c.queryLog(removal.ActionRemoved, removal.ReasonGarbage)), 1)
}

func TestFreeingWithoutStoredEvidenceRaisesTheFenceOfAnAbsentKey(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(1)
		c.deleteObjects()
		c.changeSettings("tombstone-retention=0s")
		c.startDaemons()
		c.waitForInventory(c.makeInventory(0, 1, 0))
		c.stopDaemons()
		c.changeSettings("trash-retention=0s")
		holder, counts := c.getNodeID(0), c.countRequests()
		// Only the plan of the node carries stored evidence.
		c.requireNoError(c.sendRequest(holder, holder, c.makeRequest(holder, removal.JobTrash)))
		requireEqual(c, "raised_fence_count", counts["register.raise_fence"], 1)
		requireEqual(c, "copy_count", len(c.listCopies(holder)), 0)
	})
}

func TestFreeingSurplusCopyNeedsThePrimariesAgain(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		primary, handoff := c.trashSurplusCopy()
		c.stopDaemons()
		c.corruptCopy(primary)
		_, err := c.emptyTrash(handoff)
		c.requireNoError(err)
		requireEqual(c, "restored_count", len(c.queryLog(removal.ActionRestored, "")), 1)
		requireEqual(c, "copy_count", len(c.listCopies(handoff)), 1)
	})
}
