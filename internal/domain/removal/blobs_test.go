package removal_test

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

func TestReplacedBlobsPassThroughTheTrashAndTombstonesAreReclaimed(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		counts := c.countRequests()
		c.startDaemons()
		c.putObjects(8)
		c.putObjects(4)
		c.deleteObject(makeName(7))
		c.waitForInventory(c.makeInventory(7, 5, 8))
		c.requireStableInventory(c.makeInventory(7, 5, 8))
		requireEqual(c, "raised_fence_count", counts["register.raise_fence"], 0)
		clear(counts)
		c.World.RunFor(10 * time.Second)
		requireEqual(c, "idle_request_count", counts["removal.remove"]+counts["register.probe"]+counts["register.scan"], 0)

		c.changeSettings("tombstone-retention=0s")
		c.waitForInventory(c.makeInventory(7, 5, 7))
		c.restartNode(c.getNodeID(1))
		c.changeSettings("trash-retention=1m")
		c.waitForInventory(c.makeInventory(7, 0, 7))
		requireEqual(c, "raised_fence_count of the absent key", counts["register.raise_fence"], 0)
		for _, action := range []removal.Action{removal.ActionTrashed, removal.ActionRemoved} {
			entries := slices.DeleteFunc(c.queryLog(action, removal.ReasonGarbage), func(entry removal.Entry) bool {
				return entry.Version.IsZero() || entry.LeaseToken == 0 || entry.Epoch != c.Map().Epoch
			})
			requireEqual(c, "entry_with_evidence_count", len(entries), 5*c.policy.CopyCount())
		}
		c.checkContents(8)
		requireEqual(c, "unreturned_permit_count", c.unreturnedPermitCount, 0)
	})
}

func TestFullDisksFreeReplacedBlobsButNotSurplusCopies(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.trashSurplusCopy()
		c.putObject("other")
		c.deleteObject("other")
		for _, node := range c.Nodes {
			node.Store.SetFull(true)
		}
		expected := c.makeInventory(1, 0, 2)
		expected.trashedCount = 1
		c.waitForInventory(expected)
		c.requireStableInventory(expected)
	})
}

func TestFullDisksReclaimTombstonesBeforeTheirRetention(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.deleteObjects()
	c.World.RunFor(15 * time.Minute)
	c.startDaemons()
	c.requireStableInventory(c.makeInventory(0, 1, 1))
	for _, node := range c.Nodes {
		node.Store.SetFull(true)
	}
	c.waitForInventory(inventory{})
}

// writeToHandoff writes one object while a primary is down, and returns that primary and the handoff.
func (c *testCluster) writeToHandoff() (primary, handoff ring.NodeID) {
	primary = c.getNodeID(1)
	c.pauseNode(primary)
	c.putObjects(1)
	c.World.RunFor(time.Second)
	c.resumeNode(primary)
	return primary, c.getNodeID(c.policy.CopyCount())
}

func (c *testCluster) trashSurplusCopy() (primary, handoff ring.NodeID) {
	primary, handoff = c.writeToHandoff()
	c.startDaemons()
	expected := c.makeInventory(1, 0, 1)
	expected.trashedCount = 1
	c.waitForInventory(expected)
	return primary, handoff
}

func TestFormerHoldersDropCopiesAndRecordsOnlyAfterTheMove(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(8)
		c.putObjects(1)
		current := c.getPlacement().Current
		target := swapPositions(swapPositions(current, 1, len(current)-1), 0, 2)
		c.requireCommand(c.makeEpochCommand(c.policy, current, target))
		c.startDaemons()
		c.World.RunFor(time.Minute)
		requireEqual(c, "entry_count", len(c.queryLog("", "")), 0)
		c.requireCommand(c.makeEpochCommand(c.policy, target, nil))
		c.waitUntil("only primaries hold live copies", func() bool { return c.readInventory().liveCount == 8*c.policy.CopyCount() })
		c.changeSettings("trash-retention=1s")
		c.waitForInventory(c.makeInventory(8, 0, 8))
		requireEqual(c, "surplus_record_count", len(c.queryLog(removal.ActionRemoved, removal.Reason(register.ReasonSurplus))), 8)
		c.checkContents(8)
	})
}

// Without a handoff, a data fragment takes the position of a parity fragment.
func TestPrimaryRemovesForeignFragmentWithoutInspectingItsOwn(t *testing.T) {
	t.Parallel()
	const ownCount = 20
	c := newTestCluster(t, 1, ring.Cold)
	c.startDaemons()
	c.putObjects(ownCount)
	c.World.RunFor(time.Minute)
	paused := []ring.NodeID{c.getNodeID(6), c.getNodeID(ring.Cold.CopyCount())}
	for _, id := range paused {
		c.pauseNode(id)
	}
	c.putObject("written-during-outage")
	maxKeyCount := 0
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		if from == rpc.NodePeer(c.getNodeID(ring.Cold.CopyCount()-1)) && method.Name == "register.probe" {
			maxKeyCount = max(maxKeyCount, reflect.ValueOf(request).Elem().FieldByName("Keys").Len())
		}
		return 0, false
	}
	c.World.RunFor(time.Minute)
	for _, id := range paused {
		c.resumeNode(id)
	}
	expected := c.makeInventory(ownCount+1, 0, ownCount+1)
	expected.trashedCount = 1
	c.waitForInventory(expected)
	requireEqual(c, "max_key_count", maxKeyCount, 1)
}

// The drain reads the replacements, so a removal would only read them again.
func TestLeavingDeviceKeepsItsSurplusCopies(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(4)
		current := c.getPlacement().Current
		c.startDaemons()
		setWeight := func(weight uint32) {
			selector := controlapi.DeviceSelector{Node: c.Map().FindNode(ring.NodeID(current[1])).Name}
			change := controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: selector, Weight: weight}}}
			c.applyAdminChange(controlapi.AdminChange{ChangeMembership: &change})
		}
		setWeight(0)
		c.movePartition(swapPositions(current, 1, len(current)-1))
		c.World.RunFor(time.Minute)
		requireEqual(c, "live_count", c.readInventory().liveCount, 4*(c.policy.CopyCount()+1))
		setWeight(100)
		c.waitUntil("only primaries hold live copies", func() bool { return c.readInventory().liveCount == 4*c.policy.CopyCount() })
	})
}

func TestGarbageIsFoundAfterMissedRetirements(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(4)
		c.startDaemons()
		paused, restarted := c.getNodeID(1), c.getNodeID(2)
		c.World.RunFor(time.Second)
		c.pauseNode(paused)
		c.replaceDaemon(restarted)
		// A substitute would collect the garbage before the restart.
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, method.Name == "redundancy.request_substitute"
		}
		c.deleteObjects()
		c.World.RunFor(20*time.Second + c.Map().Settings.GetGarbageDeferral()/2)
		requireEqual(c, "live_count", c.readInventory().liveCount, 8)
		c.resumeNode(paused)
		c.restartNode(restarted)
		c.startDaemon(restarted)
		c.waitForInventory(c.makeInventory(0, 4, 4))
	})
}

func TestReturningNodeRevivesNothingAndLosesItsStaleData(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("tombstone-retention=1s", "trash-retention=1s")
		c.putObjects(8)
		c.startDaemons()
		c.World.RunFor(10 * time.Second)
		absent, current := c.getNodeID(1), c.getPlacement().Current
		c.pauseNode(absent)
		c.movePartition(swapPositions(current, 1, len(current)-1))
		c.deleteObjects()
		c.waitForInventory(inventory{liveCount: 8, recordCount: 8})
		c.resumeNode(absent)
		c.waitUntil("the disks are empty", func() bool {
			c.checkContents(8)
			return c.readInventory() == inventory{}
		})
	})
}

func TestOrphanNeedsItsAgeAndAClosedBreaker(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("trash-retention=1s", "tombstone-retention=1s", "tenant-breaker-minimum=0")
		key := catalog.MakeObjectKey(c.bucket, "orphan")
		write := callGateway(c, func() (register.Write, error) { return c.gateway.Records.Begin(key, blob.Streamed) })
		callGateway(c, func() (*blob.Upload, error) {
			return c.gateway.Blobs.UploadBytes(key, write.ID, write.Origin, make([]byte, 100_000))
		})
		c.startDaemons()
		c.requireStableInventory(c.makeInventory(1, 0, 0))
		requireEqual(c, "refusal_count", len(c.queryLog(removal.ActionRefused, "")), 0)
		c.changeSettings("orphan-age=1m")
		c.requireStableInventory(c.makeInventory(1, 0, 0))
		c.requireRefusal("circuit breaker")
		c.applyAdminChange(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: 100}})
		c.waitForInventory(inventory{})
		requireEqual(c, "has_logged_orphan", len(c.queryLog(removal.ActionTrashed, removal.ReasonOrphan)) > 0, true)
	})
}

func (c *testCluster) uploadParts(name string, partCount int) (uploadID string) {
	target := c.makeTarget(name)
	uploadID = callGateway(c, func() (object.CreateUploadOutput, error) {
		return c.objects.CreateUpload(object.CreateUploadInput{Target: target})
	}).UploadID
	for index := range partCount {
		callGateway(c, func() (object.PartInfo, error) {
			return c.objects.UploadPart(object.UploadPartInput{
				Target: target, UploadID: uploadID, PartNumber: index + 1, Payload: makePayload([]byte("part")),
			})
		})
	}
	return uploadID
}

func TestPartsStayUntilTheirUploadIsClosed(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("orphan-age=0s", "tombstone-retention=0s")
		uploadID := c.uploadParts("upload", 3)
		c.startDaemons()
		c.requireStableInventory(c.makeInventory(3, 0, 4))
		c.changeSettings("orphan-age=24h")
		c.requireNoError(c.runTask(c.gateway.Process, func() error { return c.objects.AbortUpload(c.makeTarget("upload"), uploadID) }))
		c.waitForInventory(c.makeInventory(0, 3, 0))
	})
}

func (c *testCluster) deleteBucket() {
	for _, next := range []catalog.BucketState{catalog.BucketDeleting, catalog.BucketDeleted} {
		transition := &controlapi.BucketTransition{Bucket: c.bucket, IfRevision: c.Map().FindBucket(c.bucket).Revision, State: next}
		c.requireCommand(state.Command{ChangeBucket: &controlapi.BucketChange{SetState: transition}})
	}
}

func TestDeletedBucketIsRemovedWithoutItsSuccessor(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.changeSettings("trash-retention=1s")
		c.putObjects(4)
		c.deleteObjects()
		c.deleteBucket()
		c.createBucket()
		c.putObjects(3)
		c.startDaemons()
		c.waitForInventory(c.makeInventory(3, 0, 3))
		requireEqual(c, "entry_count", len(c.queryLog(removal.ActionRemoved, removal.ReasonFinishedBucket)),
			4*(c.policy.CopyCount()+c.policy.QuorumSize()))
		c.checkContents(4)
	})
}

func TestAuditorQuarantinesCorruptCopyUntilItIsRebuilt(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.putObjects(2)
		c.World.RunFor(time.Second)
		address := c.corruptCopy(c.getNodeID(2))
		c.startDaemons()
		c.waitUntil("the copy is rebuilt", func() bool { return len(c.queryLog(removal.ActionRebuilt, "")) == 1 })
		requireEqual(c, "quarantined_blob", c.queryLog(removal.ActionQuarantined, "")[0].Blob, address.Blob)
		c.requireNoError(c.Node(c.getNodeID(2)).Disk.Blobs.VerifyCopy(address))
	})
}

func TestRandomFaultsLoseNothingAndLeaveNoGarbage(t *testing.T) {
	t.Parallel()
	const keyCount = 6
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed, ring.Policy(seed%2))
			c.changeSettings("trash-retention=0s", "tombstone-retention=0s", "orphan-age=10s")
			c.removalDelay = 500 * time.Millisecond
			c.startDaemons()
			for range 40 {
				c.runRandomStep(keyCount)
				c.checkContents(keyCount)
			}
			c.isControllerDown = false
			c.copyMovedObjects()
			c.startDaemons()
			c.waitForInventory(c.makeInventory(len(c.contents), 0, len(c.contents)))
			c.checkContents(keyCount)
		})
	}
}

// copyMovedObjects adds the copies without which a node would not have reported the last move. No daemon
// looks for them after its commit.
func (c *testCluster) copyMovedObjects() {
	var keys []catalog.Key
	for _, name := range slices.Sorted(maps.Keys(c.movedContents)) {
		if slices.Equal(c.movedContents[name], c.contents[name]) {
			keys = append(keys, catalog.MakeObjectKey(c.bucket, name))
		}
	}
	inspector := repair.NewInspector(c.gateway.Environment, c.gateway.Records, c.gateway.Blobs, c.objects)
	var errs []error
	c.requireNoError(c.runTask(c.gateway.Process, func() error {
		return inspector.InspectKeys(c.getPlacement(), keys, repair.ReadIndexes, func(objects []repair.Object) {
			_, err := inspector.RepairObjects(objects, false, repair.NewThrottle(c.gateway.Process, repair.DefaultBytesPerSecond))
			errs = append(errs, err)
		})
	}))
	c.requireNoError(errors.Join(errs...))
}

func (c *testCluster) runRandomStep(keyCount int) {
	random, current := c.World.Random, c.getPlacement().Current
	switch id := c.getNodeID(random.IntN(len(current))); random.IntN(8) {
	case 0:
		c.pauseNode(id)
		defer c.resumeNode(id)
	case 1:
		c.restartNode(id)
	case 2:
		c.daemons[id].Pause()
	case 3:
		c.daemons[id].Resume()
	case 4:
		c.startDaemon(id)
	case 5:
		c.isControllerDown = random.IntN(3) == 0
	case 6:
		// The move commits even if paused daemons have copied nothing.
		c.movePartition(swapPositions(current, random.IntN(3), 3+random.IntN(len(current)-3)))
		c.movedContents = maps.Clone(c.contents)
	}
	c.putObject(makeName(random.IntN(keyCount)))
	if random.IntN(3) == 0 {
		c.deleteObject(makeName(random.IntN(keyCount)))
	}
	c.World.RunFor(c.World.DrawDuration(5 * time.Second))
}
