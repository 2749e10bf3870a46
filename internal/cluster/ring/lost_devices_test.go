package ring

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// splitMembers returns the members for which isLost does not hold, and the devices of the others.
func splitMembers(members []Member, isLost func(Member) bool) (remaining []Member, lostDevices []DeviceID) {
	for _, member := range members {
		if isLost(member) {
			lostDevices = append(lostDevices, member.Device)
		} else {
			remaining = append(remaining, member)
		}
	}
	return remaining, lostDevices
}

func planAfterLoss(t rapid.TB, r *Ring, members []Member, lostDevices []DeviceID) []Move {
	moves, err := Plan(r, members, lostDevices...)
	if err != nil {
		t.Fatal(err)
	}
	return moves
}

// measureWrites returns the copies that moves write for each copy on lostDevices: if the handoffs are empty, and if repair
// has first written the lost copies to the first remaining handoffs. The second ratio includes the writes of that repair.
func measureWrites(r *Ring, moves []Move, lostDevices []DeviceID) (directRatio, repairedRatio float64) {
	isLost := func(device DeviceID) bool { return slices.Contains(lostDevices, device) }
	copyCount, lostCount, reusedCount := r.Policy().CopyCount(), 0, 0
	for _, move := range moves {
		current := r.Placement(move.Index).Current
		handoffs := slices.DeleteFunc(slices.Clone(current[copyCount:]), isLost)
		for position, device := range current[:copyCount] {
			if !isLost(device) {
				continue
			}
			lostCount++
			if len(handoffs) > 0 {
				if move.Target[position] == handoffs[0] {
					reusedCount++
				}
				handoffs = handoffs[1:]
			}
		}
	}
	movedCount := Summarize(r, moves).MovedCopyCount
	return float64(movedCount) / float64(lostCount), float64(lostCount+movedCount-reusedCount) / float64(lostCount)
}

func TestPlansAfterALossSatisfyConstraintsAndConverge(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		policy, hasSites := drawPolicy(t), rapid.Bool().Draw(t, "has_sites")
		before := drawMembers(t, policy)
		if hasSites {
			before = drawSiteMembers(t, policy)
		}
		r, after, lostDevices := buildRing(t, policy, rapid.IntRange(1, 200).Draw(t, "partition_count"), before), before, []DeviceID{}
		for _, lost := range rapid.SliceOfN(rapid.SampledFrom(before), 1, 6).Draw(t, "lost_members") {
			remaining, devices := splitMembers(after, func(member Member) bool { return member == lost })
			if _, err := DescribeLayout(policy, remaining); err == nil {
				after, lostDevices = remaining, append(lostDevices, devices...)
			}
		}
		moves := planAfterLoss(t, r, after, lostDevices)
		shuffled := planAfterLoss(t, r, rapid.Permutation(after).Draw(t, "order"), rapid.Permutation(lostDevices).Draw(t, "lost_order"))
		if !reflect.DeepEqual(moves, shuffled) {
			t.Fatal("the plan depends on the order of members or lost_devices")
		}
		r = startMoves(t, r, moves)
		if hasSites {
			checkSiteConstraints(t, r, after)
		} else {
			checkConstraints(t, r, after)
		}
		if moveCount := len(planAfterLoss(t, r, after, lostDevices)) + len(planMoves(t, r, after)); moveCount > 0 {
			t.Fatalf("the same membership has move_count=%d, expected 0", moveCount)
		}
	})
}

func TestCopiesWrittenForEachLostCopy(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		policy                                                              Policy
		nodeCount, devicesPerNode, zoneCount, partitionCount, lostNodeCount int
		maxDirectRatio, maxRepairedRatio                                    float64
	}{
		{Cold, 240, 1, 12, 65536, 2, 1.005, 1.1},
		{Hot, 240, 1, 12, 65536, 2, 1.005, 1.05},
		{Cold, 240, 1, 240, 16384, 2, 1.005, 1.05},
		{Cold, 240, 1, 4, 16384, 1, 1.005, 1.05},
		{Cold, 36, 1, 12, 4096, 2, 1.005, 1.05},
		{Hot, 36, 1, 12, 4096, 2, 1.005, 1.1},
		{Cold, 30, 1, 1, 1024, 1, 1.005, 1.15},
		{Cold, 18, 4, 1, 1024, 1, 1.005, 1.15},
		// Only a handoff in the zone of the lost node can take its position.
		{Cold, 240, 1, 3, 16384, 1, 1.005, 1.7},
		// The zone of the lost node needs a fragment of every partition, and sheds others to stay within its tolerance.
		{Cold, 240, 1, 10, 16384, 1, 1.32, 1.9},
	} {
		name := fmt.Sprintf("%v,nodes=%dx%d,zones=%d,partitions=%d", c.policy, c.nodeCount, c.devicesPerNode, c.zoneCount, c.partitionCount)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			before := createMembers(c.nodeCount, c.devicesPerNode, c.zoneCount)
			after, lostDevices := splitMembers(before, func(member Member) bool { return int(member.Node) <= c.lostNodeCount })
			r := buildRing(t, c.policy, c.partitionCount, before)
			// Without lostDevices, the nodes are drained.
			for _, devices := range [][]DeviceID{nil, lostDevices} {
				moves := planAfterLoss(t, r, after, devices)
				directRatio, repairedRatio := measureWrites(r, moves, lostDevices)
				imbalance := measureImbalance(Summarize(r, moves), after, getDeviceID, getCopyCount)
				t.Logf("lost_count=%d move_count=%d direct_ratio=%.3f repaired_ratio=%.3f imbalance=%.3f",
					len(devices), len(moves), directRatio, repairedRatio, imbalance)
				if directRatio > c.maxDirectRatio || devices != nil && repairedRatio > c.maxRepairedRatio || imbalance > 0.02 {
					t.Errorf("expected at most direct_ratio=%v repaired_ratio=%v imbalance=0.02", c.maxDirectRatio, c.maxRepairedRatio)
				}
			}
		})
	}
}

func TestLossKeepsBalanceAndMovesFewHealthyCopies(t *testing.T) {
	t.Parallel()
	for seed := range uint64(64) {
		random := rand.New(rand.NewPCG(seed, 0))
		policy, devicesPerNode := Policy(random.IntN(PolicyCount)), 1+random.IntN(2)
		// With these bounds no node's share exceeds one position per partition.
		nodeCount := 2*policy.MaxListLength() + 1 + random.IntN(4)
		before := createMembers(nodeCount, devicesPerNode, []int{1, nodeCount}[random.IntN(2)])
		for index := range before {
			before[index].Weight = 100 + random.Uint32N(51)
		}
		lostCount := 1 + random.IntN(devicesPerNode)
		after, lostDevices := splitMembers(before, func(member Member) bool { return int(member.Device) <= lostCount })
		r := buildRing(t, policy, 800*len(before)/policy.CopyCount(), before)
		moves := planAfterLoss(t, r, after, lostDevices)
		directRatio, repairedRatio := measureWrites(r, moves, lostDevices)
		imbalance := measureImbalance(Summarize(r, moves), after, getDeviceID, getCopyCount)
		if directRatio > 1.1 || repairedRatio > 1.4 || imbalance > 0.02 {
			t.Errorf("seed=%d direct_ratio=%.3f repaired_ratio=%.3f imbalance=%.3f, expected at most 1.1, 1.4 and 0.02",
				seed, directRatio, repairedRatio, imbalance)
		}
	}
}
