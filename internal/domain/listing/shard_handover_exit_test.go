package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestPageDoesNotWaitForExitedPrimaries(t *testing.T) {
	t.Parallel()
	const maxLatency = 300 * time.Millisecond
	for _, killedPositions := range [][]int{{0}, {2}, {0, 1}, {0, 3}} {
		c := newObjectCluster(t, 1)
		c.putObject("key")
		c.checkIndex()
		devices := c.getRootPlacement().Current
		c.resignDevice(devices[0])
		for _, position := range killedPositions {
			c.Kill(ring.NodeID(devices[position]))
		}
		startedAt := c.World.Now()
		c.checkIndex()
		if elapsed := c.World.Now().Sub(startedAt); elapsed > maxLatency {
			t.Errorf("killed_positions=%v: elapsed=%v, expected at most %v", killedPositions, elapsed, maxLatency)
		}
	}
}

// firewalledTransport refuses the connections to one running peer.
type firewalledTransport struct {
	rpc.Transport
	refused rpc.Peer
}

func (t firewalledTransport) IsSuspected(peer rpc.Peer) bool {
	return peer == t.refused || t.Transport.IsSuspected(peer)
}

func (t firewalledTransport) Send(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	if peer == t.refused {
		done(nil, &rpc.Error{Code: rpc.CodeUnreachable, Message: "injected refusal", IsConnectionRefused: true})
		return
	}
	t.Transport.Send(peer, method, request, deadline, done)
}

func TestHandoverWaitsUnlessEveryVoterIsRefused(t *testing.T) {
	t.Parallel()
	for silentIndex := range 4 {
		c := newObjectCluster(t, 1)
		c.putUncommitted()
		placement := c.getRootPlacement()
		former := c.Map().DevicePeer(placement.Current[0])
		for index, device := range placement.Voters()[1:] {
			server := c.servers[c.Node(ring.NodeID(device))]
			if index != silentIndex {
				server.Transport = firewalledTransport{server.Transport, former}
			} else {
				c.Network.SetLinkCut(c.Map().DevicePeer(device), former, true)
			}
		}
		c.resignDevice(placement.Current[0])
		c.gateway.Process.Go(func() {
			c.gateway.Process.Sleep(time.Second)
			c.Network.Heal()
		})
		c.checkIndex()
	}
}

// resettingTransport resets the connections to one running peer while isActive is true.
type resettingTransport struct {
	rpc.Transport
	reset    rpc.Peer
	isActive *bool
}

func (t resettingTransport) IsSuspected(peer rpc.Peer) bool {
	return *t.isActive && peer == t.reset || t.Transport.IsSuspected(peer)
}

func (t resettingTransport) Send(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	if *t.isActive && peer == t.reset {
		done(nil, rpc.Errorf(rpc.CodeUnreachable, "injected reset"))
		return
	}
	t.Transport.Send(peer, method, request, deadline, done)
}

// Unlike a cut link, a reset fails the direct request at once, so the relays answer before the fault ends.
func TestHandoverWaitsIfOnlyTheRelaysAreRefused(t *testing.T) {
	t.Parallel()
	for resetIndex := range 2 {
		c := newObjectCluster(t, 1)
		c.putUncommitted()
		placement, isResetting := c.getRootPlacement(), true
		former := c.Map().DevicePeer(placement.Current[0])
		for index, device := range placement.Voters()[1:] {
			server := c.servers[c.Node(ring.NodeID(device))]
			if index == resetIndex {
				server.Transport = resettingTransport{server.Transport, former, &isResetting}
			} else {
				server.Transport = firewalledTransport{server.Transport, former}
			}
		}
		c.resignDevice(placement.Current[0])
		c.World.Schedule(time.Second, func() { isResetting = false })
		c.checkIndex()
	}
}
