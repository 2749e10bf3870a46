package state

import (
	"maps"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// These limits keep the breakers' arithmetic from overflowing.
const (
	maxReportedObjectCount = 1 << 36
	maxReportedByteCount   = 1 << 56
)

// FindReportedPlacement returns the placement that reported names, if it is current and node serves
// one of its record primaries.
func FindReportedPlacement(m *catalog.Map, node ring.NodeID, reported controlapi.PartitionEpoch) (ring.Placement, bool) {
	placement, found := m.FindPlacement(reported.Partition)
	return placement, found && placement.Epoch == reported.Epoch &&
		slices.ContainsFunc(placement.Primaries(), func(device ring.DeviceID) bool { return m.Devices[device].Node == node })
}

// ReduceReport returns the part of report that needs a Command, or nil if there is none.
func (s *State) ReduceReport(node ring.NodeID, report *controlapi.Report) *Report {
	reduced := &Report{
		FinishedRebuilds: report.FinishedRebuilds, Drained: report.Drained, Purged: report.Purged,
		RefusedRemovalCount: report.RefusedRemovalCount, Backfill: report.Backfill, Evidence: s.selectMissingEvidence(report.Evidence),
	}
	isVersion3 := s.current.ClusterVersion >= rpc.ClusterVersion3
	if isVersion3 {
		reduced.Refund = report.Refund
	}
	if report.ObjectCounts != nil {
		if isVersion3 {
			reduced.BucketCounts = s.selectChangedCounts(report.ObjectCounts.Buckets)
		} else {
			reduced.ObjectCounts = s.sumByTenant(report.ObjectCounts.Buckets)
		}
		reduced.HasObjectCounts = !slices.Equal(reduced.ObjectCounts, s.persistent.ObjectCounts[node])
	}
	if len(report.FinishedRebuilds)+len(report.Drained)+len(report.Purged) == 0 && report.RefusedRemovalCount == 0 &&
		!reduced.HasObjectCounts && len(reduced.BucketCounts) == 0 && reduced.Refund == nil && reduced.Backfill == 0 && reduced.Evidence == nil {
		return nil
	}
	return reduced
}

func (s *State) sumByTenant(entries []controlapi.BucketObjectCount) (counts []TenantObjectCount) {
	sums := map[catalog.TenantID]volume{}
	for _, entry := range entries {
		if bucket := s.current.FindBucket(entry.Bucket); bucket != nil && !bucket.IsFinished() {
			sums[bucket.Tenant] = sums[bucket.Tenant].add(measureBucket(entry), 1)
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(sums)) {
		counts = append(counts, TenantObjectCount{Tenant: tenant, Count: sums[tenant].ObjectCount, ByteCount: sums[tenant].ByteCount})
	}
	return counts
}

func (t *transaction) applyReport(report *Report) error {
	node := t.command.Node
	if err := t.CheckNode(node); err != nil {
		return err
	}
	t.persistent.RefusedRemovalCount += uint64(report.RefusedRemovalCount)
	if report.HasObjectCounts {
		t.addObjectCounts(t.persistent.ObjectCounts[node], -1)
		t.addObjectCounts(report.ObjectCounts, 1)
		t.persistent.ObjectCounts[node] = report.ObjectCounts
	}
	t.recordBucketCounts(report.BucketCounts)
	if report.Refund != nil {
		t.refundPermit(report.Refund)
	}
	if report.Backfill != 0 {
		t.startBackfill(report.Backfill)
	}
	if report.Evidence != nil {
		t.adoptEvidence(report.Evidence)
	}
	for _, reported := range report.FinishedRebuilds {
		t.finishRebuild(reported)
	}
	for _, drained := range report.Drained {
		t.markDrained(drained)
	}
	for _, purged := range report.Purged {
		t.recordPurgeProgress(purged)
	}
	return nil
}

// clearUnlistedObjectCounts drops the counts of a node that is on no list, which may never report again.
func (s *State) clearUnlistedObjectCounts(node ring.NodeID) {
	if !slices.ContainsFunc(s.current.ListNodeDevices(node), func(device *catalog.Device) bool { return s.placementCounts[device.ID] > 0 }) {
		s.addObjectCounts(s.persistent.ObjectCounts[node], -1)
		delete(s.persistent.ObjectCounts, node)
	}
}

func (s *State) addObjectCounts(counts []TenantObjectCount, sign int64) {
	for _, entry := range counts {
		for _, tenant := range [...]catalog.TenantID{entry.Tenant, allTenants} {
			s.storedVolumes[tenant] = s.storedVolumes[tenant].add(volume{ObjectCount: entry.Count, ByteCount: entry.ByteCount}, sign)
		}
	}
}

func (t *transaction) finishRebuild(reported controlapi.PartitionEpoch) {
	placement, isValid := FindReportedPlacement(t.current, t.command.Node, reported)
	if order := t.current.FindRebuildOrder(placement); isValid && order != nil {
		finished, delta := *order, t.editCatalog()
		finished.IsFinished = true
		delta.RebuildOrders = append(delta.RebuildOrders, &finished)
	}
}

// markDrained accepts a report from any epoch since which the device has been on no list, so that
// the epochs of unrelated moves cannot delay a drain.
func (t *transaction) markDrained(report controlapi.DrainReport) {
	device := t.FindOwnedDevice(t.command.Node, report.Device)
	if device == nil || device.IsDrained || device.IsAssignable() || t.placementCounts[device.ID] > 0 ||
		report.Epoch < t.persistent.UnlistedEpochs[device.ID] || report.Epoch > t.current.Epoch {
		return
	}
	drained, delta := *device, t.editCatalog()
	drained.IsDrained = true
	delta.Devices = append(delta.Devices, &drained)
}
