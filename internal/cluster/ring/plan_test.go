package ring

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"
)

// createMembers returns equal devices on nodes that are assigned to the zones in rotation.
func createMembers(nodeCount, devicesPerNode, zoneCount int) (members []Member) {
	for index := range nodeCount * devicesPerNode {
		node := index / devicesPerNode
		members = append(members, Member{DeviceID(index + 1), NodeID(node + 1), fmt.Sprint(node % zoneCount), 100})
	}
	return members
}

func drawPolicy(t *rapid.T) Policy { return rapid.SampledFrom([]Policy{Hot, Cold}).Draw(t, "policy") }

// drawMembers returns an irregular cluster. Two draws share most IDs, with other weights and zones.
func drawMembers(t *rapid.T, policy Policy) (members []Member) {
	zones, node := rapid.IntRange(0, rapid.IntRange(0, 13).Draw(t, "max_zone")), NodeID(0)
	for range policy.MinListLength() + rapid.IntRange(0, 14).Draw(t, "extra_node_count") {
		node += NodeID(rapid.IntRange(1, 2).Draw(t, "node_step"))
		zone := fmt.Sprint(zones.Draw(t, "zone"))
		weights := rapid.SampledFrom([]uint32{100, 100, 100, 150, 200, 400, 1, math.MaxUint32})
		for index, weight := range rapid.SliceOfN(weights, 1, 3).Draw(t, "weights") {
			members = append(members, Member{DeviceID(int(node)*4 + index), node, zone, weight})
		}
	}
	return members
}

func buildRing(t rapid.TB, policy Policy, partitionCount int, members []Member) *Ring {
	r, err := Build(policy, partitionCount, members, 1)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func planMoves(t rapid.TB, r *Ring, members []Member) []Move {
	moves, err := Plan(r, members)
	if err != nil {
		t.Fatal(err)
	}
	return moves
}

func applyChanges(t rapid.TB, r *Ring, changes []Change) *Ring {
	applied, err := r.Apply(r.Epoch()+1, changes)
	if err != nil {
		t.Fatal(err)
	}
	return applied
}

// startMoves makes the moved partitions joint.
func startMoves(t rapid.TB, r *Ring, moves []Move) *Ring {
	var changes []Change
	for _, move := range moves {
		changes = append(changes, Change{move.Index, r.Placement(move.Index).Current, move.Target})
	}
	return applyChanges(t, r, changes)
}

// checkConstraints calls checkLimits, and applies checkZoneSpread to the copies and the whole list.
func checkConstraints(t rapid.TB, r *Ring, members []Member) {
	devices := checkLimits(t, r, members)
	checkZoneSpread(t, r, devices, r.Policy().CopyCount())
	checkZoneSpread(t, r, devices, len(r.Placement(0).Target()))
}

// checkLimits requires full lists on distinct nodes. If the zones allow it, no zone may hold more
// copies or voters of a partition than it can lose. It returns the members that have a weight.
func checkLimits(t rapid.TB, r *Ring, members []Member) map[DeviceID]Member {
	devices, isNodeCounted, zoneSizes := map[DeviceID]Member{}, map[NodeID]bool{}, map[string]int{}
	for _, member := range members {
		if member.Weight > 0 {
			devices[member.Device] = member
			if !isNodeCounted[member.Node] {
				isNodeCounted[member.Node] = true
				zoneSizes[member.Zone]++
			}
		}
	}
	policy, safePositionCount := r.Policy(), 0
	for _, size := range zoneSizes {
		safePositionCount += min(size, policy.FaultTolerance())
	}
	protectedCount := max(policy.CopyCount(), policy.VoterCount())
	for placement := range r.Placements() {
		list := placement.Target()
		if expected := min(r.Policy().MaxListLength(), len(isNodeCounted)); len(list) != expected {
			t.Fatalf("list=%v, expected length=%d", list, expected)
		}
		isNodeUsed, zoneCounts := map[NodeID]bool{}, map[string]int{}
		for position, device := range list {
			member, ok := devices[device]
			if !ok || isNodeUsed[member.Node] {
				t.Fatalf("list=%v: position=%d has an unknown device or a repeated node", list, position)
			}
			isNodeUsed[member.Node] = true
			zoneCounts[member.Zone]++
			if safePositionCount >= protectedCount && position < protectedCount && zoneCounts[member.Zone] > policy.FaultTolerance() {
				t.Fatalf("prefix=%v has zone_counts=%v with zone_sizes=%v", list[:position+1], zoneCounts, zoneSizes)
			}
		}
	}
	return devices
}

// checkZoneSpread requires that the number of positions that a zone holds among the first prefixLength differs by at
// most 1 between partitions. If all zones have equal nodes, it also differs by at most 1 between zones.
func checkZoneSpread(t rapid.TB, r *Ring, devices map[DeviceID]Member, prefixLength int) {
	nodeWeights := map[string]map[NodeID]int64{}
	for _, member := range devices {
		if nodeWeights[member.Zone] == nil {
			nodeWeights[member.Zone] = map[NodeID]int64{}
		}
		nodeWeights[member.Zone][member.Node] += int64(member.Weight)
	}
	var allCounts []int
	var zoneShapes [][]int64
	for zone, weights := range nodeWeights {
		counts := make([]int, r.PartitionCount())
		for index := range counts {
			for _, device := range r.Placement(index).Target()[:prefixLength] {
				if devices[device].Zone == zone {
					counts[index]++
				}
			}
		}
		minCount, maxCount := slices.Min(counts), slices.Max(counts)
		if maxCount-minCount > 1 {
			t.Fatalf("zone=%q holds from %d to %d of the first %d positions", zone, minCount, maxCount, prefixLength)
		}
		allCounts, zoneShapes = append(allCounts, minCount, maxCount), append(zoneShapes, slices.Sorted(maps.Values(weights)))
	}
	if len(slices.CompactFunc(zoneShapes, slices.Equal)) == 1 && slices.Max(allCounts)-slices.Min(allCounts) > 1 {
		t.Fatalf("equal zones hold from %d to %d of the first %d positions", slices.Min(allCounts), slices.Max(allCounts), prefixLength)
	}
}

// measureImbalance returns the largest relative deviation from the weighted share of any group of devices.
func measureImbalance(summary Summary, members []Member, getGroup func(Member) uint32, getCount func(Load) int) (imbalance float64) {
	deviceCounts, totalCount, totalWeight := map[DeviceID]int{}, 0.0, 0.0
	for _, device := range summary.Devices {
		deviceCounts[device.Device] = getCount(device.After)
		totalCount += float64(getCount(device.After))
	}
	counts, weights := map[uint32]float64{}, map[uint32]float64{}
	for _, member := range members {
		counts[getGroup(member)] += float64(deviceCounts[member.Device])
		weights[getGroup(member)] += float64(member.Weight)
		totalWeight += float64(member.Weight)
	}
	for group, weight := range weights {
		imbalance = max(imbalance, math.Abs(counts[group]/(totalCount*weight/totalWeight)-1))
	}
	return imbalance
}

func getDeviceID(member Member) uint32 { return uint32(member.Device) }

func getCopyCount(load Load) int { return load.CopyCount }

// measureMovement divides the moved copies by the sum of the increases of the weighted shares, which
// is the minimum for exact balance without any constraint.
func measureMovement(summary Summary, before, after []Member) float64 {
	increases, minShare := map[DeviceID]float64{}, 0.0
	for sign, members := range map[float64][]Member{-1: before, 1: after} {
		totalWeight := 0.0
		for _, member := range members {
			totalWeight += float64(member.Weight)
		}
		for _, member := range members {
			increases[member.Device] += sign * float64(member.Weight) / totalWeight
		}
	}
	for _, increase := range increases {
		minShare += max(0, increase)
	}
	return float64(summary.MovedCopyCount) / (minShare * float64(summary.CopyCount))
}

func TestBuildAndPlanSatisfyConstraintsAndConverge(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		policy := drawPolicy(t)
		before, after := drawMembers(t, policy), drawMembers(t, policy)
		r := buildRing(t, policy, rapid.IntRange(1, 200).Draw(t, "partition_count"), before)
		for _, members := range [][]Member{before, after} {
			checkConstraints(t, r, members)
			if moves := planMoves(t, r, members); len(moves) > 0 {
				t.Fatalf("an unchanged membership has move_count=%d", len(moves))
			}
			r = startMoves(t, r, planMoves(t, r, after))
		}
	})
}

func TestResultsDoNotDependOnMemberOrderOrDrainedMembers(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		policy, partitionCount := drawPolicy(t), rapid.IntRange(1, 100).Draw(t, "partition_count")
		before, after := drawMembers(t, policy), drawMembers(t, policy)
		shuffleMembers := func(members []Member) []Member {
			return rapid.Permutation(append(slices.Clone(members), Member{1000, 1000, "drained", 0})).Draw(t, "order")
		}
		first, second := buildRing(t, policy, partitionCount, before), buildRing(t, policy, partitionCount, shuffleMembers(before))
		if !reflect.DeepEqual(first, second) || !reflect.DeepEqual(planMoves(t, first, after), planMoves(t, second, shuffleMembers(after))) {
			t.Fatal("rings or plans differ")
		}
	})
}

// Controllers of one release must compute the same ring, on any architecture and with any Go version. The first hash
// is that of the built ring, so a new hash for the plan cannot hide a change of Build or of the encoding.
func TestResultsMatchRecordedHashes(t *testing.T) {
	for policy, expected := range map[Policy][2]uint64{
		Hot: {0xa663217796d5f6ea, 0xb592cad008d41ab0}, Cold: {0x419e7eb51fcab921, 0x234edc4a7f93a5f7},
	} {
		r := buildRing(t, policy, 256, createMembers(20, 2, 3))
		moved := startMoves(t, r, planMoves(t, r, createMembers(18, 2, 3)))
		if actual := [2]uint64{xxh3.Hash(encodeRing(t, r)), xxh3.Hash(encodeRing(t, moved))}; actual != expected {
			t.Errorf("policy=%v hashes=%#x, expected %#x", policy, actual, expected)
		}
	}
}

func TestLoadFollowsWeightsAndChangesMoveLittle(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		// With these bounds no node's share exceeds one position per partition.
		policy := rapid.SampledFrom([]Policy{Hot, Hot, Hot, Cold}).Draw(t, "policy")
		nodeCount := 2*policy.MaxListLength() + rapid.IntRange(1, 4).Draw(t, "extra_node_count")
		devicesPerNode := rapid.IntRange(1, 2).Draw(t, "devices_per_node")
		before := createMembers(nodeCount, devicesPerNode, rapid.SampledFrom([]int{1, nodeCount}).Draw(t, "zone_count"))
		for index := range before {
			before[index].Weight = rapid.Uint32Range(100, 150).Draw(t, "weight")
		}
		after := slices.Clone(before)
		switch rapid.SampledFrom([]string{"add node", "remove node", "remove device", "reweight"}).Draw(t, "change") {
		case "add node":
			before = before[devicesPerNode:]
		case "remove node":
			after = after[devicesPerNode:]
		case "remove device":
			after = after[1:]
		case "reweight":
			before[0].Weight, after[0].Weight = 100, 200
		}
		r := buildRing(t, policy, 400*nodeCount*devicesPerNode/policy.CopyCount(), before)
		built, planned := Summarize(r, nil), Summarize(r, planMoves(t, r, after))
		if imbalance := max(measureImbalance(built, before, getDeviceID, getCopyCount),
			measureImbalance(planned, after, getDeviceID, getCopyCount)); imbalance > 0.02 {
			t.Errorf("imbalance=%v exceeds 0.02", imbalance)
		}
		if ratio := measureMovement(planned, before, after); ratio > 1.1 {
			t.Errorf("movement_ratio=%v exceeds 1.1", ratio)
		}
	})
}

func TestEveryRoleIsBalanced(t *testing.T) {
	members := createMembers(18, 1, 3)
	for _, policy := range []Policy{Hot, Cold} {
		r := buildRing(t, policy, 4096, members[:15])
		summary := Summarize(r, planMoves(t, r, members))
		for role, getCount := range map[string]func(Load) int{
			"coordinator": func(load Load) int { return load.CoordinatorCount },
			"primary":     func(load Load) int { return load.PrimaryCount },
			"handoff":     func(load Load) int { return load.HandoffCount },
			"copy":        getCopyCount,
		} {
			if imbalance := measureImbalance(summary, members, getDeviceID, getCount); imbalance > 0.02 {
				t.Errorf("policy=%v role=%s imbalance=%v exceeds 0.02", policy, role, imbalance)
			}
		}
	}
}

func TestReplacingADeviceShiftsNoOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const newDevice = DeviceID(1000)
		policy, zoneCount := drawPolicy(t), rapid.IntRange(1, 4).Draw(t, "zone_count")
		members := createMembers(24+zoneCount*rapid.IntRange(0, 3).Draw(t, "extra_nodes_per_zone"),
			rapid.IntRange(1, 3).Draw(t, "devices_per_node"), zoneCount)
		// Every share is an integer, so that no move comes from rounding.
		r := buildRing(t, policy, len(members)*rapid.IntRange(1, 20).Draw(t, "partitions_per_device"), members)
		index := rapid.IntRange(0, len(members)-1).Draw(t, "replaced_index")
		replaced := members[index].Device
		members[index].Device = newDevice
		for placement := range startMoves(t, r, planMoves(t, r, members)).Placements() {
			expected := slices.Clone(placement.Current)
			if position := slices.Index(expected, replaced); position >= 0 {
				expected[position] = newDevice
			}
			if !slices.Equal(placement.Target(), expected) {
				t.Fatalf("target=%v, expected %v", placement.Target(), expected)
			}
		}
	})
}

func TestImbalanceDoesNotAccumulate(t *testing.T) {
	t.Parallel()
	members := createMembers(60, 2, 10)
	for _, policy := range []Policy{Hot, Cold} {
		r := buildRing(t, policy, 400*len(members)/policy.CopyCount(), members)
		for removedCount := 1; removedCount <= 6; removedCount++ {
			r = startMoves(t, r, planMoves(t, r, members[removedCount:]))
			if imbalance := measureImbalance(Summarize(r, nil), members[removedCount:], getDeviceID, getCopyCount); imbalance > 0.02 {
				t.Fatalf("policy=%v removed_count=%d imbalance=%v exceeds 0.02", policy, removedCount, imbalance)
			}
		}
	}
}

// A zone must refill most positions of its removed device, which leaves it above its exact share.
func TestImbalanceWithinToleranceCausesNoMove(t *testing.T) {
	members := createMembers(200, 5, 10)
	r := buildRing(t, Cold, 20000, members)
	if ratio := measureMovement(Summarize(r, planMoves(t, r, members[1:])), members, members[1:]); ratio > 1.1 {
		t.Errorf("movement_ratio=%v exceeds 1.1", ratio)
	}
}

func TestBuildRejectsInvalidInput(t *testing.T) {
	valid := slices.Clip(createMembers(5, 1, 1))
	for name, input := range map[string]struct {
		policy         Policy
		partitionCount int
		members        []Member
		epoch          Epoch
	}{
		"unknown policy":      {PolicyCount, 8, valid, 1},
		"no partition":        {Hot, 0, valid, 1},
		"too many partitions": {Hot, MaxPartitionCount + 1, valid, 1},
		"epoch 0":             {Hot, 8, valid, 0},
		"device 0":            {Hot, 8, append(valid, Member{0, 6, "0", 1}), 1},
		"repeated device":     {Hot, 8, append(valid, Member{1, 6, "0", 1}), 1},
		"node in two zones":   {Hot, 8, append(valid, Member{6, 1, "other", 1}), 1},
	} {
		if _, err := Build(input.policy, input.partitionCount, input.members, input.epoch); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	if _, err := Plan(buildRing(t, Hot, 8, valid), createMembers(4, 3, 1)); !errors.Is(err, ErrTooFewNodes) {
		t.Errorf("4 nodes: err=%v, expected %v", err, ErrTooFewNodes)
	}
}
