package admin

import (
	"slices"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// stopFixture holds one partition of each policy on 16 nodes, both surveyed.
type stopFixture struct {
	catalog.Source
	m       *catalog.Map
	surveys map[ring.PartitionID]controlapi.Survey
	status  controlapi.Status
	// holders have copies of every partition.
	holders ring.List
}

func newStopFixture() *stopFixture {
	f := &stopFixture{
		m: catalogtest.NewMap(catalogtest.Options{NodeCount: 16, PartitionCount: 1}), surveys: map[ring.PartitionID]controlapi.Survey{},
	}
	for placement := range f.m.AllPlacements() {
		f.surveys[placement.Partition] = controlapi.Survey{Epoch: placement.Epoch}
	}
	f.status.Revision = 1
	for node := range f.m.AllNodes() {
		f.status.Nodes = append(f.status.Nodes, controlapi.NodeStatus{
			ID: node.ID, Name: node.Name, HasHeartbeat: true, Devices: []controlapi.DeviceStatus{{PartitionCount: 1}},
		})
	}
	return f
}

func (f *stopFixture) Current() *catalog.Map { return f.m }

func (f *stopFixture) ExchangeSurveys(exchange *controlapi.SurveyExchange) (*controlapi.SurveyList, error) {
	list := &controlapi.SurveyList{}
	for _, partition := range exchange.Queries {
		list.Surveys = append(list.Surveys, f.surveys[partition])
	}
	return list, nil
}

func (f *stopFixture) markDown(device ring.DeviceID) {
	f.m, f.status.Nodes[device-1].IsDown = catalogtest.SetNodeDown(f.m, ring.NodeID(device), true), true
}

// listDevices returns the list of the hot partition, and the blob primaries of the cold one that are not on it.
func (f *stopFixture) listDevices() (hot, onlyCold ring.List) {
	hot, onlyCold = f.m.Rings[ring.Hot].Placement(0).Current, slices.Clone(f.m.Rings[ring.Cold].Placement(0).BlobPrimaries())
	return hot, slices.DeleteFunc(onlyCold, func(device ring.DeviceID) bool { return slices.Contains(hot, device) })
}

func (f *stopFixture) judgeStop(selector StopSelector) (*StopVerdict, error) {
	inspectNoChanges := func(ring.Placement, func(ring.DeviceID) bool) bool { return true }
	mayHoldCopies := func(_ ring.Placement, device ring.DeviceID) bool { return slices.Contains(f.holders, device) }
	return computeStopVerdict(catalog.Environment{Runtime: sched.System{}, Maps: f}, f, &f.status, selector, inspectNoChanges, mayHoldCopies)
}

func TestJudgeStop(t *testing.T) {
	hot, cold := newStopFixture().listDevices()
	coldHandoffs := newStopFixture().m.Rings[ring.Cold].Placement(0).Current[ring.Cold.CopyCount():]
	withHandoffs := slices.Concat(cold[:4], coldHandoffs[:2])
	testCases := []struct {
		name         string
		stopping     ring.List
		edit         func(f *stopFixture)
		expectedCode string
	}{
		{"two hot primaries", hot[:2], nil, ""},
		{"three hot voters", hot[2:], nil, "too_few_devices"},
		{"four fragments", cold[:4], nil, ""},
		{"four fragments and two handoffs", withHandoffs, nil, ""},
		{"handoffs that hold copies", withHandoffs, func(f *stopFixture) { f.status.Redundancy.MisplacedObjectCount = 1 }, "too_few_devices"},
		{"four fragments beside a failed handoff", cold[:4], func(f *stopFixture) { f.markDown(coldHandoffs[0]) }, ""},
		{"failed handoff that holds copies", cold[:4], func(f *stopFixture) {
			f.status.Redundancy.MisplacedObjectCount = 1
			f.markDown(coldHandoffs[0])
		}, "too_few_devices"},
		{"five fragments", cold[:5], nil, "too_few_devices"},
		{"two primaries beside a failed one", hot[:2], func(f *stopFixture) { f.markDown(hot[2]) }, "too_few_devices"},
		{"failure in another partition", hot[:2], func(f *stopFixture) { f.markDown(cold[0]) }, ""},
		{"lost disk", hot[:1], func(f *stopFixture) { f.m = catalogtest.MarkLost(f.m, hot[2]) }, "unconfirmed"},
		{"degraded object", hot[:1], func(f *stopFixture) {
			f.surveys[0] = controlapi.Survey{Epoch: f.surveys[0].Epoch, Incomplete: controlapi.IncompleteCounts{Degraded: 1}}
		}, "unconfirmed"},
		{"recovering voter", hot[:1], func(f *stopFixture) { f.status.Nodes[hot[4]-1].Statistics.RecoveringPartitionCount = 1 }, "unconfirmed"},
		{"failure that the catalog lacks", hot[:2], func(f *stopFixture) {
			f.status.Nodes[hot[2]-1].Devices[0] = controlapi.DeviceStatus{ID: hot[2], IsOffline: true}
		}, "unconfirmed"},
		{"silent voter", hot[:1], func(f *stopFixture) { f.status.Nodes[hot[4]-1].HasHeartbeat = false }, "unconfirmed"},
	}
	for _, testCase := range testCases {
		f, selector := newStopFixture(), StopSelector{}
		if testCase.edit != nil {
			testCase.edit(f)
		}
		for _, device := range testCase.stopping {
			selector.Names = append(selector.Names, f.m.FindNode(ring.NodeID(device)).Name)
		}
		verdict, err := f.judgeStop(selector)
		if err != nil || verdict.CanStop != (testCase.expectedCode == "") ||
			!verdict.CanStop && verdict.Obstacles[0].Code != testCase.expectedCode {
			t.Errorf("%s: verdict=%+v error=%v, expected code=%q", testCase.name, verdict, err, testCase.expectedCode)
		}
	}
	for _, selector := range []StopSelector{{Names: []string{"unknown"}}, {Zone: "unknown"}} {
		if _, err := newStopFixture().judgeStop(selector); rpc.GetCode(err) != rpc.CodeNotFound {
			t.Errorf("selector=%+v error=%v, expected CodeNotFound", selector, err)
		}
	}
}

func TestThreeFailuresThatLeaveEveryObjectReadableAreNotCritical(t *testing.T) {
	f := newStopFixture()
	_, cold := f.listDevices()
	for _, device := range cold[:3] {
		f.markDown(device)
	}
	if report := Assess(&f.status, f.m); report.Health != HealthDegraded {
		t.Errorf("health=%v findings=%v, expected degraded", report.Health, report.Findings)
	}
}
