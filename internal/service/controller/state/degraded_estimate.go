package state

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

// scanReportDelay is the time after repair-after within which the heartbeats count the scans for an outage.
const scanReportDelay = 5 * time.Second

// addDegradedEstimate raises the count of status to the objects of the partitions that lack a copy, and that repair has not scanned.
// Keys are hashed, so the partitions of a ring hold about equally many.
func (s *State) addDegradedEstimate(status *controlapi.Status) {
	m, statistics := s.current, &status.Statistics
	var partitionCounts, objectCounts [ring.PolicyCount]float64
	for placement := range m.AllPlacements() {
		if hasUnscannedOutage(m, placement, status) || hasUnsurveyedLoss(m, placement, s.persistent.Surveys.getSurvey(placement.Partition)) {
			partitionCounts[placement.Partition.Policy()]++
		}
	}
	if partitionCounts == [ring.PolicyCount]float64{} {
		return
	}
	for bucket := range m.AllBucketsByName() {
		coldClassCount := s.persistent.ColdClassCounts[bucket.ID]
		objectCounts[bucket.Policy] += float64(s.persistent.BucketVolumes[bucket.ID].ObjectCount - coldClassCount)
		objectCounts[ring.Cold] += float64(coldClassCount)
	}
	estimate := -statistics.LostObjectCount - status.Redundancy.MisplacedObjectCount
	for policy, count := range partitionCounts {
		if count > 0 {
			estimate += int64(objectCounts[policy] * count / float64(m.Rings[policy].PartitionCount()))
		}
	}
	if estimate > statistics.DegradedObjectCount {
		statistics.DegradedObjectCount, status.Redundancy.IsDegradedCountEstimated = estimate, true
	}
}

// hasUnscannedOutage reports whether a primary is down, unless the scans that follow repair-after have ended.
func hasUnscannedOutage(m *catalog.Map, placement ring.Placement, status *controlapi.Status) bool {
	cutoff := status.ClusterTime - (m.Settings.RepairAfter + scanReportDelay).Milliseconds()
	return slices.ContainsFunc(placement.BlobPrimaries(), func(id ring.DeviceID) bool {
		return m.IsDeviceDown(id) && (m.GetDownSince(m.Devices[id]) > cutoff || status.Statistics.ScanningPartitionCount > 0)
	})
}

// hasUnsurveyedLoss reports whether the latest event that has made survey obsolete is a start with an empty or old disk, and no crash.
func hasUnsurveyedLoss(m *catalog.Map, placement ring.Placement, survey controlapi.Survey) bool {
	if survey.Epoch == 0 || survey.IsCurrent(m, placement) {
		return false
	}
	latest := m.Devices[slices.MaxFunc(placement.BlobPrimaries(), func(a, b ring.DeviceID) int {
		return cmp.Compare(m.Devices[a].UncleanRevision, m.Devices[b].UncleanRevision)
	})]
	return survey.LossSum < controlapi.ComputeLossSum(m, placement) && latest.LostIncarnation >= max(latest.UncleanIncarnation, 1)
}
