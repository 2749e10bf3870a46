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

func TestMoveIsAbortedAfterARestoreUnlessItsCommitMayBeLost(t *testing.T) {
	for name, testCase := range map[string]struct {
		offerCount                                  int
		isCommitAnnounced, wasRestored, isAbortable bool
	}{
		"all nodes":        {offerCount: 8, isAbortable: true},
		"no node":          {},
		"announced commit": {offerCount: 8, isCommitAnnounced: true},
		"earlier restore":  {offerCount: 8, wasRestored: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := statetest.NewDriver(t, 8, 1)
			move := ring.Change{Current: d.Map().Rings[ring.Hot].Placement(0).Current}
			move.Next = slices.Clone(move.Current[:2])
			for device := range d.Map().AllDevices() {
				if !slices.Contains(move.Current, device.ID) {
					move.Next = append(move.Next, device.ID)
				}
			}
			announceEpoch := func(change ring.Change) *state.EpochChange {
				epoch := &state.EpochChange{Epoch: d.Map().Epoch + 1, RingChanges: []catalog.RingChanges{{Policy: ring.Hot, Changes: []ring.Change{change}}}}
				d.Execute(state.Command{Announce: state.PlanAnnouncement(d.Map(), epoch)}, 0)
				return epoch
			}
			restore := func(offerCount int) {
				r := new(restoration)
				testutil.RequireNoError(t, r.adoptBackupLocked(d.Snapshot().Encode(), "test"))
				supplyCatalog(t, r, d.Map(), offerCount)
				d.State = state.New()
				d.Execute(state.Command{Restore: testutil.MustSucceed(encodeRestore(r, 1, true))}, 0)
			}
			d.Execute(state.Command{Epoch: announceEpoch(move)}, 0)
			if testCase.isCommitAnnounced {
				announceEpoch(ring.Change{Current: move.Next})
			}
			if testCase.wasRestored {
				restore(0)
			}
			restore(testCase.offerCount)
			d.Administer(controlapi.AdminChange{AbortMoves: &controlapi.MoveAbort{IsAll: true}}, 0)

			// The three added devices have failed, so only the current voters confirm the move.
			input := scheduler.Input{Map: d.Map(), PartitionCount: 1, Holds: d.Holds(), ConfirmedMoves: map[ring.DeviceID][]ring.PartitionID{}}
			for _, device := range move.Current {
				input.ConfirmedMoves[device] = []ring.PartitionID{ring.MakePartitionID(ring.Hot, 0)}
			}
			var planner scheduler.Scheduler
			testutil.MustSucceed(planner.UpdatePlan(input))
			change := testutil.MustSucceed(planner.SelectChanges(input))
			if (change != nil) != testCase.isAbortable || change != nil && change.RingChanges[0].Changes[0].Next != nil {
				t.Errorf("change=%+v, expected is_aborted=%t", change, testCase.isAbortable)
			}
			if testCase.offerCount == 0 {
				testutil.ExpectFailure(t, "a move to dead nodes needs a rebuild after an unconfirmed restore", change == nil)
			}
		})
	}
}

func TestLeaderAnnouncesACommitAndSkipsAPromisedEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(6, 1, "node-down-after=1h")
	backup := testutil.MustSucceed(state.Decode(testutil.MustSucceed(c.admin.Backup())))
	move := ring.Change{Current: ring.List{1, 2, 3, 4, 5}, Next: ring.List{1, 2, 6, 4, 5}}
	_, _, err := backup.Apply(&state.Command{Epoch: &state.EpochChange{
		Epoch: backup.Map().Epoch + 1, RingChanges: []catalog.RingChanges{{Policy: ring.Hot, Changes: []ring.Change{move}}},
	}})
	testutil.RequireNoError(t, err)
	c.eraseControllers(1)
	c.startControllers(1)
	testutil.MustSucceed(c.admin.Restore(backup.Snapshot().Encode(), true))
	follower, partition := c.startFollower(rpc.NodePeer(ring.NodeID(1))), ring.MakePartitionID(ring.Hot, 0)
	c.syncFollower(follower)
	sendHeartbeats := func(promised ring.Epoch) {
		for _, node := range []ring.NodeID{2, 4, 5} {
			entry := controlapi.DeviceHeartbeat{Device: ring.DeviceID(node), Position: controlapi.Position{Incarnation: 1}}
			if promised == 0 {
				entry.ConfirmedMoves = []ring.PartitionID{partition}
			}
			heartbeat := &controlapi.Heartbeat{
				Devices: []controlapi.DeviceHeartbeat{entry}, RestoreEpoch: follower.Current().GetRestoreEpoch(), PromisedEpoch: uint32(promised),
			}
			endpoint, deadline := c.newEndpoint(rpc.NodePeer(node)), time.Now().Add(testTimeout)
			testutil.MustSucceed(controlapi.HeartbeatMethod.Call(sched.System{}, endpoint, controlapi.ControllerPeer(1), heartbeat, deadline))
		}
	}
	promised := follower.Current().Epoch + 5000
	sendHeartbeats(promised)
	testutil.WaitUntil(t, testTimeout, "the promised epoch is skipped", func() bool { return follower.Current().GetRestoreEpoch() > promised })

	sendHeartbeats(0)
	var placement ring.Placement
	testutil.WaitUntil(t, testTimeout, "the move is renewed", func() bool {
		placement, _ = follower.Current().FindPlacement(partition)
		return placement.Epoch > promised
	})
	report := controlapi.Report{FinishedMoves: []controlapi.PartitionEpoch{{Partition: partition, Epoch: placement.Epoch}}}
	testutil.RequireNoError(t, follower.Client().WithTimeout(testTimeout).Report(report))
	testutil.WaitUntil(t, testTimeout, "the move is committed", func() bool {
		placement, _ = follower.Current().FindPlacement(partition)
		return slices.Equal(placement.Current, move.Next)
	})
	if announcement := follower.Current().Announcement; announcement == nil || !slices.Contains(announcement.Partitions, partition) {
		t.Errorf("announcement=%+v, expected one of partition=%v", announcement, partition)
	}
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
