package state

import (
	"cmp"
	"net"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const maxAddressLength = 300

// membershipEditor changes a private copy of a Map's nodes and devices, so that each step of a
// change sees the steps before it.
type membershipEditor struct {
	catalog.Map
	clusterTime   int64
	deviceIDFloor ring.DeviceID
	// removedClasses holds, by node, the class of the last device that the change has removed.
	removedClasses map[ring.NodeID]string
}

func (s *State) newMembershipEditor() *membershipEditor {
	e := &membershipEditor{*s.current, s.persistent.ClusterTime, s.persistent.DeviceIDFloor, map[ring.NodeID]string{}}
	e.Nodes, e.Devices = slices.Clone(e.Nodes), slices.Clone(e.Devices)
	return e
}

// PreviewMembership returns the catalog with the nodes and devices that change would give it.
func (s *State) PreviewMembership(change *controlapi.MembershipChange) (*catalog.Map, error) {
	e := s.newMembershipEditor()
	// Each step leaves the editor consistent after an error, so the first error can be selected last.
	err := cmp.Or(
		applyEach(change.Remove, e.removeDevices),
		applyEach(change.AddNodes, e.addNode),
		applyEach(change.AddDevices, e.addDeviceToNode),
		applyEach(change.Reweight, e.reweightDevices),
		applyEach(change.Readdress, e.readdressNode),
		applyEach(change.Rezone, e.rezoneNode),
		applyEach(change.Approve, e.approveNode),
		applyEach(change.Revoke, e.revokeNode),
		applyEach(change.ReplaceNonces, e.copyNode),
		applyEach(change.Reclassify, e.reclassifyDevices),
		applyEach(change.LimitPolicies, e.limitPolicy),
		e.checkNodeCount(),
	)
	if err != nil {
		return nil, err
	}
	return &e.Map, nil
}

func applyEach[T any](values []T, apply func(T) error) error {
	for _, value := range values {
		if err := apply(value); err != nil {
			return err
		}
	}
	return nil
}

// checkMembershipGates keeps the refusals of the third release, whose leader has appended zones with a slash before refusing them.
func (t *transaction) checkMembershipGates(change *controlapi.MembershipChange) error {
	version := max(t.current.ClusterVersion, rpc.ClusterVersion(t.command.ActivateVersion))
	if !t.IsInitialized() && t.command.AdmitNode != nil && t.command.MemberNonce != 0 {
		version = rpc.ClusterVersion(rpc.GateMemberIdentity)
	}
	hasClasses := len(change.Reclassify)+len(change.LimitPolicies) > 0 ||
		slices.ContainsFunc(change.AddDevices, func(device controlapi.DeviceWeight) bool { return device.Class != "" })
	hasSites := slices.ContainsFunc(change.Rezone, func(node controlapi.NodeZone) bool { return ring.GetSite(node.Zone) != node.Zone })
	for _, node := range change.AddNodes {
		hasSites = hasSites || ring.GetSite(node.Zone) != node.Zone
		hasClasses = hasClasses || slices.ContainsFunc(node.Devices, func(device controlapi.DeviceSpec) bool { return device.Class != "" })
	}
	if hasClasses && !version.Permits(rpc.GateDeviceClasses) || hasSites && !version.Permits(rpc.GateSites) ||
		len(change.ReplaceNonces) > 0 && !version.Permits(rpc.GateNonceReplacement) {
		return rpc.Errorf(rpc.CodeConflict, "cluster_version=%d permits no device class, site or replacement of certificates", version)
	}
	return nil
}

func (t *transaction) changeMembership(change *controlapi.MembershipChange) error {
	edited, err := t.PreviewMembership(change)
	if err := cmp.Or(err, t.checkMembershipGates(change)); err != nil {
		return err
	}
	delta := t.editCatalog()
	delta.Nodes, delta.Devices = listReplaced(t.current.Nodes, edited.Nodes), listReplaced(t.current.Devices, edited.Devices)
	if len(change.LimitPolicies) > 0 {
		delta.Settings = &edited.Settings
	}
	for _, node := range delta.Nodes {
		if t.current.FindNode(node.ID) == nil || slices.Contains(change.ReplaceNonces, node.Name) {
			node.Nonce = t.command.MemberNonce
		}
	}
	for _, device := range delta.Devices {
		if t.current.FindDevice(device.ID) == nil {
			device.Nonce = t.command.MemberNonce
		}
	}
	return t.resumeMoves()
}

// listReplaced returns the entities of edited that original does not share.
func listReplaced[T any](original, edited []*T) (replaced []*T) {
	for id, entity := range edited {
		if entity != nil && (id >= len(original) || entity != original[id]) {
			replaced = append(replaced, entity)
		}
	}
	return replaced
}

func (e *membershipEditor) getNode(name string) (*catalog.Node, error) {
	node := e.FindNodeByName(name)
	if node == nil {
		return nil, rpc.Errorf(rpc.CodeNotFound, "node=%.140q does not exist", name)
	}
	return node, nil
}

// copyNode puts the node with name into the delta of the change.
func (e *membershipEditor) copyNode(name string) error {
	node, err := e.getNode(name)
	if err == nil {
		e.Nodes[node.ID] = new(*node)
	}
	return err
}

// updateDevices calls update on a copy of each selected device whose name has not been reused.
func (e *membershipEditor) updateDevices(selector controlapi.DeviceSelector, update func(*catalog.Device)) error {
	node, err := e.getNode(selector.Node)
	if err != nil {
		return err
	}
	err = rpc.Errorf(rpc.CodeNotFound, "node=%q has no device=%.140q", selector.Node, selector.Device)
	for _, device := range e.ListNodeDevices(node.ID) {
		if device == e.FindDeviceByName(node.ID, cmp.Or(selector.Device, device.Name)) {
			e.Devices[device.ID], err = new(*device), nil
			update(e.Devices[device.ID])
		}
	}
	return err
}

func (e *membershipEditor) removeDevices(selector controlapi.DeviceSelector) error {
	return e.updateDevices(selector, func(device *catalog.Device) {
		device.IsRemoved, e.removedClasses[device.Node] = true, device.Class
	})
}

func (e *membershipEditor) reclassifyDevices(change controlapi.DeviceClass) error {
	return cmp.Or(checkClass(change.Class), e.updateDevices(change.Selector, func(device *catalog.Device) { device.Class = change.Class }))
}

func (e *membershipEditor) limitPolicy(change controlapi.PolicyClass) error {
	if change.Policy >= ring.PolicyCount {
		return rpc.Errorf(rpc.CodeInvalid, "policy=%d does not exist", change.Policy)
	}
	e.Settings.SetDeviceClass(change.Policy, change.Class)
	return checkClass(change.Class)
}

func checkClass(class string) error {
	if class == controlapi.AnyClass {
		return rpc.Errorf(rpc.CodeInvalid, "class=%q is reserved", class)
	}
	return checkName("class", cmp.Or(class, "default"))
}

func (e *membershipEditor) reweightDevices(change controlapi.DeviceWeight) error {
	node, err := e.getNode(change.Selector.Node)
	if err != nil {
		return err
	}
	isNodeRemoved := e.isRemoved(node)
	err = e.updateDevices(change.Selector, func(device *catalog.Device) {
		e.setRevoked(device.Node, false)
		// A change to a whole node does not bring back a device that was retired by itself, or that is detached.
		if change.Selector.Device == "" && device.IsRemoved && (!isNodeRemoved || device.IsOffline) {
			return
		}
		device.Weight, device.IsRemoved = change.Weight, false
		device.IsDrained = device.IsDrained && !device.IsAssignable()
	})
	if err == nil && e.isRemoved(node) && e.ClusterVersion >= rpc.ClusterVersion3 {
		return rpc.Errorf(rpc.CodeConflict, "node=%q would stay removed, because all its devices are offline and may be detached; "+
			"run `ringstore device reweight` for each device that returns", node.Name)
	}
	return err
}

func (e *membershipEditor) isRemoved(node *catalog.Node) bool {
	return !slices.ContainsFunc(e.ListNodeDevices(node.ID), func(device *catalog.Device) bool { return !device.IsRemoved })
}

func (e *membershipEditor) checkAddress(id ring.NodeID, address string) error {
	if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" || len(address) > maxAddressLength {
		return rpc.Errorf(rpc.CodeInvalid, "address=%.140q: expected HOST:PORT", address)
	}
	for node := range e.AllNodes() {
		if node.Address == address && node.ID != id && !e.isRemoved(node) {
			return rpc.Errorf(rpc.CodeConflict, "address=%q belongs to node=%q", address, node.Name)
		}
	}
	return nil
}

func (e *membershipEditor) addNode(spec controlapi.NodeSpec) error {
	id := cmp.Or(spec.ID, e.GetNextNodeID())
	if err := cmp.Or(checkName("node", spec.Name), checkZone(cmp.Or(spec.Zone, "default"))); err != nil {
		return err
	}
	switch holder := e.FindNodeByName(spec.Name); {
	case id > catalog.MaxMemberID:
		return rpc.Errorf(rpc.CodeInvalid, "node_id=%d exceeds %d", id, catalog.MaxMemberID)
	case len(spec.Devices) == 0:
		return rpc.Errorf(rpc.CodeInvalid, "node=%q has no device", spec.Name)
	case holder != nil && !e.isRemoved(holder):
		return rpc.Errorf(rpc.CodeConflict, "node=%q already exists", spec.Name)
	case e.FindNode(id) != nil:
		return rpc.Errorf(rpc.CodeConflict, "node_id=%d was issued to node=%q", id, e.Nodes[id].Name)
	}
	if err := e.checkAddress(id, spec.Address); err != nil {
		return err
	}
	e.Nodes = append(e.Nodes, make([]*catalog.Node, max(0, int(id)+1-len(e.Nodes)))...)
	e.Nodes[id] = &catalog.Node{ID: id, Name: spec.Name, Zone: spec.Zone, Address: spec.Address, IsDown: true, DownSince: e.clusterTime}
	return applyEach(spec.Devices, func(device controlapi.DeviceSpec) error { return e.addDevice(e.Nodes[id], device, spec.AwaitsApproval) })
}

func (e *membershipEditor) addDeviceToNode(addition controlapi.DeviceWeight) error {
	node, err := e.getNode(addition.Selector.Node)
	if err != nil {
		return err
	}
	if node.IsRevoked {
		return rpc.Errorf(rpc.CodeConflict, "node=%q is revoked", node.Name)
	}
	spec := controlapi.DeviceSpec{Name: addition.Selector.Device, Weight: addition.Weight}
	spec.Class = cmp.Or(addition.Class, e.removedClasses[node.ID])
	return e.addDevice(node, spec, slices.ContainsFunc(e.ListNodeDevices(node.ID), awaitsApproval))
}

func (e *membershipEditor) addDevice(node *catalog.Node, spec controlapi.DeviceSpec, awaitsApproval bool) error {
	if err := cmp.Or(checkName("device", spec.Name), checkClass(spec.Class)); err != nil {
		return err
	}
	switch holder := e.FindDeviceByName(node.ID, spec.Name); {
	case holder == nil:
	case !holder.IsRemoved:
		return rpc.Errorf(rpc.CodeConflict, "node=%q already has device=%q", node.Name, spec.Name)
	case !holder.IsDrained && holder.Incarnation > 0 && !e.IsDeviceDown(holder.ID) && e.ClusterVersion >= rpc.ClusterVersion3:
		// A node serves only one device of each name.
		return rpc.Errorf(rpc.CodeConflict, "device=%q of node=%q runs until it is drained; give the new device another name",
			spec.Name, node.Name)
	}
	e.Devices = append(e.Devices, make([]*catalog.Device, max(0, max(1, int(e.deviceIDFloor))-len(e.Devices)))...)
	if len(e.Devices) > catalog.MaxMemberID {
		return rpc.Errorf(rpc.CodeConflict, "all %d device IDs have been issued", catalog.MaxMemberID)
	}
	e.Devices = append(e.Devices, &catalog.Device{
		ID: ring.DeviceID(len(e.Devices)), Node: node.ID, Name: spec.Name, Weight: spec.Weight, Class: spec.Class, AwaitsApproval: awaitsApproval,
	})
	return nil
}

func (e *membershipEditor) readdressNode(change controlapi.NodeAddress) error {
	node, err := e.getNode(change.Node)
	if err != nil {
		return err
	}
	e.Nodes[node.ID] = new(*node)
	e.Nodes[node.ID].Address = change.Address
	return e.checkAddress(node.ID, change.Address)
}

func (e *membershipEditor) rezoneNode(change controlapi.NodeZone) error {
	node, err := e.getNode(change.Node)
	if err != nil {
		return err
	}
	e.Nodes[node.ID] = new(*node)
	e.Nodes[node.ID].Zone = change.Zone
	return checkZone(change.Zone)
}

// checkZone accepts NAME and SITE/RACK.
func checkZone(zone string) error {
	site, rack, hasSite := strings.Cut(zone, ring.SiteSeparator)
	if !hasSite {
		return checkName("zone", zone)
	}
	return cmp.Or(checkName("site", site), checkName("rack", rack))
}

func awaitsApproval(device *catalog.Device) bool { return device.AwaitsApproval && !device.IsRemoved }

func (e *membershipEditor) approveNode(name string) error {
	return e.updateDevices(controlapi.DeviceSelector{Node: name}, func(device *catalog.Device) {
		device.AwaitsApproval = false
		device.IsDrained = device.IsDrained && !device.IsAssignable()
	})
}

func (e *membershipEditor) checkNodeCount() error {
	for policy := range ring.Policy(ring.PolicyCount) {
		nodes := map[ring.NodeID]bool{}
		for device := range e.AllDevices() {
			if device.IsInService() && e.Settings.AdmitsClass(policy, device.Class) {
				nodes[device.Node] = true
			}
		}
		if e.HasRing(policy) && len(nodes) < policy.MinListLength() {
			return rpc.Errorf(rpc.CodeConflict, "the change leaves node_count=%d, but policy=%v needs %d with a device of class=%s", len(nodes),
				policy, policy.MinListLength(), cmp.Or(e.Settings.GetDeviceClass(policy), controlapi.AnyClass))
		}
	}
	return nil
}
