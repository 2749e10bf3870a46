package state

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestStatusEstimatesTheObjectsThatRepairHasNotReached(t *testing.T) {
	t.Parallel()
	const partitionCount, objectsPerPartition, device = 16, 1000, 1
	healthy := catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: partitionCount})
	var affectedCount int64
	for placement := range healthy.AllPlacements() {
		if slices.Contains(placement.BlobPrimaries(), device) {
			affectedCount += objectsPerPartition
		}
	}
	crash := func(m *catalog.Map) *catalog.Map {
		return catalogtest.UpdateDevice(m, device, func(crashed *catalog.Device) {
			crashed.Incarnation++
			crashed.UncleanIncarnation, crashed.UncleanRevision = crashed.Incarnation, m.Revision+1
		})
	}
	down, emptied := catalogtest.SetNodeDown(healthy, device, true), catalogtest.MarkLost(healthy, device)
	overdueTime := (healthy.Settings.RepairAfter + scanReportDelay).Milliseconds()
	for _, c := range []struct {
		name                                      string
		surveyed, current                         *catalog.Map
		clusterTime, scanCount                    int64
		foundCount, misplacedCount, expectedCount int64
	}{
		{name: "healthy", surveyed: healthy, current: healthy},
		{name: "node down", surveyed: healthy, current: down, foundCount: 256, expectedCount: affectedCount},
		{name: "more found than estimated", surveyed: healthy, current: down, foundCount: 1e6, expectedCount: 1e6},
		{
			name: "scan in progress", surveyed: healthy, current: down, clusterTime: overdueTime, scanCount: 1,
			misplacedCount: 300, expectedCount: affectedCount - 300,
		},
		{name: "scans ended", surveyed: healthy, current: down, clusterTime: overdueTime, foundCount: 2, misplacedCount: 300, expectedCount: 2},
		{name: "empty disk", surveyed: healthy, current: emptied, expectedCount: affectedCount},
		{name: "refilled disk", surveyed: emptied, current: emptied},
		{name: "crash", surveyed: healthy, current: crash(healthy)},
		{name: "crash of a refilled disk", surveyed: emptied, current: crash(emptied)},
	} {
		s := New()
		s.current = c.current
		s.persistent.BucketVolumes[catalogtest.HotBucket] = volume{ObjectCount: partitionCount * objectsPerPartition}
		for placement := range c.surveyed.AllPlacements() {
			s.persistent.Surveys.ApplyReports(c.surveyed, ring.NodeID(placement.Current[0]), []controlapi.SurveyReport{{
				Kind: controlapi.SurveyFinished, Partition: placement.Partition,
				Survey: controlapi.Survey{Epoch: placement.Epoch, LossSum: controlapi.ComputeLossSum(c.surveyed, placement)},
			}}, 0)
		}
		status := controlapi.Status{
			ClusterTime: c.clusterTime, Redundancy: controlapi.RedundancyStatus{MisplacedObjectCount: c.misplacedCount},
			Statistics: controlapi.Statistics{DegradedObjectCount: c.foundCount, ScanningPartitionCount: c.scanCount},
		}
		s.AddEvidence(&status)
		count, isEstimated := status.Statistics.DegradedObjectCount, status.Redundancy.IsDegradedCountEstimated
		if count != c.expectedCount || isEstimated != (c.expectedCount > c.foundCount) {
			t.Errorf("%s: degraded_count=%d is_estimated=%t, expected %d", c.name, count, isEstimated, c.expectedCount)
		}
	}
}

// A cold-class object has a fragment on each of the 12 nodes, and a replicated one a copy on 3 of them.
func TestEstimateOfDegradedColdClassObjects(t *testing.T) {
	t.Parallel()
	const objectCount = 1200
	s := New()
	s.current = catalogtest.SetNodeDown(catalogtest.NewMap(catalogtest.Options{NodeCount: 12, PartitionCount: 16}), 1, true)
	estimateCount := func(coldClassCount uint64) int64 {
		counts := []controlapi.BucketObjectCount{{Bucket: catalogtest.HotBucket, Count: objectCount, ColdClassCount: coldClassCount}}
		s.recordBucketCounts(s.selectChangedCounts(counts))
		var status controlapi.Status
		s.AddEvidence(&status)
		return status.Statistics.DegradedObjectCount
	}
	for _, c := range [][2]int64{{objectCount, objectCount}, {objectCount / 2, objectCount/2 + objectCount/8}, {0, objectCount / 4}} {
		if count := estimateCount(uint64(c[0])); count != c[1] {
			t.Errorf("cold_class_count=%d: degraded_count=%d, expected %d", c[0], count, c[1])
		}
	}
	s.current.ClusterVersion = rpc.ClusterVersion4
	estimateCount(objectCount)
	if len(s.persistent.ColdClassCounts) > 0 {
		t.Errorf("cold_class_counts=%v at cluster version 4, expected none", s.persistent.ColdClassCounts)
	}
}
