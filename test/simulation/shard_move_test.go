package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
)

// The shard's coordinator has only the hint of the last write, and no Feeder reaches a later one.
func TestMoveOfListingShardWaitsForFlush(t *testing.T) {
	for _, droppedMethod := range []string{"listing.commit", "listing.transfer"} {
		t.Run("without "+droppedMethod, func(t *testing.T) { runMoveOfListingShard(t, droppedMethod) })
	}
}

// runMoveOfListingShard drops both kinds of flush for a minute, and then only the requests of droppedMethod.
func runMoveOfListingShard(t *testing.T, droppedMethod string) {
	s := newScenario(t, ring.Hot)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.putCheckpointedObject()
	s.runUntil(listingTimeout, s.checkListings)
	bucket := s.key.Bucket()
	s.key = catalog.MakeIndexKey(bucket, 0, "h")
	s.runTask(func() { s.requireCode(s.putObject(catalog.MakeObjectKey(bucket, "last"), 100, object.PutInput{}), "") })
	// A usage count would open the next session.
	s.dropRequests("listing.feed", "listing.usage", "listing.commit", "listing.transfer")
	joint := s.startListChange(func(next ring.List) { next[0] = s.findUnlistedDevice(next) })
	s.world.RunFor(time.Minute)
	if placement, _ := s.getMap().FindPlacement(joint.Partition); placement.Epoch != joint.Epoch {
		t.Fatalf("placement=%+v has replaced epoch=%d before the flush", placement, joint.Epoch)
	}
	s.dropRequests("listing.feed", "listing.usage", droppedMethod)
	s.waitForList(joint.Next)
	s.hosts[joint.Current[0]-1].killNode()
	if err := s.checkListings(); err != nil {
		t.Error(err)
	}
}
