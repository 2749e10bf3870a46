package register_test

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) uploadBlob(write register.Write, size int) (upload *blob.Upload) {
	c.requireNoError(c.runTask(c.gateway, func() (err error) {
		upload, err = c.gateway.Blobs.UploadBytes(write.Key, write.ID, write.Origin, make([]byte, size))
		return err
	}))
	return upload
}

func (c *scriptedCluster) requireThreeCopies(write register.Write) {
	c.t.Helper()
	copyCount := 0
	for _, node := range c.Nodes {
		if _, err := node.Disk.Blobs.ReadHeader(makeAddress(write)); err == nil {
			copyCount++
		}
	}
	if copyCount < 3 {
		c.t.Fatalf("copy_count=%d, expected at least 3", copyCount)
	}
}

func makeAddress(write register.Write) blob.Address {
	return blob.Address{Partition: hotPartition, Owner: write.Key, CopyID: blob.CopyID{Blob: write.ID}}
}

// writeToMinority leaves value 1 chosen, and value 2 with its inline blob on node 1 alone.
func (c *scriptedCluster) writeToMinority() register.Write {
	c.writeValue(firstKey, 1)
	write := c.beginWrite(firstKey)
	c.dropRequests("register.accept", 2, 3, 4, 5)
	c.requireCode(c.commitWrite(write, 2, c.uploadBlob(write, 8)), rpc.CodeUnavailable)
	c.World.RunFor(time.Minute)
	c.dropRequests("")
	return write
}

func TestReproposalCarriesInlineBlob(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	write := c.writeToMinority()
	c.requireValue(firstKey, 2)
	c.requireThreeCopies(write)
}

func TestMinorityProposalWithUnreadableBlobIsSuperseded(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.Node(1).Store.CorruptBlob(makeAddress(c.writeToMinority()).StorageKey(), 0)
	c.requireValue(firstKey, 1)
}

func TestUploadThatStartedBelowFenceIsRefused(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	write, node := c.beginWrite(firstKey), &c.Node(2).Client
	c.requireNoError(c.runTask(node, func() error { _, err := node.Records.RaiseFence(firstKey, write.Origin); return err }))
	c.requireFenced(write)
}

func (c *scriptedCluster) requireFenced(write register.Write) {
	c.t.Helper()
	if err := c.commitWrite(write, 1, c.uploadBlob(write, 8)); !errors.Is(err, register.ErrBlobFenced) {
		c.t.Errorf("error=%v, expected ErrBlobFenced", err)
	}
}

func TestCopyOnLostDiskIsReplacedBeforeCommit(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	write := c.beginWrite(firstKey)
	upload := c.uploadBlob(write, blob.MaxInlineSize+1)
	c.dropRequests("register.recover", 1, 2, 3)
	c.RestartWithLoss(ring.NodeID(max(upload.Ref.Devices[1], upload.Ref.Devices[2])), nil)
	c.World.RunFor(time.Second)
	c.requireNoError(c.commitWrite(write, 1, upload))
	c.requireThreeCopies(write)
}

func TestDelayedWriteDoesNotStartAfterItsDeadline(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	write := c.beginWrite(firstKey)
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from.Role != rpc.RoleGateway {
			return 0, false
		}
		return time.Minute, method.Name != "register.update"
	}
	c.requireCode(c.commitWrite(write, 1, nil), rpc.CodeUnavailable)
	c.dropRequests("")
	c.World.RunFor(time.Minute)
	c.requireValue(firstKey, 0)
}

// revokedAuthorizer refuses every request from its revision on.
type revokedAuthorizer catalog.Revision

func (a revokedAuthorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	if m.Revision >= catalog.Revision(a) {
		return catalog.Access{}, rpc.Errorf(rpc.CodeForbidden, "revoked at revision=%d", a)
	}
	return catalog.Access{Tenant: catalogtest.Tenant, Revision: m.Revision}, nil
}

func TestVotersEnforceChangeThatGatewayAndCoordinatorLack(t *testing.T) {
	t.Parallel()
	for _, isWrite := range []bool{false, true} {
		c := newScriptedCluster(t, swapMachine{})
		write := c.beginWrite(firstKey)
		c.publishMapTo(catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}), &c.Node(3).Client,
			&c.Node(4).Client, &c.Node(5).Client)
		c.Node(1).Source.KeepsCatalogLease = true
		authorizer := revokedAuthorizer(c.Map().Revision)
		if c.runTask(c.gateway, func() (err error) {
			if isWrite {
				_, err = c.gateway.Records.Commit(write, register.Change{Command: operation{value: 1}.encode(), Authorizer: authorizer})
			} else {
				_, err = c.gateway.Records.Read(firstKey, register.ReadOptions{Authorizer: authorizer})
			}
			return err
		}) == nil {
			t.Errorf("is_write=%v: the revoked request succeeded", isWrite)
		}
	}
}

func TestRecordRemovalIsRefusedAfterPlacementChanges(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 0)
	c.requireNoError(c.takeCheckpoint())
	server := c.Node(3).Server
	plan, err := server.PlanRecordRemoval(3, hotPartition)
	c.requireNoError(err)
	c.setPlacement(ring.List{1, 2, 4, 3, 5}, nil)
	c.requireCode(c.executeRemoval(plan), rpc.CodeStaleMap)
	plan, err = server.PlanRecordRemoval(3, hotPartition)
	if plan != nil || err != nil {
		t.Errorf("plan=%+v error=%v, expected none until floor exceeds complete_through", plan, err)
	}
}

func TestPrimaryThatLosesItsDiskAfterSealDoesNotCommit(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.dropRequests("register.commit", 3)
	c.World.Schedule(time.Second, func() {
		c.Network.ResetConnections(rpc.NodePeer(3))
		c.dropRequests("")
		c.RestartWithLoss(3, nil)
	})
	if c.takeCheckpoint() == nil {
		t.Error("the checkpoint succeeded")
	}
	c.requireActive()
	c.requireValue(firstKey, 1)
}

func TestPartialCommitIsNoCheckpoint(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.dropRequests("register.commit", 3)
	c.requireCode(c.takeCheckpoint(), rpc.CodeUnavailable)
	c.requireNoError(c.runTask(&c.Node(4).Client, func() error {
		checkpoint, err := c.Node(4).Records.FindCheckpoint(hotPartition)
		if !checkpoint.IsZero() {
			t.Errorf("checkpoint=%v, expected none", checkpoint)
		}
		return err
	}))
}

func TestPartitionWithoutIntactQuorumStaysRecovering(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(secondKey, 1)
	for id := range ring.NodeID(3) {
		c.RestartWithLoss(id+1, nil)
	}
	if c.WaitUntilActive(time.Minute) {
		t.Error("the partition recovered with three empty disks")
	}
}

func TestRecoveryAfterPowerLossOmitsOnlyVotersThatAreMarkedDown(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.Kill(5)
	for id := range ring.NodeID(4) {
		c.Restart(id + 1)
	}
	if c.WaitUntilActive(time.Minute) {
		t.Error("the partition recovered without a voter that is not marked down")
	}
	c.SetDown(5, true)
	c.requireActive()
}

func (c *scriptedCluster) runOperation(o operation) error {
	return c.runTask(c.gateway, func() error {
		_, err := executeOperation(c.gateway, firstKey, o)
		return err
	})
}

var failingCondition = operation{isWrite: true, isConditional: true, expected: 9}

func TestJointReadNeedsQuorumOfBothLists(t *testing.T) {
	t.Parallel()
	for _, first := range []ring.NodeID{1, 6} {
		c := newScriptedCluster(t, swapMachine{})
		c.setPlacement(ring.List{1, 2, 3, 4, 5}, ring.List{6, 7, 8, 9, 10})
		c.dropRequests("register.probe", first, first+1, first+2)
		c.requireCode(c.runOperation(operation{}), rpc.CodeUnavailable)
	}
}

func TestFailedConditionConfirmsBallot(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to.ID > 1 && (method.Name == "register.fetch" || method.Name == "register.status")
	}
	if c.runOperation(failingCondition) == nil {
		t.Error("the coordinator answered without a quorum")
	}
}

func TestReadDoesNotReturnProposalInProgress(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 2, 3, 4, 5)
	var value uint64
	c.gateway.Process.Run(time.Second, func() { _, _ = executeOperation(c.gateway, firstKey, operation{isWrite: true, value: 2}) })
	c.gateway.Process.Run(time.Minute, func() { value, _ = executeOperation(c.gateway, firstKey, operation{}) })
	if value == 2 {
		t.Error("the read returned a value that only the coordinator holds")
	}
}

func TestRetryWritesAlthoughItsConditionFails(t *testing.T) {
	t.Parallel()
	c, counts := newScriptedCluster(t, swapMachine{}), map[string]int{}
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		counts[method.Name]++
		return 0, method.Name == "register.update" && counts[method.Name] == 1
	}
	c.requireNoError(c.runOperation(failingCondition))
	if counts["register.accept"] == 0 {
		t.Error("no proposal superseded the first attempt")
	}
}

func TestReceiptOfSupersededIncarnationIsVerifiedAgain(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	write := c.beginWrite(firstKey)
	upload := c.uploadBlob(write, blob.MaxInlineSize+1)
	c.Restart(ring.NodeID(upload.Ref.Devices[2]))
	c.requireActive()
	c.dropRequests("blob.inventory", 1, 2, 3, 4, 5)
	c.requireCode(c.commitWrite(write, 1, upload), rpc.CodeOverloaded)
}

func TestDownMarksDoNotRefuseWritesWithoutControllers(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	for _, id := range []ring.NodeID{1, 2, 4} {
		c.SetDown(id, true)
	}
	c.World.RunFor(time.Second)
	c.gateway.Source.IsDisconnected = true
	for _, node := range c.Nodes {
		node.Source.IsDisconnected = true
	}
	c.Kill(1)
	c.writeValue(firstKey, 2)
	c.requireValue(firstKey, 2)
}

func TestCoordinatorThatCannotPersistCatalogYields(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.requireCoordinator(1)
	c.Node(1).Source.IsFrozen = true
	c.Node(1).Server.CheckCatalog = func() error { return errors.New("the state directory has failed") }
	c.setPlacement(ring.List{1, 2, 3, 5, 4}, nil)
	c.requireCoordinator(2)
}
