package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

func TestEmptiedFormerVotersReportLostDataAfterTheRestoreOfAFork(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, former := s.backUpAndSelectVoters()
	s.drainVoters(former)
	s.restartWithEmptyDisks(former)
	// The restore selects the side of the fork that lacks the moves.
	s.restoreWithoutNodeCatalogs(backup, backup.Map(), s.getMap())
	s.requireLostData(former)
}

func TestRunningFormerVotersReportLostDataAfterTheRestoreOfAFork(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, former := s.backUpAndSelectVoters()
	s.drainVoters(former)
	s.restartWithEmptyDisks(former)
	clusterTime, discarded := s.getClusterTime(), s.getMap()
	s.cluster.controllers.stopLeader()
	s.startRestoredLeader(backup, clusterTime, backup.Map(), discarded)
	s.requireLostData(former)
}

func TestVotersThatJoinedAfterTheirLossKeepTheQuorumAfterARestore(t *testing.T) {
	for position := range ring.Hot.VoterCount() {
		t.Run(fmt.Sprint("position=", position), func(t *testing.T) {
			s := newScenario(t, ring.Hot)
			s.applyChange(controlapi.AdminChange{PauseRemovals: true})
			etag, _ := s.putCheckpointedObject()
			joiner := s.findUnlistedDevice(testutil.MustSucceed(s.getMap().Locate(s.key)).Current)
			s.restartWithEmptyDisks([]ring.DeviceID{joiner})
			list := s.startListChange(func(next ring.List) { next[position] = joiner }).Next
			s.waitForList(list)
			s.applyChange(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}})
			s.world.RunFor(3 * time.Second)

			// The joiner must count as intact at once, and the other two running voters are no quorum without it.
			others := slices.DeleteFunc(slices.Clone(list), func(device ring.DeviceID) bool { return device == joiner })
			s.restoreWithStoppedHosts((*host).killProcesses, testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode())))
			for _, device := range others[2:] {
				s.hosts[device-1].cutPower()
			}
			s.world.RunFor(20 * time.Second)
			if placement := testutil.MustSucceed(s.getMap().Locate(s.key)); !slices.Equal(placement.Voters(), list) {
				t.Fatalf("voters=%v, expected %v", placement.Voters(), list)
			}
			if voterState := s.inspectVoter(joiner); voterState != register.VoterActive {
				t.Fatalf("device=%d has voter_state=%q, expected an active one", joiner, voterState)
			}
			s.requireETag(s.key, etag)
		})
	}
}

func TestEmptiedVotersReportLostDataAfterARestoreDiscardsTheirInterruptedStart(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, emptied := s.backUpAndSelectVoters()
	s.dropRequests(controlapi.ConfirmDevicesMethod.Name)
	s.restartWithEmptyDisks(emptied)
	s.restoreWithoutNodeCatalogs(backup)
	s.requireLostData(emptied)
}

func TestUnrecoveredFormerVotersReportLostDataAfterARestore(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, former := s.backUpAndSelectVoters()
	s.dropRequests("register.recover", "register.activate")
	s.restartWithEmptyDisks(former)
	for _, device := range former {
		if voterState := s.inspectVoter(device); voterState != register.VoterLostData {
			t.Fatalf("device=%d has voter_state=%q before its move, expected lost data", device, voterState)
		}
		s.hosts[device-1].killNode()
	}
	s.network.Intercept = nil
	s.drainVoters(former)
	for _, device := range former {
		s.hosts[device-1].startNode()
	}
	s.world.RunFor(5 * time.Second)
	s.restoreWithoutNodeCatalogs(backup)
	s.requireLostData(former)
}

// backUpAndSelectVoters writes s.key, and returns a backup of the controllers and two primaries of that key.
func (s *scenario) backUpAndSelectVoters() (*state.State, []ring.DeviceID) {
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.putCheckpointedObject()
	backup := testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
	return backup, testutil.MustSucceed(s.getMap().Locate(s.key)).Current[:2]
}

// drainVoters returns once devices have left the placement of s.key.
func (s *scenario) drainVoters(devices []ring.DeviceID) {
	for _, device := range devices {
		s.changeMembership(controlapi.MembershipChange{Reweight: []controlapi.DeviceWeight{{Selector: s.hosts[device-1].makeSelector()}}})
	}
	for _, device := range devices {
		s.waitForPlacement(func(placement ring.Placement) bool { return !slices.Contains(placement.Devices(), device) })
	}
}

func (s *scenario) restartWithEmptyDisks(devices []ring.DeviceID) {
	for _, device := range devices {
		s.hosts[device-1].replaceDisk(nil)
		s.hosts[device-1].startNode()
	}
	s.world.RunFor(5 * time.Second)
}

// inspectVoter returns the state of device in the partition of s.key.
func (s *scenario) inspectVoter(device ring.DeviceID) register.VoterState {
	placement := testutil.MustSucceed(s.getMap().Locate(s.key))
	var quorum register.QuorumState
	s.admin.Run(time.Minute, func() { quorum = register.InspectQuorum(s.admin.getEnvironment(), s.getMap(), placement) })
	return quorum.Voters[device]
}

func (s *scenario) requireLostData(devices []ring.DeviceID) {
	// No recovery may end a loss before the inspection.
	s.dropRequests("register.recover", "register.activate")
	s.world.RunFor(10 * time.Second)
	for _, device := range devices {
		voterState := s.inspectVoter(device)
		if voterState != register.VoterLostData {
			s.t.Fatalf("device=%d has voter_state=%q, expected lost data", device, voterState)
		}
	}
}
