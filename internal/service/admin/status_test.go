package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

func TestAssess(t *testing.T) {
	testCases := []struct {
		name          string
		downNodeCount int
		edit          func(*controlapi.Status)
		// expected holds the health and then the codes of the findings.
		expected string
	}{
		{"healthy", 0, nil, "ok"},
		{"two nodes down", 2, nil, "degraded nodes_down no_second_primary"},
		{"three nodes down", 3, nil, "critical too_many_failures no_quorum nodes_down"},
		{"retired node down", 1, func(s *controlapi.Status) { s.Nodes[0].Devices[0] = controlapi.DeviceStatus{IsRemoved: true} }, "ok"},
		{"removed node down too early", 1, func(s *controlapi.Status) { s.Nodes[0].Devices[0].IsRemoved = true }, "degraded nodes_down"},
		{
			"node moved out", 1, func(s *controlapi.Status) { s.Nodes[0].Devices[0] = controlapi.DeviceStatus{IsOut: true} }, "attention nodes_down",
		},
		{"offline device", 0, func(s *controlapi.Status) { s.Nodes[0].Devices[0].IsOffline = true }, "degraded devices_offline"},
		{"full device", 0, func(s *controlapi.Status) { s.Nodes[0].Devices[0].UsedBytes = 900 }, "attention devices_full"},
		{"unknown is not safe", 0, func(s *controlapi.Status) { s.Nodes[0].HasHeartbeat = false }, "attention no_heartbeat"},
		{
			"severity order", 1, func(s *controlapi.Status) {
				s.Statistics.LostObjectCount, s.AreRemovalsPaused = 1, true
			}, "critical lost_objects nodes_down removals_paused",
		},
		{"degraded objects", 0, func(s *controlapi.Status) { s.Statistics.DegradedObjectCount = 1 }, "degraded degraded_objects"},
		{"breakers", 0, func(s *controlapi.Status) {
			s.IsClusterBreakerTripped, s.TrippedTenants = true, append(s.TrippedTenants, catalogtest.Tenant)
		}, "attention cluster_breaker tenant_breakers"},
		{"controller with clock skew", 0, func(s *controlapi.Status) {
			s.Controllers = []controlapi.ControllerStatus{{IsReachable: true, IsVoter: true, HasClockSkew: true}}
		}, "attention controller_clock_skew"},
		{
			"controller down", 0, func(s *controlapi.Status) {
				s.Controllers = []controlapi.ControllerStatus{{Address: "a:1"}}
			}, "attention controllers_down",
		},
		{"time lag", 0, func(s *controlapi.Status) { s.ReferenceTime = 3_600_000 }, "attention time_lag"},
		{"unsurveyed", 0, func(s *controlapi.Status) { s.Statistics.ScanningPartitionCount = 1 }, "degraded scanning"},
		{"overdue survey", 0, func(s *controlapi.Status) { s.Redundancy.OverduePartitionCount = 1 }, "attention surveys_overdue"},
		{"misplaced objects", 0, func(s *controlapi.Status) { s.Redundancy.MisplacedObjectCount = 1 }, "attention misplaced_objects"},
		{"uninspected writes", 0, func(s *controlapi.Status) { s.Redundancy.DeviceRevision = 1 }, "attention uninspected_writes"},
		{"silent daemon", 0, func(s *controlapi.Status) {
			s.Nodes[0].Repair = controlapi.RepairState{SilentRoles: []string{"replicator"}, UnservedRoles: []string{"replicator"}}
		}, "attention daemon_work_unserved"},
		{"substituted daemon", 0, func(s *controlapi.Status) { s.Nodes[0].Repair.SilentRoles = []string{"replicator"} }, "ok daemons_silent"},
		{"slow node", 0, func(s *controlapi.Status) { s.Nodes[0].Slowness = []controlapi.Slowness{{Cause: "cpu"}} }, "ok slow_cpu"},
		{"slow device", 0, func(s *controlapi.Status) { s.Nodes[0].Slowness = []controlapi.Slowness{{Cause: "disk", Device: 1}} }, "ok slow_disk"},
		{"overdue audit", 0, func(s *controlapi.Status) { s.Nodes[0].Devices[0].IsAuditOverdue = true }, "attention audit_overdue"},
		{"corrupt device", 0, func(s *controlapi.Status) { s.Nodes[0].Devices[0].CorruptCopyCount = 272 }, "attention devices_corrupt"},
		{"one corrupt copy", 0, func(s *controlapi.Status) { s.Nodes[0].Devices[0].CorruptCopyCount = 1 }, "ok"},
		{"heartbeat from before the command", 0, func(s *controlapi.Status) {
			s.Nodes[0].HeartbeatAge = 2 * time.Second
			DiscardOldHeartbeats(s, time.Second)
		}, "attention no_heartbeat"},
		{"moves", 0, func(s *controlapi.Status) { s.MovingPartitionCount = 9 }, "ok moving"},
	}
	for _, testCase := range testCases {
		m, status := catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 8}), &controlapi.Status{Revision: 1}
		for index, node := range slices.Collect(m.AllNodes()) {
			isDown := index < testCase.downNodeCount
			m = catalogtest.SetNodeDown(m, node.ID, isDown)
			status.Nodes = append(status.Nodes, controlapi.NodeStatus{
				ID: node.ID, Name: node.Name, IsDown: isDown, HasHeartbeat: true,
				Devices: []controlapi.DeviceStatus{{PartitionCount: 8, CapacityBytes: 1000}},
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

func TestMisplacedObjectsBlameSpaceOnlyOfFullDevice(t *testing.T) {
	for usedBytes, expected := range map[int64]bool{0: false, 990: true} {
		device := controlapi.DeviceStatus{CapacityBytes: 1000, UsedBytes: usedBytes}
		status := &controlapi.Status{Revision: 1, Nodes: []controlapi.NodeStatus{{HasHeartbeat: true, Devices: []controlapi.DeviceStatus{device}}}}
		status.Redundancy.MisplacedObjectCount = 1
		findings := Assess(status, catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 8})).Findings
		index := slices.IndexFunc(findings, func(finding Finding) bool { return finding.Code == "misplaced_objects" })
		if index < 0 || strings.Contains(findings[index].Action, "free space") != expected {
			t.Errorf("used_bytes=%d: findings=%+v, expected mentions_space=%t", usedBytes, findings, expected)
		}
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
