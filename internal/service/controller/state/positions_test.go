package state_test

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
)

func makePositions(incarnation catalog.Incarnation, sequence uint64) []controlapi.DevicePosition {
	return []controlapi.DevicePosition{{Device: 1, Position: controlapi.Position{Incarnation: incarnation, Sequence: sequence}}}
}

func TestStartIsClassified(t *testing.T) {
	t.Parallel()
	device := []ring.DeviceID{1}
	for name, testCase := range map[string]struct {
		start                         state.Start
		expectedUnclean, expectedLost catalog.Incarnation
	}{
		"stopped":                {start: state.Start{Stopped: device}},
		"crashed":                {expectedUnclean: 2},
		"witnessed at the end":   {start: state.Start{Observed: makePositions(1, 10)}, expectedUnclean: 2},
		"witnessed past the end": {start: state.Start{Observed: makePositions(1, 11)}, expectedUnclean: 2, expectedLost: 2},
		"damaged":                {start: state.Start{Stopped: device, Damaged: device}, expectedUnclean: 2, expectedLost: 2},
	} {
		d := statetest.NewDriver(t, 5, 8)
		testCase.start.Found = makePositions(1, 10)
		revision := d.Execute(state.Command{Node: 1, Start: &testCase.start}, 0).Revision
		actual := d.Map().FindDevice(1)
		if actual.UncleanIncarnation != testCase.expectedUnclean || actual.LostIncarnation != testCase.expectedLost ||
			(actual.UncleanRevision == revision) != (testCase.expectedUnclean != 0) {
			t.Errorf("%s: device=%+v, expected %+v", name, actual, testCase)
		}
	}
}

func TestPositionReportedAfterStartRevealsLoss(t *testing.T) {
	t.Parallel()
	for name, makeCommand := range map[string]func([]controlapi.DevicePosition) state.Command{
		"heartbeat": func(positions []controlapi.DevicePosition) state.Command {
			return state.Command{Tick: &state.Tick{Positions: positions}}
		},
		"start": func(positions []controlapi.DevicePosition) state.Command {
			return state.Command{Node: 2, Start: &state.Start{Observed: positions}}
		},
	} {
		d := statetest.NewDriver(t, 5, 8)
		d.ConfirmDevice(1, d.StartDevice(1, controlapi.Position{Incarnation: 1, Sequence: 10}).Incarnation, 11)
		d.Restart()
		for _, step := range []struct {
			positions    []controlapi.DevicePosition
			expectedLost catalog.Incarnation
		}{{positions: makePositions(1, 10)}, {positions: makePositions(2, 99)}, {positions: makePositions(1, 11), expectedLost: 2}} {
			d.Execute(makeCommand(step.positions), 0)
			if lost := d.Map().FindDevice(1).LostIncarnation; lost != step.expectedLost {
				t.Errorf("%s: after positions=%v: lost_incarnation=%d, expected %d", name, step.positions, lost, step.expectedLost)
			}
		}
	}
}
