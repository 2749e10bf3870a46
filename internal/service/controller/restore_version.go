package controller

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/transport/rpc"
)

// versionSelector returns the cluster version that a restore of selected activates.
type versionSelector func(selected *catalog.Map, mayLackMoves bool) (rpc.ClusterVersion, error)

// mayLackMovesLocked reports whether the nodes whose catalogs selected does not contain, or that are silent, hold a quorum.
func (r *restoration) mayLackMovesLocked(selected *catalog.Map) bool {
	var devices []ring.DeviceID
	for device := range selected.AllDevices() {
		if offer := r.offers[device.Node]; offer.Fingerprint != selected.Fingerprint() || !selected.Contains(offer.Revision, offer.Hash) {
			devices = append(devices, device.ID)
		}
	}
	return new(monitor.QuorumFinder).ContainsQuorum(selected, devices)
}

// selectRestoredVersion is a versionSelector. Only rpc.ClusterVersion3 keeps the voters of a discarded placement from
// serving old records. So if mayLackMoves is set, it waits for no absent process, and fails for a connected server without that version.
func (l *leader) selectRestoredVersion(selected *catalog.Map, mayLackMoves bool) (rpc.ClusterVersion, error) {
	version := max(selected.ClusterVersion, min(l.findCommonVersion(selected), rpc.ClusterVersion3))
	if version >= rpc.ClusterVersion3 || !mayLackMoves {
		return version, nil
	}
	var names []string
	for peer, supported := range l.endpoint.ListPeerVersions() {
		if supported < rpc.ClusterVersion3 && peer.Role != rpc.RoleAdmin && !selected.IsRevoked(peer) {
			names = append(names, l.formatPeer(selected, peer))
		}
	}
	if len(names) > 0 {
		slices.Sort(names)
		return 0, rpc.Errorf(rpc.CodeConflict, "a restore without the catalogs of a partition's quorum needs cluster_version=%d: "+
			"upgrade process_count=%d processes (%s), and try again",
			rpc.ClusterVersion3, len(names), strings.Join(names[:min(len(names), maxReportedNames)], ", "))
	}
	return rpc.ClusterVersion3, nil
}
