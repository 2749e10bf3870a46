package console

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestTrafficHasNoSpikeAfterARestartOrSilence(t *testing.T) {
	steps := []struct {
		// processID is 0 if the node is silent.
		processID, requestCount uint64
		expectedRate            float32
	}{{1, 1000, 0}, {1, 1100, 50}, {0, 0, 0}, {1, 9000, 0}, {1, 9020, 10}, {2, 5, 0}, {2, 9, 2}}
	var meter trafficMeter
	meter.addReports(time.Unix(0, 0), nil)
	for index, step := range steps {
		reports := map[rpc.Peer]*activity.Report{}
		if step.processID != 0 {
			reports[rpc.NodePeer(1)] = &activity.Report{ProcessID: step.processID}
			reports[rpc.NodePeer(1)].Traffic.Latencies[activity.ClassWrite][3] = step.requestCount
		}
		points := meter.addReports(time.Unix(2*int64(index+1), 0), reports)
		if rate := points[index].Classes[activity.ClassWrite].RequestRate; rate != step.expectedRate {
			t.Errorf("step=%d: rate=%v, expected %v", index, rate, step.expectedRate)
		}
	}
}

func TestRebalanceProgressSurvivesAddedMoves(t *testing.T) {
	var meter rebalanceMeter
	for index, expected := range []rebalance{{0, 100, 0}, {40, 60, 40}, {40, 90, 20}, {120, 10, 40}, {0, 0, 0}, {0, 7, 0}} {
		if progress := meter.addSample(time.Unix(int64(index), 0), expected.RemainingCount); progress != expected {
			t.Errorf("step=%d: progress=%+v, expected %+v", index, progress, expected)
		}
	}
}

func TestAffectedPartitionsOfANode(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 14, PartitionCount: 128})
	var s sampler
	if _, err := s.getAffectedPartitions("1"); rpc.GetCode(err) != rpc.CodeUnavailable {
		t.Errorf("error=%v before the first sample, expected CodeUnavailable", err)
	}
	last := m.Rings[ring.Cold].Placement(127)
	node := m.FindDevice(last.Current[0]).Node
	s.ringCatalog, s.latest.Rings = m, describeRings(m, nil)
	if affected, err := s.getAffectedPartitions(fmt.Sprint(node)); err != nil || affected.Count != 0 {
		t.Errorf("affected=%+v error=%v in a healthy cluster, expected none", affected, err)
	}
	m = catalogtest.SetNodeDown(m, node, true)
	s.ringCatalog, s.latest.Rings = m, describeRings(m, nil, last.Partition)
	expectedCount := 0
	for placement := range m.AllPlacements() {
		if slices.Contains(placement.BlobPrimaries(), last.Current[0]) {
			expectedCount++
		}
	}
	affected, err := s.getAffectedPartitions(fmt.Sprint(node))
	if err != nil || affected.Count != expectedCount || len(affected.Partitions) != maxListedPartitionCount ||
		affected.Partitions[0] != (partitionState{"cold/127", stateUnavailable - stateFull}) {
		t.Errorf("affected=%+v error=%v, expected count=%d with cold/127 first", affected, err, expectedCount)
	}
	if _, err := s.getAffectedPartitions("99"); rpc.GetCode(err) != rpc.CodeNotFound {
		t.Errorf("error=%v for an unknown node, expected CodeNotFound", err)
	}
}

func TestPartitionOfADrainingDeviceIsAffectedBeforeItMoves(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 6, PartitionCount: 1})
	removed := *m.FindDevice(m.Rings[ring.Hot].Placement(0).Current[0])
	removed.IsRemoved = true
	m = catalogtest.Apply(m, catalog.Delta{Devices: []*catalog.Device{&removed}})
	if affected := listAffectedPartitions(m, describeRings(m, nil), removed.Node); affected.Count != 1 {
		t.Errorf("affected=%+v, expected the partition that still lists the device", affected)
	}
}

func TestPartitionStates(t *testing.T) {
	hot := []ring.PartitionID{ring.MakePartitionID(ring.Hot, 0)}
	testCases := []struct {
		name          string
		policy        ring.Policy
		downPositions []int
		report        activity.Report
		expected      byte
	}{
		{"handoff down", ring.Hot, []int{4}, activity.Report{}, stateFull},
		{"refilling", ring.Hot, nil, activity.Report{Repairing: hot}, stateRepairing},
		{"one replica down", ring.Hot, []int{2}, activity.Report{Repairing: hot}, stateOneDown},
		{"two replicas down", ring.Hot, []int{0, 1}, activity.Report{}, stateSeveralDown},
		{"no quorum", ring.Hot, []int{0, 3, 4}, activity.Report{}, stateUnavailable},
		{"lost object", ring.Hot, nil, activity.Report{Lost: hot}, stateUnavailable},
		{"four fragments down", ring.Cold, []int{8, 9, 10, 11}, activity.Report{}, stateSeveralDown},
		{"five fragments down with a quorum", ring.Cold, []int{7, 8, 9, 10, 11}, activity.Report{}, stateUnavailable},
	}
	for _, testCase := range testCases {
		m := catalogtest.NewMap(catalogtest.Options{NodeCount: 14, PartitionCount: 8})
		for _, position := range testCase.downPositions {
			m = catalogtest.SetNodeDown(m, m.FindDevice(m.Rings[testCase.policy].Placement(0).Current[position]).Node, true)
		}
		if state := describeRings(m, map[rpc.Peer]*activity.Report{{}: &testCase.report})[testCase.policy].States[0]; state != testCase.expected {
			t.Errorf("%s: state=%c, expected %c", testCase.name, state, testCase.expected)
		}
	}
}
