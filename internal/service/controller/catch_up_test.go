package controller

import (
	"fmt"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// A snapshot would give the follower a second copy of every document, for as long as a request holds the earlier Map.
func TestBurstOfLargeDocumentsNeedsNoSnapshot(t *testing.T) {
	t.Parallel()
	c, peer := startCluster(t, 1, keepWholeLog), rpc.NodePeer(1)
	c.initialize(5, 16)
	first := c.createBucket("first").Bucket
	c.startFollower(peer).Close()
	for index := range 10 {
		change := makeBucketCreation(fmt.Sprintf("large-%d", index))
		change.Create.Configurations = map[string][]byte{"lifecycle": make([]byte, 1<<20)}
		testutil.MustSucceed(c.admin.ChangeBucket(change))
	}
	config := controlapi.FollowerConfig{ControllerAddresses: c.addresses, StateDirectory: c.getDirectory(peer), Logger: c.logger}
	follower := testutil.MustSucceed(controlapi.NewFollower(config))
	defer follower.Close()
	before := follower.Current()
	testutil.RequireNoError(t, follower.Start(t.Context(), c.newEndpoint(peer)))
	if after := follower.Current(); after.FindBucketByName("large-9") == nil || after.FindBucket(first) != before.FindBucket(first) {
		t.Error("the follower lacks the last bucket, or has copied an unchanged one")
	}
}
