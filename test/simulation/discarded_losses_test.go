package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

func TestDiskEmptiedAfterADiscardedMoveConfirmsNoRestoredMove(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, joint, _ := s.backUpDuringMove()
	// Only the primaries of joint.Next learn of the commit.
	for _, device := range joint.Next[ring.Hot.QuorumSize():] {
		s.hosts[device-1].cutPower()
	}
	s.network.Intercept = nil
	s.waitForList(joint.Next)
	later := s.startListChange(func(next ring.List) { next[0] = s.findUnlistedDevice(joint.Devices()) })
	s.waitForList(later.Next)
	s.runTask(func() { s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "") })
	formerPrimary := s.hosts[joint.Next[0]-1]
	formerPrimary.replaceDisk(nil)
	formerPrimary.startNode()
	s.world.RunFor(5 * time.Second)
	s.restoreWithoutNodeCatalogs(backup)
	for _, device := range joint.Next[1:ring.Hot.QuorumSize()] {
		s.hosts[device-1].cutPower()
	}
	s.requireAbortWaits(joint)
}

func TestFormerVotersEmptiedAfterADiscardedMoveReportLostData(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.putCheckpointedObject()
	restored := testutil.MustSucceed(s.getMap().Locate(s.key))
	backup := testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
	former := restored.Current[:2]
	for _, device := range former {
		s.changeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: s.hosts[device-1].makeSelector()}}})
	}
	for _, device := range former {
		s.waitForPlacement(func(placement ring.Placement) bool { return !slices.Contains(placement.Devices(), device) })
		s.hosts[device-1].replaceDisk(nil)
		s.hosts[device-1].startNode()
	}
	s.world.RunFor(5 * time.Second)
	s.restoreWithoutNodeCatalogs(backup)
	s.world.RunFor(5 * time.Second)

	observer := startObserver(s.cluster)
	s.world.RunFor(5 * time.Second)
	isIntact := observer.report.MakeIntactTest(s.getMap())
	var quorum register.QuorumState
	s.admin.Run(time.Minute, func() { quorum = register.InspectQuorum(s.admin.getEnvironment(), s.getMap(), restored) })
	for _, device := range former {
		if quorum.Voters[device] != register.VoterLostData || isIntact(device) {
			t.Errorf("device=%d has voter_state=%q is_certainly_intact=%v, expected lost data", device, quorum.Voters[device], isIntact(device))
		}
	}
}
