package admin

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/client"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// changeInspector reports whether the objects that have changed since the last checkpoint are known to be readable without the
// devices for which isStopping holds.
type changeInspector func(placement ring.Placement, isStopping func(ring.DeviceID) bool) bool

// listEndangeredPartitions covers the writes that no survey has seen. The write rule lets them lose only toleratedNodeCount devices.
func (j *stopJudge) listEndangeredPartitions(runtime sched.Runtime, placements []ring.Placement, inspect changeInspector) (names []string) {
	isAbsent := func(id ring.DeviceID) bool { return j.m.IsDeviceDown(id) || j.isDeviceStopping(id) }
	isEndangered := make([]bool, len(placements))
	sched.ForEach(runtime, len(placements), nodeQueryConcurrency, func(index int) {
		placement := placements[index]
		isEndangered[index] = countMatching(placement.Devices(), isAbsent) > toleratedNodeCount && !inspect(placement, j.isDeviceStopping)
	})
	for index, placement := range placements {
		if isEndangered[index] {
			names = append(names, placement.Partition.String())
		}
	}
	return names
}

func makeChangeInspector(stack *client.Stack) changeInspector {
	return func(placement ring.Placement, isStopping func(ring.DeviceID) bool) bool {
		return inspectChanges(stack, placement, func(inspected *repair.Object) bool { return staysReadable(inspected, isStopping) })
	}
}

// inspectChanges reports whether isSafe is known to hold for each object of placement with an unconfirmed change.
func inspectChanges(stack *client.Stack, placement ring.Placement, isSafe func(*repair.Object) bool) bool {
	generation, areSafe := register.ComputeGeneration(stack.Environment.Maps.Current(), placement), true
	checkObjects := func(objects []repair.Object) {
		for index := range objects {
			areSafe = areSafe && isSafe(&objects[index])
		}
	}
	for page := (&register.ChangePage{HasMore: true}); page.HasMore && areSafe; {
		var err error
		page, err = stack.Records.ListUnconfirmedChanges(placement.Partition, page.Through, generation)
		if err == nil {
			err = stack.Inspector.InspectKeys(placement, page.Keys, repair.ReadIndexes, checkObjects)
		}
		if err != nil {
			return false
		}
	}
	return areSafe
}

// staysReadable reports whether inspected has enough copies without the stopping devices.
func staysReadable(inspected *repair.Object, isStopping func(ring.DeviceID) bool) bool {
	isOmitted := func(location blob.Location) bool { return isStopping(location.Device) }
	for _, complete := range inspected.Blobs {
		status := *complete
		status.Extents = slices.Clone(status.Extents)
		for index := range status.Extents {
			extent := &status.Extents[index]
			extent.Locations = slices.DeleteFunc(slices.Clone(extent.Locations), isOmitted)
		}
		if status.ComputeMargin() < 0 {
			return false
		}
	}
	return inspected.Err == nil
}
