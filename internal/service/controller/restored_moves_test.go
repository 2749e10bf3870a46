package controller

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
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
