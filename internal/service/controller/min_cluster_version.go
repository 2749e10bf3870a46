package controller

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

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
func (l *leader) selectRestoredVersion(selected *catalog.Map) (rpc.ClusterVersion, error) {
	if selected.ClusterVersion >= rpc.MinClusterVersion {
		return selected.ClusterVersion, nil
	}
	var names []string
	for peer, supported := range l.endpoint.ListPeerVersions() {
		if supported < rpc.MinClusterVersion && peer.Role != rpc.RoleAdmin && !selected.IsRevoked(peer) {
			names = append(names, l.formatPeer(selected, peer))
		}
	}
	if len(names) > 0 {
		slices.Sort(names)
		return 0, rpc.Errorf(rpc.CodeConflict, "a restore activates cluster_version=%d: upgrade process_count=%d processes (%s), and try again",
			rpc.MinClusterVersion, len(names), strings.Join(names[:min(len(names), maxReportedNames)], ", "))
	}
	return rpc.MinClusterVersion, nil
}
