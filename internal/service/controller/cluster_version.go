package controller

import (
	"fmt"
	"slices"
	"strings"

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
	for _, id := range l.listControllerIDs() {
		versions[controlapi.ControllerPeer(id)] = m.ClusterVersion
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
	if address, found := c.directory.ResolveAddress(peer); found {
		return "controller " + address
	}
	if node := m.FindNode(ring.NodeID(peer.ID)); node != nil && peer.Role&(rpc.RoleNode|rpc.RoleDaemon) != 0 {
		return fmt.Sprintf("%v %s", peer.Role, node.Name)
	}
	return peer.String()
}

// A cluster below rpc.MinClusterVersion has no serving node of this release. Until the activation, the leader starts no device and changes
// no ring, because a restore by an earlier release may have left rebuild orders open, and placements whose moves it has discarded.

// getMinClusterVersion is rpc.MinClusterVersion unless Options.supportedVersion is lower.
func (l *leader) getMinClusterVersion() rpc.ClusterVersion {
	return min(rpc.MinClusterVersion, l.options.supportedVersion)
}

func (l *leader) checkMinClusterVersion(m *catalog.Map) error {
	if m.Revision == 0 || m.ClusterVersion >= l.getMinClusterVersion() {
		return nil
	}
	return m.ClusterVersion.CheckMinimum()
}

// endRestoredOrders ends the rebuild orders that a restore by an earlier release has left open. It must precede the
// activation, after which the state no longer identifies them.
func (l *leader) endRestoredOrders() error {
	for _, command := range accessState(l, (*state.State).PlanOrderCancellations) {
		if _, err := l.propose(command); err != nil {
			return err
		}
	}
	return nil
}

// selectRestoredVersion returns the cluster version that a restore of selected activates. It waits for no absent process, and fails
// for a connected server that would continue below that version.
func (l *leader) selectRestoredVersion(selected *catalog.Map, isConfirmed bool) (rpc.ClusterVersion, error) {
	required := rpc.MinClusterVersion
	if !isConfirmed {
		// The disks may hold data of any version that was activated after selected.
		required = max(required, l.options.supportedVersion)
	}
	if selected.ClusterVersion >= required {
		return selected.ClusterVersion, nil
	}
	var names []string
	for peer, supported := range l.endpoint.ListPeerVersions() {
		if supported < required && peer.Role != rpc.RoleAdmin && !selected.IsRevoked(peer) {
			names = append(names, l.formatPeer(selected, peer))
		}
	}
	if len(names) > 0 {
		slices.Sort(names)
		return 0, rpc.Errorf(rpc.CodeConflict, "a restore activates cluster_version=%d: upgrade process_count=%d processes (%s), and try again",
			required, len(names), strings.Join(names[:min(len(names), maxReportedNames)], ", "))
	}
	return required, nil
}

// checkPeerReleases ends this controller, and not the others, if it has joined a cluster that cannot be upgraded while it runs.
func (c *controller) checkPeerReleases() error {
	for peer, supported := range c.endpoint.ListPeerVersions() {
		m := c.machine.getMap()
		if peer.Role != rpc.RoleController || supported >= c.options.supportedVersion || supported < m.ClusterVersion {
			continue
		}
		// Until its admission, the controller may have applied only a part of the log.
		if supported < rpc.MinClusterVersion || c.isAdmitted.Load() && m.Revision > 0 && !m.IsMigrated() {
			return rpc.NewRunningClusterError(peer, supported)
		}
	}
	return nil
}
