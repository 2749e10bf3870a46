package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

func (s *scenario) orderKeyRebuild() ring.Placement {
	placement := testutil.MustSucceed(s.getMap().Locate(s.key))
	s.applyChange(controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{
		Partitions: []controlapi.PartitionEpoch{{Partition: placement.Partition, Epoch: placement.Epoch}}, Reason: "test",
	}})
	return placement
}

func TestRestoredOrderPermitsNoSecondRebuild(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.putCheckpointedObject()
	placement := s.orderKeyRebuild()
	backup := testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
	s.world.RunFor(10 * time.Second)
	s.restoreWithoutNodeCatalogs(backup)
	for _, device := range placement.Voters() {
		s.hosts[device-1].replaceDisk(nil)
	}
	for _, device := range placement.Voters() {
		s.hosts[device-1].startNode()
	}
	s.world.RunFor(30 * time.Second)
	s.runTask(func() { s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "SlowDown") })

	s.orderKeyRebuild()
	s.world.RunFor(30 * time.Second)
	s.runTask(func() { s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "") })
}

func TestIntactQuorumRecoversAfterARestoreHasEndedItsOrder(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		etag, _ := s.putCheckpointedObject()
		for _, h := range s.hosts {
			h.cutPower()
		}
		s.orderKeyRebuild()
		s.restoreWithoutNodeCatalogs(testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode())))
		s.runUntil(time.Minute, s.checkNodesAreActive)
		s.requireETag(s.key, etag)
		joint := s.startListChange(slices.Reverse[ring.List])
		s.waitForList(joint.Next)
		s.requireETag(s.key, etag)
	})
}

func TestRestoreThatEndsTheOrderOfADiscardedPlacementNeedsAnotherOrder(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.putCheckpointedObject()
	takeBackup := func() *state.State {
		return testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
	}
	backup, former := takeBackup(), testutil.MustSucceed(s.getMap().Locate(s.key))
	var spares ring.List
	for device := range s.getMap().AllDevices() {
		if !slices.Contains(former.Current, device.ID) {
			spares = append(spares, device.ID)
		}
	}
	// All primaries of the later list are spares or handoffs of the restored one.
	later := slices.Concat(spares, ring.List{former.Current[4], former.Current[3], former.Current[2]})
	s.waitForList(s.startListChange(func(list ring.List) { copy(list, later) }).Next)
	var put *operation
	s.runTask(func() { put = s.putObject(s.key, 100, object.PutInput{}) })
	s.world.RunFor(30 * time.Second)
	s.restoreWithoutNodeCatalogs(backup)
	s.world.RunFor(10 * time.Second)
	for _, h := range s.hosts {
		h.cutPower()
	}
	s.orderKeyRebuild()
	s.restoreWithoutNodeCatalogs(takeBackup())
	s.world.RunFor(30 * time.Second)
	s.runTask(func() { s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "SlowDown") })

	s.orderKeyRebuild()
	s.world.RunFor(30 * time.Second)
	s.requireETag(s.key, put.added.etag)
}
