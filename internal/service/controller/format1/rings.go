package format1

import (
	"maps"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

type holds struct {
	IsAll      bool
	Partitions map[ring.PartitionID]bool
}

func (s *State) setHolds(updated holds) error {
	s.persistent.Holds = updated
	s.editCatalog()
	return nil
}

func (s *State) abortMoves(abort *moveAbort) error {
	if abort.IsAll == (len(abort.Partitions) > 0) {
		return errRefused
	}
	updated := holds{IsAll: s.persistent.Holds.IsAll || abort.IsAll, Partitions: maps.Collect(maps.All(s.persistent.Holds.Partitions))}
	for _, partition := range abort.Partitions {
		if _, found := s.current.FindPlacement(partition); !found {
			return errRefused
		}
		updated.Partitions[partition] = true
	}
	return s.setHolds(updated)
}

func (s *State) changeEpoch(change *epochChange) error {
	if change.Epoch != s.current.Epoch+1 {
		return errRefused
	}
	for _, newRing := range change.NewRings {
		for placement := range newRing.Placements() {
			if s.containsDevice(placement.Current, func(device *catalog.Device) bool { return !isAssignable(device) }) {
				return errRefused
			}
		}
	}
	delta := s.editCatalog()
	delta.Epoch, delta.NewRings = change.Epoch, change.NewRings
	for _, update := range change.RingChanges {
		for _, placement := range update.Changes {
			if s.containsDevice(placement.Next, func(device *catalog.Device) bool { return device.IsDrained }) {
				return errRefused
			}
		}
		if s.current.HasRing(update.Policy) {
			update.Changes = s.current.Rings[update.Policy].CompactChanges(update.Changes)
		}
		delta.RingChanges = append(delta.RingChanges, update)
	}
	return nil
}

// containsDevice reports whether a device of list is unknown or satisfies isMatch.
func (s *State) containsDevice(list ring.List, isMatch func(*catalog.Device) bool) bool {
	return slices.ContainsFunc(list, func(id ring.DeviceID) bool {
		return s.current.FindDevice(id) == nil || isMatch(s.current.Devices[id])
	})
}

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
	isListed := func(device *catalog.Device) bool { return s.placementCounts[device.ID] > 0 }
	for _, device := range formerDevices {
		s.placementCounts[device]--
		if s.placementCounts[device] > 0 {
			continue
		}
		s.persistent.UnlistedEpochs[device] = s.current.Epoch
		if node := s.current.Devices[device].Node; !slices.ContainsFunc(s.current.ListNodeDevices(node), isListed) {
			delete(s.persistent.ObjectCounts, node)
		}
	}
}

func (s *State) findRebuildOrder(rebuilt partitionEpoch) *catalog.RebuildOrder {
	for _, order := range s.current.RebuildOrders {
		if order.Partition == rebuilt.Partition && order.Epoch == rebuilt.Epoch && !order.IsFinished {
			return order
		}
	}
	return nil
}

func (s *State) orderRebuild(request *rebuildRequest) error {
	placement, found := s.current.FindPlacement(request.Partition)
	delta := s.editCatalog()
	delta.RebuildOrders = []*catalog.RebuildOrder{{
		Revision: delta.Revision, Partition: request.Partition, Epoch: request.Epoch,
		OrderedAt: s.persistent.ClusterTime, Reason: request.Reason,
	}}
	return require(found && placement.Epoch == request.Epoch && strings.TrimSpace(request.Reason) != "" && len(request.Reason) <= 1024 &&
		s.findRebuildOrder(partitionEpoch{Partition: request.Partition, Epoch: request.Epoch}) == nil)
}

func (s *State) isPrimary(node ring.NodeID, reported partitionEpoch) bool {
	placement, found := s.current.FindPlacement(reported.Partition)
	return found && placement.Epoch == reported.Epoch &&
		s.containsDevice(placement.Primaries(), func(device *catalog.Device) bool { return device.Node == node })
}

func (s *State) applyReport(node ring.NodeID, report *report) {
	s.persistent.RefusedRemovalCount += uint64(report.RefusedRemovalCount)
	if report.HasObjectCounts {
		s.persistent.ObjectCounts[node] = report.ObjectCounts
	}
	for _, rebuilt := range report.FinishedRebuilds {
		if order := s.findRebuildOrder(rebuilt); order != nil && s.isPrimary(node, rebuilt) {
			finished, delta := *order, s.editCatalog()
			finished.IsFinished = true
			delta.RebuildOrders = append(delta.RebuildOrders, &finished)
		}
	}
	for _, entry := range report.Drained {
		device := s.current.FindDevice(entry.Device)
		if device != nil && device.Node == node && !device.IsDrained && !isAssignable(device) && s.placementCounts[device.ID] == 0 &&
			entry.Epoch >= s.persistent.UnlistedEpochs[device.ID] && entry.Epoch <= s.current.Epoch {
			drained, delta := *device, s.editCatalog()
			drained.IsDrained = true
			delta.Devices = append(delta.Devices, &drained)
		}
	}
	for _, purged := range report.Purged {
		s.recordPurgeProgress(node, purged)
	}
}
