package admin

import (
	"slices"
	"strings"
	"testing"

	"ringstore/internal/catalog/catalogtest"
	"ringstore/internal/control"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

func TestAssess(t *testing.T) {
	testCases := []struct {
		name          string
		downNodeCount int
		edit          func(*control.Status)
		// expected holds the health and then the codes of the findings.
		expected string
	}{
		{"healthy", 0, nil, "ok"},
		{"two nodes down", 2, nil, "degraded nodes_down"},
		{"three nodes down", 3, nil, "critical too_many_failures no_quorum nodes_down"},
		{"retired node down", 1, func(s *control.Status) { s.Nodes[0].Devices[0] = control.DeviceStatus{IsRemoved: true} }, "ok"},
		{"removed node down too early", 1, func(s *control.Status) { s.Nodes[0].Devices[0].IsRemoved = true }, "degraded nodes_down"},
		{"node moved out", 1, func(s *control.Status) { s.Nodes[0].Devices[0] = control.DeviceStatus{IsOut: true} }, "attention nodes_down"},
		{"offline device", 0, func(s *control.Status) { s.Nodes[0].Devices[0].IsOffline = true }, "degraded devices_offline"},
		{"full device", 0, func(s *control.Status) { s.Nodes[0].Devices[0].UsedBytes = 900 }, "attention devices_full"},
		{"unknown is not safe", 0, func(s *control.Status) { s.Nodes[0].HasHeartbeat = false }, "attention no_heartbeat"},
		{"severity order", 1, func(s *control.Status) { s.Statistics.LostObjectCount, s.AreRemovalsPaused = 1, true }, "critical lost_objects nodes_down removals_paused"},
		{"degraded objects", 0, func(s *control.Status) { s.Statistics.DegradedObjectCount = 1 }, "degraded degraded_objects"},
		{"breakers", 0, func(s *control.Status) {
			s.IsClusterBreakerTripped, s.TrippedTenants = true, append(s.TrippedTenants, catalogtest.Tenant)
		}, "attention cluster_breaker tenant_breakers"},
		{"controller with clock skew", 0, func(s *control.Status) {
			s.Controllers = []control.ControllerStatus{{IsReachable: true, IsVoter: true, HasClockSkew: true}}
		}, "attention controller_clock_skew"},
		{"controller down", 0, func(s *control.Status) { s.Controllers = []control.ControllerStatus{{Address: "a:1"}} }, "attention controllers_down"},
		{"time lag", 0, func(s *control.Status) { s.ReferenceTime = 3_600_000 }, "attention time_lag"},
		{"moves", 0, func(s *control.Status) { s.MovingPartitionCount = 9 }, "ok moving"},
	}
	for _, testCase := range testCases {
		m, status := catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 8}), &control.Status{Revision: 1}
		for index, node := range slices.Collect(m.AllNodes()) {
			isDown := index < testCase.downNodeCount
			m = catalogtest.SetNodeDown(m, node.ID, isDown)
			status.Nodes = append(status.Nodes, control.NodeStatus{
				ID: node.ID, Name: node.Name, IsDown: isDown, HasHeartbeat: true, Devices: []control.DeviceStatus{{PartitionCount: 8, CapacityBytes: 1000}},
			})
		}
		if testCase.edit != nil {
			testCase.edit(status)
		}
		report := Assess(status, m)
		summary := report.Health.String()
		for _, finding := range report.Findings {
			summary += " " + finding.Code
		}
		if summary != testCase.expected {
			t.Errorf("%s: summary=%q, expected %q", testCase.name, summary, testCase.expected)
		}
	}
}

func TestDescribeDrain(t *testing.T) {
	testCases := []struct {
		node            control.NodeStatus
		device          control.DeviceStatus
		isDone          bool
		expectedMessage string
	}{
		{control.NodeStatus{}, control.DeviceStatus{PartitionCount: 3}, false, "NOT safe to switch off: 3 partitions"},
		{control.NodeStatus{}, control.DeviceStatus{}, false, "NOT safe to switch off: it is confirming"},
		{control.NodeStatus{IsDown: true}, control.DeviceStatus{}, true, "keep them until"},
		{control.NodeStatus{}, control.DeviceStatus{IsDrained: true}, true, "keep the node running"},
		{control.NodeStatus{IsSafeToSwitchOff: true}, control.DeviceStatus{IsDrained: true}, true, "a is safe to switch off"},
	}
	successor := control.NodeStatus{Name: "a", Devices: []control.DeviceStatus{{Weight: 1}}}
	for _, testCase := range testCases {
		node := testCase.node
		testCase.device.IsRemoved = true
		node.Name, node.Devices = "a", []control.DeviceStatus{testCase.device}
		progress, err := describeDrain([]control.NodeStatus{node, successor}, "a")
		if err != nil || progress.IsDone != testCase.isDone || progress.IsSafeToSwitchOff != node.IsSafeToSwitchOff || !strings.Contains(progress.Message, testCase.expectedMessage) {
			t.Errorf("progress=%+v error=%v, expected done=%v and %q", progress, err, testCase.isDone, testCase.expectedMessage)
		}
	}
	if _, err := describeDrain([]control.NodeStatus{successor}, "a"); rpc.GetCode(err) != rpc.CodeNotFound {
		t.Errorf("active node: error=%v, expected CodeNotFound", err)
	}
}

func TestParsePartition(t *testing.T) {
	expected := ring.MakePartitionID(ring.Cold, 77)
	if partition, err := ParsePartition(expected.String()); err != nil || partition != expected {
		t.Errorf("partition=%v error=%v, expected %v", partition, err, expected)
	}
	for _, name := range []string{"", "77", "warm/1", "hot/-1", "hot/16777216"} {
		if partition, err := ParsePartition(name); err == nil {
			t.Errorf("ParsePartition(%q) = %v, expected an error", name, partition)
		}
	}
}
