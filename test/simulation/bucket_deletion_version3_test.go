package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// A write without a reply is chosen between the emptiness check of DeleteBucket and its commit.
func TestReadDoesNotReturnVersionThatDeleteBucketMissed(t *testing.T) {
	s := newScenarioAtVersion(t, rpc.ClusterVersion3, ring.Hot)
	s.dropRequests("register.accept")
	s.runTask(func() {
		put := s.requireCode(s.putObject(s.key, 100, object.PutInput{}), object.CodeServiceUnavailable)
		marked := testutil.MustSucceed(s.setBucketState(s.key.Bucket(), s.current.FindBucket(s.key.Bucket()).Revision, catalog.BucketDeleting))
		// The coordinator completes the write because no quorum shows that it was not chosen.
		s.dropRequests("register.fetch")
		if !waitUntil(s, time.Minute, func() bool { return put.chosenAt != 0 }) {
			t.Error("the write was not chosen")
		}
		s.requireCode(s.getObject(s.key, "", 0), object.CodeSlowDown)
		testutil.MustSucceed(s.setBucketState(s.key.Bucket(), marked.Revision, catalog.BucketDeleted))
	})
}
