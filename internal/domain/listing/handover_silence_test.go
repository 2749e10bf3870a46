package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestSilenceOfPrimaryEnds(t *testing.T) {
	for _, cause := range []string{"answer", "relayed answer", "overloaded relay", "no use"} {
		t.Run(cause, func(t *testing.T) {
			c := newObjectCluster(t, 1)
			c.putObject("key")
			c.checkIndex()
			placement := catalogtest.GetPlacement(c.Map(), c.rootPartition)
			local, silent := ring.NodeID(placement.Current[0]), ring.NodeID(placement.Current[2])
			server, key := c.servers[c.Node(local)], silenceKey{c.rootPartition, placement.Current[2]}
			checkTimeoutAfter := func(duration time.Duration, expected bool) {
				t.Helper()
				c.World.RunFor(duration)
				if server.hasSilenceTimedOut(key) != expected {
					t.Fatalf("has_timed_out=%v after duration=%v", !expected, duration)
				}
			}
			c.Node(silent).Process.Pause()
			c.Node(local).Process.Go(func() { server.findSession(shardKey{testBucket, rootShard}).startSilenceProbes(placement, key.device) })
			checkTimeoutAfter(maxClientDelay-time.Millisecond, false)
			checkTimeoutAfter(time.Second, true)
			switch cause {
			case "overloaded relay":
				c.refuseRequests(func(_ rpc.Peer, method *rpc.Descriptor) bool { return method == &relayHandoverMethod.Descriptor })
			case "no use":
				c.World.RunFor(callTimeout)
			default:
				c.Network.SetLinkCut(rpc.NodePeer(local), rpc.NodePeer(silent), cause == "relayed answer")
				c.Node(silent).Process.Resume()
			}
			checkTimeoutAfter(500*time.Millisecond, false)
		})
	}
}
