package state

import (
	"maps"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// Holds names the partitions that an administrator has stopped from moving. It is immutable.
type Holds struct {
	IsAll      bool
	Partitions map[ring.PartitionID]bool
}

// Contains reports whether partition must stay on, or return to, its current list.
func (h Holds) Contains(partition ring.PartitionID) bool { return h.IsAll || h.Partitions[partition] }

// Holds returns the partitions that must not move.
func (s *State) Holds() Holds { return s.persistent.Holds }

func (s *State) getPlacement(partition ring.PartitionID) (ring.Placement, error) {
	placement, found := s.current.FindPlacement(partition)
	if !found {
		return placement, rpc.Errorf(rpc.CodeNotFound, "partition=%v does not exist", partition)
	}
	return placement, nil
}

func (t *transaction) abortMoves(abort *controlapi.MoveAbort) error {
	if abort.IsAll == (len(abort.Partitions) > 0) {
		return rpc.Errorf(rpc.CodeInvalid, "abort with all=%t partition_count=%d: expected either all or a list",
			abort.IsAll, len(abort.Partitions))
	}
	holds := Holds{t.persistent.Holds.IsAll || abort.IsAll, maps.Collect(maps.All(t.persistent.Holds.Partitions))}
	for _, partition := range abort.Partitions {
		if _, err := t.getPlacement(partition); err != nil {
			return err
		}
		holds.Partitions[partition] = true
	}
	t.setHolds(holds)
	return nil
}

func (t *transaction) resumeMoves() error {
	t.setHolds(Holds{})
	return nil
}

// setHolds takes a revision, so that the revision identifies all input of the scheduler.
func (t *transaction) setHolds(holds Holds) {
	t.persistent.Holds = holds
	t.editCatalog()
}

func (t *transaction) changeEpoch(change *EpochChange) error {
	if change.Epoch != t.current.Epoch+1 {
		return rpc.Errorf(rpc.CodeConflict, "epoch=%d does not follow current_epoch=%d", change.Epoch, t.current.Epoch)
	}
	// The change was planned on an earlier revision, since which a device may have become safe to switch off.
	for _, update := range change.RingChanges {
		for _, placement := range update.Changes {
			for _, id := range placement.Next {
				if device := t.current.FindDevice(id); device == nil || device.IsDrained {
					return rpc.Errorf(rpc.CodeConflict, "epoch=%d lists device=%d, which is drained or unknown", change.Epoch, id)
				}
			}
		}
	}
	// A device of a new ring may have no spare to move to, so it must not have been removed since.
	for _, newRing := range change.NewRings {
		for index := range newRing.PartitionCount() {
			for _, id := range newRing.Placement(index).Current {
				if device := t.current.FindDevice(id); device == nil || !device.IsAssignable() {
					return rpc.Errorf(rpc.CodeConflict, "a new ring of epoch=%d lists device=%d, which is not assignable", change.Epoch, id)
				}
			}
		}
	}
	delta := t.editCatalog()
	delta.Epoch, delta.NewRings = change.Epoch, change.NewRings
	for _, update := range change.RingChanges {
		if t.current.HasRing(update.Policy) {
			update.Changes = t.current.Rings[update.Policy].CompactChanges(update.Changes)
		}
		delta.RingChanges = append(delta.RingChanges, update)
	}
	return nil
}

// countPlacements updates the number of placements of each device, which was correct for previous.
func (s *State) countPlacements(previous *catalog.Map) {
	var formerDevices []ring.DeviceID
	for policy, policyRing := range s.current.Rings {
		for placement := range policyRing.PlacementsChangedSince(previous.Rings[policy]) {
			for _, device := range placement.Devices() {
				s.placementCounts[device]++
			}
			if former, found := previous.FindPlacement(placement.Partition); found {
				formerDevices = append(formerDevices, former.Devices()...)
			}
		}
	}
	for _, device := range formerDevices {
		s.placementCounts[device]--
		if s.placementCounts[device] == 0 {
			s.persistent.UnlistedEpochs[device] = s.current.Epoch
			s.clearUnlistedObjectCounts(s.current.Devices[device].Node)
		}
	}
}
