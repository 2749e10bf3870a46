package simulation

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

// Two nodes are lost in turn, and repair fills a handoff for each. The plan assigns the handoffs in the order of the
// positions. So if the higher position is lost first, each handoff takes the position of the other one's fragment.
func TestHandoffsBecomePrimariesOfEitherFragment(t *testing.T) {
	for _, lostPositions := range [][2]int{{2, 7}, {7, 2}, {11, 0}} {
		for _, hasPowerLoss := range []bool{false, true} {
			t.Run(fmt.Sprintf("lost_positions=%v,has_power_loss=%t", lostPositions, hasPowerLoss), func(t *testing.T) {
				newScenario(t, ring.Cold).promoteFilledHandoffs(lostPositions, hasPowerLoss)
			})
		}
	}
}

func (s *scenario) promoteFilledHandoffs(lostPositions [2]int, hasPowerLoss bool) {
	etag, _ := s.putCheckpointedObject()
	fragments := s.disks.blobList[0].extents[0].fragments
	handoffs := testutil.MustSucceed(s.getMap().Locate(s.key)).Current[ring.Cold.CopyCount():]
	var removal controlapi.MembershipChange
	for index, position := range lostPositions {
		lost := s.findHost(position)
		lost.cutPower()
		removal.Remove = append(removal.Remove, lost.makeSelector())
		s.runUntil(time.Minute, func() error {
			if !s.getMap().IsDeviceDown(lost.device) || !fragments[position].live.contains(handoffs[index]) {
				return fmt.Errorf("device=%d is not down, or handoff=%d lacks fragment=%d", lost.device, handoffs[index], position)
			}
			return nil
		})
	}
	s.changeMembership(removal)
	if hasPowerLoss {
		s.waitForPlacement(ring.Placement.IsJoint)
		s.hosts[handoffs[0]-1].cutPower()
		s.world.RunFor(5 * time.Second)
		s.hosts[handoffs[0]-1].restorePower()
	}
	s.waitForPlacement(func(placement ring.Placement) bool {
		return !placement.IsJoint() && placement.Current[min(lostPositions[0], lostPositions[1])] == handoffs[0] &&
			placement.Current[max(lostPositions[0], lostPositions[1])] == handoffs[1]
	})
	s.runUntil(0, func() error { return s.disks.checkRedundancy(true) })
	// The fragments that no longer belong on the handoffs are removed meanwhile.
	s.world.RunFor(time.Minute)
	s.runUntil(0, func() error { return s.disks.checkRedundancy(true) })
	// Both promoted handoffs are among the last 8 holders.
	for _, position := range []int{3, 5, 6, 8} {
		s.findHost(position).cutPower()
	}
	s.requireETag(s.key, etag)
}
