package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
)

func TestNodeStatusIsNotSafeToSwitchOffDuringAnotherOutage(t *testing.T) {
	d := statetest.NewDriver(t, 6, 4)
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-6"}}}, 0)
	d.FinishMoves()
	d.AdvanceTime(time.Second, 1)
	report := &controlapi.Report{Drained: []controlapi.DrainReport{{Device: 6, Epoch: d.Map().Epoch}}}
	d.Execute(state.Command{Node: 6, Report: d.ReduceReport(6, report)}, 0)
	nodes := d.Describe().Nodes
	testutil.ExpectFailure(t, "the status of a drained node ignores an unrepaired outage", nodes[0].IsDown && nodes[5].IsSafeToSwitchOff)
}
