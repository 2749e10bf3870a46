package ring

import (
	"maps"
	"slices"
	"testing"
)

func TestFirstNodeOfAZoneGetsItsWeightedShare(t *testing.T) {
	t.Parallel()
	for _, zoneCount := range []int{1, 3, 4, 10} {
		for _, policy := range []Policy{Hot, Cold} {
			before := createMembers(120, 1, zoneCount)
			after := append(slices.Clone(before), Member{Device: 121, Node: 121, Zone: "new", Weight: 100})
			r := buildRing(t, policy, 400*len(before)/policy.CopyCount(), before)
			moves := planMoves(t, r, after)
			checkConstraints(t, startMoves(t, r, moves), after)
			summary := Summarize(r, moves)
			imbalance, ratio := measureImbalance(summary, after, getDeviceID, getCopyCount), measureMovement(summary, before, after)
			if imbalance > 0.02 || ratio > 1.1 {
				t.Errorf("policy=%v zone_count=%d: imbalance=%.3f movement_ratio=%.2f, expected at most 0.02 and 1.1", policy,
					zoneCount, imbalance, ratio)
			}
		}
	}
}

func TestNearlyEqualZonesHoldEvenNumbersOfCopies(t *testing.T) {
	t.Parallel()
	for _, zoneCount := range []int{2, 3, 4, 10} {
		for _, policy := range []Policy{Hot, Cold} {
			members := createMembers(60, 8, zoneCount)
			r := buildRing(t, policy, 512, members)
			for placement := range startMoves(t, r, planMoves(t, r, members[1:])).Placements() {
				counts := map[string]int{}
				for _, device := range placement.Target()[:policy.CopyCount()] {
					counts[members[device-1].Zone]++
				}
				if expected := (policy.CopyCount() + zoneCount - 1) / zoneCount; slices.Max(slices.Collect(maps.Values(counts))) != expected {
					t.Fatalf("policy=%v: copies by zone=%v, expected at most %d in each of %d zones", policy, counts, expected, zoneCount)
				}
			}
		}
	}
}

func TestSmallZoneExceedsItsShareOnlyForZoneLoss(t *testing.T) {
	for _, testCase := range []struct {
		policy           Policy
		smallZoneSize    int
		expectedSurvival bool
	}{{Hot, 1, true}, {Cold, 3, false}, {Cold, 4, true}} {
		members := createMembers(40+testCase.smallZoneSize, 1, 2)
		for index := range testCase.smallZoneSize {
			members[40+index].Zone = "small"
		}
		checkConstraints(t, buildRing(t, testCase.policy, 256, members), members)
		layout, err := DescribeLayout(testCase.policy, members)
		if err != nil || layout.SurvivesZoneLoss != testCase.expectedSurvival || (layout.ExcessShare > 0.01) != testCase.expectedSurvival {
			t.Errorf("%+v: layout=%+v err=%v, expected an excess exactly if a zone's loss is survived", testCase, layout, err)
		}
	}
}
