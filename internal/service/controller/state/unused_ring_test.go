package state_test

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestUnusedColdRingPermitsARevocation(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 11, 8)
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(12)}}, 0)
	d.FinishMoves()
	_, err := d.PreviewMembership(&controlapi.MembershipChange{Revoke: []string{"node-1"}})
	testutil.ExpectFailure(t, "a cold ring without a bucket needs 12 nodes for good", rpc.GetCode(err) == rpc.CodeConflict)
}
