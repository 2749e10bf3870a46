package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/admin"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

func TestPlacementThatARestoreHasDiscardedIsReportedAndRebuilt(t *testing.T) {
	checkDiscardedPlacement(t, func(*scenario, ring.Placement) {})
}

func TestMoveDoesNotRecoverADiscardedPlacement(t *testing.T) {
	checkDiscardedPlacement(t, func(s *scenario, _ ring.Placement) {
		s.startRemovalMove()
		s.world.RunFor(30 * time.Second)
	})
}

func TestRemovalStartsNoMoveOfADiscardedPlacement(t *testing.T) {
	checkDiscardedPlacement(t, func(s *scenario, restored ring.Placement) {
		s.changeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{s.findHost(1).makeSelector()}})
		s.world.RunFor(30 * time.Second)
		if placement := testutil.MustSucceed(s.getMap().Locate(s.key)); placement.Epoch != restored.Epoch {
			s.t.Fatalf("placement=%+v, expected epoch=%d", placement, restored.Epoch)
		}
	})
}

// startRemovalMove removes a voter and starts its move without the voters' reports, as a leader of the previous release does.
func (s *scenario) startRemovalMove() {
	s.startListChange(func(list ring.List) { list[1], list[len(list)-1] = list[len(list)-1], list[1] })
	s.changeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{s.findHost(1).makeSelector()}})
}

// checkDiscardedPlacement requires that a partition with a discarded placement still needs a rebuild order after afterRestore,
// and that it then leaves all removed devices.
func checkDiscardedPlacement(t *testing.T, afterRestore func(*scenario, ring.Placement)) {
	runForPolicies(t, func(s *scenario) {
		backup := testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
		placement := testutil.MustSucceed(s.getMap().Locate(s.key))
		order := controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{
			Partitions: []controlapi.PartitionEpoch{{Partition: placement.Partition, Epoch: placement.Epoch}}, Reason: "test",
		}}
		// Like an aborted move, the order gives the same list a later placement epoch.
		s.applyChange(order)
		s.world.RunFor(10 * time.Second)
		var put *operation
		s.runTask(func() { put = s.putObject(s.key, 100, object.PutInput{}) })
		s.restoreWithoutNodeCatalogs(backup)
		afterRestore(s, placement)

		observer := startObserver(s.cluster)
		s.runUntil(time.Minute, func() error {
			if report := observer.report; report == nil || report.Health != admin.HealthCritical ||
				!slices.ContainsFunc(report.Findings, func(finding admin.Finding) bool { return finding.Code == "placement_lost" }) {
				return fmt.Errorf("report=%+v, expected the critical finding placement_lost", report)
			}
			return nil
		})
		var lost []admin.Partition
		s.admin.Run(time.Minute, func() { lost = admin.FindLostQuorums(s.admin.getEnvironment(), observer.report.Status) })
		if len(lost) != 1 || lost[0].ID != placement.Partition || lost[0].PossibleLoss != register.LossAfterMove {
			s.t.Fatalf("partitions=%+v, expected only partition=%v", lost, placement.Partition)
		}
		order.OrderRebuild.Partitions[0].Epoch = testutil.MustSucceed(s.getMap().Locate(s.key)).Epoch
		s.applyChange(order)
		s.runUntil(time.Minute, observer.expectSafeReport())
		s.requireETag(s.key, put.added.etag)

		// Simulated nodes do not report finished rebuilds.
		rebuilt := testutil.MustSucceed(s.getMap().Locate(s.key))
		testutil.MustSucceed(s.cluster.controllers.applyCommand(state.Command{
			Node:   s.getMap().Devices[rebuilt.Current[0]].Node,
			Report: &state.Report{FinishedRebuilds: []controlapi.PartitionEpoch{{Partition: rebuilt.Partition, Epoch: rebuilt.Epoch}}},
		}))
		s.waitForPlacement(func(placement ring.Placement) bool {
			return !slices.ContainsFunc(placement.Current, func(device ring.DeviceID) bool { return s.getMap().Devices[device].IsRemoved })
		})
		s.requireETag(s.key, put.added.etag)
	})
}
