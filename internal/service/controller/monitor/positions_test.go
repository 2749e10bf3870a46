package monitor

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
)

func TestStartAfterCrashWaitsForWitnesses(t *testing.T) {
	l := newTestLeader(t)
	l.monitor = New(l.now)
	makePositions := func(sequence uint64) []controlapi.DevicePosition {
		return []controlapi.DevicePosition{{Device: 1, Position: controlapi.Position{Incarnation: 1, Sequence: sequence}}}
	}
	crashed := &controlapi.StartRequest{Devices: makePositions(100)}
	stopped := &controlapi.StartRequest{Devices: crashed.Devices, Stopped: []ring.DeviceID{1}}
	if !l.monitor.MayStart(l.Map(), stopped, l.now) || !l.monitor.MayStart(l.Map(), crashed, l.now.Add(WitnessTimeout)) {
		t.Error("a start waits after a stop, or beyond the timeout")
	}
	for node := range l.Map().AllNodes() {
		if l.monitor.MayStart(l.Map(), crashed, l.now.Add(time.Second)) {
			t.Fatalf("a start does not wait for node_id=%d", node.ID)
		}
		l.monitor.RecordWitnessed(node.ID, makePositions(200-uint64(node.ID)))
	}
	observed := l.monitor.PlanStart(l.State, 1, crashed).Observed
	if !l.monitor.MayStart(l.Map(), crashed, l.now) || !slices.Equal(observed, makePositions(199)) {
		t.Errorf("observed=%v, expected a start with the highest witnessed position", observed)
	}
}

// Controllers that await a restore refuse heartbeats, however long they have led.
func TestStartAfterRestoreWaitsForWitnesses(t *testing.T) {
	l := newTestLeader(t)
	l.monitor = New(l.now.Add(-time.Hour))
	l.monitor.PlanTick(state.New(), l.now, 0)
	crashed := &controlapi.StartRequest{Devices: []controlapi.DevicePosition{{Device: 1, Position: controlapi.Position{Incarnation: 1}}}}
	if l.monitor.MayStart(l.Map(), crashed, l.now.Add(PlanInterval)) {
		t.Error("a start does not wait for the first heartbeats after the restore")
	}
}
