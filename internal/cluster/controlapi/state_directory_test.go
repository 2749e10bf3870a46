package controlapi

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestNodeSendsNoHeartbeatWhileStateDirectoryFails(t *testing.T) {
	const faultDuration = time.Minute
	for name, isHung := range map[string]bool{"error": false, "hang": true} {
		t.Run(name, func(t *testing.T) {
			defer func() { syncFile = (*os.File).Sync }()
			synctest.Test(t, func(t *testing.T) {
				follower, mux, m := openFollower(t, t.TempDir()), rpc.NewMux(), catalogtest.NewMap(catalogtest.Options{})
				testutil.RequireNoError(t, follower.publishLocked(m, nil))
				var heartbeatCount atomic.Int32
				HeartbeatMethod.Handle(mux, func(rpc.Peer, *Heartbeat) (*HeartbeatReply, error) {
					heartbeatCount.Add(1)
					return &HeartbeatReply{}, nil
				})
				delta := catalog.Delta{Revision: m.Revision + 1}
				reply := &PollReply{Revision: delta.Revision, Deltas: [][]byte{delta.Encode()}}
				PollMethod.Handle(mux, func(rpc.Peer, *PollRequest) (*PollReply, error) { return reply, nil })
				follower.client = NewClient(sched.System{}, muxTransport{rpc.NodePeer(1), map[rpc.Peer]*rpc.Mux{ControllerPeer(1): mux}}, 1)
				follower.isConnected.Store(true)
				go follower.RunHeartbeat(func() Heartbeat { return Heartbeat{} })
				requireState := func(isFailureExpected bool) {
					t.Helper()
					time.Sleep(10 * time.Second)
					heartbeatCount.Store(0)
					time.Sleep(10 * time.Second)
					err, count := follower.CheckStateDirectory(), heartbeatCount.Load()
					if (err != nil) != isFailureExpected || (count == 0) != isFailureExpected {
						t.Errorf("error=%v heartbeat_count=%d, expected has_failed=%v", err, count, isFailureExpected)
					}
				}
				requireState(false)

				faultEnd := time.Now().Add(faultDuration)
				syncFile = func(*os.File) error {
					if isHung {
						time.Sleep(time.Until(faultEnd))
					}
					if time.Now().Before(faultEnd) {
						return syscall.EIO
					}
					return nil
				}
				if err := follower.Sync(); err == nil {
					t.Error("Sync() = nil, expected an error before the end of the fault")
				}
				requireState(true)
				time.Sleep(faultDuration)
				testutil.RequireNoError(t, follower.applyDeltas(reply))
				requireState(false)
			})
		})
	}
}
