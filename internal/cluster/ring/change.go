package ring

import (
	"cmp"
	"fmt"
	"slices"
)

//go:generate go tool msgp -file change.go -io=false -tests=false
//msgp:vartuple Change

// Change is the new placement of partition Index. Next is empty unless the placement is joint.
//
// The compact form refers to the previous placement. An empty Current stands for its current list if
// Next is set, and otherwise for its next list. A 0 in Next then stands for that position of Current.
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
	applied, scratch := *r, make(List, 0, r.policy.MaxListLength())
	applied.chunks = slices.Clone(r.chunks)
	for _, change := range changes {
		change = r.expandChange(change, scratch)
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

// CompactChanges returns changes in the compact form, which is valid only for r.
func (r *Ring) CompactChanges(changes []Change) []Change {
	compacted := slices.Clone(changes)
	for index, change := range changes {
		if !r.containsIndex(change.Index) {
			continue
		}
		switch previous := r.Placement(change.Index); {
		case len(change.Next) == 0 && slices.Equal(change.Current, previous.Next):
			compacted[index].Current = nil
		case len(change.Next) > 0 && slices.Equal(change.Current, previous.Current) && !slices.Contains(change.Next, 0):
			next := slices.Clone(change.Next)
			for position := range min(len(next), len(change.Current)) {
				if next[position] == change.Current[position] {
					next[position] = 0
				}
			}
			compacted[index] = Change{Index: change.Index, Next: next}
		}
	}
	return compacted
}

// expandChange undoes CompactChanges, with scratch as the memory of Next. The result is not validated.
func (r *Ring) expandChange(change Change, scratch List) Change {
	if len(change.Current) > 0 || !r.containsIndex(change.Index) {
		return change
	}
	previous := r.Placement(change.Index)
	if len(change.Next) == 0 {
		return Change{Index: change.Index, Current: previous.Next}
	}
	change.Current, change.Next = previous.Current, append(scratch[:0], change.Next...)
	for position := range min(len(change.Next), len(change.Current)) {
		change.Next[position] = cmp.Or(change.Next[position], change.Current[position])
	}
	return change
}

func (r *Ring) containsIndex(index int) bool {
	return r != nil && index >= 0 && index < r.partitionCount
}

func (r *Ring) checkChange(change Change) error {
	if !r.containsIndex(change.Index) {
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
