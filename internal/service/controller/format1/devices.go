package format1

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

func (p position) isBelow(other position) bool {
	return cmp.Or(cmp.Compare(p.Incarnation, other.Incarnation), cmp.Compare(p.Sequence, other.Sequence)) < 0
}

func (s *State) ownsEachOnce(node ring.NodeID, entries []devicePosition) bool {
	isListed := map[ring.DeviceID]bool{}
	for _, entry := range entries {
		if device := s.current.FindDevice(entry.Device); device == nil || device.Node != node || isListed[entry.Device] {
			return false
		}
		isListed[entry.Device] = true
	}
	return true
}

func (s *State) hasCurrentIncarnation(entry devicePosition) bool {
	device := s.current.FindDevice(entry.Device)
	return device != nil && device.Incarnation > 0 && device.Incarnation == entry.Position.Incarnation
}

func (s *State) recordPositions(entries []devicePosition) {
	for _, entry := range entries {
		if s.hasCurrentIncarnation(entry) && s.persistent.Positions[entry.Device].isBelow(entry.Position) {
			s.persistent.Positions[entry.Device] = entry.Position
		}
	}
}

func (s *State) startDevices(id ring.NodeID, start *start) error {
	if !s.ownsEachOnce(id, start.Found) {
		return errRefused
	}
	for index, known := range start.Known[:min(len(start.Known), len(start.Found))] {
		if s.persistent.Positions[start.Found[index].Device].Incarnation > known {
			return errRefused
		}
	}
	s.recordPositions(start.Observed)
	delta, node := s.editCatalog(), *s.current.Nodes[id]
	for _, previous := range s.current.ListNodeDevices(id) {
		device, index := *previous, slices.IndexFunc(start.Found, func(found devicePosition) bool { return found.Device == previous.ID })
		if index >= 0 {
			s.issueIncarnation(&device, start.Found[index].Position)
		} else if node.IsDown && !device.IsOffline {
			device.IsOffline, device.OfflineSince = true, node.DownSince
		}
		delta.Devices = append(delta.Devices, &device)
	}
	node.IsDown, node.DownSince = false, 0
	delta.Nodes = []*catalog.Node{&node}
	return nil
}

func (s *State) issueIncarnation(device *catalog.Device, found position) {
	recorded, highest := s.persistent.Positions[device.ID], max(found.Incarnation, device.Incarnation)
	device.Incarnation, device.IsOffline, device.OfflineSince = 1, false, 0
	if recorded.Incarnation == 0 && highest <= 1 {
		return
	}
	device.Incarnation = max(highest, s.persistent.IncarnationFloor) + 1
	if found.isBelow(recorded) || device.LostIncarnation > recorded.Incarnation {
		device.LostIncarnation = device.Incarnation
	}
}

func (s *State) confirmDevices(node ring.NodeID, entries []devicePosition) error {
	if !s.ownsEachOnce(node, entries) || slices.ContainsFunc(entries, func(e devicePosition) bool { return !s.hasCurrentIncarnation(e) }) {
		return errRefused
	}
	s.recordPositions(entries)
	return nil
}

func (s *State) applyTick(tick *tick) {
	if !s.isInitialized() {
		return
	}
	s.persistent.ClusterTime = max(s.persistent.ClusterTime, tick.ClusterTime)
	s.recordPositions(tick.Positions)
	for _, expired := range tick.ExpiredLeases {
		s.persistent.Leases[expired.Node] = slices.DeleteFunc(s.persistent.Leases[expired.Node],
			func(other lease) bool { return other == expired })
	}
	for bucket := range s.current.AllBuckets() {
		if bucket.State == catalog.BucketDeleting && s.persistent.ClusterTime-bucket.StateSince >= (2*time.Minute).Milliseconds() {
			s.setBucketState(*bucket, catalog.BucketActive)
		}
	}
	e := s.newMemberEditor()
	e.markMembers(tick.DownNodes, tick.OfflineDevices, true, e.clusterTime)
	e.markMembers(tick.UpNodes, tick.OnlineDevices, false, 0)
	mayMoveOut := e.mayMoveOut()
	for device := range e.AllDevices() {
		isOverdue := e.isOverdue(device) || slices.Contains(tick.OverdueDevices, device.ID)
		updated := *device
		updated.IsOut = e.isDeviceDown(device) && (device.IsOut || mayMoveOut && isInService(device) && isOverdue)
		updated.IsDrained = !isAssignable(&updated) && s.placementCounts[device.ID] == 0 && (device.IsDrained || device.Incarnation == 0)
		if updated.IsOut != device.IsOut || updated.IsDrained != device.IsDrained {
			e.Devices[device.ID] = &updated
		}
	}
	s.revokeRetiredNodes(e)
	s.putMembers(e)
}

func (e *memberEditor) markMembers(nodes []ring.NodeID, devices []ring.DeviceID, isDown bool, since int64) {
	for _, id := range nodes {
		if node := *e.Nodes[id]; node.IsDown != isDown {
			node.IsDown, node.DownSince = isDown, since
			e.Nodes[id] = &node
		}
	}
	for _, id := range devices {
		if device := *e.Devices[id]; device.IsOffline != isDown {
			device.IsOffline, device.OfflineSince = isDown, since
			e.Devices[id] = &device
		}
	}
}

func (e *memberEditor) mayMoveOut() bool {
	var deviceCount, downCount int64
	for device := range e.AllDevices() {
		if isInService(device) {
			deviceCount++
			if e.isDeviceDown(device) {
				downCount++
			}
		}
	}
	return downCount*100 <= e.Settings.MaxOutPercent*deviceCount
}

func (e *memberEditor) isOverdue(device *catalog.Device) bool {
	downSince, timeout := e.clusterTime, e.Settings.NodeOutAfter
	if node := e.Nodes[device.Node]; node.IsDown {
		downSince = node.DownSince
	}
	if device.IsOffline {
		downSince = min(downSince, device.OfflineSince)
	}
	if device.Incarnation == 0 {
		timeout = max(timeout, 10*time.Minute)
	}
	return e.clusterTime-downSince >= timeout.Milliseconds()
}

func (s *State) revokeRetiredNodes(e *memberEditor) {
	isNeeded := make([]bool, len(e.Nodes))
	for device := range e.AllDevices() {
		if !device.IsRemoved || s.placementCounts[device.ID] > 0 || !device.IsDrained && !e.isDeviceDown(device) {
			isNeeded[device.Node] = true
		}
	}
	for node := range e.AllNodes() {
		switch retiredAt, isRetired := s.persistent.RetirementTimes[node.ID]; {
		case isNeeded[node.ID] || node.IsRevoked:
			delete(s.persistent.RetirementTimes, node.ID)
		case !isRetired:
			s.persistent.RetirementTimes[node.ID] = e.clusterTime
		case e.clusterTime-retiredAt >= e.Settings.RevokeAfter.Milliseconds():
			e.setRevoked(node.ID, true)
		}
	}
}
