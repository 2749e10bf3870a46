package controller

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// alterRule changes the log of a stopped controller under valid checksums, as a flipped bit in memory would.
func (c *testCluster) alterRule(id uint32) {
	store := openStore(c.makeOptions(id))
	defer store.Close()
	for index := testutil.MustSucceed(store.FirstIndex()); index <= testutil.MustSucceed(store.LastIndex()); index++ {
		var entry raft.Log
		testutil.RequireNoError(c.t, store.GetLog(index, &entry))
		if altered := bytes.ReplaceAll(entry.Data, []byte("render-2019/"), []byte("render-2018/")); !bytes.Equal(altered, entry.Data) {
			entry.Data = altered
			testutil.RequireNoError(c.t, store.StoreLog(&entry))
		}
	}
}

func TestDifferentStateIsDisputedAndThenOutvoted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, keepWholeLog)
	c.initialize(5, 16)
	c.createBucketWithRule()
	c.waitForReplication()
	c.stopControllers(1, 2, 3)
	c.alterRule(1)

	c.startControllers(1, 2)
	if !c.getStatus().IsStateDisputed {
		t.Error("the status shows no dispute")
	}
	_, err := c.admin.WithTimeout(testElectionTimeout).ChangeBucket(makeBucketCreation("scratch"))
	requireCode(t, err, rpc.CodeUnavailable)
	follower := c.startWaitingFollower(rpc.NodePeer(1))
	c.requireRefusedPoll()
	if revision := follower.Current().Revision; revision != 0 {
		t.Errorf("a node received revision=%d during the dispute", revision)
	}

	c.startControllers(3)
	testutil.WaitUntil(t, testTimeout, "the altered state was discarded", func() bool {
		return isPresent(c.getDirectory(controlapi.ControllerPeer(1)) + "/" + quarantineDirectoryName)
	})
	c.makeLeader(1)
	c.requireRule()
}

func (c *testCluster) requireRefusedPoll() {
	c.t.Helper()
	leader, endpoint := controlapi.ControllerPeer(c.getStatus().LeaderID), c.newEndpoint(rpc.NodePeer(2))
	_, err := controlapi.PollMethod.Call(sched.System{}, endpoint, leader, &controlapi.PollRequest{}, time.Now().Add(testTimeout))
	requireCode(c.t, err, rpc.CodeNotLeader)
}

func TestJudgeDigest(t *testing.T) {
	testCases := []struct {
		controllerCount int
		others          []uint64
		expected        digestVerdict
	}{
		{1, nil, verdictConfirmed},
		{3, nil, verdictUnknown},
		{3, []uint64{1}, verdictConfirmed},
		{3, []uint64{1, 2}, verdictConfirmed},
		{3, []uint64{2}, verdictDisputed},
		{3, []uint64{2, 3}, verdictDisputed},
		{3, []uint64{2, 2}, verdictOutvoted},
		{5, []uint64{1}, verdictUnknown},
		{5, []uint64{1, 2, 2}, verdictDisputed},
	}
	for _, testCase := range testCases {
		if verdict := judgeDigest(1, testCase.others, testCase.controllerCount); verdict != testCase.expected {
			t.Errorf("%+v: verdict=%d", testCase, verdict)
		}
	}
}

func TestLargeEntriesDoNotAccumulateInTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, keepWholeLog)
	c.initialize(5, 16)
	reply := c.createBucket("photos")
	for range maxLogGrowth>>20 + 1 {
		change := controlapi.BucketConfiguration{Bucket: reply.Bucket, IfRevision: reply.Revision, Name: "a", Document: make([]byte, 1<<20)}
		reply = testutil.MustSucceed(c.admin.ChangeBucket(controlapi.BucketChange{Configure: &change}))
	}
	testutil.WaitUntil(t, testTimeout, "the log was compacted", func() bool {
		return testutil.MustSucceed(os.Stat(c.getDirectory(controlapi.ControllerPeer(1))+"/"+logFileName)).Size() < maxLogGrowth/4
	})
	c.stopControllers(1)
	c.startControllers(1)
	c.requireBucket("photos")
}
