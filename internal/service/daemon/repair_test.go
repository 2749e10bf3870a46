package daemon

import (
	"cmp"
	"fmt"
	"maps"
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
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func TestCostFollowsChanges(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(20)
		c.World.RunFor(c.Map().Settings.GetCheckpointDeferral())
		c.waitForCheckpoint()
		counts := c.countDaemonRequests()
		c.World.RunFor(time.Minute)
		expected := []string{"blob.list_corruption", "redundancy.exchange_surveys", "redundancy.poll_assignments", "register.list_work"}
		if methods := slices.Sorted(maps.Keys(counts)); !slices.Equal(methods, expected) {
			t.Errorf("idle daemons called %v", methods)
		}
		c.Restart(c.getNodeID(1))
		c.WaitUntilActive(time.Minute)
		c.putObjects(1)
		c.World.RunFor(c.Map().Settings.GetCheckpointDeferral())
		c.waitForCheckpoint()
		if counts["register.scan"] != 0 || counts["blob.inventory"] != 0 {
			t.Errorf("a restart and one PUT caused %v", counts)
		}
	})
}

func TestWritesDuringOutageReturnToPrimary(t *testing.T) {
	t.Parallel()
	for _, restartsDaemons := range []bool{false, true} {
		runForPolicies(t, func(t *testing.T, c *testCluster) {
			// The last cold position does not vote, so checkpoints continue without it.
			id := c.getNodeID(c.policy.CopyCount() - 1)
			c.stopNode(id)
			c.putObjects(10)
			c.waitForHealth(repair.Misplaced)
			c.World.RunFor(30 * time.Second)
			if restartsDaemons {
				c.Restart(c.getNodeID(0))
				c.restartDaemons()
			}
			c.Restart(id)
			c.waitForHealth(repair.Complete)
			c.waitForCheckpoint()
		})
	}
}

func TestStatisticsCountDegradedWrites(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	stopped := []ring.NodeID{c.getNodeID(6), c.getNodeID(7), c.getNodeID(12)}
	for _, id := range stopped {
		c.stopNode(id)
	}
	c.putObjects(10)
	c.waitForCheckpoint()
	c.waitForStatistics(controlapi.Statistics{DegradedObjectCount: 10})
	for _, id := range stopped {
		c.Restart(id)
	}
	c.waitForStatistics(controlapi.Statistics{})
	c.waitForHealth(repair.Complete)
}

// stopTwoPrimaries stops the second once the first page of objects counts as degraded, and long before repair-after.
func (c *testCluster) stopTwoPrimaries() {
	c.Publisher.Publish(catalogtest.ChangeSettings(c.Map(), "repair-after=1000h"))
	c.putObjects(repair.PageLength + 10)
	c.waitForCheckpoint()
	c.stopNode(c.getNodeID(1))
	c.waitForStatistics(controlapi.Statistics{DegradedObjectCount: repair.PageLength})
	c.stopNode(c.getNodeID(2))
}

func TestShortOutageIsCountedAndSecondOutageIsRepaired(t *testing.T) {
	t.Parallel()
	for policy := range ring.Policy(ring.PolicyCount) {
		t.Run(policy.String(), func(t *testing.T) {
			// Two failed nodes must leave a distinct node for each fragment.
			c := newTestClusterWithNodes(t, 1, policy, max(testNodeCount, policy.CopyCount()+2))
			c.stopTwoPrimaries()
			c.waitForHealth(repair.Misplaced)
			c.waitForStatistics(controlapi.Statistics{})
		})
	}
}

func TestObjectsThatWaitForPrimaryAreRarelyRetried(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(4)
		c.waitForCheckpoint()
		id := c.getNodeID(c.policy.CopyCount() - 1)
		c.stopNode(id)
		c.waitForStatistics(controlapi.Statistics{DegradedObjectCount: 4})
		counts := c.countDaemonRequests()
		c.World.RunFor(deferredRetryDelay * 2 / 3)
		if counts["blob.inventory"] != 0 {
			t.Errorf("request_counts=%v, expected no inventory while nothing changes", counts)
		}
		c.Restart(id)
		if !c.World.RunUntil(deferredRetryDelay/4, func() bool { return c.sumStatistics().DegradedObjectCount == 0 }) {
			t.Error("the return of the primary caused no retry")
		}
	})
}

func TestSecondColdOutageIsRepairedOntoTheOnlyHandoff(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.stopTwoPrimaries()
	c.waitUntil("every object has 11 fragments", func() bool {
		objects, err := c.inspectObjects()
		return err == nil && len(objects) == len(c.contents) && !slices.ContainsFunc(objects, func(inspected repair.Object) bool {
			return inspected.Blobs[0].ComputeMargin() != 11-ring.DataFragmentCount
		})
	})
	c.waitForStatistics(controlapi.Statistics{DegradedObjectCount: int64(len(c.contents))})
}

func TestLongOutageIsRepairedOntoHandoffs(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(10)
		c.waitForCheckpoint()
		id, counts := c.getNodeID(0), c.countDaemonRequests()
		c.stopNode(id)
		c.World.RunFor(c.Map().Settings.RepairAfter - 10*time.Second)
		if counts[putCopyCount] != 0 {
			t.Errorf("put_count=%d before repair-after", counts[putCopyCount])
		}
		c.waitForHealth(repair.Misplaced)
		c.RestartWithLoss(id, nil)
		c.waitForHealth(repair.Complete)
	})
}

func TestRetriesDoNotRepeatTheWorkOfMove(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.limitDaemons()
		c.putObjects(4)
		c.waitForCheckpoint()
		c.stopNode(c.getNodeID(c.policy.CopyCount() - 1))
		c.waitForStatistics(controlapi.Statistics{DegradedObjectCount: 4})
		counts := c.countDaemonRequests()
		c.removeDevice(c.policy.CopyCount() - 1)
		c.carryOverSurvey()
		c.waitUntil("move", c.isMoveReported)
		c.World.RunFor(5 * time.Second)
		if counts[putCopyCount] != 4 || counts["blob.inventory"] != 2+len(c.getPlacement().Current)-c.policy.CopyCount() {
			t.Errorf("request_counts=%v, expected inventories of the new primary, one other and the handoffs, and 4 copies", counts)
		}
		c.commitMove()
		c.waitForStatistics(controlapi.Statistics{})
	})
}

func TestMoveCopiesFragmentsFromHandoffs(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.limitDaemons()
	c.stopNode(c.getNodeID(11))
	c.putObjects(4)
	c.waitForHealth(repair.Misplaced)
	counts := c.countDaemonRequests()
	c.removeDevice(11)
	c.waitUntil("move", c.isMoveReported)
	if counts["blob.read_copies"] != 1 || counts[putCopyCount] != 4 {
		t.Errorf("request_counts=%v, expected one read and 4 copies", counts)
	}
}

func TestEmptyDiskIsRefilledAcrossDaemonRestart(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.putObjects(repair.PageLength + 10)
		c.waitForCheckpoint()
		c.RestartWithLoss(c.getNodeID(2), nil)
		counts := c.countDaemonRequests()
		if !c.World.RunUntil(time.Minute, func() bool { return counts[putCopyCount] > repair.PageLength }) ||
			c.sumStatistics().ScanningPartitionCount != 1 {
			t.Fatalf("the scan did not reach its second page: %v", counts)
		}
		c.restartDaemons()
		counts = c.countDaemonRequests()
		c.waitForStatistics(controlapi.Statistics{})
		if counts["blob.inventory"] > len(c.getPlacement().Current) {
			t.Errorf("inventory_count=%d: the scan did not resume at its second page", counts["blob.inventory"])
		}
		c.waitForHealth(repair.Complete)
	})
}

func TestPartsAreRepaired(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		for _, name := range []string{"open", "completed"} {
			c.requireSuccess(func() error {
				target := c.makeTarget(name)
				upload, err := c.objects.CreateUpload(object.CreateUploadInput{Target: target})
				if err != nil {
					return err
				}
				part, err := c.objects.UploadPart(object.UploadPartInput{
					Target: target, UploadID: upload.UploadID, PartNumber: 1, Payload: makePayload(make([]byte, 100_000)),
				})
				if err == nil && name == "completed" {
					_, err = c.objects.CompleteUpload(object.CompleteUploadInput{
						Target: target, UploadID: upload.UploadID, Parts: []object.CompletedPart{{Number: 1, ETag: part.ETag}},
					})
				}
				return err
			})
		}
		c.waitForCheckpoint()
		counts := c.countDaemonRequests()
		c.RestartWithLoss(c.getNodeID(1), nil)
		c.waitForHealth(repair.Complete)
		if counts[putCopyCount] != 3 {
			t.Errorf("put_count=%d, expected two parts and a manifest", counts[putCopyCount])
		}
	})
}

// corruptFirstObject damages the copies on the first copyCount positions.
func (c *testCluster) corruptFirstObject(copyCount int) {
	c.t.Helper()
	objects, err := c.inspectObjects()
	if err != nil {
		c.t.Fatal(err)
	}
	for position := range copyCount {
		c.corruptCopy(objects[0], c.getNodeID(position), position)
	}
}

// corruptCopy corrupts the copy for position that holder stores.
func (c *testCluster) corruptCopy(inspected repair.Object, holder ring.NodeID, position int) {
	c.t.Helper()
	id := blob.CopyID{Blob: inspected.Blobs[0].Ref.ID, Fragment: blob.GetPositionFragment(c.policy, position)}
	node := c.Node(holder)
	node.Disk.Blobs.OnCorruptCopy = func(blob.Address, error) {}
	if !node.Store.CorruptBlob(blob.Address{Partition: c.partition, Owner: inspected.Key, CopyID: id}.StorageKey(), 0) {
		c.t.Fatalf("position=%d has no copy", position)
	}
}

func TestCorruptCopyIsRebuiltOnceRead(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(_ *testing.T, c *testCluster) {
		c.putObjects(2)
		c.waitForCheckpoint()
		c.corruptFirstObject(c.policy.FaultTolerance())
		c.waitForHealth(repair.Degraded)
		c.waitForHealth(repair.Complete)
		c.waitForStatistics(controlapi.Statistics{})
	})
}

func TestBacklogScansForKeysThatDidNotFit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	b := newBacklog(repair.Client{Environment: c.gateway.Environment}, ring.Hot)
	const keyCount = maxBacklogSize / catalog.MaxNameLength
	for index := range keyCount {
		b.recordHealth(c.partition, catalog.MakeObjectKey(1, fmt.Sprintf("%01024d", index)), repair.Degraded, false, b.makeAttempt(1))
	}
	if cursor, _ := b.beginAttempt(c.partition, 1); cursor != repair.FirstCursor || b.keysSize != 0 {
		t.Errorf("cursor=%q keys_size=%d, expected a new scan", cursor, b.keysSize)
	}
	if changed := b.collectChanges(); len(changed) != 1 || changed[0].Incomplete.Degraded != keyCount {
		t.Errorf("progress=%+v, expected %d degraded objects until the scan ends", changed, keyCount)
	}
}

func TestRedundancyReturnsAfterRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed, ring.Policy(seed%2))
			random, list := c.World.Random, c.getPlacement().Current
			c.Network.StallRate, c.Network.MaxStall = 0.05, 200*time.Millisecond
			c.Network.Intercept = func(from, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				return 0, from.Role == rpc.RoleDaemon && c.World.DrawBool(0.02)
			}
			lossRound := random.IntN(4)
			for round := range 4 {
				positions := random.Perm(len(list))
				stopped, paused := c.getNodeID(positions[0]), c.Node(c.getNodeID(positions[1])).Process
				image := c.Node(stopped).Store.Snapshot()
				c.putObjects(3)
				c.stopNode(stopped)
				paused.Pause()
				c.World.RunFor(c.World.DrawDuration(5 * time.Second))
				c.putObjects(3)
				c.World.RunFor(c.World.DrawDuration(20 * time.Second))
				if c.World.DrawBool(0.5) {
					c.restartDaemons()
				}
				paused.Resume()
				if round == lossRound {
					c.RestartWithLoss(stopped, image)
				} else {
					c.Restart(stopped)
				}
				c.WaitUntilActive(time.Minute)
			}
			c.Network.Intercept = nil
			// A dropped request ends at its timeout.
			c.World.RunFor(time.Minute)
			c.waitForHealth(repair.Complete)
			c.waitForStatistics(controlapi.Statistics{})
			c.waitForCheckpoint()
			c.checkContents()
		})
	}
}

// The save of a killed daemon can arrive after its successor's load. Nobody would correct that count.
func TestNodeRefusesProgressOfEarlierDaemon(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	process := c.World.NewProcess()
	environment, _ := sim.NewEnvironment(process, c.Network, c.Publisher, rpc.Peer{Role: rpc.RoleDaemon, ID: 1}, nil)
	node := repair.Client{Environment: environment, Node: 1}
	entries := []repair.Progress{{Partition: c.partition, Incomplete: repair.Counts{Degraded: 1}}}
	err := c.runTask(process, func() error {
		_, earlierToken, earlierErr := node.LoadProgress(ring.Hot)
		_, _, laterErr := node.LoadProgress(ring.Hot)
		return cmp.Or(earlierErr, laterErr, node.SaveProgress(entries, earlierToken, new(uint64)))
	})
	if statistics := c.sumStatistics(); rpc.GetCode(err) != rpc.CodeConflict || statistics.DegradedObjectCount != 0 {
		t.Errorf("error=%v statistics=%+v, expected a conflict and no degraded object", err, statistics)
	}
}
