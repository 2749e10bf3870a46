package daemon

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// holderFaults stop a node with and without a down mark of the controllers.
var holderFaults = map[string]func(*testCluster, ring.NodeID){
	"marked_down": (*testCluster).stopNode,
	"unmarked":    func(c *testCluster, id ring.NodeID) { c.Kill(id) },
}

// runUntilSecondPage runs until a node asks for the copies of secondPageKey. It delays those requests.
func (c *testCluster) runUntilSecondPage(secondPageKey catalog.Key) {
	c.t.Helper()
	isReached := false
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		if from.Role != rpc.RoleNode || method.Name != "blob.inventory" {
			return 0, false
		}
		if !slices.ContainsFunc(getInventoryQuery(request).Blobs, func(name blob.Name) bool { return name.Owner == secondPageKey }) {
			return 0, false
		}
		isReached = true
		return 3 * time.Second, false
	}
	c.waitUntil("the second page", func() bool { return isReached })
}

func getInventoryQuery(request rpc.Message) blob.Query {
	return reflect.ValueOf(request).Elem().FieldByName("Query").Interface().(blob.Query)
}

// putTwoPages returns the only key of the second page.
func (c *testCluster) putTwoPages() catalog.Key {
	c.t.Helper()
	c.putObjects(repair.PageLength + 1)
	objects, err := c.inspectObjects()
	if err != nil {
		c.t.Fatal(err)
	}
	return objects[repair.PageLength].Key
}

// requireRedundancyAtReport stops the node of the third primary. Once isReported holds, a handoff must have all of its copies.
func (c *testCluster) requireRedundancyAtReport(stopHolder func(*testCluster, ring.NodeID), isReported func() bool) {
	c.t.Helper()
	stopHolder(c, c.getNodeID(2))
	c.Network.Intercept = nil
	c.waitUntil("the report", isReported)
	c.killDaemons()
	c.requireHealth(repair.Misplaced)
}

func TestDrainDoesNotCountCopiesOfFailedNode(t *testing.T) {
	t.Parallel()
	for name, stopHolder := range holderFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForPolicies(t, func(_ *testing.T, c *testCluster) {
				secondPageKey := c.putTwoPages()
				c.removeDevice(1)
				c.waitUntil("move", c.isMoveReported)
				c.commitMove()
				c.runUntilSecondPage(secondPageKey)
				c.requireRedundancyAtReport(stopHolder, c.isDrainReported)
			})
		})
	}
}

func TestMoveDoesNotCountCopiesOfFailedNode(t *testing.T) {
	t.Parallel()
	for name, stopHolder := range holderFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForPolicies(t, func(_ *testing.T, c *testCluster) {
				secondPageKey := c.putTwoPages()
				c.waitForCheckpoint()
				c.removeDevice(1)
				c.runUntilSecondPage(secondPageKey)
				c.requireRedundancyAtReport(stopHolder, c.isMoveReported)
			})
		})
	}
}

func TestDrainKeepsItsProgressAfterHarmlessFaults(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(4)
	c.removeDevice(1)
	c.waitUntil("move", c.isMoveReported)
	c.commitMove()
	// This handoff holds no copy.
	c.stopNode(c.getNodeID(4))
	var firstProbeAt time.Time
	repeatedReadCount := 0
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		if from.Role != rpc.RoleNode || method.Name != "blob.inventory" {
			return 0, false
		}
		query := getInventoryQuery(request)
		if query.Verify && !firstProbeAt.IsZero() {
			repeatedReadCount++
		}
		if len(query.Blobs) == 0 && firstProbeAt.IsZero() {
			firstProbeAt = c.World.Now()
		}
		return 0, c.World.Now().Before(firstProbeAt.Add(5 * time.Second))
	}
	c.waitUntil("drain", c.isDrainReported)
	if firstProbeAt.IsZero() || repeatedReadCount != 0 {
		t.Errorf("first_probe_at=%v repeated_read_count=%d, expected a probe and no read after it", firstProbeAt, repeatedReadCount)
	}
}

// removeHandoffCopies stands in for the removal of surplus copies, which testCluster does not run.
func (c *testCluster) removeHandoffCopies() {
	c.t.Helper()
	removedCount := 0
	for _, device := range c.getPlacement().Current[c.policy.CopyCount():] {
		node, batch := c.Node(ring.NodeID(device)), &storage.Batch{}
		testutil.RequireNoError(c.t, node.Disk.Blobs.ScanCopies(c.partition, "", "", func(info blob.CopyInfo) bool {
			batch.DeleteBlob(blob.Address{Partition: c.partition, Owner: info.Owner, CopyID: info.Header.CopyID()}.StorageKey())
			node.Disk.Blobs.RecordSurplusRemoval(c.partition)
			removedCount++
			return true
		}))
		testutil.RequireNoError(c.t, c.runTask(node.Process, func() error { return storage.CommitAndWait(node.Process, node.Store, batch) }))
	}
	if removedCount == 0 {
		c.t.Fatal("no handoff holds a copy")
	}
}

func TestDrainDoesNotCountRemovedHandoffCopies(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(4)
		drained := c.getNodeID(1)
		c.removeDevice(1)
		c.waitUntil("move", c.isMoveReported)
		c.commitMove()

		// The drain counts handoff copies while the third primary is down, and its probes fail until that primary has them.
		isSurveyed, isProbed := false, false
		c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
			if from != rpc.NodePeer(drained) || method.Name != "blob.inventory" {
				return 0, false
			}
			isProbe := len(getInventoryQuery(request).Blobs) == 0
			isSurveyed, isProbed = true, isProbed || isProbe
			return 0, isProbe || to == rpc.NodePeer(c.getNodeID(2))
		}
		c.waitUntil("the first survey", func() bool { return isSurveyed })
		c.SetDown(c.getNodeID(2), true)
		c.waitUntil("the first probe", func() bool { return isProbed })
		c.Node(drained).Process.Pause()
		c.SetDown(c.getNodeID(2), false)
		c.waitForHealth(repair.Complete)
		c.removeHandoffCopies()
		if c.isDrainReported() {
			t.Fatal("the drain was reported without a probe")
		}
		c.requireRedundancyAtReport(func(c *testCluster, id ring.NodeID) {
			c.stopNode(id)
			c.Node(drained).Process.Resume()
		}, c.isDrainReported)
	})
}
