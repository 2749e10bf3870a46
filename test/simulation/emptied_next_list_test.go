package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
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
	var code object.Code
	s.runTask(func() {
		code = s.requireCode(s.getObject(s.key, "", 0), "", object.CodeServiceUnavailable, object.CodeSlowDown).code
	})
	testutil.ExpectFailure(t, "a moving partition with three emptied disks on its next list stays unavailable", code != "")

	s.applyChange(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}})
	s.waitForList(joint.Current)
	s.runUntil(time.Minute, s.checkNodesAreActive)
	s.requireETag(s.key, etag)
}
