package register_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// A coordinator that misses a change of versioning would replace the version that a PUT must keep.
func TestStaleCoordinatorLearnsBucketChangeBeforeItApplies(t *testing.T) {
	t.Parallel()
	var appliedRevision catalog.Revision
	c := newScriptedCluster(t, machineFunc(func(input register.Input) (register.Outcome, error) {
		appliedRevision = input.Map.FindBucket(catalogtest.HotBucket).Revision
		return swapMachine{}.Apply(input)
	}))
	c.writeValue(firstKey, 1)
	c.publishMapTo(catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}), c.gateway)
	c.writeValue(firstKey, 2)
	if appliedRevision != c.Map().Revision {
		t.Errorf("the write applied under bucket_revision=%d, expected %d", appliedRevision, c.Map().Revision)
	}
}

func TestPartitionLargerThanOneBatchIsInstalled(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, machineFunc(func(input register.Input) (register.Outcome, error) {
		value := make([]byte, register.MaxValueSize)
		copy(value, input.Command)
		return register.Outcome{Next: &register.State{Value: value}}, nil
	}))
	c.writeValue(firstKey, 1)
	for index := range storage.MaxBatchBytes / register.MaxValueSize {
		c.writeValue(catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index)), 1)
	}
	c.requireNoError(c.takeCheckpoint())
	c.RestartWithLoss(3, nil)
	c.requireActive()
	c.Kill(1)
	c.Kill(2)
	c.requireValue(firstKey, 1)
}

// commitRevokedWrite publishes a restricting change to nodes 2 to 5, kills failedNodes, and then writes
// through the gateway and the coordinator, which both lack the change.
func (c *scriptedCluster) commitRevokedWrite(command operation, failedNodes ...ring.NodeID) error {
	write, authorizer := c.beginWrite(firstKey), revokedAuthorizer(c.Map().Revision+1)
	restricted := catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {})
	c.publishMapTo(restricted, &c.Node(2).Client, &c.Node(3).Client, &c.Node(4).Client, &c.Node(5).Client)
	for _, id := range failedNodes {
		c.Kill(id)
	}
	return c.runTask(c.gateway, func() error {
		_, err := c.gateway.Records.Commit(write, register.Change{Command: command.encode(), Authorizer: authorizer})
		return err
	})
}

func TestWriteAuthorizedBeforeRestrictingChangeIsNotCompleted(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.Node(1).Source.KeepsCatalogLease = true
	write, restricted := c.beginWrite(firstKey), catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {})
	// The change reaches nodes 2 to 5 after they have confirmed the access, and before the proposal.
	publishChange := sync.OnceFunc(func() {
		c.Publisher.MaxDelay = 1000 * time.Hour
		c.Publisher.Publish(restricted)
		for _, id := range []ring.NodeID{2, 3, 4, 5} {
			c.Node(id).Source.RequestRevision(restricted.Revision, rpc.Peer{})
		}
	})
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.accept" {
			return 0, false
		}
		publishChange()
		return 5 * time.Millisecond, false
	}
	change := register.Change{Command: operation{value: 2}.encode(), Authorizer: revokedAuthorizer(restricted.Revision)}
	c.requireCode(c.runTask(c.gateway, func() error {
		_, err := c.gateway.Records.Commit(write, change)
		return err
	}), rpc.CodeUnavailable)
	c.requireValue(firstKey, 1)
}

// With a voter down, no quorum could prove that a proposal of the coordinator was not chosen.
func TestWriteAfterRestrictingChangeIsRefusedWhileVoterIsDown(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	err := c.commitRevokedWrite(operation{value: 2}, 5)
	c.requireValue(firstKey, 1)
	c.requireCode(err, rpc.CodeForbidden)
}

// Only a quorum with the recovering voter could prove that the proposal was not chosen, and the recovery
// needs the lock of the key that waits for that quorum.
func TestResolveDoesNotWaitForRecoveringVoter(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	write := c.beginWrite(firstKey)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.prepare" || method.Name == "register.accept" && to.ID > 2
	}
	c.requireCode(c.commitWrite(write, 2, nil), rpc.CodeUnavailable)
	c.World.RunFor(time.Minute)
	c.Publisher.Publish(catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}))
	c.Kill(3)
	c.dropRequests("register.recover", 1, 2, 3)
	c.Restart(3)
	c.World.RunFor(5 * time.Second)
	const timeout = 5 * time.Second
	start := c.World.Now()
	c.requireValue(firstKey, 2)
	if elapsed := c.World.Now().Sub(start); elapsed > timeout {
		t.Errorf("the read took %v of simulated time, expected at most %v", elapsed, timeout)
	}
}

func TestCommandWithoutEffectIsRefusedAfterRestrictingChange(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, machineFunc(func(register.Input) (register.Outcome, error) { return register.Outcome{}, nil }))
	c.requireCode(c.commitRevokedWrite(operation{value: 1}), rpc.CodeForbidden)
}

func TestCoordinatorFindsProposalOfBucketThatItLacks(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	bucket := *c.Map().FindBucket(catalogtest.HotBucket)
	bucket.ID, bucket.Name, bucket.Revision = 9, "created-later", c.Map().Revision+1
	key := catalog.MakeObjectKey(bucket.ID, "first")
	created := catalogtest.Apply(c.Map(), catalog.Delta{Buckets: []*catalog.Bucket{&bucket}})
	c.publishMapTo(created, c.gateway, &c.Node(1).Client, &c.Node(3).Client, &c.Node(4).Client, &c.Node(5).Client)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to.ID == 2 && (method.Name == "register.fetch" || method.Name == "register.accept")
	}
	c.writeValue(key, 2)
	c.dropRequests("register.accept", 2)
	c.Kill(1)
	// The daemon lacks the bucket too, so node 2 takes over without a request that names its revision.
	var route catalog.Route
	c.requireNoError(c.runTask(c.daemon, func() (err error) {
		route, err = c.daemon.Records.FindCoordinator(hotPartition, c.World.Now().Add(time.Minute))
		return err
	}))
	coordinator, err := c.Node(2).Server.FindLocalCoordinator(rpc.NodePeer(2), route)
	c.requireNoError(err)
	if c.Node(2).Source.Current().FindBucket(bucket.ID) != nil {
		t.Fatal("the coordinator already has the bucket")
	}
	if c.runTask(&c.Node(2).Client, func() error { return coordinator.Confirm(c.World.Now().Add(time.Minute)) }) == nil {
		t.Error("the coordinator resolved a key of a bucket that it lacks")
	}
	c.requireValue(key, 2)
}

func TestInstallDropsMoreVoidRecordsThanOneBatchHolds(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	keys := make([]catalog.Key, storage.MaxBatchBytes/catalog.MaxNameLength)
	for index := range keys {
		keys[index] = catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprintf("%-*d", catalog.MaxNameLength, index))
	}
	c.storeState(keys, register.State{Value: operation{value: 1}.encode()})
	image := c.Node(3).Store.Snapshot()
	c.storeState(keys, register.State{IsTombstone: true})
	for _, node := range c.Nodes[:3] {
		c.requireNoError(c.runTask(&node.Client, func() error {
			for {
				plan, err := node.Server.PlanRecordRemoval(node.Disk.ID, hotPartition)
				if plan == nil || err != nil {
					return err
				}
				if _, err := node.Server.ExecuteRecordRemoval(plan, func() error { return nil }); err != nil {
					return err
				}
			}
		}))
	}
	c.RestartWithLoss(3, image)
	c.requireActive()
	c.Kill(1)
	c.Kill(2)
	c.requireValue(firstKey, 1)
	for index := 0; index < len(keys); index += 1000 {
		c.requireValue(keys[index], 0)
	}
}

// storeState writes keys through the coordinator on node 1, and takes a checkpoint.
func (c *scriptedCluster) storeState(keys []catalog.Key, state register.State) {
	c.t.Helper()
	coordinator, err := c.Node(1).Server.FindLocalCoordinator(rpc.NodePeer(1),
		c.Map().MakeRoute(catalogtest.GetPlacement(c.Map(), hotPartition), 1))
	c.requireNoError(err)
	for batch := range slices.Chunk(keys, register.MaxBatchSize) {
		c.requireNoError(c.runTask(&c.Node(1).Client, func() error {
			return coordinator.Modify(batch, false, time.Time{}, func(int, *register.Record) *register.State { return &state })
		}))
	}
	c.requireNoError(c.takeCheckpoint())
}

// checkRevokedWrite runs sendWrite, which must write the value 2 without success and kill failedNodes, for up to two failed voters.
func checkRevokedWrite(t *testing.T, sendWrite func(c *scriptedCluster, failedNodes []ring.NodeID)) {
	for _, failedNodes := range [][]ring.NodeID{{}, {2}, {5}, {4, 5}} {
		t.Run(fmt.Sprint("failed_nodes=", failedNodes), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.writeValue(firstKey, 1)
			sendWrite(c, failedNodes)
			c.requireValue(firstKey, 1)
		})
	}
}

// No checkpoint precedes the barrier here. The coordinator has sent its Accept, so the outcome is unknown to it.
func TestWriteUnderCatalogLeaseOfStoppedClockAfterBarrier(t *testing.T) {
	t.Parallel()
	checkRevokedWrite(t, func(c *scriptedCluster, failedNodes []ring.NodeID) {
		commit := c.revokeWithStoppedClock()
		for _, id := range failedNodes {
			c.Kill(id)
		}
		c.requireCode(commit(), rpc.CodeUnavailable)
	})
}

func TestRestrictingChangeStopsWriteInProgress(t *testing.T) {
	t.Parallel()
	checkRevokedWrite(t, func(c *scriptedCluster, failedNodes []ring.NodeID) {
		write := c.beginWrite(firstKey)
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, method.Name == "register.prepare" || method.Name == "register.accept"
		}
		c.requireCode(c.commitWrite(write, 2, nil), rpc.CodeUnavailable)
		c.publishRestriction()
		if c.RunBarrier(0, 5*time.Second) {
			c.t.Fatal("the change has returned although no primary can win a ballot")
		}
		c.Network.Intercept = nil
		if !c.RunBarrier(0, time.Minute) {
			c.t.Fatal("the repeated change has not returned")
		}
		for _, id := range failedNodes {
			c.Kill(id)
		}
	})
}

// Nodes 1 to 3 hold the same records as in TestRestrictingChangeStopsWriteInProgress, but the write was acknowledged.
func TestAcknowledgedWriteOutlastsRestrictingChangeAndTwoFailures(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 2, 3)
	c.writeValue(firstKey, 2)
	c.Kill(1)
	c.publishRestriction()
	c.World.RunFor(time.Second)
	c.omitNodes(4, 5)
	c.dropRequests("")
	c.Restart(1)
	c.requireActive()
	c.requireValue(firstKey, 2)
}

// Only node 1 has the proposal, and nodes 2 and 3 could disprove it.
func TestRestrictingChangeWaitsForSkippedFailedWrite(t *testing.T) {
	t.Parallel()
	c, write, _ := startBlobWrite(t)
	c.crashDuringWrite(1, write, 2)
	c.settleWithUnreadableBlob()
	if c.RunBarrier(0, time.Minute) {
		t.Fatal("the change has returned while the write was undecided")
	}
	c.dropRequests("")
	c.World.RunFor(10 * time.Second)
	c.completeRestriction()
	// The write is decided before the change returns, so the quorum that lacked it has the same value as any other.
	c.omitNodes(1)
	c.restartNodes(2, 3)
	c.requireActive()
	expected := c.readValue(firstKey)
	c.omitNodes(2, 3)
	c.restartNodes(1)
	c.requireActive()
	c.requireValue(firstKey, expected)
}

// The failed write is that of secondKey. A skipped proposal of firstKey makes its range unproven only for firstKey.
func TestObsoleteWriteIsNotCompletedAfterPowerLoss(t *testing.T) {
	t.Parallel()
	for _, isUnproven := range []bool{false, true} {
		t.Run(fmt.Sprint("is_unproven=", isUnproven), func(t *testing.T) {
			c, write, _ := startBlobWrite(t)
			c.writeValue(secondKey, 1)
			c.requireNoError(c.takeCheckpoint())
			c.crashDuringWrite(1, c.beginWrite(secondKey), 3)
			c.requireValue(secondKey, 1)
			if isUnproven {
				c.crashDuringWrite(2, write, 2)
			}
			c.World.RunFor(10 * time.Second)
			c.dropBlobRequests()
			c.restrictBucket()
			c.omitNodes(3)
			c.restartNodes(2, 4, 5)
			c.requireActive()
			c.requireValue(secondKey, 1)

			c.dropRequests("")
			c.restartFromImages(nil)
			c.requireValue(secondKey, 1)
		})
	}
}
