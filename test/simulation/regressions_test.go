package simulation

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/object"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
	"ringstore/internal/testutil"
)

// The tests of this file repeat bugs that random seeds found. Any change to the code renumbers those seeds.

// dropRequests loses the requests of nodes and daemons for the named methods.
func (s *scenario) dropRequests(names ...string) {
	s.network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, from.Role != rpc.RoleGateway && slices.Contains(names, method.Name)
	}
}

// collectPartBeforeItsRecord leaves a live part record, above the checkpoint, whose blob is gone.
func (s *scenario) collectPartBeforeItsRecord(retirePart func(*upload)) {
	s.dropRequests("register.checkpoint", "register.update")
	s.runTask(func() {
		u := s.createUpload(s.key)
		s.requireCode(s.uploadPart(u, 1, 100), "")
		retirePart(u)
	})
	s.runUntil(time.Minute, func() error {
		if part := s.disks.blobList[0].extents[0].fragments[0]; part.live|part.trashed != 0 {
			return errors.New("the part is not collected")
		}
		return nil
	})
}

func TestRecoveryProposesRecordOfCollectedPart(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.collectPartBeforeItsRecord(func(u *upload) { s.abortUpload(u) })
	s.destroyDisks(0)
	s.findHost(0).startNode()
	s.runUntil(time.Minute, s.checkNodesAreActive)
}

func TestMoveIgnoresRecordsOfDeletedBucket(t *testing.T) {
	s := newScenario(t, ring.Hot, "node-out-after=1s")
	s.collectPartBeforeItsRecord(func(*upload) { s.deleteBucket(s.current.FindBucketByName(plainBucket)) })
	dead := s.findHost(0)
	dead.isDestroyed = true
	dead.replaceDisk(nil)
	s.runUntil(time.Minute, func() error { return cmp.Or(s.checkNodesAreActive(), s.checkRingsAreSettled()) })
}

// The handoffs answer before a recovery, and the emptied primary after it. None of the three has the record.
func TestReadSpansRecoveryOfEmptyDisk(t *testing.T) {
	s := newScenario(t, ring.Hot, "checkpoint-interval=1h")
	var put *operation
	s.runTask(func() { put = s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "") })
	emptied, holders := s.findHost(0), []rpc.Peer{rpc.NodePeer(s.findHost(1).id), rpc.NodePeer(s.findHost(2).id)}
	emptied.replaceDisk(nil)
	// This read makes the coordinator propose the record to a handoff, so the recovery finds it on a quorum.
	s.startGateway(func(other *gateway) {
		other.Sleep(300 * time.Millisecond)
		other.getObject(s.key, "", 0)
	})
	s.world.Schedule(500*time.Millisecond, emptied.startNode)
	s.network.Intercept = func(from, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, from == rpc.Peer{Role: rpc.RoleGateway, ID: 1} && slices.Contains(holders, to) && !emptied.isActive()
	}
	s.requireETag(s.key, put.added.etag)
}

// A write without a reply is chosen between the emptiness check of DeleteBucket and its commit.
func TestReadDoesNotReturnVersionThatDeleteBucketMissed(t *testing.T) {
	s := newScenario(t, ring.Hot)
	s.dropRequests("register.accept")
	s.runTask(func() {
		put := s.requireCode(s.putObject(s.key, 100, object.PutInput{}), object.CodeServiceUnavailable)
		marked := testutil.MustSucceed(s.setBucketState(s.key.Bucket(), s.current.FindBucket(s.key.Bucket()).Revision, catalog.BucketDeleting))
		s.network.Intercept = nil
		if !waitUntil(s, time.Minute, func() bool { return put.chosenAt != 0 }) {
			t.Error("the write was not chosen")
		}
		s.requireCode(s.getObject(s.key, "", 0), object.CodeSlowDown)
		testutil.MustSucceed(s.setBucketState(s.key.Bucket(), marked.Revision, catalog.BucketDeleted))
	})
}
