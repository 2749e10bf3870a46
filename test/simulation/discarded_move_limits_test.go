package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

func TestMoveOfADiscardedPlacementDelaysNoOtherMove(t *testing.T) {
	checkDiscardedPlacement(t, func(s *scenario, restored ring.Placement) {
		getOtherPlacement := func() ring.Placement {
			return s.getMap().Rings[s.options.policy].Placement(1 - restored.Partition.Index())
		}
		s.startRemovalMove()
		s.world.RunFor(30 * time.Second)

		s.applyChange(controlapi.AdminChange{ChangeSettings: []string{"move-limit=1"}})
		removed := getOtherPlacement().Current[0]
		s.changeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{s.hosts[removed-1].makeSelector()}})
		s.world.RunFor(30 * time.Second)
		if placement := getOtherPlacement(); slices.Contains(placement.Current, removed) {
			s.t.Fatalf("placement=%+v with move-limit=1, expected it to have left device=%d", placement, removed)
		}
	})
}
