package state_test

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestPlanControllerChange(t *testing.T) {
	t.Parallel()
	set := catalog.ControllerSet{Addresses: []string{"a", "b", "c", "d", ""}}
	three, four := []uint32{1, 2, 3}, []uint32{1, 2, 3, 4}
	for name, testCase := range map[string]struct {
		oldAddress, newAddress string
		voterIDs, workingIDs   []uint32
		expectedID             uint32
	}{
		"addition skips a removed ID":        {"", "e", three, three, 6},
		"repeated addition":                  {"", "d", three, three, 4},
		"no address":                         {"", "", three, three, 0},
		"unknown address":                    {"x", "", three, three, 0},
		"removal of a non-voter":             {"d", "", three, []uint32{1, 2}, 4},
		"removal of a failed voter":          {"c", "", three, []uint32{1, 2}, 3},
		"removal without a working majority": {"d", "", four, []uint32{1}, 0},
		"removal beside a failed voter":      {"a", "", four, three, 0},
		"removal of one of three":            {"a", "", three, four, 0},
		"removal of one of four":             {"a", "", four, four, 1},
		"move":                               {"a", "e", three, three, 1},
		"move of a failed voter":             {"c", "e", three, []uint32{1, 2}, 3},
		"move beside a failed voter":         {"a", "e", four, three, 0},
		"move to a used address":             {"a", "b", three, three, 0},
	} {
		change := &controlapi.ControllerChange{OldAddress: testCase.oldAddress, NewAddress: testCase.newAddress}
		health := state.ControllerHealth{VoterIDs: testCase.voterIDs, WorkingIDs: testCase.workingIDs}
		next, id, err := state.PlanControllerChange(set, change, health)
		if (err != nil) != (testCase.expectedID == 0) ||
			err == nil && (id != testCase.expectedID || next.FindAddress(id) != testCase.newAddress) {
			t.Errorf("%s: set=%v controller_id=%d error=%v, expected controller_id=%d", name, next, id, err, testCase.expectedID)
		}
	}
	if health := (state.ControllerHealth{VoterIDs: three, WorkingIDs: []uint32{1, 4}}); health.MayPromote(4) {
		t.Error("a promotion would leave two of four voters working")
	}
}

func TestRestoreAdoptsTheControllersOfItsGroup(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 16)
	d.Execute(state.Command{ActivateVersion: uint8(rpc.GateControllerMembership)}, 0)
	d.Execute(state.Command{Controllers: &catalog.ControllerSet{Addresses: []string{"a", "b", "c", "d"}}}, 0)
	d.Restart()
	previous, group := d.Map().Controllers, &catalog.ControllerSet{Addresses: []string{"x", "y", "z"}}
	encoded := testutil.MustSucceed(state.PrepareRestore(testutil.MustSucceed(state.Decode(d.Snapshot().Encode())), d.Map()))
	restored := state.New()
	_, _, err := restored.Apply(&state.Command{Restore: encoded, Controllers: group})
	if set := restored.Map().Controllers; err != nil || previous.Version == 0 || set.Version <= previous.Version ||
		!slices.Equal(set.Addresses, group.Addresses) {
		t.Errorf("set=%v error=%v after %v, expected addresses=%v", set, err, previous, group.Addresses)
	}
}

func TestControllerChangeNeedsItsClusterVersion(t *testing.T) {
	t.Parallel()
	s := state.New()
	_, _, err := s.Apply(&state.Command{
		Initialize:      &state.Initialization{Spec: statetest.MakeClusterSpec(5, 16), ClusterID: "cluster"},
		ActivateVersion: uint8(rpc.ClusterVersion3),
	})
	testutil.RequireNoError(t, err)
	_, _, err = s.Apply(&state.Command{Controllers: &catalog.ControllerSet{Addresses: []string{"a"}}})
	if rpc.GetCode(err) != rpc.CodeConflict {
		t.Errorf("error=%v, expected a conflict", err)
	}
}
