package candidates

import (
	"maps"
	"slices"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
)

// missedRetirements holds what devices have not received, so that the work after their return follows the changes and not
// their stored blobs. Beyond maxQueueSize, the device with the most names keeps only their partitions.
type missedRetirements struct {
	devices map[ring.DeviceID]*missedNames
	size    int
}

type missedNames struct {
	// partitions holds no names for a partition that needs a pass over all blobs.
	partitions map[ring.PartitionID][]blob.Name
	size       int
}

func measureNames(names ...blob.Name) (size int) {
	for _, name := range names {
		size += len(name.Owner) + nameOverheadSize
	}
	return size
}

func (r *missedRetirements) listDevices() []ring.DeviceID { return slices.Sorted(maps.Keys(r.devices)) }

func (r *missedRetirements) addTarget(target removal.Target) {
	if r.devices == nil {
		r.devices = map[ring.DeviceID]*missedNames{}
	}
	if r.devices[target.Device] == nil {
		r.devices[target.Device] = &missedNames{partitions: map[ring.PartitionID][]blob.Name{}}
	}
	missed := r.devices[target.Device]
	switch names, isKnown := missed.partitions[target.Partition]; {
	case len(target.Blobs) == 0:
		r.dropNames(missed, target.Partition)
	case !isKnown || len(names) > 0:
		size := measureNames(target.Blobs...)
		missed.partitions[target.Partition], missed.size, r.size = append(names, target.Blobs...), missed.size+size, r.size+size
	}
	for r.size > maxQueueSize {
		largest := r.devices[slices.MaxFunc(r.listDevices(), func(a, b ring.DeviceID) int { return r.devices[a].size - r.devices[b].size })]
		for _, partition := range slices.Sorted(maps.Keys(largest.partitions)) {
			r.dropNames(largest, partition)
		}
	}
}

func (r *missedRetirements) dropNames(missed *missedNames, partition ring.PartitionID) {
	size := measureNames(missed.partitions[partition]...)
	missed.partitions[partition], missed.size, r.size = nil, missed.size-size, r.size-size
}

// takeTargets removes the partitions of id in ascending order, with up to about maxForwardSize of names.
func (r *missedRetirements) takeTargets(id ring.DeviceID) (targets []removal.Target) {
	missed := r.devices[id]
	minSize := missed.size - maxForwardSize
	for _, partition := range slices.Sorted(maps.Keys(missed.partitions)) {
		names := missed.partitions[partition]
		for isTaken := false; !isTaken; isTaken = len(names) == 0 {
			if missed.size <= minSize {
				missed.partitions[partition] = names
				return targets
			}
			taken := names[:min(len(names), blob.MaxQueryLength)]
			targets, names = append(targets, removal.Target{Device: id, Partition: partition, Blobs: taken}), names[len(taken):]
			size := measureNames(taken...)
			missed.size, r.size = missed.size-size, r.size-size
		}
		delete(missed.partitions, partition)
	}
	delete(r.devices, id)
	return targets
}
