package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
)

// Three disks of a move's next list are emptied, of which only two are on its current list. Then all nodes lose power.
func TestMoveToEmptiedDisksRecoversAfterPowerLoss(t *testing.T) {
	s := newScenario(t, ring.Hot)
	_, joint, etag := s.backUpDuringMove()
	s.dropRequests("register.recover", "register.activate", "redundancy.finish_moves")
	s.restartWithEmptyDisks(joint.Next[:ring.Hot.QuorumSize()])
	for _, h := range s.hosts {
		h.cutPower()
	}
	s.network.Intercept = nil
	for _, h := range s.hosts {
		h.restorePower()
	}
	s.world.RunFor(time.Minute)
	s.requireETag(s.key, etag)
	s.runUntil(time.Minute, s.checkNodesAreActive)
	s.waitForList(joint.Current)
	s.requireETag(s.key, etag)
}
