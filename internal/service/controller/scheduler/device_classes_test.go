package scheduler_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/transport/rpc"
)

var separateClasses = controlapi.MembershipChange{
	LimitPolicies: []controlapi.PolicyClass{{Policy: ring.Hot, Class: "ssd"}, {Policy: ring.Cold, Class: "hdd"}},
}

// newClassifiedDriver returns 20 nodes, of which the first flashCount have the class ssd.
func newClassifiedDriver(t *testing.T, flashCount int) *statetest.Driver {
	d := statetest.NewDriver(t, 20, 32)
	var change controlapi.MembershipChange
	for id := 1; id <= 20; id++ {
		class := "hdd"
		if id <= flashCount {
			class = "ssd"
		}
		change.Reclassify = append(change.Reclassify,
			controlapi.DeviceClass{Selector: controlapi.DeviceSelector{Node: fmt.Sprint("node-", id)}, Class: class})
	}
	d.ChangeMembership(change, 0)
	if d.AdvanceRings(false) {
		t.Fatal("classes moved a partition of a policy without a limit")
	}
	return d
}

func TestPoliciesMoveToTheirClasses(t *testing.T) {
	t.Parallel()
	d := newClassifiedDriver(t, 5)
	d.ChangeMembership(separateClasses, 0)
	d.Restart()
	d.FinishMoves()
	for placement := range d.Map().AllPlacements() {
		for _, id := range placement.Devices() {
			if class, expected := d.Map().Devices[id].Class, separateClasses.LimitPolicies[placement.Partition.Policy()].Class; class != expected {
				t.Fatalf("partition=%v lists device=%d of class=%s, expected %s", placement.Partition, id, class, expected)
			}
		}
	}
	disk := controlapi.DeviceSelector{Node: "node-1", Device: "disk"}
	d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{disk}}, rpc.CodeConflict)
	d.ChangeMembership(controlapi.MembershipChange{Reclassify: []controlapi.DeviceClass{{Selector: disk, Class: "hdd"}}}, rpc.CodeConflict)
	// The replacement inherits the class, so five nodes keep it.
	d.ChangeMembership(controlapi.MembershipChange{
		Remove:     []controlapi.DeviceSelector{disk},
		AddDevices: []controlapi.DeviceWeight{{Selector: controlapi.DeviceSelector{Node: "node-1", Device: "new"}, Weight: 1}},
	}, 0)
}

func TestClassWithTooFewNodesIsRefused(t *testing.T) {
	t.Parallel()
	newClassifiedDriver(t, 4).ChangeMembership(separateClasses, rpc.CodeConflict)
	newClassifiedDriver(t, 9).ChangeMembership(separateClasses, rpc.CodeConflict)
}

func TestMaxOutPercentAppliesToEachClass(t *testing.T) {
	t.Parallel()
	d := newClassifiedDriver(t, 7)
	d.ChangeMembership(separateClasses, 0)
	d.FinishMoves()
	d.AdvanceTime(0, 1, 2, 20)
	d.AdvanceTime(time.Hour)
	if devices := d.Map().Devices; devices[1].IsOut || !devices[20].IsOut {
		t.Errorf("is_out=%t with 2 of 7 down and %t with 1 of 13, expected false and true", devices[1].IsOut, devices[20].IsOut)
	}
}
