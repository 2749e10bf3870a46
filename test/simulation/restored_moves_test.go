package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/admin"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

// backUpDuringMove writes s.key, and replaces one of its voters. The move waits until s.network.Intercept is cleared.
func (s *scenario) backUpDuringMove() (backup *state.State, joint ring.Placement, etag string) {
	return s.backUpDuringListChange(func(next ring.List) {
		if unlisted := s.findUnlistedDevice(next); unlisted != 0 {
			next[1] = unlisted
		} else {
			next[1], next[len(next)-1] = next[len(next)-1], next[1]
		}
	})
}

func (s *scenario) findUnlistedDevice(list ring.List) (unlisted ring.DeviceID) {
	for device := range s.getMap().AllDevices() {
		if !slices.Contains(list, device.ID) {
			unlisted = device.ID
		}
	}
	return unlisted
}

// backUpDuringListChange is backUpDuringMove to the list that editList makes of the current one.
func (s *scenario) backUpDuringListChange(editList func(ring.List)) (backup *state.State, joint ring.Placement, etag string) {
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	etag, _ = s.putCheckpointedObject()
	s.dropRequests("redundancy.finish_moves")
	joint = s.startListChange(editList)
	return testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode())), joint, etag
}

// startListChange starts a move of the partition of s.key to the list that editList makes of the current one.
func (s *scenario) startListChange(editList func(ring.List)) (joint ring.Placement) {
	placement := testutil.MustSucceed(s.getMap().Locate(s.key))
	move := ring.Change{Index: placement.Partition.Index(), Current: placement.Current, Next: slices.Clone(placement.Current)}
	editList(move.Next)
	testutil.MustSucceed(s.cluster.controllers.applyCommand(state.Command{Epoch: &state.EpochChange{
		Epoch: s.getMap().Epoch + 1, RingChanges: []catalog.RingChanges{{Policy: placement.Partition.Policy(), Changes: []ring.Change{move}}},
	}}))
	return testutil.MustSucceed(s.getMap().Locate(s.key))
}

func (s *scenario) waitForList(expected ring.List) {
	s.waitForPlacement(func(placement ring.Placement) bool {
		return !placement.IsJoint() && slices.Equal(placement.Current, expected)
	})
}

func (s *scenario) requireAbortWaits(joint ring.Placement) {
	s.applyChange(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{Partitions: []ring.PartitionID{joint.Partition}}})
	s.world.RunFor(30 * time.Second)
	if placement := testutil.MustSucceed(s.getMap().Locate(s.key)); placement.Epoch != joint.Epoch {
		s.t.Fatalf("placement=%+v, expected %+v until a rebuild order", placement, joint)
	}
}

func TestAbortDoesNotUndoAMoveWhoseCommitARestoreHasDiscarded(t *testing.T) {
	for _, condition := range []string{"running", "stopped", "emptied"} {
		t.Run(condition, func(t *testing.T) {
			s := newScenario(t, ring.Hot)
			backup, joint, etag := s.backUpDuringMove()
			// Only the primaries of joint.Next learn of the commit. They are no quorum of joint.Current.
			for _, device := range joint.Next[ring.Hot.QuorumSize():] {
				s.hosts[device-1].cutPower()
			}
			s.network.Intercept = nil
			s.waitForList(joint.Next)
			if condition != "emptied" {
				s.runTask(func() { etag = s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "").added.etag })
			}
			s.restoreWithoutNodeCatalogs(backup)
			primaries := joint.Next[:ring.Hot.QuorumSize()]
			for _, device := range primaries {
				switch h := s.hosts[device-1]; condition {
				case "stopped":
					h.cutPower()
				case "emptied":
					h.replaceDisk(nil)
					h.startNode()
				}
			}
			s.requireAbortWaits(joint)
			for _, device := range primaries {
				if condition == "stopped" {
					s.hosts[device-1].restorePower()
				}
			}
			s.world.RunFor(10 * time.Second)
			s.applyChange(controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{
				Partitions: []controlapi.PartitionEpoch{{Partition: joint.Partition, Epoch: joint.Epoch}}, Reason: "test",
			}})
			s.runUntil(time.Minute, s.checkNodesAreActive)
			order := s.getMap().FindLatestRebuildOrder(joint.Partition)
			// The simulated nodes do not report finished rebuilds.
			testutil.MustSucceed(s.cluster.controllers.applyCommand(state.Command{Node: ring.NodeID(primaries[0]), Report: &state.Report{
				FinishedRebuilds: []controlapi.PartitionEpoch{{Partition: joint.Partition, Epoch: order.Epoch}},
			}}))
			s.waitForList(joint.Current)
			s.requireETag(s.key, etag)
		})
	}
}

func TestRestoredMoveCompletesWithoutARebuildOrder(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		backup, joint, etag := s.backUpDuringMove()
		s.restoreWithoutNodeCatalogs(backup)
		s.network.Intercept = nil
		s.waitForList(joint.Next)
		s.requireETag(s.key, etag)
	})
}

func TestRestoredMoveToAStoppedNodeIsAbortedWithoutARebuildOrder(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		backup, joint, etag := s.backUpDuringMove()
		s.restoreWithStoppedHosts((*host).killProcesses, backup)
		s.hosts[joint.Next[1]-1].cutPower()
		s.applyChange(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}})
		s.waitForList(joint.Current)
		s.requireETag(s.key, etag)
	})
}

func TestDeviceConfirmsNoRestoredMoveForAnotherDeviceOfItsNode(t *testing.T) {
	s := newScenario(t, ring.Hot)
	_, joint, _ := s.backUpDuringListChange(func(next ring.List) {
		for position, device := range next[:ring.Hot.QuorumSize()] {
			h := s.hosts[device-1]
			// With this weight, no later move lists the first device.
			addition := controlapi.DeviceWeight{Selector: controlapi.DeviceSelector{Node: h.getName(), Device: "second"}, Weight: 1000}
			s.changeMembership(controlapi.MembershipChange{AddDevices: []controlapi.DeviceWeight{addition}})
			next[position] = h.attached[1].device
			h.stopNode()
			h.startNode()
		}
	})
	s.runUntil(time.Minute, s.checkNodesAreActive)
	// This backup has the starts of the nodes.
	backup := testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
	// Only the added devices learn of the commit.
	for _, device := range joint.Next[ring.Hot.QuorumSize():] {
		s.hosts[device-1].cutPower()
	}
	s.network.Intercept = nil
	s.waitForList(joint.Next)
	s.runTask(func() { s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "") })
	// The nodes keep running, so their first devices stay active.
	clusterTime := s.getClusterTime()
	s.cluster.controllers.stopLeader()
	s.startRestoredLeader(backup, clusterTime)
	s.requireAbortWaits(joint)
}

func TestStatusAdvisesHowToStartTheRevokedVotersOfARestoredMove(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, joint, _ := s.backUpDuringMove()
	s.restoreWithoutNodeCatalogs(backup)
	for _, device := range joint.Next[:ring.Hot.QuorumSize()] {
		s.hosts[device-1].cutPower()
	}
	s.changeMembership(controlapi.MembershipChange{Revoke: []string{s.hosts[joint.Next[1]-1].getName()}})
	observer := startObserver(s.cluster)
	s.world.RunFor(30 * time.Second)
	if !slices.ContainsFunc(observer.report.Findings, func(finding admin.Finding) bool {
		return finding.Code == "no_quorum" && strings.Contains(finding.Action, "node reweight")
	}) {
		t.Errorf("findings=%+v, expected no_quorum to name `node reweight`", observer.report.Findings)
	}
}

// restoreAfterDevicesStop stops devices, and restores backup while their nodes keep running.
func (s *scenario) restoreAfterDevicesStop(backup *state.State, devices ring.List) {
	for _, device := range devices {
		if !s.hosts[device-1].stopDevice() {
			s.t.Fatalf("device=%d did not stop", device)
		}
	}
	clusterTime := s.getClusterTime()
	s.cluster.controllers.stopLeader()
	s.startRestoredLeader(backup, clusterTime)
}

func TestRestoredMoveToFailedDevicesOfRunningNodesIsAborted(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, joint, etag := s.backUpDuringListChange(func(next ring.List) {
		current := slices.Clone(next)
		next[0] = s.findUnlistedDevice(current)
		next[1] = s.findUnlistedDevice(append(current, next[0]))
	})
	s.world.RunFor(time.Second)
	s.restoreAfterDevicesStop(backup, ring.List{joint.Next[0], joint.Next[1], joint.Next[4]})
	s.applyChange(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}})
	s.waitForList(joint.Current)
	s.requireETag(s.key, etag)
}

func TestFailedDevicesThatKnowADiscardedCommitConfirmNoRestoredMove(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, joint, _ := s.backUpDuringMove()
	// Only the primaries of joint.Next learn of the commit.
	handoffs := joint.Next[ring.Hot.QuorumSize():]
	for _, device := range handoffs {
		s.hosts[device-1].cutPower()
	}
	s.network.Intercept = nil
	s.waitForList(joint.Next)
	s.runTask(func() { s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "") })
	s.restoreAfterDevicesStop(backup, joint.Next[:ring.Hot.QuorumSize()])
	for _, device := range handoffs {
		s.hosts[device-1].restorePower()
	}
	s.requireAbortWaits(joint)
}
