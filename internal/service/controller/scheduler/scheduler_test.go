package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
)

func addNode(d *statetest.Driver, id int) {
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(id)}}, 0)
}

func requireJointCount(t *testing.T, d *statetest.Driver, expected int) {
	t.Helper()
	if count := d.Describe().JointPartitionCount; count != expected {
		t.Fatalf("joint_count=%d, expected %d", count, expected)
	}
}

func TestAddedNodeMatchesPreview(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 11, 64)
	addNode(d, 12)
	preview, err := scheduler.Preview(d.Map(), 64)
	if err != nil || len(preview.Policies) != 2 || !preview.Policies[1].IsNew {
		t.Fatalf("Preview = %+v, %v, expected a new cold ring", preview, err)
	}
	d.AdvanceRings(false)
	// Nothing moves to a node before its first start.
	requireJointCount(t, d, 0)
	d.StartDevice(12, controlapi.Position{})
	d.AdvanceRings(false)
	requireJointCount(t, d, preview.Policies[0].MovingPartitionCount)
	if d.AdvanceRings(false) {
		t.Fatal("a ring changed without a report")
	}
	d.FinishMoves()
	for index, node := range d.Describe().Nodes {
		if count, expected := node.Devices[0].PartitionCount, preview.Devices[index].CountAfter; count != expected {
			t.Errorf("%s has partition_count=%d, expected %d", node.Name, count, expected)
		}
	}
}

func TestLowestMarginMovesFirst(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 11, 64, "move-limit=4")
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-1"}, {Node: "node-2"}}}, 0)
	d.AdvanceTime(0, 3)
	d.AdvanceTime(time.Hour)
	d.AdvanceRings(false)
	requireJointCount(t, d, 4)
	for placement := range d.Map().Rings[ring.Hot].JointPlacements() {
		if !slices.Contains(placement.Current, 3) {
			t.Errorf("placement=%+v moves before those of the dead node", placement)
		}
	}
}

func TestAbort(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 8, 32)
	initial := d.Map()
	requireInitialLists := func() {
		t.Helper()
		for placement := range d.Map().AllPlacements() {
			if expected, _ := initial.FindPlacement(placement.Partition); placement.IsJoint() || !slices.Equal(placement.Current, expected.Current) {
				t.Fatalf("placement=%+v, expected list=%v", placement, expected.Current)
			}
		}
	}
	addNode(d, 9)
	d.StartDevice(9, controlapi.Position{})
	d.AdvanceRings(false)
	joint := slices.Collect(d.Map().Rings[ring.Hot].JointPlacements())
	d.Administer(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{Partitions: []ring.PartitionID{joint[0].Partition}}}, 0)
	d.AdvanceRings(false)
	d.AdvanceRings(false)
	requireJointCount(t, d, len(joint)-1)
	d.Administer(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}}, 0)
	d.Restart()
	d.FinishMoves()
	requireInitialLists()

	d.Administer(controlapi.AdminChange{ResumeMoves: true}, 0)
	d.AdvanceRings(false)
	requireJointCount(t, d, len(joint))
	d.AdvanceTime(0, 9)
	d.AdvanceTime(time.Hour)
	d.AdvanceRings(false)
	if count := d.Describe().Nodes[8].Devices[0].PartitionCount; count != 0 {
		t.Errorf("the dead target has partition_count=%d, expected its moves to be aborted", count)
	}
}

// checkEpoch commits one epoch, and checks its transitions and limits.
func checkEpoch(t *testing.T, d *statetest.Driver, areMovesFinished bool) {
	previous := d.Map()
	d.AdvanceRings(areMovesFinished)
	m, incomingCounts := d.Map(), map[ring.DeviceID]int64{}
	for placement := range m.AllPlacements() {
		before, found := previous.FindPlacement(placement.Partition)
		if !found {
			// The epoch created the cold ring.
			continue
		}
		isCommit := areMovesFinished && slices.Equal(placement.Current, before.Next) && !placement.IsJoint()
		isRetarget := before.IsJoint() && placement.IsJoint() && !slices.Equal(placement.Next, before.Next)
		if isRetarget || !isCommit && !slices.Equal(placement.Current, before.Current) {
			t.Fatalf("invalid transition from %+v to %+v", before, placement)
		}
		for position, device := range placement.Target()[:placement.Partition.Policy().CopyCount()] {
			if device != placement.Current[position] {
				incomingCounts[device]++
				if incomingCounts[device] > m.Settings.DeviceMoveLimit {
					t.Fatalf("device=%d exceeds device-move-limit", device)
				}
			}
		}
	}
	if count := d.Describe().JointPartitionCount; int64(count) > m.Settings.MoveLimit {
		t.Fatalf("joint_count=%d exceeds move-limit", count)
	}
}

func TestRandomChangesConverge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, nodeCount := rand.New(rand.NewPCG(seed, 0)), 8+int(seed)%8
			d := statetest.NewDriver(t, nodeCount, 16, "move-limit=9", "device-move-limit=3")
			for range 60 {
				id := 1 + random.IntN(nodeCount)
				selector := controlapi.DeviceSelector{Node: fmt.Sprint("node-", id)}
				switch random.IntN(10) {
				case 0:
					nodeCount++
					d.ChangeMembership(controlapi.MembershipChange{
						Remove: []controlapi.DeviceSelector{selector}, AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(nodeCount)},
					}, 0)
				case 1:
					d.ChangeMembership(controlapi.MembershipChange{
						Reweight: []controlapi.DeviceWeight{{Selector: selector, Weight: 1 + random.Uint32N(3)}},
					}, 0)
				case 2:
					d.AdvanceTime(time.Hour, ring.NodeID(id))
				case 3, 4, 5:
					d.StartDevice(ring.DeviceID(id), controlapi.Position{})
				case 6:
					d.Administer(controlapi.AdminChange{
						AbortMoves: &controlapi.MoveAbort{Partitions: []ring.PartitionID{ring.PartitionID(random.IntN(16))}},
					}, 0)
				case 7:
					d.Restart()
				}
				checkEpoch(t, d, random.IntN(2) == 0)
			}
			for id := 1; id <= nodeCount; id++ {
				d.StartDevice(ring.DeviceID(id), controlapi.Position{})
			}
			d.Execute(state.Command{Tick: &state.Tick{}}, 0)
			d.Administer(controlapi.AdminChange{ResumeMoves: true}, 0)
			d.FinishMoves()
			for _, node := range d.Describe().Nodes {
				if device := node.Devices[0]; device.IsRemoved && device.PartitionCount > 0 {
					t.Errorf("removed device=%+v is still listed", device)
				}
			}
			d.Restart()
			if d.AdvanceRings(true) {
				t.Error("a new leader changes rings that had converged")
			}
		})
	}
}

func TestOnlyHealthyPartitionsStartGradually(t *testing.T) {
	t.Parallel()
	const startCountPerEpoch = 48
	d := statetest.NewDriver(t, 11, 1024, "device-move-limit=1024")
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-1"}}}, 0)
	for epochCount := 1; epochCount <= 2; epochCount++ {
		d.AdvanceRings(false)
		requireJointCount(t, d, epochCount*startCountPerEpoch)
	}
	d.AdvanceTime(0, 1)
	d.AdvanceRings(false)
	if count := d.Describe().JointPartitionCount; count <= 6*startCountPerEpoch {
		t.Errorf("joint_count=%d, expected the partitions of the dead node to start at once", count)
	}
}

func TestMovesOffLateRemovedNodeAreNotLimitedLikeHealthyOnes(t *testing.T) {
	t.Parallel()
	const partitionCount = 256
	d := statetest.NewDriver(t, 8, partitionCount)
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-1"}}}, 0)
	countStarts := func(lateNodes ...ring.NodeID) (startCount, pendingCount int) {
		var planner scheduler.Scheduler
		input := scheduler.Input{Map: d.Map(), PartitionCount: partitionCount, LateNodes: lateNodes}
		counts, err := planner.UpdatePlan(input)
		if err != nil {
			t.Fatal(err)
		}
		change, err := planner.SelectChanges(input)
		if err != nil {
			t.Fatal(err)
		}
		return len(change.RingChanges[0].Changes), counts.MovingCount
	}
	if startCount, pendingCount := countStarts(2); startCount >= pendingCount/2 {
		t.Errorf("start_count=%d of pending_count=%d while the removed node sends heartbeats", startCount, pendingCount)
	}
	if startCount, pendingCount := countStarts(1); startCount != pendingCount {
		t.Errorf("start_count=%d, expected pending_count=%d", startCount, pendingCount)
	}
}
