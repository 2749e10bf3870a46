package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// The tests of this file repeat bugs that random seeds found. Any change to the code renumbers those seeds.

// dropRequests loses the requests of nodes and daemons for the named methods.
func (s *scenario) dropRequests(names ...string) {
	s.network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, from.Role != rpc.RoleGateway && slices.Contains(names, method.Name)
	}
}

// collectPartBeforeItsRecord leaves a live part record, above the checkpoint, whose blob is gone.
func (s *scenario) collectPartBeforeItsRecord(retirePart func(*upload)) {
	s.dropRequests("register.checkpoint", "register.update")
	s.runTask(func() {
		u := s.createUpload(s.key)
		s.requireCode(s.uploadPart(u, 1, 100), "")
		retirePart(u)
	})
	s.runUntil(time.Minute, func() error {
		if part := s.disks.blobList[0].extents[0].fragments[0]; part.live|part.trashed != 0 {
			return errors.New("the part is not collected")
		}
		return nil
	})
}

func TestRecoveryProposesRecordOfCollectedPart(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.collectPartBeforeItsRecord(func(u *upload) { s.abortUpload(u) })
	s.destroyDisks(0)
	s.findHost(0).startNode()
	s.runUntil(time.Minute, s.checkNodesAreActive)
}

func TestMoveIgnoresRecordsOfDeletedBucket(t *testing.T) {
	s := newScenario(t, ring.Hot, "node-out-after=1s")
	s.collectPartBeforeItsRecord(func(*upload) { s.deleteBucket(s.current.FindBucketByName(plainBucket)) })
	dead := s.findHost(0)
	dead.isDestroyed = true
	dead.replaceDisk(nil)
	s.runUntil(time.Minute, func() error { return cmp.Or(s.checkNodesAreActive(), s.checkRingsAreSettled()) })
}

// The handoffs answer before a recovery, and the emptied primary after it. None of the three has the record.
func TestReadSpansRecoveryOfEmptyDisk(t *testing.T) {
	s := newScenario(t, ring.Hot, "checkpoint-interval=1h")
	var put *operation
	s.runTask(func() { put = s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "") })
	emptied, holders := s.findHost(0), []rpc.Peer{rpc.NodePeer(s.findHost(1).id), rpc.NodePeer(s.findHost(2).id)}
	emptied.replaceDisk(nil)
	// This read makes the coordinator propose the record to a handoff, so the recovery finds it on a quorum.
	s.startGateway(func(other *gateway) {
		other.Sleep(300 * time.Millisecond)
		other.getObject(s.key, "", 0)
	})
	s.world.Schedule(500*time.Millisecond, emptied.startNode)
	s.network.Intercept = func(from, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, from == rpc.Peer{Role: rpc.RoleGateway, ID: 1} && slices.Contains(holders, to) && !emptied.isActive()
	}
	s.requireETag(s.key, put.added.etag)
}

func (s *scenario) changeMembership(change controlapi.MembershipChange) {
	if !s.applyChange(controlapi.AdminChange{ChangeMembership: &change}) {
		s.t.Fatalf("change=%+v was refused", change)
	}
}

// waitForPlacement runs until isExpected holds for the placement of s.key.
func (s *scenario) waitForPlacement(isExpected func(ring.Placement) bool) {
	s.runUntil(time.Minute, func() error {
		if placement := testutil.MustSucceed(s.getMap().Locate(s.key)); !isExpected(placement) {
			return fmt.Errorf("unexpected placement=%+v", placement)
		}
		return nil
	})
}

// putCheckpointedObject writes an inline object that no change index lists afterwards.
func (s *scenario) putCheckpointedObject() (etag string, replicas *storedFragment) {
	s.runTask(func() { etag = s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "").added.etag })
	s.world.RunFor(20 * time.Second)
	return etag, &s.disks.blobList[0].extents[0].fragments[0]
}

func TestRepairContinuesAfterAbortedMove(t *testing.T) {
	// The first method leaves the key in the backlog, and the second leaves the scan unfinished.
	for _, dropped := range []string{"blob.put_copies", "register.scan"} {
		t.Run(dropped, func(t *testing.T) {
			s := newScenario(t, ring.Hot)
			s.putCheckpointedObject()
			s.dropRequests(dropped, "redundancy.finish_moves")
			emptied := s.findHost(2)
			emptied.replaceDisk(nil)
			emptied.startNode()
			dropAll := s.network.Intercept
			s.network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
				_, isDropped := dropAll(from, to, method, request)
				return 0, isDropped && from.Role == rpc.RoleDaemon
			}
			s.world.RunFor(2 * time.Minute)
			s.changeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{emptied.makeSelector()}})
			s.waitForPlacement(ring.Placement.IsJoint)
			s.dropRequests("redundancy.finish_moves")
			s.world.RunFor(2 * time.Minute)
			s.applyChange(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}})
			s.waitForPlacement(func(placement ring.Placement) bool {
				return !placement.IsJoint() && placement.Current[2] == emptied.device
			})
			s.runUntil(time.Minute, func() error { return s.disks.checkRedundancy(true) })
		})
	}
}

// The move takes the blob for lost, because its only intact replica is on a removed node that is down.
func TestRemovedNodeReturnsWithLastReplica(t *testing.T) {
	s := newScenario(t, ring.Hot)
	etag, replicas := s.putCheckpointedObject()
	removed := s.findHost(2)
	removed.cutPower()
	s.findHost(0).corruptCopy(replicas)
	s.findHost(1).corruptCopy(replicas)
	s.runTask(func() { s.getObject(s.key, "", 0) })
	s.changeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{removed.makeSelector()}})
	s.waitForPlacement(func(placement ring.Placement) bool { return !slices.Contains(placement.Devices(), removed.device) })
	removed.restorePower()
	s.runUntil(repairTimeout, func() error { return cmp.Or(s.checkRingsAreSettled(), s.disks.checkRedundancy(true)) })
	s.requireETag(s.key, etag)
}

func TestNewRingOmitsNodeRemovedAfterItsPlan(t *testing.T) {
	s := newScenario(t, ring.Hot)
	for len(s.hosts) < ring.Cold.MinListLength() {
		s.changeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(len(s.hosts) + 1)}})
	}
	planned := testutil.MustSucceed(new(scheduler.Scheduler).SelectChanges(scheduler.Input{
		Map: s.getMap(), PartitionCount: s.options.partitionCount,
	}))
	s.changeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{s.hosts[0].makeSelector()}})
	if _, err := s.cluster.controllers.applyCommand(state.Command{Epoch: planned}); rpc.GetCode(err) != rpc.CodeConflict {
		t.Errorf("error=%v, expected a conflict", err)
	}
	s.runUntil(time.Minute, s.checkRingsAreSettled)
}

func TestRecoveryRepeatsLostRequest(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.putCheckpointedObject()
	s.dropRequests("register.recover")
	s.findHost(2).killNode()
	s.findHost(2).startNode()
	s.world.RunFor(5 * time.Second)
	s.network.Intercept = nil
	s.runUntil(listingTimeout/2, s.checkNodesAreActive)
}

// Only the move gives an idle joint partition a coordinator, which feeds its changes to the listing.
func TestMoveRepeatsLostRequest(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.putCheckpointedObject()
	s.dropRequests("redundancy.finish_moves")
	s.changeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{s.findHost(2).makeSelector()}})
	s.waitForPlacement(ring.Placement.IsJoint)
	s.world.RunFor(5 * time.Second)
	s.network.Intercept = nil
	s.runUntil(listingTimeout*3/4, s.checkRingsAreSettled)
}
