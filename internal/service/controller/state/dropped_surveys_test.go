package state

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestActivationRefutesSurveysThatOmitDroppedBuckets(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		active, activated     rpc.ClusterVersion
		isRestored, isRefuted bool
	}{
		{active: rpc.ClusterVersion4, activated: rpc.ClusterVersion5, isRestored: true, isRefuted: true},
		{active: rpc.ClusterVersion4, activated: rpc.ClusterVersion5, isRestored: false, isRefuted: false},
		{active: rpc.ClusterVersion3, activated: rpc.ClusterVersion4, isRestored: true, isRefuted: false},
		{active: rpc.ClusterVersion5, activated: rpc.ClusterVersion5, isRestored: true, isRefuted: false},
	} {
		s := New()
		s.current = catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 2})
		s.current.ClusterVersion = testCase.active
		if testCase.isRestored {
			s = testutil.MustSucceed(Decode(testutil.MustSucceed(PrepareRestore(s, s.current))))
		}
		s.persistent.Surveys[ring.Hot] = []controlapi.Survey{{Epoch: 1}, {Epoch: 1}}
		_, _, err := s.Apply(&Command{ActivateVersion: uint8(testCase.activated)})
		testutil.RequireNoError(t, err)
		survey := s.persistent.Surveys[ring.Hot][1]
		if isRefuted := survey.Epoch == 0 && survey.IsRequested; isRefuted != testCase.isRefuted || s.current.ClusterVersion != testCase.activated {
			t.Errorf("case=%+v has survey=%+v and cluster_version=%d", testCase, survey, s.current.ClusterVersion)
		}
	}
}
