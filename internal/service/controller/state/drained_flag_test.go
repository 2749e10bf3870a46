package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
)

func TestNodeStatusIsNotSafeToSwitchOffDuringAnotherOutage(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 6, 4)
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-6"}}}, 0)
	d.FinishMoves()
	d.AdvanceTime(time.Second, 1)
	report := &controlapi.Report{Drained: []controlapi.DrainReport{{Device: 6, Epoch: d.Map().Epoch}}}
	d.Execute(state.Command{Node: 6, Report: d.ReduceReport(6, report)}, 0)
	status := d.Describe()
	d.AddEvidence(status)
	if nodes := status.Nodes; !nodes[0].IsDown || !nodes[5].Devices[0].IsDrained || nodes[5].IsSafeToSwitchOff {
		t.Errorf("nodes=%+v, expected node-1 down, and node-6 drained but not safe to switch off", nodes)
	}
}
