package state

import (
	"ringstore/internal/cluster/catalog"
)

// findSameDevice returns nil unless m has device. The sides of a fork may have given one ID to different devices.
func findSameDevice(m *catalog.Map, device *catalog.Device) *catalog.Device {
	if other := m.FindDevice(device.ID); other != nil && other.Node == device.Node && other.Name == device.Name {
		return other
	}
	return nil
}

// discardForeignPositions forgets the devices that selected lacks, whose IDs other devices may receive.
func (s *State) discardForeignPositions(selected *catalog.Map) {
	for device := range s.current.AllDevices() {
		if findSameDevice(selected, device) == nil {
			delete(s.persistent.Positions, device.ID)
			delete(s.persistent.UncleanStarts, device.ID)
		}
	}
}

// mergeStarts returns device with the starts and losses that the backup s or one of branches has recorded. A restore at
// revision cannot discard those, because the disk holds their incarnations and may have voted with them.
func (s *State) mergeStarts(device *catalog.Device, branches []*catalog.Map, revision catalog.Revision) *catalog.Device {
	merged := *device
	merged.Incarnation = max(merged.Incarnation, s.persistent.Positions[device.ID].Incarnation)
	for _, branch := range branches {
		other := findSameDevice(branch, device)
		if other == nil {
			continue
		}
		merged.Incarnation = max(merged.Incarnation, other.Incarnation)
		merged.LostIncarnation = max(merged.LostIncarnation, other.LostIncarnation)
		// Two starts receive one incarnation only if the second disk lacks the first start.
		if other.Incarnation == device.Incarnation && other.UncleanRevision != device.UncleanRevision {
			merged.LostIncarnation = max(merged.LostIncarnation, other.Incarnation)
		}
	}
	mergeDeclaredLoss(&merged, device, branches)
	if mayLackStarts := s.isUnconfirmed || s.nodeIDFloor != 0; mayLackStarts && merged.Incarnation == 0 && !merged.IsDrained {
		// The incarnation 0 would prove that the disk holds nothing, so no recovery or drain would wait for it.
		merged.Incarnation = 1
	}
	if merged != *device {
		merged.UncleanIncarnation, merged.UncleanRevision = merged.Incarnation, revision
	}
	return &merged
}
