package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
)

// These tests follow the steps that README.md gives for the known issues of a restore.

func TestRebuildUsesOriginalDisksThatReturnAfterARestore(t *testing.T) {
	s := newScenario(t, ring.Hot)
	etag, _ := s.putCheckpointedObject()
	voters := testutil.MustSucceed(s.getMap().Locate(s.key)).Voters()
	var originals []*memstore.Snapshot
	for _, device := range voters {
		h := s.hosts[device-1]
		h.cutPower()
		originals = append(originals, h.store.Snapshot())
		h.replaceDisk(nil)
	}
	for _, device := range voters {
		s.hosts[device-1].restorePower()
	}
	s.world.RunFor(10 * time.Second)
	s.restoreWithoutNodeCatalogs(testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode())))
	for index, device := range voters {
		s.hosts[device-1].replaceDisk(originals[index])
		s.hosts[device-1].startNode()
	}
	s.world.RunFor(30 * time.Second)
	s.runTask(func() { s.requireCode(s.getObject(s.key, "", 0), object.CodeServiceUnavailable, object.CodeSlowDown) })

	s.orderKeyRebuild()
	s.world.RunFor(30 * time.Second)
	s.requireETag(s.key, etag)
}

func TestRestoredMoveServesAfterItsLostVotersStartEmptyAndAreRebuilt(t *testing.T) {
	s := newScenario(t, ring.Hot)
	backup, joint, etag := s.backUpDuringListChange(func(next ring.List) {
		current := slices.Clone(next)
		next[0] = s.findUnlistedDevice(current)
		next[1] = s.findUnlistedDevice(append(current, next[0]))
	})
	lost := ring.List{joint.Next[0], joint.Next[1], joint.Next[4]}
	s.restoreWithoutNodeCatalogs(backup)
	for _, device := range lost {
		s.hosts[device-1].cutPower()
	}
	s.applyChange(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}})
	s.world.RunFor(30 * time.Second)
	if !testutil.MustSucceed(s.getMap().Locate(s.key)).IsJoint() {
		t.Fatal("the restored move has ended without a quorum of its next list")
	}

	for _, device := range lost {
		s.hosts[device-1].replaceDisk(nil)
		s.hosts[device-1].restorePower()
	}
	s.world.RunFor(30 * time.Second)
	s.orderKeyRebuild()
	s.world.RunFor(30 * time.Second)
	s.requireETag(s.key, etag)
	s.runTask(func() { s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "") })
}
