package ring

import (
	"fmt"
	"iter"
	"slices"
)

// Ring is the immutable assignment of all partitions of one policy.
type Ring struct {
	policy         Policy
	partitionCount int
	epoch          Epoch
	jointCount     int
	// chunks are shared between a Ring and the Rings that Apply derives from it.
	chunks []*chunk
}

func checkShape(policy Policy, partitionCount int) error {
	if policy >= PolicyCount {
		return fmt.Errorf("unknown policy=%d", policy)
	}
	if partitionCount < 1 || partitionCount > MaxPartitionCount {
		return fmt.Errorf("partition_count=%d is not between 1 and %d", partitionCount, MaxPartitionCount)
	}
	return nil
}

// newRing returns a Ring whose placements the caller must all set.
func newRing(policy Policy, partitionCount int) *Ring {
	chunks := make([]*chunk, (partitionCount+chunkLength-1)/chunkLength)
	for index := range chunks {
		chunks[index] = &chunk{devices: make([]DeviceID, chunkLength*policy.MaxListLength())}
	}
	return &Ring{policy: policy, partitionCount: partitionCount, chunks: chunks}
}

// setPlacement requires that no other Ring shares the chunk of change.Index.
func (r *Ring) setPlacement(epoch Epoch, change Change) {
	c, offset := r.chunks[change.Index/chunkLength], change.Index%chunkLength
	r.jointCount -= len(c.nextLists)
	c.epochs[offset] = epoch
	c.setCurrent(offset, change.Current)
	c.setNext(offset, change.Next)
	r.jointCount += len(c.nextLists)
	r.epoch = max(r.epoch, epoch)
}

// Policy returns the policy that the ring serves.
func (r *Ring) Policy() Policy { return r.policy }

// PartitionCount returns the number of partitions.
func (r *Ring) PartitionCount() int { return r.partitionCount }

// Epoch returns the highest epoch of any placement.
func (r *Ring) Epoch() Epoch { return r.epoch }

// JointCount returns the number of joint placements in constant time.
func (r *Ring) JointCount() int { return r.jointCount }

// Placement returns the assignment of partition index without allocating.
func (r *Ring) Placement(index int) Placement {
	if index >= r.partitionCount {
		panic(fmt.Sprintf("ring: index=%d exceeds partition_count=%d", index, r.partitionCount))
	}
	c, offset := r.chunks[index/chunkLength], index%chunkLength
	return Placement{
		Partition: MakePartitionID(r.policy, index),
		Epoch:     c.epochs[offset],
		Current:   c.getCurrent(offset),
		Next:      c.getNext(offset),
	}
}

// Placements yields every placement. Like all iterators of a Ring, it is ordered by index, and
// yields nothing for a nil Ring.
func (r *Ring) Placements() iter.Seq[Placement] {
	return r.filterPlacements(includeAll[int], includeAll[Placement])
}

// JointPlacements yields the placements that are moving.
func (r *Ring) JointPlacements() iter.Seq[Placement] {
	return r.filterPlacements(func(chunkIndex int) bool { return r.chunks[chunkIndex].jointMask != 0 }, Placement.IsJoint)
}

// PlacementsChangedSince yields the placements of r that differ from those of previous, without
// reading the chunks that the two share. If previous is nil it yields every placement.
func (r *Ring) PlacementsChangedSince(previous *Ring) iter.Seq[Placement] {
	if r == nil || previous == nil || previous.policy != r.policy || previous.partitionCount != r.partitionCount {
		return r.Placements()
	}
	return r.filterPlacements(
		func(chunkIndex int) bool { return r.chunks[chunkIndex] != previous.chunks[chunkIndex] },
		func(placement Placement) bool {
			old := previous.Placement(placement.Partition.Index())
			return placement.Epoch != old.Epoch || !slices.Equal(placement.Current, old.Current) || !slices.Equal(placement.Next, old.Next)
		})
}

// PlacementsWithDevices yields the placements that have any of devices in either list. It scans
// the whole ring, so a caller that needs them at every epoch uses a PlacementCache.
func (r *Ring) PlacementsWithDevices(devices ...DeviceID) iter.Seq[Placement] {
	return r.filterByDevices(includeAll[int], devices)
}

func (r *Ring) filterByDevices(includeChunk func(chunkIndex int) bool, devices List) iter.Seq[Placement] {
	// The bitmap is a filter on the low bits of an ID, so its size does not depend on the IDs.
	const filterBitCount = 1 << 12
	var filter [filterBitCount / 64]uint64
	for _, device := range devices {
		filter[device%filterBitCount/64] |= 1 << (device % 64)
	}
	containsAny := func(list List) bool {
		for _, device := range list {
			if filter[device%filterBitCount/64]&(1<<(device%64)) != 0 && slices.Contains(devices, device) {
				return true
			}
		}
		return false
	}
	mayContainAny := func(chunkIndex int) bool {
		c := r.chunks[chunkIndex]
		return includeChunk(chunkIndex) && (containsAny(c.devices) || slices.ContainsFunc(c.nextLists, containsAny))
	}
	return r.filterPlacements(mayContainAny, func(placement Placement) bool {
		return containsAny(placement.Current) || containsAny(placement.Next)
	})
}

func includeAll[T any](T) bool { return true }

func (r *Ring) filterPlacements(includeChunk func(chunkIndex int) bool, include func(Placement) bool) iter.Seq[Placement] {
	return func(yield func(Placement) bool) {
		if r == nil {
			return
		}
		for chunkIndex := range r.chunks {
			if !includeChunk(chunkIndex) {
				continue
			}
			for index := chunkIndex * chunkLength; index < min((chunkIndex+1)*chunkLength, r.partitionCount); index++ {
				if placement := r.Placement(index); include(placement) && !yield(placement) {
					return
				}
			}
		}
	}
}
