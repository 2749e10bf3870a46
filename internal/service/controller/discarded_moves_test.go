package controller

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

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
