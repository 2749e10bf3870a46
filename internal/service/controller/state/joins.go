package state

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// admitNode is idempotent until the node first starts, so a host can repeat a join whose reply was lost.
func (t *transaction) admitNode(admission *controlapi.NodeAdmission) error {
	spec := admission.Node
	spec.ID = 0
	if !t.IsInitialized() {
		if admission.IsExisting {
			return ErrNotInitialized
		}
		return t.addPendingNode(spec)
	}
	if t.command.MemberNonce != 0 && !t.current.ClusterVersion.Permits(rpc.GateMemberIdentity) {
		return rpc.Errorf(rpc.CodeUnavailable, "the cluster was initialized during the join of node=%.140q: try again", spec.Name)
	}
	node := t.current.FindNodeByName(spec.Name)
	switch isMember := node != nil && !node.IsRevoked; {
	case admission.IsExisting && !isMember:
		return rpc.Errorf(rpc.CodeNotFound, "node=%.140q does not exist or is revoked", spec.Name)
	case admission.IsExisting:
		if err := t.checkSameNode(node, spec); err != nil {
			return err
		}
	case !isMember || t.checkSameNode(node, spec) != nil || slices.ContainsFunc(t.current.ListNodeDevices(node.ID), hasStartedOrLeft):
		if admission.IsRepeated && node != nil {
			return rpc.Errorf(rpc.CodeConflict, "node=%q has already joined with this token", node.Name)
		}
		if err := t.changeMembership(&controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{spec}}); err != nil {
			return err
		}
		node = t.delta.Nodes[0]
	}
	t.result.Node, t.result.NodeNonce = node.ID, node.Nonce
	return nil
}

func hasStartedOrLeft(device *catalog.Device) bool { return device.Incarnation > 0 || device.IsRemoved }

// checkSameNode returns an error unless a configuration file with spec would work for node.
func (s *State) checkSameNode(node *catalog.Node, spec controlapi.NodeSpec) error {
	if node.Address != spec.Address {
		return rpc.Errorf(rpc.CodeConflict, "node=%q has address=%q, not %.140q; run `ringstore node set-address` to change it",
			node.Name, node.Address, spec.Address)
	}
	for _, device := range spec.Devices {
		if s.current.FindDeviceByName(node.ID, device.Name) == nil {
			return rpc.Errorf(rpc.CodeConflict, "node=%q has no device=%.140q", node.Name, device.Name)
		}
	}
	return nil
}

// addPendingNode reserves an ID for a node that the initialization will add.
func (t *transaction) addPendingNode(spec controlapi.NodeSpec) error {
	change := &controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{spec}}
	if err := cmp.Or(t.newMembershipEditor().addNode(spec), t.checkMembershipGates(change)); err != nil {
		return err
	}
	pending := t.persistent.PendingNodes
	index := slices.IndexFunc(pending, func(other controlapi.NodeSpec) bool {
		return other.Name == spec.Name || other.Address == spec.Address
	})
	if index < 0 {
		spec.Nonce = t.command.MemberNonce
		index, pending = len(pending), append(pending, spec)
	} else if other := pending[index]; other.Name != spec.Name || other.Address != spec.Address {
		return rpc.Errorf(rpc.CodeConflict, "node=%q has already joined with address=%q", other.Name, other.Address)
	}
	spec.ID, spec.Nonce = ring.NodeID(index+1), pending[index].Nonce
	pending[index], t.persistent.PendingNodes = spec, pending
	t.result.Node, t.result.NodeNonce = spec.ID, spec.Nonce
	return nil
}

// publishInitialNonces copies the nonces of the pending nodes to the first delta, and activates the cluster version that any nonce needs.
func (t *transaction) publishInitialNonces() {
	nonces := map[ring.NodeID]uint64{}
	for _, node := range t.delta.Nodes {
		if pending := t.persistent.PendingNodes; int(node.ID) <= len(pending) {
			node.Nonce = pending[node.ID-1].Nonce
		}
		if node.Nonce != 0 {
			t.delta.ClusterVersion = uint8(rpc.GateMemberIdentity)
		}
		nonces[node.ID] = node.Nonce
	}
	for _, device := range t.delta.Devices {
		device.Nonce = nonces[device.Node]
	}
}

func (e *membershipEditor) setRevoked(id ring.NodeID, isRevoked bool) {
	if node := *e.Nodes[id]; node.IsRevoked != isRevoked {
		node.IsRevoked = isRevoked
		e.Nodes[id] = &node
	}
}

// revokeNode also revokes the earlier holders of the name, which are removed already, and which no command can name otherwise.
func (e *membershipEditor) revokeNode(name string) error {
	for node := range e.AllNodes() {
		if node.Name == name && e.ClusterVersion >= rpc.ClusterVersion3 {
			e.setRevoked(node.ID, true)
		}
	}
	return e.updateDevices(controlapi.DeviceSelector{Node: name}, func(device *catalog.Device) {
		device.IsRemoved = true
		e.setRevoked(device.Node, true)
	})
}

// revokeRetiredNodes revokes each node that has been removed, on no list, and drained or down for the
// setting revoke-after. The delay lets a node that was only restarting finish its drain.
func (t *transaction) revokeRetiredNodes(e *membershipEditor) {
	isNeeded := make([]bool, len(e.Nodes))
	for device := range e.AllDevices() {
		if !device.IsRemoved || t.placementCounts[device.ID] > 0 || !device.IsDrained && !e.IsDeviceDown(device.ID) {
			isNeeded[device.Node] = true
		}
	}
	for node := range e.AllNodes() {
		switch retiredAt, isRetired := t.persistent.RetirementTimes[node.ID]; {
		case isNeeded[node.ID] || node.IsRevoked:
			delete(t.persistent.RetirementTimes, node.ID)
		case !isRetired:
			t.persistent.RetirementTimes[node.ID] = e.clusterTime
		case e.hasElapsed(retiredAt, e.Settings.RevokeAfter):
			e.setRevoked(node.ID, true)
		}
	}
}

// ListPendingNodes returns the nodes that have joined before the initialization.
func (s *State) ListPendingNodes() []controlapi.NodeSpec {
	return slices.Clone(s.persistent.PendingNodes)
}
