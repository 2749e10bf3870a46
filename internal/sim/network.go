package sim

import (
	"bytes"
	"fmt"
	"time"

	"ringstore/internal/rpc"
)

// suspicionDelay is how long an unanswered peer stays unsuspected.
const suspicionDelay = 150 * time.Millisecond

// Network carries requests between endpoints. Messages are encoded, delayed and reordered.
type Network struct {
	world *World
	// MaxDelay bounds the usual one-way delay.
	MaxDelay time.Duration
	// StallRate is the probability that a message is delayed by up to MaxStall instead.
	StallRate float64
	MaxStall  time.Duration
	LossRate  float64
	// DuplicationRate is the probability that a request for which IsIdempotent holds arrives twice.
	DuplicationRate float64
	IsIdempotent    func(method *rpc.Descriptor) bool
	// FalseSuspicionRate is the probability that IsSuspected reports a healthy peer.
	FalseSuspicionRate float64
	// Intercept, if set, sees each request as it is sent, and returns an extra delay and whether to drop it.
	Intercept func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (delay time.Duration, drop bool)

	endpoints map[rpc.Peer]*Endpoint
	cutLinks  map[[2]rpc.Peer]bool
}

// NewNetwork returns a Network without faults.
func NewNetwork(world *World) *Network {
	return &Network{world: world, MaxDelay: 500 * time.Microsecond, endpoints: map[rpc.Peer]*Endpoint{}, cutLinks: map[[2]rpc.Peer]bool{}}
}

// SetLinkCut sets whether all messages from one peer to another are lost.
func (n *Network) SetLinkCut(from, to rpc.Peer, isCut bool) {
	n.cutLinks[[2]rpc.Peer{from, to}] = isCut
}

// Heal restores all links.
func (n *Network) Heal() { clear(n.cutLinks) }

func (n *Network) isCut(from, to rpc.Peer) bool {
	return len(n.cutLinks) > 0 && from != to && n.cutLinks[[2]rpc.Peer{from, to}]
}

// Endpoint implements rpc.Transport for one Process.
type Endpoint struct {
	network *Network
	process *Process
	peer    rpc.Peer
	mux     *rpc.Mux
	// silentSince holds, for each peer, the send time of the first request after its last reply.
	silentSince map[rpc.Peer]time.Time
}

// NewEndpoint attaches process as peer, in place of any earlier process. mux is nil for a client.
func (n *Network) NewEndpoint(process *Process, peer rpc.Peer, mux *rpc.Mux) *Endpoint {
	endpoint := &Endpoint{n, process, peer, mux, map[rpc.Peer]time.Time{}}
	n.endpoints[peer] = endpoint
	return endpoint
}

// IsSuspected implements rpc.Transport.
func (e *Endpoint) IsSuspected(peer rpc.Peer) bool {
	n := e.network
	target := n.endpoints[peer]
	switch {
	case peer == e.peer:
		return false
	case target == nil || target.process.isKilled:
		return true
	case target.process.isPaused || n.isCut(e.peer, peer) || n.isCut(peer, e.peer):
		since, isSilent := e.silentSince[peer]
		return isSilent && n.world.Now().Sub(since) > suspicionDelay
	}
	return n.world.DrawBool(n.FalseSuspicionRate)
}

// Send implements rpc.Transport.
func (e *Endpoint) Send(peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error)) {
	n, world := e.network, e.network.world
	finish := func(reply rpc.Message, err error) {
		if callback := done; callback != nil {
			done = nil
			callback(reply, err)
		}
	}
	target := n.endpoints[peer]
	if target == nil || target.mux == nil || target.process.isKilled {
		world.scheduleOn(e.process, world.DrawDuration(n.MaxDelay), func() {
			finish(nil, rpc.Errorf(rpc.CodeUnreachable, "%s: peer=%v is unreachable", method.Name, peer))
		})
		return
	}
	sentAt := world.Now()
	world.scheduleOn(e.process, deadline.Sub(e.process.Now()), func() {
		if done != nil {
			e.silentSince[peer] = sentAt
			finish(nil, rpc.Errorf(rpc.CodeNoReply, "%s: peer=%v timed out", method.Name, peer))
		}
	})
	if _, isSilent := e.silentSince[peer]; !isSilent {
		e.silentSince[peer] = sentAt
	}
	var extraDelay time.Duration
	if n.Intercept != nil {
		var drop bool
		if extraDelay, drop = n.Intercept(e.peer, peer, method, request); drop {
			return
		}
	}
	respond := func(reply rpc.Message, err error) {
		if err == nil {
			original := reply
			reply = cloneMessage(original, method.NewReply())
			if carrier, hasPayload := original.(rpc.PayloadCarrier); hasPayload {
				carrier.PayloadField().Owner.Release()
			}
		}
		n.transmit(target, e, 0, func() {
			delete(e.silentSince, peer)
			finish(reply, err)
		})
	}
	deliveryCount := 1
	if world.DrawBool(n.DuplicationRate) && n.IsIdempotent(method) {
		deliveryCount = 2
	}
	for range deliveryCount {
		received := cloneMessage(request, method.NewRequest())
		n.transmit(e, target, extraDelay, func() { target.serve(e.peer, method, received, respond) })
	}
}

func (e *Endpoint) serve(caller rpc.Peer, method *rpc.Descriptor, request rpc.Message, respond func(rpc.Message, error)) {
	handler, err := e.mux.FindHandler(caller, method.ID)
	if err != nil {
		respond(nil, err)
		return
	}
	e.process.Go(func() { handler.Serve(caller, request, respond) })
}

func (n *Network) transmit(from, to *Endpoint, delay time.Duration, deliver func()) {
	if from != to {
		if n.isCut(from.peer, to.peer) || n.world.DrawBool(n.LossRate) {
			return
		}
		if n.world.DrawBool(n.StallRate) {
			delay += n.world.DrawDuration(n.MaxStall)
		}
		delay += n.world.DrawDuration(n.MaxDelay)
	}
	n.world.scheduleOn(to.process, delay, deliver)
}

func cloneMessage(source, destination rpc.Message) rpc.Message {
	encoded, err := source.MarshalMsg(nil)
	if err == nil {
		_, err = destination.UnmarshalMsg(encoded)
	}
	if err != nil {
		panic(fmt.Sprintf("sim: message of type %T does not round-trip: %v", source, err))
	}
	if carrier, hasPayload := source.(rpc.PayloadCarrier); hasPayload {
		destination.(rpc.PayloadCarrier).PayloadField().Data = bytes.Clone(carrier.PayloadField().Data)
	}
	return destination
}
