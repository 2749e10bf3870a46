package daemon

import (
	"cmp"
	"reflect"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// removeDevice starts to replace the device at position with spareDevice. In the unused partition of
// the other policy, it replaces the device at once.
func (c *testCluster) removeDevice(position int) {
	removed := c.getPlacement().Current[position]
	m := catalogtest.UpdateDevice(c.Map(), removed, func(device *catalog.Device) { device.IsRemoved = true })
	unused := catalogtest.GetPlacement(m, ring.MakePartitionID(1-c.policy, 0))
	if index := slices.Index(unused.Current, removed); index >= 0 {
		m = catalogtest.CommitMove(catalogtest.StartReplacement(m, unused.Partition, index, spareDevice), unused.Partition)
	}
	c.Publisher.Publish(catalogtest.StartReplacement(m, c.partition, position, spareDevice))
}

// carryOverSurvey keeps the survey current after the start of a move, as the controllers do. Otherwise a scan races with the move.
func (c *testCluster) carryOverSurvey() { c.surveys[c.policy][0].Epoch = c.getPlacement().Epoch }

func (c *testCluster) commitMove() { c.Publisher.Publish(catalogtest.CommitMove(c.Map(), c.partition)) }

func (c *testCluster) isMoveReported() bool {
	return slices.ContainsFunc(c.reports, func(report controlapi.Report) bool {
		return slices.Contains(report.FinishedMoves, makeMoveID(c.getPlacement()))
	})
}

func (c *testCluster) isDrainReported() bool {
	return slices.ContainsFunc(c.reports, func(report controlapi.Report) bool { return report.Drained != nil })
}

func (c *testCluster) dropRequests(methodName string) {
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == methodName
	}
}

func TestMoveIsReportedOnlyWithFullRedundancy(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(4)
		c.waitForCheckpoint()
		c.dropRequests("blob.put_copies")
		c.removeDevice(0)
		c.World.RunFor(time.Minute)
		if c.isMoveReported() {
			t.Fatal("the move was reported before the new primary held its copies")
		}
		c.dropRequests("")
		c.putObjects(4)
		c.waitUntil("move", c.isMoveReported)
		c.killDaemons()
		c.Kill(c.getNodeID(0))
		c.commitMove()
		c.waitForHealth(repair.Complete)
		c.checkContents()
	})
}

func TestDrainWaitsForCheckpointAndCopies(t *testing.T) {
	t.Parallel()
	for _, blockedMethod := range []string{"register.checkpoint", "blob.put_copies"} {
		runForPolicies(t, func(t *testing.T, c *testCluster) {
			c.putObjects(4)
			c.removeDevice(1)
			c.waitUntil("move", c.isMoveReported)
			c.dropRequests(blockedMethod)
			c.commitMove()
			c.RestartWithLoss(spareDevice, nil)
			c.World.RunFor(time.Minute)
			if c.isDrainReported() {
				t.Fatalf("the drain was reported without %s", blockedMethod)
			}
			c.dropRequests("")
			c.World.RunFor(time.Minute)
			c.waitUntil("drain", c.isDrainReported)
		})
	}
}

func TestLostObjectBlocksDrainButNotMove(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(2)
	c.waitForCheckpoint()
	c.corruptFirstObject(5)
	c.waitForHealth(repair.Lost)
	c.removeDevice(11)
	c.waitUntil("move", c.isMoveReported)
	c.commitMove()
	c.World.RunFor(time.Minute)
	if c.isDrainReported() || c.sumStatistics().LostObjectCount == 0 {
		t.Errorf("is_drain_reported=%v statistics=%+v", c.isDrainReported(), c.sumStatistics())
	}
}

func TestUnavailableObjectBlocksMove(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(2)
	for position := 7; position < 12; position++ {
		c.stopNode(c.getNodeID(position))
	}
	c.removeDevice(6)
	c.World.RunFor(time.Minute)
	if c.isMoveReported() {
		t.Fatal("the move was reported while the objects were unreadable")
	}
	for position := 7; position < 11; position++ {
		c.Restart(c.getNodeID(position))
	}
	c.waitUntil("move", c.isMoveReported)
}

func TestNodeServesOnlyItsOwnDaemon(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	other := c.NewClient(rpc.RoleDaemon)
	if err := c.runTask(other.Process, repair.Client{
		Environment: other.Environment, Node: 1,
	}.FinishDrains); rpc.GetCode(err) != rpc.CodeForbidden {
		t.Errorf("error=%v, expected CodeForbidden", err)
	}
}

func TestPartitionsAreSortedByMargin(t *testing.T) {
	t.Parallel()
	m := catalogtest.SetNodeDown(catalogtest.MarkLost(catalogtest.NewMap(catalogtest.Options{}), 1), 2, true)
	placements := []ring.Placement{
		{Partition: 2, Current: ring.List{3, 4, 5, 1, 2}},
		{Partition: 0, Current: ring.List{3, 2, 1, 4, 5}},
		{Partition: 1, Current: ring.List{1, 3, 4, 2, 5}},
	}
	sortByMargin(m, placements)
	for index, placement := range placements {
		if placement.Partition.Index() != index {
			t.Errorf("partition=%v is at index=%d", placement.Partition, index)
		}
	}
}

// Until a checkpoint, a proposal that a minority holds can be chosen, and then needs the fragments on the old list.
func TestDrainOfDeviceWithoutRecordsWaitsForCheckpoint(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(2)
	c.waitForCheckpoint()
	c.removeDevice(ring.Cold.VoterCount())
	c.waitUntil("move", c.isMoveReported)
	c.dropRequests("register.checkpoint")
	c.commitMove()
	c.World.RunFor(time.Minute)
	if c.isDrainReported() {
		t.Fatal("the drain was reported without a checkpoint at the current epoch")
	}
	c.dropRequests("")
	c.World.RunFor(time.Minute)
	c.waitUntil("drain", c.isDrainReported)
}

func TestMoveIsNotReportedBeforeNewPrimaryIsInstalled(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(2)
	c.waitForCheckpoint()
	c.dropRequests("register.switch")
	c.removeDevice(1)
	c.World.RunFor(time.Minute)
	if c.isMoveReported() {
		t.Fatal("the move was reported before the new primary was complete")
	}
	c.dropRequests("")
	c.waitUntil("move", c.isMoveReported)
}

// The removed device holds the only intact copy for its position, so it must outlast the repair.
func TestDrainDoesNotCountCorruptCopy(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(1)
		objects, err := c.inspectObjects()
		if err != nil {
			t.Fatal(err)
		}
		c.removeDevice(0)
		c.waitUntil("move", c.isMoveReported)
		c.dropRequests("blob.put_copies")
		c.corruptCopy(objects[0], spareDevice, 0)
		c.commitMove()
		c.World.RunFor(time.Minute)
		if c.isDrainReported() {
			t.Fatal("the drain was reported while the new primary's copy was corrupt")
		}
		c.dropRequests("")
		c.World.RunFor(time.Minute)
		c.waitUntil("drain", c.isDrainReported)
		c.waitForHealth(repair.Complete)
	})
}

func TestDrainReadsOnlyTheReplacements(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(4)
		c.removeDevice(1)
		c.waitUntil("move", c.isMoveReported)
		readers := map[ring.DeviceID]bool{}
		c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
			if method.Name == "blob.inventory" {
				query := reflect.ValueOf(request).Elem().FieldByName("Query").Interface().(blob.Query)
				position := slices.Index(c.getPlacement().Current, ring.DeviceID(to.ID))
				if query.Verify && (position < 0 || query.UnverifiedFragments>>blob.GetPositionFragment(c.policy, position)&1 == 0) {
					readers[ring.DeviceID(to.ID)] = true
				}
			}
			return 0, false
		}
		c.commitMove()
		c.waitUntil("drain", c.isDrainReported)
		if expected := map[ring.Policy]int{ring.Hot: 3, ring.Cold: 1}[c.policy]; len(readers) != expected || !readers[spareDevice] {
			t.Errorf("devices=%v have read their copies, expected %d with the new primary", readers, expected)
		}
	})
}

// The daemon assumes that the primaries which it does not ask hold their copies, and the node must not.
func TestMoveRestoresCopiesThatAnyPrimaryLacks(t *testing.T) {
	t.Parallel()
	for _, damagedPosition := range []int{0, 2} {
		runForPolicies(t, func(t *testing.T, c *testCluster) {
			c.putObjects(3)
			c.waitForCheckpoint()
			node := c.Node(c.getNodeID(damagedPosition))
			var batch storage.Batch
			err := node.Disk.Blobs.ScanCopies(c.partition, "", "", func(info blob.CopyInfo) bool {
				batch.DeleteBlob(blob.Address{Partition: c.partition, Owner: info.Owner, CopyID: info.Header.CopyID()}.StorageKey())
				return true
			})
			c.requireSuccess(func() error { return cmp.Or(err, storage.CommitAndWait(c.gateway.Process, node.Store, &batch)) })
			c.requireHealth(repair.Degraded)
			c.removeDevice(1)
			c.waitUntil("move", c.isMoveReported)
			c.killDaemons()
			c.requireHealth(repair.Complete)
		})
	}
}

func TestMoveOfHandoffIsInspectedOnlyByTheNode(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(2)
		c.waitForCheckpoint()
		counts := c.countDaemonRequests()
		c.Publisher.Publish(catalogtest.StartReplacement(c.Map(), c.partition, c.policy.CopyCount(), spareDevice))
		c.carryOverSurvey()
		c.waitUntil("move", c.isMoveReported)
		if counts["blob.inventory"] != 0 {
			t.Errorf("daemon_request_counts=%v, expected no inventory", counts)
		}
	})
}

// The key has a lost version and an open upload. The parts must move, although they cannot be listed at first.
func TestLostVersionDoesNotExcuseUnlistedParts(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.corruptFirstObject(5)
	c.requireSuccess(func() error {
		target := c.makeTarget("key-0000")
		upload, err := c.objects.CreateUpload(object.CreateUploadInput{Target: target})
		if err == nil {
			part := object.UploadPartInput{Target: target, UploadID: upload.UploadID, PartNumber: 1, Payload: makePayload(make([]byte, 1000))}
			_, err = c.objects.UploadPart(part)
		}
		return err
	})
	c.waitForHealth(repair.Lost)
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		if method.Name != "register.scan" {
			return 0, false
		}
		lower := reflect.ValueOf(message).Elem().FieldByName("Lower")
		return 0, lower.IsValid() && catalog.Key(lower.String()).Kind() == catalog.KindPart
	}
	c.removeDevice(11)
	c.World.RunFor(5 * time.Minute)
	if c.isMoveReported() {
		t.Fatal("the move was reported while the parts of the key were unknown")
	}
	c.Network.Intercept = nil
	c.World.RunFor(time.Minute)
	c.waitUntil("move", c.isMoveReported)
}
