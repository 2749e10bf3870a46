package admin

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

func TestDescribeDrain(t *testing.T) {
	inService := controlapi.DeviceStatus{Name: "disk0", Weight: 1, PartitionCount: 9}
	moving := controlapi.DeviceStatus{Name: "disk1", IsRemoved: true, PartitionCount: 3}
	unlisted := controlapi.DeviceStatus{Name: "disk1", IsRemoved: true}
	failed := controlapi.DeviceStatus{Name: "disk1", IsRemoved: true, IsOffline: true}
	drained := controlapi.DeviceStatus{Name: "disk1", IsRemoved: true, IsDrained: true}
	out := controlapi.DeviceStatus{Name: "disk1", Weight: 1, IsOut: true, IsDrained: true}
	makeNode := func(devices ...controlapi.DeviceStatus) controlapi.NodeStatus {
		return controlapi.NodeStatus{Name: "a", HasHeartbeat: true, Devices: devices}
	}
	deadNode := makeNode(unlisted)
	deadNode.IsDown = true
	type nodes = []controlapi.NodeStatus
	for name, testCase := range map[string]struct {
		nodes    nodes
		expected Progress
	}{
		"moving":     {nodes{makeNode(moving)}, Progress{RemainingPartitionCount: 3, Message: "NOT safe to switch off: 3 partitions"}},
		"confirming": {nodes{makeNode(unlisted)}, Progress{Message: "NOT safe to switch off: it is confirming"}},
		"dead":       {nodes{deadNode}, Progress{IsDone: true, Message: "all partitions have left a, but the disks cannot be checked"}},
		"drained":    {nodes{makeNode(drained)}, Progress{IsDone: true, IsSafeToSwitchOff: true, Message: "a is safe to switch off"}},

		"out, and starting": {nodes{makeNode(out)}, Progress{Message: "NOT safe"}},

		"one drained device":  {nodes{makeNode(inService, drained)}, Progress{IsDone: true, Message: "disk1 (device_id=0); keep a running"}},
		"one failed device":   {nodes{makeNode(inService, failed)}, Progress{IsDone: true, Message: "all partitions have left disk1 ("}},
		"reused name":         {nodes{makeNode(drained), makeNode(inService)}, Progress{IsDone: true, Message: "keep a running"}},
		"reused while moving": {nodes{makeNode(moving), makeNode(inService)}, Progress{RemainingPartitionCount: 3, Message: "NOT safe"}},
		"reused, confirming":  {nodes{makeNode(unlisted), makeNode(inService)}, Progress{Message: "it is confirming"}},
		"reused while dead":   {nodes{deadNode, makeNode(inService)}, Progress{IsDone: true, Message: "keep them until"}},
		"predecessor moving":  {nodes{makeNode(moving), makeNode(drained)}, Progress{RemainingPartitionCount: 3, Message: "NOT safe"}},
		"predecessor dead":    {nodes{deadNode, makeNode(drained)}, Progress{IsDone: true, IsSafeToSwitchOff: true, Message: "a is safe"}},
	} {
		progress, err := DescribeProgress(&controlapi.Status{Nodes: testCase.nodes}, "a")
		if strings.Contains(progress.Message, testCase.expected.Message) {
			progress.Message = testCase.expected.Message
		}
		if err != nil || progress != testCase.expected {
			t.Errorf("%s: progress=%+v error=%v, expected %+v", name, progress, err, testCase.expected)
		}
	}
	if _, err := DescribeProgress(&controlapi.Status{Nodes: nodes{makeNode(inService)}}, "a"); rpc.GetCode(err) != rpc.CodeNotFound {
		t.Errorf("node in service: error=%v, expected CodeNotFound", err)
	}
}

func TestHeldMovesRemain(t *testing.T) {
	progress, err := DescribeProgress(&controlapi.Status{HasHeldMoves: true, HeldPartitionCount: 7}, "")
	if err != nil || progress.IsDone || !progress.IsHeld || progress.RemainingPartitionCount != 7 {
		t.Errorf("progress=%+v error=%v, expected 7 held partitions", progress, err)
	}
}

// The revisions that the controllers have lost may have put the device back into service.
func TestHaltedControllersCallNoNodeSafe(t *testing.T) {
	nodes := []controlapi.NodeStatus{{Name: "a", Devices: []controlapi.DeviceStatus{{IsRemoved: true, IsDrained: true}}}}
	for _, status := range []controlapi.Status{{Nodes: nodes, ForkEvidence: "node-1"}, {Nodes: nodes, IsStateDisputed: true}} {
		if progress, err := DescribeProgress(&status, "a"); rpc.GetCode(err) != rpc.CodeUnavailable {
			t.Errorf("progress=%+v error=%v, expected CodeUnavailable", progress, err)
		}
	}
}

func TestDrainVerdictWaitsForRepairOfAnotherOutage(t *testing.T) {
	drained, listed := controlapi.DeviceStatus{IsRemoved: true, IsDrained: true}, controlapi.DeviceStatus{Weight: 1, PartitionCount: 1}
	for name, testCase := range map[string]struct {
		changeStatus func(*controlapi.Status)
		isDone       bool
	}{
		"redundant":     {func(*controlapi.Status) {}, true},
		"unlisted down": {func(s *controlapi.Status) { s.Nodes[1].IsDown, s.Nodes[1].Devices[0].PartitionCount = true, 0 }, true},
		"down":          {func(s *controlapi.Status) { s.Nodes[1].IsDown = true }, false},
		"offline":       {func(s *controlapi.Status) { s.Nodes[1].Devices[0].IsOffline = true }, false},
		"old heartbeat": {func(s *controlapi.Status) { s.Nodes[1].HeartbeatAge = time.Minute }, false},
		"broken link":   {func(s *controlapi.Status) { s.Nodes[1].UnreachablePeers = []string{"c"} }, false},
		"lost":          {func(s *controlapi.Status) { s.Statistics.LostObjectCount = 1 }, false},
		"degraded":      {func(s *controlapi.Status) { s.Statistics.DegradedObjectCount = 1 }, false},
		"misplaced":     {func(s *controlapi.Status) { s.Redundancy.MisplacedObjectCount = 1 }, false},
		"scanning":      {func(s *controlapi.Status) { s.Statistics.ScanningPartitionCount = 1 }, false},
		"recovering":    {func(s *controlapi.Status) { s.Statistics.RecoveringPartitionCount = 1 }, false},
		"uninspected":   {func(s *controlapi.Status) { s.Redundancy.DeviceRevision = 1 }, false},
	} {
		for _, devices := range [][]controlapi.DeviceStatus{{drained}, {drained, listed}} {
			status := &controlapi.Status{Nodes: []controlapi.NodeStatus{
				{Name: "a", HasHeartbeat: true, IsSafeToSwitchOff: len(devices) == 1, Devices: devices},
				{Name: "b", HasHeartbeat: true, Devices: []controlapi.DeviceStatus{listed}},
			}}
			testCase.changeStatus(status)
			DiscardOldHeartbeats(status, time.Second)
			if expected := testCase.isDone && len(devices) == 1; status.Nodes[0].IsSafeToSwitchOff != expected {
				t.Errorf("%s: node=%+v, expected safe_to_switch_off=%t", name, status.Nodes[0], expected)
			}
			progress, err := DescribeProgress(status, "a")
			if err != nil || progress.IsDone != testCase.isDone || progress.IsSafeToSwitchOff != (testCase.isDone && len(devices) == 1) {
				t.Errorf("%s: progress=%+v error=%v, expected done=%t", name, progress, err, testCase.isDone)
			}
		}
	}
}

func TestListDrainsCoversNodeUntilItIsSwitchedOff(t *testing.T) {
	inService, drained := controlapi.DeviceStatus{Weight: 1, PartitionCount: 9}, controlapi.DeviceStatus{IsRemoved: true, IsDrained: true}
	status := &controlapi.Status{Nodes: []controlapi.NodeStatus{
		{Name: "serving", HasHeartbeat: true, Devices: []controlapi.DeviceStatus{inService, drained}},
		{Name: "off", IsDown: true, Devices: []controlapi.DeviceStatus{drained}},
		{Name: "confirming", HasHeartbeat: true, Devices: []controlapi.DeviceStatus{inService, {IsRemoved: true}}},
		{Name: "drained", HasHeartbeat: true, Devices: []controlapi.DeviceStatus{drained}},
	}}
	drains := ListDrains(status)
	if len(drains) != 2 || drains[0].IsDone || !strings.HasPrefix(drains[0].Message, "confirming is NOT safe") ||
		drains[1].Message != "drained is safe to switch off" {
		t.Errorf("drains=%+v, expected those of the last two nodes", drains)
	}
	status.IsStateDisputed = true
	if len(ListDrains(status)) > 0 {
		t.Error("a disputed state has a verdict")
	}
}
