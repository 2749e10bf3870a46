package simulation

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
)

// The shard's coordinator has only the hint of the last write, and no Feeder reaches a later one.
func TestMoveOfListingShardWaitsForFlush(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.applyChange(controlapi.AdminChange{PauseRemovals: true})
	s.putCheckpointedObject()
	s.runUntil(listingTimeout, s.checkListings)
	bucket := s.key.Bucket()
	s.key = catalog.MakeIndexKey(bucket, 0, "h")
	s.runTask(func() { s.requireCode(s.putObject(catalog.MakeObjectKey(bucket, "last"), 100, object.PutInput{}), "") })
	s.dropRequests("listing.feed")
	joint := s.startListChange(func(next ring.List) { next[0] = s.findUnlistedDevice(next) })
	s.waitForList(joint.Next)
	s.hosts[joint.Current[0]-1].killNode()
	if err := s.checkListings(); err != nil {
		t.Error(err)
	}
}
