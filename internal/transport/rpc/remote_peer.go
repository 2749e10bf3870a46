package rpc

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
)

// redialBackoff reaches 500 ms with the largest jitter.
var redialBackoff = sched.Backoff{Initial: 10 * time.Millisecond, Max: 333 * time.Millisecond}

// remotePeer chooses the connections for the calls to one peer, and tracks its health.
type remotePeer struct {
	endpoint *Endpoint
	peer     Peer

	isSuspected atomic.Bool
	// lastUse and lastInbound are instants, across all connections.
	lastUse, lastInbound atomic.Int64
	// roundTrip is a decaying maximum of the ping round trips.
	roundTrip atomic.Int64
	// hasSentLargeFrame means that a frame above largeRequestSize has arrived from the peer.
	hasSentLargeFrame atomic.Bool

	mutex sync.Mutex
	// lanes holds the connections that take new calls. They may still be dialing. It is written under mutex, and a
	// connection leaves it before it is closed or retired.
	lanes [laneStream]atomic.Pointer[connection]
	// failure is not nil while the peer is down: a call that has no connection then fails with it.
	failure     error
	isRedialing bool
}

// getKey returns a map key that hashes faster than the padded struct.
func (p Peer) getKey() uint64 { return uint64(p.Role)<<32 | uint64(p.ID) }

func (e *Endpoint) findRemotePeer(peer Peer) *remotePeer {
	recent := &e.recentPeers[peer.ID%recentPeerCount]
	if remote := recent.Load(); remote != nil && remote.peer == peer {
		return remote
	}
	value, _ := e.peers.Load(peer.getKey())
	remote, _ := value.(*remotePeer)
	recent.Store(remote)
	return remote
}

func (e *Endpoint) getRemotePeer(peer Peer) *remotePeer {
	if remote := e.findRemotePeer(peer); remote != nil {
		return remote
	}
	value, _ := e.peers.LoadOrStore(peer.getKey(), &remotePeer{endpoint: e, peer: peer})
	return value.(*remotePeer)
}

func (r *remotePeer) sendRequest(outgoing call, request Message, now instant) error {
	frame := newOutboundFrame(frameRequest, request)
	frame.method = outgoing.method.ID
	if err := checkFrameSize(frame.size); err != nil {
		return Errorf(CodeInvalid, "%v", err)
	}
	selected := r.selectLane(request, frame.size)
	r.lastUse.Store(int64(now))

	if c := r.lanes[selected].Load(); c != nil {
		if err := c.enqueueRequest(outgoing, frame, now); err != errDetached { //nolint:errorlint // It is never wrapped.
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lanes[selected].Load() == nil {
		if r.failure != nil {
			return r.failure
		}
		c := newConnection(r, selected, true)
		c.isDialQueued.Store(true)
		if !r.endpoint.addConnection(c) || !r.endpoint.startGoroutine(c.dial) {
			return Errorf(CodeUnreachable, "%v", errClosed)
		}
		r.lanes[selected].Store(c)
	}
	return r.lanes[selected].Load().enqueueRequest(outgoing, frame, now)
}

// selectLane opens no second connection until a frame is large, because most scans have short replies.
func (r *remotePeer) selectLane(request Message, size int) lane {
	if carrier, isCarrier := request.(BulkCarrier); isCarrier && carrier.IsBulk() && (size > largeRequestSize || r.hasSentLargeFrame.Load()) {
		return laneBulk
	}
	return laneDefault
}

// addInbound serves an accepted socket. Calls in both directions share it if the peer serves too, which
// halves the connections and lets requests and replies share writes.
func (r *remotePeer) addInbound(s *socket, received hello) {
	c := newConnection(r, received.lane, false)
	r.mutex.Lock()
	switch current := r.lanes[c.lane].Load(); {
	case !received.isServing:
	case current != nil && current.isDialQueued.Swap(false):
		c, current.isOutbound = current, false
	case current == nil || !current.isOutbound || r.isSuspected.Load() || r.peer.getKey() < r.endpoint.self.getKey():
		// After simultaneous dials both sides settle on the connection that the lower identity opened.
		r.lanes[c.lane].Store(c)
	}
	r.mutex.Unlock()
	c.start(s)
}

// detachLocked reports whether c was taking new calls.
func (r *remotePeer) detachLocked(c *connection) bool { return r.lanes[c.lane].CompareAndSwap(c, nil) }

func (r *remotePeer) recordInbound(now instant) {
	r.lastInbound.Store(int64(now))
	if r.isSuspected.Load() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.clearSuspicionLocked()
	}
}

func (r *remotePeer) clearSuspicionLocked() {
	r.failure = nil
	r.isSuspected.Store(false)
}

// markDownLocked makes calls fail fast until the failed lane has been dialed again.
func (r *remotePeer) markDownLocked(failed lane, cause error) {
	r.failure = newUnreachableError(cause)
	r.isSuspected.Store(true)
	if !r.isRedialing {
		slog.Debug("rpc: peer is down", "peer", r.peer, "error", cause)
		r.isRedialing = r.endpoint.startGoroutine(func() { r.redial(failed) })
	}
}

func (r *remotePeer) redial(failed lane) {
	e := r.endpoint
	for retryCount := 0; ; retryCount++ {
		permit, err := e.acquirePermit(e.lifetime, e.redials, r.peer)
		if err != nil || !r.continueRedial() {
			permit.releaseAfter(0)
			return
		}
		s, err := e.dial(e.lifetime, r.peer, failed)
		if err != nil {
			permit.releaseAfter(failedRedialPermitDuration)
		} else {
			permit.releaseAfter(0)
		}
		r.finishRedialAttempt(failed, s, err)
		if !redialBackoff.SleepContext(e.lifetime, retryCount) {
			return
		}
	}
}

// continueRedial forgets a peer that nobody has asked about for the idle timeout.
func (r *remotePeer) continueRedial() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failure != nil && getInstant()-instant(r.lastUse.Load()) > r.endpoint.limits.idleTimeout {
		r.clearSuspicionLocked()
	}
	r.isRedialing = r.failure != nil
	return r.isRedialing
}

func (r *remotePeer) finishRedialAttempt(failed lane, s *socket, err error) {
	r.mutex.Lock()
	if err != nil {
		if errors.Is(err, errUnknownAddress) {
			r.clearSuspicionLocked()
		} else if r.failure != nil {
			r.failure = newUnreachableError(err)
		}
		r.mutex.Unlock()
		return
	}
	c := newConnection(r, failed, true)
	r.lanes[failed].CompareAndSwap(nil, c)
	r.mutex.Unlock()
	c.start(s)
}
