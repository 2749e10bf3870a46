package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

func requireSeparateClasses(t *testing.T, d *statetest.Driver) {
	t.Helper()
	for placement := range d.Map().AllPlacements() {
		for _, id := range placement.Devices() {
			if class, expected := d.Map().Devices[id].Class, separateClasses.LimitPolicies[placement.Partition.Policy()].Class; class != expected {
				t.Fatalf("partition=%v lists device=%d of class=%s, expected %s", placement.Partition, id, class, expected)
			}
		}
	}
}

func TestPoliciesMoveToTheirClasses(t *testing.T) {
	t.Parallel()
	d := newClassifiedDriver(t, 5)
	d.ChangeMembership(separateClasses, 0)
	d.Restart()
	d.FinishMoves()
	requireSeparateClasses(t, d)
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

// The handoff that would take a lost position may itself have to leave the ring, because of its class.
func TestLossDuringAChangeOfClassesPromotesNoOtherClass(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, d := rand.New(rand.NewPCG(seed, 0)), newClassifiedDriver(t, 7)
			d.Administer(controlapi.AdminChange{ChangeSettings: []string{"move-limit=8"}}, 0)
			d.ChangeMembership(separateClasses, 0)
			lostNodes := []ring.NodeID{ring.NodeID(1 + random.IntN(7)), ring.NodeID(8 + random.IntN(13))}
			for index, node := range lostNodes {
				for range random.IntN(6) {
					d.AdvanceRings(random.IntN(3) > 0)
				}
				d.AdvanceTime(0, lostNodes[:index+1]...)
				d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: fmt.Sprint("node-", node)}}}, 0)
			}
			d.FinishMoves()
			requireSeparateClasses(t, d)
			for placement := range d.Map().AllPlacements() {
				if slices.ContainsFunc(placement.Devices(), d.Map().IsDeviceDown) {
					t.Fatalf("placement=%+v lists a device of lost_nodes=%v", placement, lostNodes)
				}
			}
			d.Restart()
			if d.AdvanceRings(true) {
				t.Error("a new leader starts further moves, expected none")
			}
		})
	}
}
