package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// overloadedTransport fails the requests for which isRefused holds with rpc.CodeOverloaded.
type overloadedTransport struct {
	rpc.Transport
	isRefused func(peer rpc.Peer, method *rpc.Descriptor) bool
}

func (t overloadedTransport) Send(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	if t.isRefused(peer, method) {
		done(nil, rpc.Errorf(rpc.CodeOverloaded, "injected overload of %s", method.Name))
		return
	}
	t.Transport.Send(peer, method, request, deadline, done)
}

func (c *objectCluster) refuseRequests(isRefused func(peer rpc.Peer, method *rpc.Descriptor) bool) {
	for _, server := range c.servers {
		server.Transport = overloadedTransport{server.Transport, isRefused}
	}
}

// newRelayCluster leaves an uncommitted write at a former coordinator that only the handoffs reach.
func newRelayCluster(t *testing.T) (_ *objectCluster, former rpc.Peer) {
	c := newObjectCluster(t, 1)
	c.putUncommitted()
	primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
	former = c.Map().DevicePeer(primaries[0])
	for _, primary := range primaries[1:] {
		c.Network.SetLinkCut(c.Map().DevicePeer(primary), former, true)
	}
	c.resignDevice(primaries[0])
	return c, former
}

func TestRelayedHandoverWaitsDuringOverload(t *testing.T) {
	t.Parallel()
	for name, refused := range map[string]*rpc.Descriptor{"relay": &relayHandoverMethod.Descriptor, "target": &handoverMethod.Descriptor} {
		t.Run(name, func(t *testing.T) {
			c, former := newRelayCluster(t)
			overloadedUntil := c.World.Now().Add(2 * maxClientDelay)
			c.refuseRequests(func(peer rpc.Peer, method *rpc.Descriptor) bool {
				return method == refused && (name == "relay" || peer == former) && c.World.Now().Before(overloadedUntil)
			})
			c.checkIndex()
		})
	}
}

func TestRelayedHandoverRetriesAfterLostRequest(t *testing.T) {
	t.Parallel()
	c, _ := newRelayCluster(t)
	requestCounts := map[rpc.Peer]int{}
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		if method == &relayHandoverMethod.Descriptor {
			requestCounts[from]++
			return 0, requestCounts[from] == 1
		}
		return dropFeedRequests(from, to, method, request)
	}
	c.checkIndex()
}

// The transport also reports an overload when its queue to a silent peer is full.
func TestHandoverSkipsFailedPrimaryWithFullSendQueues(t *testing.T) {
	t.Parallel()
	c := newObjectCluster(t, 1)
	c.putObject("key")
	c.checkIndex()
	failed := ring.NodeID(catalogtest.GetPlacement(c.Map(), c.rootPartition).Current[0])
	c.Kill(failed)
	c.refuseRequests(func(peer rpc.Peer, _ *rpc.Descriptor) bool { return peer == rpc.NodePeer(failed) })
	c.checkIndex()
}

func TestSilenceOfPrimaryEnds(t *testing.T) {
	t.Parallel()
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
