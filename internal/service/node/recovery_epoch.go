package node

import (
	"encoding/binary"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// A restore or a rebuild changes which disks hold the current records, and skips IDs. A backup from before it lacks those facts, and
// voters with outdated records would serve. So each disk stores the ring epoch of the latest one, and starts only under a catalog that has it.

// recoveryEpochKey holds the big-endian findRecoveryEpoch of the latest catalog under which the disk has run.
var recoveryEpochKey = []byte{storage.PrefixNode, 'R'}

// findRecoveryEpoch returns the epoch of the latest restore or rebuild order in m, or 0 if the disks store none.
// The result changes at the activation of rpc.GateVersion6, so EvidenceRecorder then stores that of an earlier release.
func findRecoveryEpoch(m *catalog.Map) ring.Epoch {
	if !m.ClusterVersion.Permits(rpc.GateVersion6) {
		return 0
	}
	epoch := m.GetRestoreEpoch()
	for _, order := range m.RebuildOrders {
		epoch = max(epoch, order.Epoch)
	}
	return epoch
}

// addRecoveryEpoch adds the findRecoveryEpoch of m to batch, and returns batch.
func addRecoveryEpoch(batch *storage.Batch, m *catalog.Map) *storage.Batch {
	if epoch := findRecoveryEpoch(m); epoch != 0 {
		batch.Set(recoveryEpochKey, binary.BigEndian.AppendUint64(nil, uint64(epoch)))
	}
	return batch
}

// checkRecoveryEpoch refuses disk while m is restored from a backup that precedes a restore or rebuild which disk has seen.
// rpc.CodeUnavailable makes the node wait for the administrator's decision.
func checkRecoveryEpoch(m *catalog.Map, disk foundDisk) error {
	stored, accepted := disk.recoveryEpoch, catalog.Revision(m.Settings.AcceptedRestoreRevision)
	if stored == nil {
		// The previous release has stored only this one.
		stored = disk.restoreEpoch
	}
	// The epoch of a restore would not identify it, because the leader raises that if a disk has promised a later one.
	isAccepted := m.Lineage.Revision <= accepted && accepted <= m.Revision
	if len(stored) != 8 || isAccepted || !m.ClusterVersion.Permits(rpc.GateVersion6) {
		return nil
	}
	if seen := ring.Epoch(binary.BigEndian.Uint64(stored)); seen > m.Epoch || m.IsEpochSkipped(seen) {
		return rpc.Errorf(rpc.CodeUnavailable, "device=%d has seen a restore or rebuild at epoch=%d, which the restored backup lacks: "+
			"restore a later backup, or accept that old and deleted objects can return with `ringstore settings set %s=%d`",
			disk.ID, seen, catalog.AcceptedRestoreSetting, m.Lineage.Revision)
	}
	return nil
}
