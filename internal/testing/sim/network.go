package sim

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/loadsignal"
	"ringstore/internal/transport/rpc"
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
	// ResetRate is the probability that a lost message resets its connection: the call then fails within
	// MaxStall instead of at its deadline, and a request may still arrive after that.
	ResetRate float64
	// DuplicationRate is the probability that a request for which IsIdempotent holds arrives twice.
	DuplicationRate float64
	IsIdempotent    func(method *rpc.Descriptor) bool
	// FalseSuspicionRate is the probability that IsSuspected reports a healthy peer.
	FalseSuspicionRate float64
	// Intercept, if set, sees each request as it is sent, and returns an extra delay and whether to drop it.
	Intercept func(from, to rpc.Peer, method *rpc.Descriptor, request rpc.Message) (delay time.Duration, drop bool)

	// RequestCounts holds the number of requests sent for each method.
	RequestCounts map[*rpc.Descriptor]int

	// onRequest, if set, sees each request after it has been counted.
	onRequest func(from, to rpc.Peer, method *rpc.Descriptor)
	// methodLossRates adds to LossRate.
	methodLossRates map[*rpc.Descriptor]float64
	endpoints       map[rpc.Peer]*Endpoint
	cutLinks        map[[2]rpc.Peer]bool
}

// NewNetwork returns a Network without faults.
func NewNetwork(world *World) *Network {
	return &Network{
		RequestCounts: map[*rpc.Descriptor]int{}, methodLossRates: map[*rpc.Descriptor]float64{},
		world: world, MaxDelay: 500 * time.Microsecond, endpoints: map[rpc.Peer]*Endpoint{}, cutLinks: map[[2]rpc.Peer]bool{},
	}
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

// isConnectionRefused reports whether the host of a killed process answers a dial.
func (n *Network) isConnectionRefused(from, to rpc.Peer) bool {
	target := n.endpoints[to]
	return target != nil && target.process.isKilled && !n.isCut(from, to) && !n.isCut(to, from)
}

// Endpoint implements rpc.Transport for one Process.
type Endpoint struct {
	network *Network
	process *Process
	peer    rpc.Peer
	mux     *rpc.Mux
	// silentSince holds, for each peer, the send time of the first request after its last reply.
	silentSince map[rpc.Peer]time.Time
	// pendingCounts holds the number of outstanding calls to each peer.
	pendingCounts map[rpc.Peer]int
	// incoming holds at least the unfinished calls to this Endpoint.
	incoming []*call
	// Load states and receives the load of each reply. It changes no level unless its Run has started.
	Load *loadsignal.Monitor
}

// call is a request whose caller waits until done is nil.
type call struct {
	caller *Endpoint
	method *rpc.Descriptor
	done   func(rpc.Message, error)
}

func (c *call) finish(reply rpc.Message, err error) {
	if done := c.done; done != nil {
		c.done = nil
		done(reply, err)
	}
}

func (c *call) scheduleFailure(delay time.Duration, code rpc.Code, peer rpc.Peer, cause string) {
	isRefused := code == rpc.CodeUnreachable && c.caller.network.isConnectionRefused(c.caller.peer, peer)
	c.caller.network.world.scheduleOn(c.caller.process, delay, func() {
		if c.done != nil {
			c.finish(nil, &rpc.Error{Code: code, Message: fmt.Sprintf("%s: peer=%v %s", c.method.Name, peer, cause), IsConnectionRefused: isRefused})
		}
	})
}

// ResetConnections fails the unfinished calls to peer, as its kernel does when the process dies.
func (n *Network) ResetConnections(peer rpc.Peer) {
	target := n.endpoints[peer]
	for _, c := range target.incoming {
		if c.done != nil && !n.isCut(peer, c.caller.peer) {
			c.scheduleFailure(n.world.DrawDuration(2*n.MaxDelay), rpc.CodeNoReply, peer, "reset the connection")
		}
	}
	target.incoming = nil
}

// Serve makes an Endpoint that was created without a mux answer requests.
func (e *Endpoint) Serve(mux *rpc.Mux) { e.mux = mux }

func (e *Endpoint) addIncoming(c *call) {
	if len(e.incoming) == cap(e.incoming) {
		e.incoming = slices.Grow(slices.DeleteFunc(e.incoming, func(other *call) bool { return other.done == nil }), 32)
	}
	e.incoming = append(e.incoming, c)
}

// NewEndpoint attaches process as peer, in place of any earlier process. mux is nil for a client.
func (n *Network) NewEndpoint(process *Process, peer rpc.Peer, mux *rpc.Mux) *Endpoint {
	endpoint := &Endpoint{n, process, peer, mux, map[rpc.Peer]time.Time{}, map[rpc.Peer]int{}, nil, loadsignal.NewMonitor(0)}
	if peer.Role == rpc.RoleNode {
		endpoint.Load = loadsignal.NewMonitor(peer.ID)
	}
	endpoint.Attach()
	return endpoint
}

// Attach routes the requests for the peer of e to e. Another Endpoint of that peer can still send.
func (e *Endpoint) Attach() { e.network.endpoints[e.peer] = e }

// IsSuspected implements rpc.Transport.
func (e *Endpoint) IsSuspected(peer rpc.Peer) bool {
	n := e.network
	target := n.endpoints[peer]
	switch {
	case peer == e.peer:
		return false
	case target == nil || target.mux == nil || target.process.isKilled:
		return true
	case target.process.isPaused || n.isCut(e.peer, peer) || n.isCut(peer, e.peer):
		since, isSilent := e.silentSince[peer]
		return isSilent && n.world.Now().Sub(since) > suspicionDelay
	}
	return n.world.DrawBool(n.FalseSuspicionRate)
}

// Send implements rpc.Transport.
func (e *Endpoint) Send(peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error)) {
	e.SendTimed(peer, method, request, deadline, nil, done)
}

// SendTimed implements rpc.TimedTransport.
func (e *Endpoint) SendTimed(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, times *rpc.ReplyTimes, done func(rpc.Message, error),
) {
	n, world, sentAt := e.network, e.network.world, e.network.world.Now()
	c, target := &call{e, method, done}, n.endpoints[peer]
	if peer == e.peer {
		target = e
	}
	if target == nil || target.mux == nil || target.process.isKilled {
		c.scheduleFailure(world.DrawDuration(n.MaxDelay), rpc.CodeUnreachable, peer, "is unreachable")
		return
	}
	n.RequestCounts[method]++
	if n.onRequest != nil {
		n.onRequest(e.peer, peer, method)
	}
	target.addIncoming(c)
	c.scheduleFailure(deadline.Sub(e.process.Now()), rpc.CodeNoReply, peer, "timed out")
	if _, isSilent := e.silentSince[peer]; !isSilent {
		e.silentSince[peer] = world.Now()
	}
	e.pendingCounts[peer]++
	c.done = func(reply rpc.Message, err error) {
		e.pendingCounts[peer]--
		done(reply, err)
	}
	var extraDelay time.Duration
	if n.Intercept != nil {
		var drop bool
		extraDelay, drop = n.Intercept(e.peer, peer, method, request)
		if drop {
			return
		}
	}
	respond := func(reply rpc.Message, report *rpc.LoadReport, err error) {
		if err == nil {
			original := reply
			reply = cloneMessage(original, method.NewReply())
			releasePayload(original)
		}
		n.transmit(c, target, e, 0, func() {
			// The silence of the calls that stay outstanding starts again.
			e.silentSince[peer] = world.Now()
			if report != nil && c.done != nil {
				monitor := e.Load
				if target == e {
					monitor = nil
				}
				report.Deliver(monitor, peer, world.Now().Sub(sentAt), times)
			}
			c.finish(reply, err)
			if e.pendingCounts[peer] == 0 {
				delete(e.silentSince, peer)
			}
		})
	}
	deliveryCount := 1
	if world.DrawBool(n.DuplicationRate) && n.IsIdempotent(method) {
		deliveryCount = 2
	}
	for range deliveryCount {
		received := cloneMessage(request, method.NewRequest())
		n.transmit(c, e, target, extraDelay, func() { target.serve(e.peer, method, received, respond) })
	}
}

func (e *Endpoint) serve(caller rpc.Peer, method *rpc.Descriptor, request rpc.Message, respond func(rpc.Message, *rpc.LoadReport, error)) {
	handler, err := e.mux.FindHandler(caller, method.ID)
	if err != nil {
		respond(nil, nil, err)
		return
	}
	receivedAt := e.process.Now()
	e.process.Go(func() {
		startedAt := e.process.Now()
		handler.Serve(caller, request, func(reply rpc.Message, err error) {
			report := handler.MakeLoadReport(e.Load, caller, request, reply, startedAt.Sub(receivedAt), e.process.Now().Sub(startedAt))
			releasePayload(request)
			respond(reply, &report, err)
			if err == nil && method.Recycle != nil {
				method.Recycle(request, reply)
			}
		})
	})
}

func (n *Network) transmit(c *call, from, to *Endpoint, delay time.Duration, deliver func()) {
	if from != to {
		if isCut := n.isCut(from.peer, to.peer); isCut || n.world.DrawBool(n.LossRate+n.methodLossRates[c.method]) {
			if !n.world.DrawBool(n.ResetRate) {
				return
			}
			c.scheduleFailure(n.world.DrawDuration(n.MaxStall), rpc.CodeNoReply, to.peer, "lost the connection")
			if isCut || n.world.DrawBool(0.5) {
				return
			}
			delay += n.world.DrawDuration(DrawElement[time.Duration](n.world, 4, 32) * n.MaxStall)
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
	// As in production the payload is pooled, so that a use after its release reads the bytes of another message.
	if carrier, hasPayload := source.(rpc.PayloadCarrier); hasPayload && len(carrier.PayloadField().Data) > 0 {
		owner := buffer.Get(len(carrier.PayloadField().Data))
		copy(owner.Data, carrier.PayloadField().Data)
		*destination.(rpc.PayloadCarrier).PayloadField() = rpc.Payload{Data: owner.Data, Owner: owner}
	}
	return destination
}

func releasePayload(message rpc.Message) {
	if carrier, hasPayload := message.(rpc.PayloadCarrier); hasPayload {
		carrier.PayloadField().Owner.Release()
	}
}
