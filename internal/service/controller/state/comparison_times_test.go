package state

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

func TestRestoreAndRollbackKeepOnlyComparisonTimes(t *testing.T) {
	t.Parallel()
	for name, discardSurveys := range map[string]func(*State) *State{
		"restore": func(s *State) *State {
			return testutil.MustSucceed(Decode(testutil.MustSucceed(PrepareRestore(s, s.current))))
		},
		"rollback": func(s *State) *State {
			(&transaction{State: s, command: &Command{}}).recoverClusterTime(9000)
			return s
		},
	} {
		s := New()
		s.current, s.persistent.ClusterTime = catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 2}), 3000
		s.persistent.Surveys[ring.Hot] = []controlapi.Survey{{Epoch: 1, SurveyedAt: 2000, ComparedAt: 1000}, {}}
		surveys := discardSurveys(s).ListSurveys([]ring.PartitionID{0, 1}).Surveys
		if surveys[0] != (controlapi.Survey{ComparedAt: 1000}) || surveys[1] != (controlapi.Survey{ComparedAt: 3000}) {
			t.Errorf("%s: surveys=%+v, expected only the time of the comparison, or else that of the old state", name, surveys)
		}
	}
}
