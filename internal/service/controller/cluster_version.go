package controller

import (
	"fmt"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// activationInterval gives every running gateway and daemon the time to poll a new leader.
const activationInterval = 2 * controlapi.MaxPollWait

// listPeerVersions returns the version of every process that is connected, and the active version for each
// controller and each needed node that is not: it may return with its earlier release.
func (l *leader) listPeerVersions(m *catalog.Map) map[rpc.Peer]rpc.ClusterVersion {
	versions := map[rpc.Peer]rpc.ClusterVersion{}
	for index := range l.controllerCount() {
		versions[controlapi.ControllerPeer(uint32(index+1))] = m.ClusterVersion
	}
	for device := range m.AllDevices() {
		peer, hasLeft := m.DevicePeer(device.ID), device.IsRemoved && device.IsDrained
		if device.Incarnation > 0 && !hasLeft && !m.IsRevoked(peer) {
			versions[peer] = m.ClusterVersion
		}
	}
	for peer, version := range l.endpoint.ListPeerVersions() {
		// A process below the active version is refused already.
		// An administrator below rpc.MinClusterVersion, such as a console, must not keep all nodes from serving.
		if version >= m.ClusterVersion && !m.IsRevoked(peer) && (peer.Role != rpc.RoleAdmin || version >= rpc.MinClusterVersion) {
			versions[peer] = version
		}
	}
	return versions
}

// findCommonVersion returns the highest version that all processes support.
func (l *leader) findCommonVersion(m *catalog.Map) rpc.ClusterVersion {
	lowest := l.options.supportedVersion
	for _, version := range l.listPeerVersions(m) {
		lowest = min(lowest, version)
	}
	return lowest
}

// runActivation raises the cluster version to the highest one that all processes support, until the end of the term.
func (l *leader) runActivation() {
	for sched.SleepContext(l.lifetime, activationInterval) {
		m := l.machine.getMap()
		if m.Revision == 0 || m.ClusterVersion >= l.options.supportedVersion || l.endRestoredOrders() != nil {
			continue
		}
		if lowest := l.findCommonVersion(m); lowest > m.ClusterVersion {
			_, err := l.propose(state.Command{ActivateVersion: uint8(lowest)})
			l.logger.Info("activating a cluster version", "cluster_version", lowest, "error", err)
		}
	}
}

// listOutdatedProcesses names the processes that keep the leader's version from becoming active.
func (l *leader) listOutdatedProcesses() (names []string) {
	m := l.machine.getMap()
	if m.Revision == 0 || m.ClusterVersion >= l.options.supportedVersion {
		return nil
	}
	for peer, version := range l.listPeerVersions(m) {
		if version < l.options.supportedVersion {
			names = append(names, l.formatPeer(m, peer))
		}
	}
	slices.Sort(names)
	return names
}

func (c *controller) formatPeer(m *catalog.Map, peer rpc.Peer) string {
	if address, found := controlapi.ResolveController(c.options.ControllerAddresses, peer); found {
		return "controller " + address
	}
	if node := m.FindNode(ring.NodeID(peer.ID)); node != nil && peer.Role&(rpc.RoleNode|rpc.RoleDaemon) != 0 {
		return fmt.Sprintf("%v %s", peer.Role, node.Name)
	}
	return peer.String()
}
