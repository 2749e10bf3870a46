package controller

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRestoredMoveIsRenewedOnceItsVotersConfirmIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(6, 1, "node-down-after=1h")
	backup := testutil.MustSucceed(state.Decode(testutil.MustSucceed(c.admin.Backup())))
	move := ring.Change{Current: ring.List{1, 2, 3, 4, 5}, Next: ring.List{1, 2, 6, 4, 5}}
	moveID := controlapi.PartitionEpoch{Epoch: backup.Map().Epoch + 1}
	_, _, err := backup.Apply(&state.Command{Epoch: &state.EpochChange{
		Epoch: moveID.Epoch, RingChanges: []catalog.RingChanges{{Policy: ring.Hot, Changes: []ring.Change{move}}},
	}})
	testutil.RequireNoError(t, err)
	c.eraseControllers(1)
	c.startControllers(1)
	testutil.MustSucceed(c.admin.Restore(backup.Snapshot().Encode(), true))

	// The lost controllers may have aborted the move after the verification that this report describes.
	follower := c.startFollower(rpc.NodePeer(ring.NodeID(1)))
	c.syncFollower(follower)
	report := controlapi.Report{FinishedMoves: []controlapi.PartitionEpoch{moveID}}
	testutil.RequireNoError(t, follower.Client().WithTimeout(testTimeout).Report(report))
	for _, node := range []ring.NodeID{2, 4, 5} {
		entry := controlapi.DeviceHeartbeat{Device: ring.DeviceID(node), ConfirmedMoves: []ring.PartitionID{moveID.Partition}}
		entry.Position.Incarnation = follower.Current().FindDevice(entry.Device).Incarnation
		heartbeat := &controlapi.Heartbeat{Devices: []controlapi.DeviceHeartbeat{entry}, RestoreEpoch: follower.Current().GetRestoreEpoch()}
		endpoint, deadline := c.newEndpoint(rpc.NodePeer(node)), time.Now().Add(testTimeout)
		testutil.MustSucceed(controlapi.HeartbeatMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), heartbeat, deadline))
	}
	var placement ring.Placement
	testutil.WaitUntil(t, testTimeout, "the placement has a new epoch", func() bool {
		placement, _ = follower.Current().FindPlacement(moveID.Partition)
		return placement.Epoch > moveID.Epoch
	})
	if !slices.Equal(placement.Current, move.Current) || !slices.Equal(placement.Next, move.Next) {
		t.Errorf("placement=%+v, expected the lists of %+v", placement, move)
	}
}

func TestMoveIsAbortedAfterARestoreWithAllNodeCatalogs(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 8, 1)
	move := ring.Change{Current: d.Map().Rings[ring.Hot].Placement(0).Current}
	move.Next = slices.Clone(move.Current[:2])
	for device := range d.Map().AllDevices() {
		if !slices.Contains(move.Current, device.ID) {
			move.Next = append(move.Next, device.ID)
		}
	}
	d.Execute(state.Command{Epoch: &state.EpochChange{
		Epoch: d.Map().Epoch + 1, RingChanges: []catalog.RingChanges{{Policy: ring.Hot, Changes: []ring.Change{move}}},
	}}, 0)
	m := d.Map()
	r := &restoration{offers: map[ring.NodeID]controlapi.PollRequest{}, nodeCatalog: m}
	for node := range m.AllNodes() {
		r.offers[node.ID] = controlapi.PollRequest{Revision: m.Revision, Hash: m.Hash(), Fingerprint: m.Fingerprint(), ClusterTime: 1}
	}
	testutil.RequireNoError(t, r.adoptBackupLocked(d.Snapshot().Encode(), "test"))
	d.State = state.New()
	d.Execute(state.Command{Restore: testutil.MustSucceed(encodeRestore(r, 1, false))}, 0)
	d.Administer(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}}, 0)

	// The three added devices have failed, so only the current voters confirm the move.
	input := scheduler.Input{Map: d.Map(), PartitionCount: 1, Holds: d.Holds(), ConfirmedMoves: map[ring.DeviceID][]ring.PartitionID{}}
	for _, device := range move.Current {
		input.ConfirmedMoves[device] = []ring.PartitionID{ring.MakePartitionID(ring.Hot, 0)}
	}
	var planner scheduler.Scheduler
	testutil.MustSucceed(planner.UpdatePlan(input))
	testutil.ExpectFailure(t, "a restored move needs a quorum of its next list, although every node has offered the restored catalog",
		testutil.MustSucceed(planner.SelectChanges(input)) == nil)
}

func TestMovesStartOnceNoVoterReportsADiscardedPlacement(t *testing.T) {
	t.Parallel()
	const partitionCount = 16
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(6, partitionCount, "node-down-after=1h")
	var discarded []ring.PartitionID
	for index := range partitionCount {
		discarded = append(discarded, ring.MakePartitionID(ring.Hot, index))
	}
	var senders []func()
	for device := ring.DeviceID(1); device <= 6; device++ {
		follower := c.startFollower(rpc.NodePeer(device))
		c.syncFollower(follower)
		client := follower.Client().WithTimeout(testTimeout)
		reply := testutil.MustSucceed(client.StartDevices(nil, controlapi.StartRequest{Devices: []controlapi.DevicePosition{{Device: device}}}))
		entry := controlapi.DeviceHeartbeat{Device: device, Position: controlapi.Position{Incarnation: reply.Devices[0].Incarnation}}
		endpoint := c.newEndpoint(rpc.NodePeer(device))
		sendHeartbeat := func() {
			entry.DiscardedPartitions = discarded
			heartbeat := &controlapi.Heartbeat{Devices: []controlapi.DeviceHeartbeat{entry}}
			deadline := time.Now().Add(testTimeout)
			testutil.MustSucceed(controlapi.HeartbeatMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), heartbeat, deadline))
		}
		sendHeartbeat()
		senders = append(senders, sendHeartbeat)
	}
	c.administer(makeNodeRemoval("node-6"))
	// An epoch waits this long for the permits of an earlier leader.
	time.Sleep(monitor.PermitLapseDuration + minEpochInterval)
	if count := c.getStatus().JointPartitionCount; count != 0 {
		t.Fatalf("joint_partition_count=%d, expected no move before a rebuild order", count)
	}
	discarded = nil
	for _, sendHeartbeat := range senders {
		sendHeartbeat()
	}
	testutil.WaitUntil(t, testTimeout, "the moves started", func() bool { return c.getStatus().JointPartitionCount > 0 })
}
