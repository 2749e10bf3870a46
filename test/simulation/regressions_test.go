package simulation

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"ringstore/internal/ring"
	"ringstore/internal/rpc"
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
