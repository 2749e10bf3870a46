// Package statetest drives a controller state machine in tests, without Raft.
package statetest

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// StartTime is the cluster time of a new Driver, in Unix milliseconds.
const StartTime = 1_700_000_000_000

// Execute replays each command from a snapshot while the state is this small.
const (
	maxReplayedPartitionCount = 64
	maxReplayedRevision       = 200
)

// Driver applies commands to a State. Node i has the name "node-i" and the single device i.
type Driver struct {
	*state.State
	t       testing.TB
	planner scheduler.Scheduler
}

// MakeNodeSpec describes node id. Its address is in a reserved domain.
func MakeNodeSpec(id int) controlapi.NodeSpec {
	return controlapi.NodeSpec{
		Name: fmt.Sprintf("node-%d", id), Address: fmt.Sprintf("node-%d.invalid:1", id),
		Devices: []controlapi.DeviceSpec{{Name: "disk", Weight: 1}},
	}
}

// MakeClusterSpec describes nodes 1 to nodeCount.
func MakeClusterSpec(nodeCount, partitionCount int, settings ...string) controlapi.ClusterSpec {
	spec := controlapi.ClusterSpec{PartitionCount: partitionCount, Settings: settings}
	for id := 1; id <= nodeCount; id++ {
		spec.Nodes = append(spec.Nodes, MakeNodeSpec(id))
	}
	return spec
}

// NewDriver returns a cluster with its rings, started nodes and tenant 1.
func NewDriver(t testing.TB, nodeCount, partitionCount int, settings ...string) *Driver {
	d := &Driver{State: state.New(), t: t}
	d.Execute(state.Command{
		ReferenceTime: StartTime, ActivateVersion: uint8(rpc.SupportedClusterVersion),
		Initialize: &state.Initialization{Spec: MakeClusterSpec(nodeCount, partitionCount, settings...), ClusterID: "test"},
	}, 0)
	d.AdvanceRings(false)
	for id := 1; id <= nodeCount; id++ {
		d.ConfirmDevice(ring.DeviceID(id), d.StartDevice(ring.DeviceID(id), controlapi.Position{}).Incarnation, 0)
	}
	d.CreateTenant("first")
	return d
}

// Execute encodes, decodes and applies command. It fails the test unless the error has the expected
// code, which is 0 for success.
func (d *Driver) Execute(command state.Command, expected rpc.Code) state.Result {
	d.t.Helper()
	encoded, err := command.Encode()
	d.requireCode(err, 0)
	decoded, err := state.DecodeCommand(encoded)
	d.requireCode(err, 0)
	before := d.Snapshot()
	result, _, err := d.Apply(decoded)
	d.requireCode(err, expected)
	if d.PartitionCount() <= maxReplayedPartitionCount && d.Map().Revision <= maxReplayedRevision {
		d.requireSameReplay(before, encoded)
	}
	return result
}

// requireSameReplay checks that a controller that has restarted from before reaches the same digest. One that did
// not would discard its state.
func (d *Driver) requireSameReplay(before state.Snapshot, encodedCommand []byte) {
	d.t.Helper()
	replica, err := state.Decode(before.Encode())
	d.requireCode(err, 0)
	command, err := state.DecodeCommand(encodedCommand)
	d.requireCode(err, 0)
	_, _, err = replica.Apply(command)
	if replica.Snapshot().Digest() != d.Snapshot().Digest() {
		d.t.Fatalf("command=%+v gives another state after a restart: error=%v", command, err)
	}
}

func (d *Driver) requireCode(err error, expected rpc.Code) {
	d.t.Helper()
	if rpc.GetCode(err) != expected {
		d.t.Fatalf("error = %v, expected code=%d", err, expected)
	}
}

// Restart replaces the state by its decoded snapshot, and discards the scheduler's plan.
func (d *Driver) Restart() {
	restored, err := state.Decode(d.Snapshot().Encode())
	d.requireCode(err, 0)
	d.State, d.planner = restored, scheduler.Scheduler{}
}

// Administer is Execute for an administrative change.
func (d *Driver) Administer(change controlapi.AdminChange, expected rpc.Code) state.Result {
	d.t.Helper()
	return d.Execute(state.Command{Administer: &change}, expected)
}

// ChangeMembership is Execute for a membership change.
func (d *Driver) ChangeMembership(change controlapi.MembershipChange, expected rpc.Code) {
	d.t.Helper()
	d.Administer(controlapi.AdminChange{ChangeMembership: &change}, expected)
}

// CreateTenant adds a tenant whose access key has the same name.
func (d *Driver) CreateTenant(name string) catalog.TenantID {
	return d.Administer(controlapi.AdminChange{
		CreateTenant: &controlapi.TenantCreation{Name: name, AccessKey: catalog.AccessKey{ID: name, Secret: "test-secret"}},
	}, 0).Tenant
}

// CreateBucket adds a hot bucket.
func (d *Driver) CreateBucket(tenant catalog.TenantID, name string) catalog.BucketID {
	d.t.Helper()
	return d.Execute(state.Command{
		ChangeBucket: &controlapi.BucketChange{Create: &controlapi.BucketCreation{Tenant: tenant, Name: name}},
	}, 0).Bucket
}

// StartDevice requests an incarnation for a disk that is at found.
func (d *Driver) StartDevice(id ring.DeviceID, found controlapi.Position) controlapi.StartedDevice {
	return d.Execute(state.Command{
		Node: d.Map().Devices[id].Node, Start: &state.Start{Found: []controlapi.DevicePosition{{Device: id, Position: found}}},
	}, 0).Started[0]
}

// ConfirmDevice records the position of a device.
func (d *Driver) ConfirmDevice(id ring.DeviceID, incarnation catalog.Incarnation, sequence uint64) {
	devices := []controlapi.DevicePosition{{Device: id, Position: controlapi.Position{Incarnation: incarnation, Sequence: sequence}}}
	d.Execute(state.Command{Node: d.Map().Devices[id].Node, Confirm: &controlapi.ConfirmRequest{Devices: devices}}, 0)
}

// AdvanceTime applies a tick that advances cluster time and marks downNodes down.
func (d *Driver) AdvanceTime(duration time.Duration, downNodes ...ring.NodeID) {
	d.Execute(state.Command{Tick: &state.Tick{ClusterTime: d.ClusterTime() + duration.Milliseconds(), DownNodes: downNodes}}, 0)
}

// AdvanceRings commits the scheduler's next epoch and reports whether there was one. With
// areMovesFinished, every joint placement counts as reported.
func (d *Driver) AdvanceRings(areMovesFinished bool) bool {
	input := scheduler.Input{
		Map: d.Map(), PartitionCount: d.PartitionCount(), Holds: d.Holds(), FinishedMoves: map[ring.PartitionID]ring.Epoch{},
	}
	for _, policyRing := range d.Map().Rings {
		for placement := range policyRing.JointPlacements() {
			if areMovesFinished {
				input.FinishedMoves[placement.Partition] = placement.Epoch
			}
		}
	}
	_, err := d.planner.UpdatePlan(input)
	d.requireCode(err, 0)
	change, err := d.planner.SelectChanges(input)
	d.requireCode(err, 0)
	if change != nil {
		d.Execute(state.Command{Epoch: change}, 0)
	}
	return change != nil
}

// FinishMoves commits epochs until the scheduler has nothing to do.
func (d *Driver) FinishMoves() {
	d.t.Helper()
	for epochCount := 0; d.AdvanceRings(true); epochCount++ {
		if epochCount > 8*d.PartitionCount() {
			d.t.Fatalf("the rings still change after epoch_count=%d", epochCount)
		}
	}
}
