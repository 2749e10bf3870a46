package state

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// uncleanStart is a start whose disk was taken for intact, although a peer may yet report a later position.
type uncleanStart struct {
	Found       controlapi.Position
	Incarnation catalog.Incarnation
}

// IsNewPosition reports whether entry is above the recorded position of the current incarnation, or reveals a loss.
func (s *State) IsNewPosition(entry controlapi.DevicePosition) bool {
	return s.isAboveRecorded(entry) || s.revealsLoss(entry)
}

func (s *State) isAboveRecorded(entry controlapi.DevicePosition) bool {
	device := s.current.FindDevice(entry.Device)
	return device != nil && device.Incarnation > 0 && device.Incarnation == entry.Position.Incarnation &&
		entry.Position.Compare(s.persistent.Positions[entry.Device]) > 0
}

func (s *State) revealsLoss(entry controlapi.DevicePosition) bool {
	start, found := s.persistent.UncleanStarts[entry.Device]
	return found && entry.Position.Incarnation == start.Found.Incarnation && entry.Position.Sequence > start.Found.Sequence
}

func (s *State) recordPositions(entries []controlapi.DevicePosition) {
	for _, entry := range entries {
		if s.isAboveRecorded(entry) {
			s.persistent.Positions[entry.Device] = entry.Position
		}
	}
}

// markRevealedLosses marks in e each device that has started below one of entries.
func (t *transaction) markRevealedLosses(e *membershipEditor, entries []controlapi.DevicePosition) {
	for _, entry := range entries {
		if t.revealsLoss(entry) {
			device := *e.Devices[entry.Device]
			device.LostIncarnation = max(device.LostIncarnation, t.persistent.UncleanStarts[entry.Device].Incarnation)
			e.Devices[entry.Device] = &device
			delete(t.persistent.UncleanStarts, entry.Device)
		}
	}
}
