package simulation

import (
	"testing"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

func (h *host) stopProcesses() {
	h.stopNode()
	h.daemon.Kill()
}

func (s *scenario) overwriteKey() (etag string) {
	var put *operation
	s.runTask(func() { put = s.putObject(s.key, 100, object.PutInput{}) })
	s.requireCode(put, "")
	return put.added.etag
}

func (s *scenario) backUpAfterWrite() *state.State {
	s.overwriteKey()
	s.runUntil(time.Minute, startObserver(s.cluster).expectSafeReport())
	return testutil.MustSucceed(state.Decode(s.cluster.controllers.state.Snapshot().Encode()))
}

// killOtherPrimaries kills all primaries of s.key but the first.
func (s *scenario) killOtherPrimaries() {
	for position := 1; position < s.options.policy.QuorumSize(); position++ {
		s.findHost(position).killNode()
	}
}

func (s *scenario) requireWaitingImage(reverted *host) {
	s.t.Helper()
	s.world.RunFor(30 * time.Second)
	if lost := s.getMap().FindDevice(reverted.device).LostIncarnation; reverted.isActive() || lost != 0 {
		s.t.Fatalf("is_active=%t lost_incarnation=%d, expected an unrecognized image that waits", reverted.isActive(), lost)
	}
}

func (s *scenario) requireETagWithAllNodes(etag string) {
	for _, h := range s.hosts {
		h.startNode()
	}
	s.runUntil(time.Minute, s.checkNodesAreActive)
	s.requireETag(s.key, etag)
}

// The restored catalog lacks the unclean start of the image, which has stopped cleanly since.
func TestImageAwaitsAbsentHoldersAfterARestoreDiscardsItsStart(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		backup, reverted := s.backUpAfterWrite(), s.findHost(0)
		image, etag := reverted.store.Snapshot(), s.overwriteKey()
		s.killOtherPrimaries()
		reverted.replaceDisk(image)
		reverted.startNode()
		s.requireWaitingImage(reverted)

		s.restoreWithStoppedHosts((*host).stopProcesses, backup)
		s.killOtherPrimaries()
		s.requireWaitingImage(reverted)
		s.requireETagWithAllNodes(etag)
	}, "orphan-age=1h")
}

func TestCopyOfAStoppedDiskAwaitsAbsentHoldersAfterARestoreDiscardsTheNextStart(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		backup, reverted := s.backUpAfterWrite(), s.findHost(0)
		reverted.stopNode()
		image := reverted.store.Snapshot()
		reverted.startNode()
		s.runUntil(time.Minute, s.checkNodesAreActive)
		etag := s.overwriteKey()
		reverted.replaceDisk(image)

		s.restoreWithStoppedHosts((*host).killProcesses, backup)
		s.killOtherPrimaries()
		s.requireWaitingImage(reverted)
		s.requireETagWithAllNodes(etag)
	}, "orphan-age=1h")
}

func TestDisksThatStopAfterARestoreAwaitNoAbsentVoter(t *testing.T) {
	runForPolicies(t, func(s *scenario) {
		backup, etag := s.backUpAfterWrite(), s.overwriteKey()
		s.restoreWithStoppedHosts((*host).stopProcesses, backup)
		s.requireETagWithAllNodes(etag)
		for _, h := range s.hosts {
			h.stopNode()
		}
		for _, h := range s.hosts {
			h.startNode()
		}
		s.findHost(1).killNode()
		s.findHost(2).killNode()
		s.world.RunFor(30 * time.Second)
		s.requireETag(s.key, etag)
	}, "orphan-age=1h")
}
