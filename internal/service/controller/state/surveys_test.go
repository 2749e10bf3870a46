package state

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	surveyedPartition = ring.PartitionID(0)
	spareDevice       = 6
)

// surveyFixture holds one hot partition on 5 nodes, and a spare node.
type surveyFixture struct {
	m     *catalog.Map
	table SurveyTable
}

func (f *surveyFixture) getPlacement() ring.Placement {
	return catalogtest.GetPlacement(f.m, surveyedPartition)
}

func (f *surveyFixture) makeReport(kind controlapi.SurveyReportKind) controlapi.SurveyReport {
	placement := f.getPlacement()
	return controlapi.SurveyReport{Kind: kind, Partition: surveyedPartition, Survey: controlapi.Survey{
		Epoch: placement.Epoch, LossSum: controlapi.ComputeLossSum(f.m, placement), Sequence: f.table.getSurvey(surveyedPartition).Sequence,
	}}
}

func (f *surveyFixture) sendReport(position int, report controlapi.SurveyReport) {
	f.table.ApplyReports(f.m, ring.NodeID(f.getPlacement().Current[position]), []controlapi.SurveyReport{report}, 0)
}

func (f *surveyFixture) changeRing(next *catalog.Map) {
	f.table.carryOver(f.m, next)
	f.m = next
}

func TestSurveyHoldsUntilAnEventThatMayCostACopy(t *testing.T) {
	t.Parallel()
	type step = func(f *surveyFixture)
	survey := func(f *surveyFixture) { f.sendReport(0, f.makeReport(controlapi.SurveyFinished)) }
	verifyMove := func(f *surveyFixture) { f.sendReport(0, f.makeReport(controlapi.SurveyOfNextListFinished)) }
	refute := func(f *surveyFixture) {
		f.table.ApplyReports(f.m, 0, []controlapi.SurveyReport{{Kind: controlapi.SurveyRefuted}}, 0)
	}
	loseDisk := func(position int) step {
		return func(f *surveyFixture) { f.m = catalogtest.MarkLost(f.m, f.getPlacement().Target()[position]) }
	}
	restart := func(f *surveyFixture) { f.m = catalogtest.IncrementIncarnation(f.m, f.getPlacement().Current[0]) }
	startMove := func(position int) step {
		return func(f *surveyFixture) {
			f.changeRing(catalogtest.StartReplacement(f.m, surveyedPartition, position, spareDevice))
		}
	}
	commitMove := func(f *surveyFixture) { f.changeRing(catalogtest.CommitMove(f.m, surveyedPartition)) }
	abortMove := func(f *surveyFixture) { f.changeRing(catalogtest.AbortMove(f.m, surveyedPartition)) }
	surveyAround := func(event step) step {
		return func(f *surveyFixture) {
			report := f.makeReport(controlapi.SurveyFinished)
			event(f)
			f.sendReport(0, report)
		}
	}
	testCases := []struct {
		name      string
		steps     []step
		isCurrent bool
	}{
		{"never surveyed", nil, false},
		{"refuted during the verification of a move", []step{survey, startMove(0), refute, verifyMove, commitMove}, false},
		{"surveyed", []step{survey}, true},
		{"surveyed by a handoff", []step{func(f *surveyFixture) { f.sendReport(4, f.makeReport(controlapi.SurveyFinished)) }}, false},
		{"clean restart", []step{survey, restart}, true},
		{"loss of a primary", []step{survey, loseDisk(2)}, false},
		{"loss of a handoff", []step{survey, loseDisk(3)}, true},
		{"survey after a loss", []step{loseDisk(2), survey}, true},
		{"loss during the survey", []step{surveyAround(loseDisk(2))}, false},
		{"refuted", []step{survey, refute}, false},
		{"refuted during the survey", []step{surveyAround(refute)}, false},
		{"start of a move", []step{survey, startMove(1)}, true},
		{"start of a move after a loss", []step{survey, loseDisk(2), startMove(1)}, false},
		{"loss of the next primary", []step{survey, startMove(1), loseDisk(1)}, false},
		{"commit without evidence", []step{survey, startMove(1), commitMove}, false},
		{"commit of a new handoff", []step{survey, startMove(4), commitMove}, true},
		{"commit with evidence", []step{startMove(1), verifyMove, commitMove}, true},
		{"loss between evidence and commit", []step{startMove(1), verifyMove, loseDisk(1), commitMove}, false},
		{"abort", []step{survey, startMove(1), verifyMove, abortMove}, false},
	}
	for _, testCase := range testCases {
		f := &surveyFixture{m: catalogtest.NewMap(catalogtest.Options{NodeCount: 5, SpareNodeCount: 1, PartitionCount: 1})}
		for _, run := range testCase.steps {
			run(f)
		}
		var status controlapi.Status
		f.table.AddToStatus(f.m, &status)
		if isCurrent := status.Statistics.ScanningPartitionCount == 0; isCurrent != testCase.isCurrent {
			t.Errorf("%s: is_current=%v, expected %v; table=%+v", testCase.name, isCurrent, testCase.isCurrent, f.table)
		}
	}
}

func TestSnapshotKeepsSurveys(t *testing.T) {
	t.Parallel()
	s := New()
	s.current = catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 1})
	f := &surveyFixture{m: s.current}
	report := f.makeReport(controlapi.SurveyFinished)
	report.Survey.Incomplete.Lost = 3
	if _, _, err := s.Apply(&Command{Node: ring.NodeID(f.getPlacement().Current[0]), Surveys: []controlapi.SurveyReport{report}}); err != nil {
		t.Fatal(err)
	}
	decoded, err := Decode(s.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	var status controlapi.Status
	decoded.AddEvidence(&status)
	if status.Statistics != (controlapi.Statistics{LostObjectCount: 3}) {
		t.Errorf("statistics=%+v, expected 3 lost objects in a surveyed partition", status.Statistics)
	}
}

func BenchmarkSumSurveys(b *testing.B) {
	m, table := catalogtest.NewMap(catalogtest.Options{NodeCount: 240, PartitionCount: 65_536}), SurveyTable{}
	for placement := range m.AllPlacements() {
		report := controlapi.SurveyReport{
			Kind: controlapi.SurveyFinished, Partition: placement.Partition, Survey: controlapi.Survey{Epoch: placement.Epoch},
		}
		table.ApplyReports(m, ring.NodeID(placement.Current[0]), []controlapi.SurveyReport{report}, 0)
	}
	for b.Loop() {
		table.AddToStatus(m, &controlapi.Status{})
	}
}

func TestComparisonTimeIsStoredFromClusterVersion3(t *testing.T) {
	t.Parallel()
	const clusterTime = 1000
	for version, expected := range map[rpc.ClusterVersion]int64{rpc.ClusterVersion3 - 1: 0, rpc.ClusterVersion3: clusterTime} {
		f := surveyFixture{m: catalogtest.NewMap(catalogtest.Options{PartitionCount: 1})}
		f.m.ClusterVersion = version
		reports := []controlapi.SurveyReport{f.makeReport(controlapi.SurveyRecordsCompared)}
		f.table.ApplyReports(f.m, ring.NodeID(f.getPlacement().Current[0]), reports, clusterTime)
		if actual := f.table.getSurvey(surveyedPartition).ComparedAt; actual != expected {
			t.Errorf("cluster_version=%d: compared_at=%d, expected %d", version, actual, expected)
		}
	}
}
