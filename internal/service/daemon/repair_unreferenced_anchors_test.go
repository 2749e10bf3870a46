package daemon

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
)

func TestLostBlobOfAnchorCountsOnlyWhileAnObjectReferencesIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	target := object.Target{Bucket: catalogtest.HotBucket, Name: "key", Authorizer: c.makeTarget("").Authorizer}
	c.requireSuccess(func() error {
		_, err := c.objects.Put(object.PutInput{
			Target: target, Payload: makePayload(make([]byte, 100_000)), Attributes: object.Attributes{StorageClass: lifecycle.StandardIA},
		})
		return err
	})
	c.waitForCheckpoint()
	c.deleteFragments(ring.Cold.CopyCount() - 1)
	c.Publisher.Publish(catalogtest.OrderRebuild(c.Map(), c.partition))
	if status := c.surveyAllPartitions(); status.Statistics.LostObjectCount != 1 {
		t.Errorf("statistics=%+v, expected one lost object", status.Statistics)
	}
	// No node of this cluster releases anchors, so this leaves the anchor as a rebuild that loses the object does.
	c.requireSuccess(func() error {
		_, err := c.objects.Delete(object.DeleteInput{Target: target})
		return err
	})
	if status := c.surveyAllPartitions(); status.Statistics.LostObjectCount != 0 {
		t.Errorf("statistics=%+v, expected no lost object", status.Statistics)
	}
}
