package controlapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// suspendableRuntime is a host whose monotonic clock has missed suspendedDuration.
type suspendableRuntime struct {
	sched.System
	suspendedDuration atomic.Int64
}

func (r *suspendableRuntime) BootNow() time.Time {
	return time.Now().Add(time.Duration(r.suspendedDuration.Load()))
}

func openSuspendableFollower(t *testing.T, leader *rpc.Mux) (*Follower, *suspendableRuntime) {
	follower, runtime := openFollower(t, ""), new(suspendableRuntime)
	transport := muxTransport{caller: rpc.NodePeer(1), muxes: map[rpc.Peer]*rpc.Mux{ControllerPeer(1): leader}}
	follower.runtime, follower.client = runtime, NewClient(runtime, transport, 1)
	return follower, runtime
}

func TestSuspensionEndsCatalogLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := rpc.NewMux()
		HeartbeatMethod.Handle(leader, func(rpc.Peer, *Heartbeat) (*HeartbeatReply, error) {
			return &HeartbeatReply{CatalogLeaseDuration: CatalogLeaseDuration}, nil
		})
		follower, runtime := openSuspendableFollower(t, leader)
		go follower.RunHeartbeat(func() Heartbeat { return Heartbeat{} })
		synctest.Wait()
		if !follower.HoldsCatalogLease() {
			t.Fatal("the heartbeat granted no lease")
		}
		before := follower.ReferenceTime()
		runtime.suspendedDuration.Add(int64(CatalogLeaseDuration))
		if follower.HoldsCatalogLease() {
			t.Error("the lease outlasted the suspension")
		}
		if elapsed := follower.ReferenceTime().Sub(before); elapsed != CatalogLeaseDuration {
			t.Errorf("reference time advanced by %v, expected %v", elapsed, CatalogLeaseDuration)
		}
	})
}

func TestProjectedClusterTimeIgnoresControllerClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, clusterTime, replyDelay := rpc.NewMux(), time.Now(), time.Duration(0)
		PollMethod.Handle(leader, func(rpc.Peer, *PollRequest) (*PollReply, error) {
			time.Sleep(replyDelay)
			return &PollReply{ClusterTime: clusterTime.UnixMilli(), ReferenceTime: time.Now().Add(-time.Hour).UnixMilli()}, nil
		})
		follower, _ := openSuspendableFollower(t, leader)
		checkProjection := func(description string) {
			testutil.RequireNoError(t, follower.pollLeader(true, time.Minute))
			follower.isConnected.Store(true)
			time.Sleep(time.Minute)
			if offset := time.Until(follower.ProjectedClusterTime()); offset != 0 {
				t.Errorf("%s: the projection has offset=%v, expected 0", description, offset)
			}
		}
		checkProjection("first reply")
		checkProjection("unchanged cluster time")
		clusterTime, replyDelay = time.Now().Add(10*time.Second), 20*time.Second
		checkProjection("delayed reply")
	})
}
