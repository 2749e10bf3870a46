package controller

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// versionSelector returns the cluster version that a restore of selected activates.
type versionSelector func(selected *catalog.Map, mayLackMoves bool) (rpc.ClusterVersion, error)

// mayLackMovesLocked reports whether the devices that may have voted under a catalog that selected does not contain hold
// a quorum of any list. A node without a cluster time has followed no leader since its start, so its catalog may predate its disks.
func (r *restoration) mayLackMovesLocked(selected *catalog.Map) bool {
	mayBeAhead := make([]bool, len(selected.Devices))
	for device := range selected.AllDevices() {
		offer := r.offers[device.Node]
		mayBeAhead[device.ID] = offer.ClusterTime == 0 ||
			offer.Fingerprint != selected.Fingerprint() || !selected.Contains(offer.Revision, offer.Hash)
	}
	isMember := func(device ring.DeviceID) bool { return mayBeAhead[device] }
	for placement := range selected.AllPlacements() {
		policy := placement.Partition.Policy()
		if placement.Current.HasQuorum(policy, isMember) || placement.Target().HasQuorum(policy, isMember) {
			return true
		}
	}
	return false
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
		return 0, rpc.Errorf(rpc.CodeConflict, "a restore without a running quorum of each partition needs cluster_version=%d: "+
			"upgrade process_count=%d processes (%s), and try again",
			rpc.ClusterVersion3, len(names), strings.Join(names[:min(len(names), maxReportedNames)], ", "))
	}
	return rpc.ClusterVersion3, nil
}
