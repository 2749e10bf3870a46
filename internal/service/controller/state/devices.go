package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// CheckNode returns an error unless node is a member of the cluster.
func (s *State) CheckNode(node ring.NodeID) error {
	switch {
	case !s.IsInitialized():
		return ErrNotInitialized
	case s.current.FindNode(node) == nil:
		return rpc.Errorf(rpc.CodeForbidden, "node_id=%d is not a member of the cluster", node)
	}
	return nil
}

// FindOwnedDevice returns nil unless the device exists and belongs to node.
func (s *State) FindOwnedDevice(node ring.NodeID, id ring.DeviceID) *catalog.Device {
	if device := s.current.FindDevice(id); device != nil && device.Node == node {
		return device
	}
	return nil
}

func (t *transaction) checkOwnership(devices []controlapi.DevicePosition) error {
	if err := t.CheckNode(t.command.Node); err != nil {
		return err
	}
	for index, entry := range devices {
		if t.FindOwnedDevice(t.command.Node, entry.Device) == nil {
			return rpc.Errorf(rpc.CodeForbidden, "device=%d does not belong to node_id=%d", entry.Device, t.command.Node)
		}
		if slices.ContainsFunc(devices[:index], func(other controlapi.DevicePosition) bool { return other.Device == entry.Device }) {
			return rpc.Errorf(rpc.CodeInvalid, "device=%d is listed twice", entry.Device)
		}
	}
	return nil
}

func (t *transaction) startDevices(start *Start) error {
	if err := t.checkOwnership(start.Found); err != nil {
		return err
	}
	// The delayed request of a process that has died must not supersede the process that serves the device.
	for index, known := range start.Known[:min(len(start.Known), len(start.Found))] {
		device := start.Found[index].Device
		if confirmed := t.persistent.Positions[device].Incarnation; confirmed > known {
			return rpc.Errorf(rpc.CodeConflict, "another process has started device=%d: confirmed_incarnation=%d known_incarnation=%d",
				device, confirmed, known)
		}
	}
	t.recordPositions(start.Observed)
	delta, e := t.editCatalog(), t.newMembershipEditor()
	t.markRevealedLosses(e, start.Observed)
	for _, found := range start.Found {
		device := *e.Devices[found.Device]
		started := t.issueIncarnation(&device, found.Position)
		isDamaged := slices.Contains(start.Damaged, device.ID) || device.IsDeclaredLost
		device.IsDeclaredLost = false
		started.HasLostData = started.HasLostData || !started.IsFirst && isDamaged
		device.Incarnation, device.IsOffline, device.OfflineSince = started.Incarnation, false, 0
		// Positions are reported once a second, so only a recorded stop shows that the disk has all that it acknowledged.
		if started.HasLostData || !started.IsFirst && !slices.Contains(start.Stopped, device.ID) {
			device.UncleanIncarnation, device.UncleanRevision = started.Incarnation, delta.Revision
			t.persistent.UncleanStarts[device.ID] = uncleanStart{Found: found.Position, Incarnation: started.Incarnation}
		}
		if started.HasLostData {
			device.ReturnedDisk = t.recordReplacement(&device, found.Position, isDamaged)
			device.Replaced = t.describeReplacedDisks(device.ID)
			device.LostIncarnation = started.Incarnation
			delete(t.persistent.UncleanStarts, device.ID)
		}
		e.Devices[device.ID] = &device
		t.result.Started = append(t.result.Started, started)
	}
	node := *t.current.Nodes[t.command.Node]
	// A device that its node could not start stays down, from the time at which the node went down.
	for _, device := range e.ListNodeDevices(node.ID) {
		isStarted := slices.ContainsFunc(start.Found, func(found controlapi.DevicePosition) bool { return found.Device == device.ID })
		if node.IsDown && !isStarted && !device.IsOffline {
			offline := *device
			offline.IsOffline, offline.OfflineSince = true, node.DownSince
			e.Devices[device.ID] = &offline
		}
	}
	delta.Devices = listReplaced(t.current.Devices, e.Devices)
	node.IsDown, node.DownSince = false, 0
	delta.Nodes = []*catalog.Node{&node}
	return nil
}

func (s *State) issueIncarnation(device *catalog.Device, found controlapi.Position) controlapi.StartedDevice {
	recorded := s.persistent.Positions[device.ID]
	if recorded.Incarnation == 0 && max(found.Incarnation, device.Incarnation) <= 1 {
		// Two copies of a new node may start at once, so no incarnation is issued twice.
		return controlapi.StartedDevice{Incarnation: device.Incarnation + 1, IsFirst: true}
	}
	// A disk that persisted the incarnation of a loss and then stopped is above its recorded position,
	// so the loss is reported again until that incarnation is confirmed.
	isLossUnconfirmed := device.LostIncarnation > recorded.Incarnation
	return controlapi.StartedDevice{
		Incarnation: max(device.Incarnation, found.Incarnation, s.persistent.IncarnationFloor) + 1,
		HasLostData: found.Compare(recorded) < 0 || isLossUnconfirmed,
	}
}

func (t *transaction) confirmDevices(devices []controlapi.DevicePosition) error {
	if err := t.checkOwnership(devices); err != nil {
		return err
	}
	for _, entry := range devices {
		if current := t.current.Devices[entry.Device].Incarnation; entry.Position.Incarnation != current || current == 0 {
			return rpc.Errorf(rpc.CodeConflict, "device=%d confirms incarnation=%d, but current_incarnation=%d", entry.Device,
				entry.Position.Incarnation, current)
		}
	}
	t.recordPositions(devices)
	return nil
}
