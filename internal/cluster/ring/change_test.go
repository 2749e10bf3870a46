package ring

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func encodeRing(t rapid.TB, r *Ring) []byte {
	encoded, err := r.MarshalMsg(nil)
	if err != nil || len(encoded) > r.Msgsize() {
		t.Fatalf("err=%v byte_count=%d msgsize=%d", err, len(encoded), r.Msgsize())
	}
	return encoded
}

func drawChanges(t *rapid.T, r *Ring) (changes []Change) {
	devices := rapid.Map(rapid.Uint32Min(1), func(id uint32) DeviceID { return DeviceID(id) })
	lists := rapid.SliceOfNDistinct(devices, r.Policy().MinListLength(), r.Policy().MaxListLength(), rapid.ID)
	for _, index := range rapid.SliceOfNDistinct(rapid.IntRange(0, r.PartitionCount()-1), 1, 6, rapid.ID).Draw(t, "indexes") {
		change := Change{Index: index, Current: lists.Draw(t, "current")}
		if rapid.Bool().Draw(t, "is_joint") {
			change.Next = lists.Draw(t, "next")
		}
		changes = append(changes, change)
	}
	return changes
}

func transmitChanges(t *rapid.T, changes []Change) []Change {
	decoded := make([]Change, len(changes))
	for index := range changes {
		encoded, err := changes[index].MarshalMsg(nil)
		if err == nil {
			_, err = decoded[index].UnmarshalMsg(encoded)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return decoded
}

func TestDeltasAndEncodingMatchAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := buildRing(t, drawPolicy(t), rapid.IntRange(1, 3*chunkLength).Draw(t, "partition_count"), createMembers(17, 1, 1))
		model := slices.Collect(r.Placements())
		checkPlacements := func(name string, actual func(func(Placement) bool), isExpected func(Placement) bool) {
			var expected []Placement
			for _, placement := range model {
				if isExpected(placement) {
					expected = append(expected, placement)
				}
			}
			if !reflect.DeepEqual(slices.Collect(actual), expected) {
				t.Fatalf("%s = %v, expected %v", name, slices.Collect(actual), expected)
			}
		}
		var cache PlacementCache
		for range 3 {
			previous, previousEncoding, changes := r, encodeRing(t, r), drawChanges(t, r)
			r = applyChanges(t, r, transmitChanges(t, r.CompactChanges(changes)))
			if !slices.Equal(previousEncoding, encodeRing(t, previous)) {
				t.Fatal("Apply modified its receiver")
			}
			for _, change := range changes {
				model[change.Index] = Placement{MakePartitionID(r.Policy(), change.Index), previous.Epoch() + 1, change.Current, change.Next}
			}
			checkPlacements("ListPlacements", slices.Values(cache.ListPlacements(r, 1)), func(placement Placement) bool {
				return slices.Contains(placement.Devices(), 1)
			})
			decoded := new(Ring)
			remainder, err := decoded.UnmarshalMsg(append(encodeRing(t, r), 7))
			jointCount := len(slices.Collect(r.JointPlacements()))
			if err != nil || len(remainder) != 1 || decoded.Epoch() != r.Epoch() || decoded.JointCount() != jointCount ||
				r.JointCount() != jointCount {
				t.Fatalf("err=%v remainder=%v decoded=%+v original=%+v joint_count=%d", err, remainder, decoded, r, jointCount)
			}
			device := changes[0].Current[0]
			isChanged := func(placement Placement) bool { return placement.Epoch > previous.Epoch() }
			checkPlacements("Placements", r.Placements(), includeAll)
			checkPlacements("decoded Placements", decoded.Placements(), includeAll)
			checkPlacements("JointPlacements", r.JointPlacements(), Placement.IsJoint)
			checkPlacements("PlacementsChangedSince", r.PlacementsChangedSince(previous), isChanged)
			checkPlacements("decoded PlacementsChangedSince", decoded.PlacementsChangedSince(previous), isChanged)
			checkPlacements("PlacementsWithDevices", r.PlacementsWithDevices(device), func(placement Placement) bool {
				return slices.Contains(placement.Devices(), device)
			})
		}
	})
}

func TestDamagedEncodingIsRejectedOrValid(t *testing.T) {
	encoded := encodeRing(t, buildRing(t, Hot, 4, createMembers(6, 1, 1)))
	const versionOffset = 2
	for offset := range encoded {
		if _, err := new(Ring).UnmarshalMsg(encoded[:offset]); err == nil {
			t.Errorf("a prefix of byte_count=%d was accepted", offset)
		}
		for mask := 1; mask < 256; mask++ {
			damaged, decoded := slices.Clone(encoded), new(Ring)
			damaged[offset] ^= byte(mask)
			if _, err := decoded.UnmarshalMsg(damaged); err != nil {
				continue
			}
			for placement := range decoded.Placements() {
				if offset == versionOffset || placement.Epoch == 0 || checkList(decoded.Policy(), placement.Current) != nil {
					t.Fatalf("offset=%d mask=%#x was accepted with placement=%+v", offset, mask, placement)
				}
			}
		}
	}
}

func TestApplyRejectsInvalidChanges(t *testing.T) {
	valid := List{1, 2, 3, 4, 5}
	r := applyChanges(t, buildRing(t, Hot, 4, createMembers(6, 1, 1)), []Change{{0, valid, nil}})
	for name, input := range map[string]struct {
		epoch   Epoch
		changes []Change
	}{
		"old epoch":              {1, nil},
		"reused placement epoch": {2, []Change{{0, valid, nil}}},
		"repeated partition":     {3, []Change{{1, valid, nil}, {1, valid, nil}}},
		"negative index":         {3, []Change{{-1, valid, nil}}},
		"index out of range":     {3, []Change{{4, valid, nil}}},
		"short list":             {3, []Change{{1, valid[:4], nil}}},
		"long next list":         {3, []Change{{1, valid, List{1, 2, 3, 4, 5, 6}}}},
		"repeated device":        {3, []Change{{1, List{1, 2, 3, 4, 1}, nil}}},
		"device 0":               {3, []Change{{1, List{1, 2, 3, 4, 0}, nil}}},
	} {
		if _, err := r.Apply(input.epoch, input.changes); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestJointPlacementRequiresBothQuorums(t *testing.T) {
	placement := Placement{Partition: MakePartitionID(Hot, 0), Current: List{1, 2, 3, 4, 5}, Next: List{1, 6, 3, 4, 7}}
	if primaries, voters := placement.Primaries(), placement.Voters(); !slices.Equal(primaries, List{1, 2, 3, 6}) ||
		!slices.Equal(voters, List{1, 2, 3, 4, 5, 6, 7}) {
		t.Errorf("primaries=%v voters=%v, expected the unions of both lists", primaries, voters)
	}
	for members, expected := range map[[4]DeviceID]bool{{1, 3, 4}: true, {1, 2, 3, 6}: true, {1, 2, 3, 5}: false, {1, 3, 6, 7}: false} {
		if actual := placement.HasQuorum(func(device DeviceID) bool { return slices.Contains(members[:], device) }); actual != expected {
			t.Errorf("HasQuorum(%v) = %v, expected %v", members, actual, expected)
		}
	}
}

// BenchmarkApplyEpoch starts and then commits the moves of 1 in 16 partitions, as every process does.
func BenchmarkApplyEpoch(b *testing.B) {
	const partitionCount = 1 << 16
	r := buildRing(b, Cold, partitionCount, createMembers(1000, 1, 1))
	var starts, commits []Change
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(partitionCount)[:partitionCount/16] {
		next := r.Placement((index + 1) % partitionCount).Current
		starts = append(starts, Change{Index: index, Current: r.Placement(index).Current, Next: next})
		commits = append(commits, Change{Index: index, Current: next})
	}
	b.ReportAllocs()
	for b.Loop() {
		joint, err := r.Apply(r.Epoch()+1, starts)
		if err == nil {
			_, err = joint.Apply(r.Epoch()+2, commits)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

func TestCompactChangesStartCommitAndAbortAMove(t *testing.T) {
	stable := buildRing(t, Cold, 4, createMembers(17, 1, 1))
	current := stable.Placement(1).Current
	next := slices.Replace(slices.Clone(current), 2, 3, 1000)
	start := Change{1, current, next}
	joint := applyChanges(t, stable, []Change{start})
	testCases := []struct {
		previous         *Ring
		change, expected Change
	}{
		{stable, start, Change{1, nil, slices.Replace(make(List, len(current)), 2, 3, 1000)}},
		{joint, Change{1, next, nil}, Change{Index: 1}},
		{joint, Change{1, current, nil}, Change{1, current, nil}},
	}
	for _, testCase := range testCases {
		compacted := testCase.previous.CompactChanges([]Change{testCase.change})
		placement := applyChanges(t, testCase.previous, compacted).Placement(1)
		if !reflect.DeepEqual(compacted[0], testCase.expected) ||
			!reflect.DeepEqual(Change{1, placement.Current, placement.Next}, testCase.change) {
			t.Errorf("change=%v gave placement=%+v through compacted=%v, expected %v", testCase.change, placement, compacted[0], testCase.expected)
		}
	}
	if _, err := stable.Apply(stable.Epoch()+1, []Change{{Index: 1}}); err == nil {
		t.Error("the commit of a partition that is not joint was accepted")
	}
}
