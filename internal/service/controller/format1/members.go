package format1

import (
	"cmp"
	"net"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// memberEditor changes a private copy of the nodes and devices of a Map.
type memberEditor struct {
	catalog.Map
	clusterTime int64
}

func (s *State) newMemberEditor() *memberEditor {
	e := &memberEditor{Map: *s.current, clusterTime: s.persistent.ClusterTime}
	e.Nodes, e.Devices = slices.Clone(e.Nodes), slices.Clone(e.Devices)
	return e
}

func listReplaced[T any](original, edited []*T) (replaced []*T) {
	for id, entity := range edited {
		if entity != nil && (id >= len(original) || entity != original[id]) {
			replaced = append(replaced, entity)
		}
	}
	return replaced
}

func (s *State) putMembers(e *memberEditor) {
	nodes, devices := listReplaced(s.current.Nodes, e.Nodes), listReplaced(s.current.Devices, e.Devices)
	if len(nodes)+len(devices) > 0 {
		delta := s.editCatalog()
		delta.Nodes, delta.Devices = nodes, devices
	}
}

func (s *State) changeMembership(change *membershipChange) error {
	e := s.newMemberEditor()
	err := cmp.Or(
		applyEach(change.Remove, func(selector deviceSelector) error {
			return e.updateDevices(selector, func(device *catalog.Device) { device.IsRemoved = true })
		}),
		applyEach(change.AddNodes, e.addNode),
		applyEach(change.AddDevices, func(addition deviceWeight) error {
			return e.addDevice(e.FindNodeByName(addition.Selector.Node), deviceSpec{Name: addition.Selector.Device, Weight: addition.Weight})
		}),
		applyEach(change.Reweight, e.reweightDevices),
		applyEach(change.Readdress, e.readdressNode),
		applyEach(change.Revoke, func(name string) error {
			return e.updateDevices(deviceSelector{Node: name}, func(device *catalog.Device) {
				device.IsRemoved = true
				e.setRevoked(device.Node, true)
			})
		}),
		e.checkNodeCount(),
	)
	if err != nil {
		return err
	}
	s.putMembers(e)
	return s.setHolds(holds{})
}

func (e *memberEditor) updateDevices(selector deviceSelector, update func(*catalog.Device)) error {
	node, err := e.FindNodeByName(selector.Node), errRefused
	if node == nil {
		return err
	}
	for _, device := range e.ListNodeDevices(node.ID) {
		if device == e.FindDeviceByName(node.ID, cmp.Or(selector.Device, device.Name)) {
			e.Devices[device.ID], err = new(*device), nil
			update(e.Devices[device.ID])
		}
	}
	return err
}

func (e *memberEditor) reweightDevices(change deviceWeight) error {
	return e.updateDevices(change.Selector, func(device *catalog.Device) {
		e.setRevoked(device.Node, false)
		device.Weight, device.IsRemoved = change.Weight, false
		device.IsDrained = device.IsDrained && !isAssignable(device)
	})
}

func (e *memberEditor) setRevoked(id ring.NodeID, isRevoked bool) {
	if node := *e.Nodes[id]; node.IsRevoked != isRevoked {
		node.IsRevoked = isRevoked
		e.Nodes[id] = &node
	}
}

func isInService(device *catalog.Device) bool  { return device.Weight > 0 && !device.IsRemoved }
func isAssignable(device *catalog.Device) bool { return isInService(device) && !device.IsOut }

func (e *memberEditor) isDeviceDown(device *catalog.Device) bool {
	return device.IsOffline || e.Nodes[device.Node].IsDown
}

func (e *memberEditor) isPresent(node *catalog.Node) bool {
	return node != nil && slices.ContainsFunc(e.ListNodeDevices(node.ID), func(device *catalog.Device) bool { return !device.IsRemoved })
}

func (e *memberEditor) isAddressFree(id ring.NodeID, address string) bool {
	host, port, err := net.SplitHostPort(address)
	isHolder := func(node *catalog.Node) bool {
		return node != nil && node.Address == address && node.ID != id && e.isPresent(node)
	}
	return err == nil && host != "" && port != "" && len(address) <= 300 && !slices.ContainsFunc(e.Nodes, isHolder)
}

func (e *memberEditor) addNode(spec nodeSpec) error {
	id := cmp.Or(spec.ID, ring.NodeID(max(1, len(e.Nodes))))
	if !namePattern.MatchString(spec.Name) || !namePattern.MatchString(cmp.Or(spec.Zone, "default")) || id > catalog.MaxMemberID ||
		len(spec.Devices) == 0 || e.isPresent(e.FindNodeByName(spec.Name)) || e.FindNode(id) != nil || !e.isAddressFree(id, spec.Address) {
		return errRefused
	}
	e.Nodes = append(e.Nodes, make([]*catalog.Node, max(0, int(id)+1-len(e.Nodes)))...)
	e.Nodes[id] = &catalog.Node{ID: id, Name: spec.Name, Zone: spec.Zone, Address: spec.Address, IsDown: true, DownSince: e.clusterTime}
	return applyEach(spec.Devices, func(device deviceSpec) error { return e.addDevice(e.Nodes[id], device) })
}

func (e *memberEditor) addDevice(node *catalog.Node, spec deviceSpec) error {
	if node == nil || node.IsRevoked || !namePattern.MatchString(spec.Name) || len(e.Devices) > catalog.MaxMemberID {
		return errRefused
	}
	if holder := e.FindDeviceByName(node.ID, spec.Name); holder != nil && !holder.IsRemoved {
		return errRefused
	}
	if len(e.Devices) == 0 {
		e.Devices = append(e.Devices, nil)
	}
	e.Devices = append(e.Devices, &catalog.Device{ID: ring.DeviceID(len(e.Devices)), Node: node.ID, Name: spec.Name, Weight: spec.Weight})
	return nil
}

func (e *memberEditor) readdressNode(change nodeAddress) error {
	node := e.FindNodeByName(change.Node)
	if node == nil {
		return errRefused
	}
	e.Nodes[node.ID] = new(*node)
	e.Nodes[node.ID].Address = change.Address
	return require(e.isAddressFree(node.ID, change.Address))
}

func (e *memberEditor) checkNodeCount() error {
	nodes := map[ring.NodeID]bool{}
	for device := range e.AllDevices() {
		if isInService(device) {
			nodes[device.Node] = true
		}
	}
	return require((!e.HasRing(ring.Hot) || len(nodes) >= 5) && (!e.HasRing(ring.Cold) || len(nodes) >= 12))
}

func (s *State) admitNode(admission *nodeAdmission) error {
	spec, node := admission.Node, s.current.FindNodeByName(admission.Node.Name)
	spec.ID = 0
	hasStartedOrLeft := func(device *catalog.Device) bool { return device.Incarnation > 0 || device.IsRemoved }
	isSame := node != nil && !node.IsRevoked && node.Address == spec.Address &&
		!slices.ContainsFunc(spec.Devices, func(device deviceSpec) bool { return s.current.FindDeviceByName(node.ID, device.Name) == nil })
	switch {
	case admission.IsExisting:
		return require(isSame)
	case !s.isInitialized():
		return s.addPendingNode(spec)
	case isSame && !slices.ContainsFunc(s.current.ListNodeDevices(node.ID), hasStartedOrLeft):
		return nil
	case admission.IsRepeated && node != nil:
		return errRefused
	}
	return s.changeMembership(&membershipChange{AddNodes: []nodeSpec{spec}})
}

func (s *State) addPendingNode(spec nodeSpec) error {
	if err := s.newMemberEditor().addNode(spec); err != nil {
		return err
	}
	pending := s.persistent.PendingNodes
	index := slices.IndexFunc(pending, func(other nodeSpec) bool { return other.Name == spec.Name || other.Address == spec.Address })
	if index < 0 {
		index, pending = len(pending), append(pending, spec)
	} else if other := pending[index]; other.Name != spec.Name || other.Address != spec.Address {
		return errRefused
	}
	spec.ID = ring.NodeID(index + 1)
	pending[index], s.persistent.PendingNodes = spec, pending
	return nil
}
