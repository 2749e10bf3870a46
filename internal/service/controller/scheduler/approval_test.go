package scheduler_test

import (
	"fmt"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
)

func TestOnlyAJoinThatMovesFarMoreThanItsShareNeedsApproval(t *testing.T) {
	t.Parallel()
	const nodeCount = 60
	for _, testCase := range []struct {
		zoneCount int
		zone      string
		expected  bool
	}{{1, "typo", false}, {2, "rack0", false}, {2, "typo", true}, {3, "rack0", false}, {3, "", false}, {10, "rack10", false}} {
		d := statetest.NewDriver(t, nodeCount, 8)
		var change controlapi.MembershipChange
		for index := range nodeCount {
			change.Rezone = append(change.Rezone, controlapi.NodeZone{
				Node: fmt.Sprint("node-", index+1), Zone: fmt.Sprint("rack", index%testCase.zoneCount),
			})
		}
		d.ChangeMembership(change, 0)
		spec := statetest.MakeNodeSpec(nodeCount + 1)
		spec.Zone = testCase.zone
		after := testutil.MustSucceed(d.PreviewMembership(&controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{spec}}))
		if actual := scheduler.NeedsApproval(d.Map(), after); actual != testCase.expected {
			t.Errorf("%+v: NeedsApproval=%t", testCase, actual)
		}
	}
}
