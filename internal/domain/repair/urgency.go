package repair

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

// ScanUrgency is that of work that restores one copy of each object, or finds out whether one is missing.
const ScanUrgency = 0.5

// CountDownPrimaries counts those of the current list that hold blobs.
func CountDownPrimaries(m *catalog.Map, placement ring.Placement) (count int) {
	for _, device := range placement.BlobPrimaries() {
		if m.IsDeviceDown(device) {
			count++
		}
	}
	return count
}

// LacksMargin reports whether one more failure could cost data. The repair of such a partition waits for no budget.
func LacksMargin(m *catalog.Map, placement ring.Placement) bool {
	return CountDownPrimaries(m, placement) >= placement.Partition.Policy().FaultTolerance()
}

// ComputeUrgency returns the budget.Step.Urgency of a step in placement. It is 0 for a move that restores no redundancy, and
// rises with each primary that is down.
func ComputeUrgency(m *catalog.Map, placement ring.Placement) float64 {
	downCount, faultTolerance := CountDownPrimaries(m, placement), placement.Partition.Policy().FaultTolerance()
	if downCount == 0 && placement.IsJoint() {
		return 0
	}
	return min(ScanUrgency+(1-ScanUrgency)*float64(max(downCount-1, 0))/float64(max(faultTolerance-2, 1)), 1)
}

// ContainsMarginlessBlob reports whether one more failure would cost a readable blob of objects. A late answer is no failure, because
// an overload would then exempt ever more work from the budget.
func ContainsMarginlessBlob(m *catalog.Map, objects []Object) bool {
	return slices.ContainsFunc(objects, func(inspected Object) bool {
		return slices.ContainsFunc(inspected.Blobs, func(status *blob.Status) bool { return isMarginless(m, status) })
	})
}

func isMarginless(m *catalog.Map, status *blob.Status) bool {
	isUp := func(device ring.DeviceID) bool { return !m.IsDeviceDown(device) }
	return !status.IsComplete() && status.ComputeMargin() == 0 && !slices.ContainsFunc(status.SilentDevices, isUp)
}
