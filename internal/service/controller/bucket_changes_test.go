package controller

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRefusedDocumentsStayOutOfTheLog(t *testing.T) {
	t.Parallel()
	const documentSize, clientCount = 1_100_000, 8
	c := startCluster(t, 1, keepWholeLog)
	c.initialize(5, 16)
	bucket := c.createBucket("footage")
	configureBucket := func(configuration controlapi.BucketConfiguration) (*controlapi.ChangeReply, error) {
		configuration.Bucket, configuration.Document = bucket.Bucket, make([]byte, documentSize)
		return c.admin.ChangeBucket(controlapi.BucketChange{Configure: &configuration})
	}
	var winner atomic.Pointer[controlapi.ChangeReply]
	sched.ForEach(sched.System{}, clientCount, clientCount, func(int) {
		reply, err := configureBucket(controlapi.BucketConfiguration{IfRevision: bucket.Revision, Name: "lifecycle"})
		if err == nil {
			winner.Store(reply)
		} else if rpc.GetCode(err) != rpc.CodeConflict {
			t.Errorf("error=%v, expected a conflict", err)
		}
	})
	_, err := configureBucket(controlapi.BucketConfiguration{IfRevision: winner.Load().Revision, Name: "cors"})
	requireCode(t, err, rpc.CodeInvalid)
	log := testutil.MustSucceed(os.Stat(filepath.Join(c.getDirectory(controlapi.ControllerPeer(1)), logFileName)))
	if count := log.Size() / documentSize; count != 1 {
		t.Errorf("the log holds document_count=%d, expected 1", count)
	}
}

func TestChangeQueueBoundsEachTenantAndAll(t *testing.T) {
	var queue changeQueue
	requireCode(t, queue.addBytes(1, maxQueuedTenantChangeBytes), 0)
	requireCode(t, queue.addBytes(1, 1), rpc.CodeOverloaded)
	requireCode(t, queue.addBytes(2, maxQueuedTenantChangeBytes), 0)
	requireCode(t, queue.addBytes(3, maxQueuedTenantChangeBytes), rpc.CodeOverloaded)
	requireCode(t, queue.addBytes(1, -maxQueuedTenantChangeBytes), 0)
	requireCode(t, queue.addBytes(3, maxQueuedTenantChangeBytes), 0)
}
