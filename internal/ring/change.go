package ring

import (
	"fmt"
	"slices"
)

//go:generate go tool msgp -file change.go -io=false -tests=false
//msgp:vartuple Change

// Change is the new placement of partition Index. Next is empty unless the placement is joint.
type Change struct {
	Index   int
	Current List
	Next    List
}

// Apply returns a Ring in which each changed partition has the given lists and placement epoch.
// It copies only the chunks that change, and retains no list of changes.
//
// The epoch must be at least r.Epoch() and above the epoch of every changed placement, so one
// partition never has two different placements with the same epoch.
func (r *Ring) Apply(epoch Epoch, changes []Change) (*Ring, error) {
	if epoch < r.epoch {
		return nil, fmt.Errorf("apply ring changes: epoch=%d is below ring_epoch=%d", epoch, r.epoch)
	}
	if len(changes) == 0 {
		return r, nil
	}
	applied := *r
	applied.chunks = slices.Clone(r.chunks)
	for _, change := range changes {
		if err := r.checkChange(change); err != nil {
			return nil, fmt.Errorf("apply ring changes: %w", err)
		}
		if placement := applied.Placement(change.Index); placement.Epoch == epoch {
			return nil, fmt.Errorf("apply ring changes: partition=%v already changed at epoch=%d", placement.Partition, epoch)
		}
		if chunkIndex := change.Index / chunkLength; applied.chunks[chunkIndex] == r.chunks[chunkIndex] {
			applied.chunks[chunkIndex] = r.chunks[chunkIndex].clone()
		}
		applied.setPlacement(epoch, change)
	}
	return &applied, nil
}

func (r *Ring) checkChange(change Change) error {
	if change.Index < 0 || change.Index >= r.partitionCount {
		return fmt.Errorf("index=%d is outside partition_count=%d", change.Index, r.partitionCount)
	}
	err := checkList(r.policy, change.Current)
	if err == nil && len(change.Next) > 0 {
		err = checkList(r.policy, change.Next)
	}
	if err != nil {
		return fmt.Errorf("partition=%v: %w", MakePartitionID(r.policy, change.Index), err)
	}
	return nil
}

func checkList(policy Policy, list List) error {
	if len(list) < policy.MinListLength() || len(list) > policy.MaxListLength() {
		return fmt.Errorf("list_length=%d is not between %d and %d", len(list), policy.MinListLength(), policy.MaxListLength())
	}
	for position, device := range list {
		if device == 0 || slices.Contains(list[:position], device) {
			return fmt.Errorf("device=%d at position=%d is zero or repeated", device, position)
		}
	}
	return nil
}
