package scheduler_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state/statetest"
)

// makeRestoredInput describes a restored catalog without a cold ring, which has 13 nodes. Nodes 12 and 13 have never started.
func makeRestoredInput(t *testing.T) scheduler.Input {
	d := statetest.NewDriver(t, 11, 16, "device-move-limit=64", "move-limit=64")
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(12), statetest.MakeNodeSpec(13)}}, 0)
	skipped := catalog.EpochRange{After: d.Map().Epoch, Before: d.Map().Epoch + 100}
	m := catalogtest.Apply(d.Map(), catalog.Delta{Epoch: skipped.Before, SkippedEpochs: []catalog.EpochRange{skipped}})
	return scheduler.Input{Map: m, PartitionCount: 16}
}

// applyNextEpoch returns input.Map with the changes that a new Scheduler selects.
func applyNextEpoch(t *testing.T, input scheduler.Input) *catalog.Map {
	t.Helper()
	var planner scheduler.Scheduler
	_, err := planner.UpdatePlan(input)
	if err != nil {
		t.Fatal(err)
	}
	change, err := planner.SelectChanges(input)
	if err != nil {
		t.Fatal(err)
	}
	if change == nil {
		return input.Map
	}
	return catalogtest.Apply(input.Map, catalog.Delta{Epoch: change.Epoch, NewRings: change.NewRings, RingChanges: change.RingChanges})
}

func TestNewRingWaitsForReportsAfterARestore(t *testing.T) {
	t.Parallel()
	input := makeRestoredInput(t)
	input.UnreportedDevices = []ring.DeviceID{1, 12}
	if applyNextEpoch(t, input).HasRing(ring.Cold) {
		t.Error("the cold ring exists before the report of device=1")
	}
	input.UnreportedDevices = []ring.DeviceID{12}
	if m := applyNextEpoch(t, input); !m.HasRing(ring.Cold) || m.HasSkippedPlacement() {
		t.Errorf("has_ring=%v has_skipped_placement=%v, expected true and false", m.HasRing(ring.Cold), m.HasSkippedPlacement())
	}
}

func TestReplacementRingMovesOnlyAfterARebuildOrder(t *testing.T) {
	t.Parallel()
	input := makeRestoredInput(t)
	input.HasRinglessReplicas = true
	m := applyNextEpoch(t, input)
	for placement := range m.Rings[ring.Cold].Placements() {
		if !m.IsEpochSkipped(placement.Epoch) {
			t.Fatalf("placement=%+v, expected an epoch in skipped_epochs=%v", placement, m.SkippedEpochs)
		}
	}
	partition := ring.MakePartitionID(ring.Cold, 0)
	for _, id := range []ring.DeviceID{12, 13} {
		m = catalogtest.UpdateDevice(m, id, func(device *catalog.Device) { device.Incarnation, device.IsOffline = 1, false })
		m = catalogtest.SetNodeDown(m, m.Devices[id].Node, false)
	}
	m = catalogtest.UpdateDevice(m, catalogtest.GetPlacement(m, partition).Current[0], func(device *catalog.Device) { device.Weight = 0 })
	input.Map, input.HasRinglessReplicas = m, false
	if count := applyNextEpoch(t, input).Rings[ring.Cold].JointCount(); count != 0 {
		t.Errorf("joint_count=%d before a rebuild order, expected 0", count)
	}
	input.Map = catalogtest.FinishRebuild(catalogtest.OrderRebuild(m, partition), partition)
	if count := applyNextEpoch(t, input).Rings[ring.Cold].JointCount(); count != 1 {
		t.Errorf("joint_count=%d after one rebuild, expected 1", count)
	}
}
