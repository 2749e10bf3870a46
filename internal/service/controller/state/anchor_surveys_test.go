package state

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestColdRebuildEndsEvidenceOnHotPartitions(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		clusterVersion rpc.ClusterVersion
		policy         ring.Policy
		isFinished     bool
		staysCurrent   bool
	}{
		{clusterVersion: rpc.ClusterVersion5, policy: ring.Cold, isFinished: false, staysCurrent: false},
		{clusterVersion: rpc.ClusterVersion5, policy: ring.Cold, isFinished: true, staysCurrent: true},
		{clusterVersion: rpc.ClusterVersion5, policy: ring.Hot, isFinished: false, staysCurrent: true},
		{clusterVersion: rpc.ClusterVersion4, policy: ring.Cold, isFinished: false, staysCurrent: true},
	} {
		f := &surveyFixture{m: catalogtest.NewMap(catalogtest.Options{NodeCount: 12, PartitionCount: 2})}
		f.m.ClusterVersion = testCase.clusterVersion
		f.sendReport(0, f.makeReport(controlapi.SurveyFinished))
		s := New()
		s.current, s.persistent.Surveys = f.m, f.table
		order := &catalog.RebuildOrder{Partition: ring.MakePartitionID(testCase.policy, 1), IsFinished: testCase.isFinished}
		s.updateEvidence(f.m, &catalog.Delta{RebuildOrders: []*catalog.RebuildOrder{order}})
		if survey := s.persistent.Surveys.getSurvey(surveyedPartition); survey.IsCurrent(f.m, f.getPlacement()) != testCase.staysCurrent {
			t.Errorf("case=%+v survey=%+v", testCase, survey)
		}
	}
}
