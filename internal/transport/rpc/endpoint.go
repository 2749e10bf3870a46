package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/base/sched"
)

// Credentials authenticates a process and its peers. *pki.Credentials implements it.
type Credentials interface {
	// Peer returns the identity of this process.
	Peer() Peer
	// ServerConfig accepts only members of the cluster.
	ServerConfig() *tls.Config
	// ClientConfig accepts only expected.
	ClientConfig(expected Peer) *tls.Config
	// IdentifyPeer returns the identity of the other side of a completed handshake.
	IdentifyPeer(state tls.ConnectionState) (Peer, error)
	// ReadPeerNonce returns the nonce in the certificate of that side, or 0.
	ReadPeerNonce(state tls.ConnectionState) uint64
}

// Resolver returns the host:port of peer, or false if it is unknown. It is called before each dial,
// on a goroutine that holds no lock.
type Resolver func(peer Peer) (address string, found bool)

// limits bounds the resources of an Endpoint.
type limits struct {
	// callCount and queuedBytes apply to each connection.
	callCount, queuedBytes int
	// handlerCount and requestBytes apply to all requests that the process has yet to answer.
	handlerCount, requestBytes int64
	// idleTimeout applies to a connection without calls, silenceTimeout to one with calls.
	idleTimeout, silenceTimeout time.Duration
}

var defaultLimits = limits{
	callCount: 16384, queuedBytes: 128 << 20,
	handlerCount: 32768, requestBytes: 512 << 20,
	idleTimeout: 5 * time.Minute, silenceTimeout: 15 * time.Second,
}

const (
	acceptRetryDelay = 100 * time.Millisecond
	recentPeerCount  = 1024
)

var errClosed = errors.New("endpoint is closed")

// Endpoint is the production Transport. It is client-only until Serve is called.
//
// Lock order: remotePeer.mutex, connection.mutex, then any one of the others.
type Endpoint struct {
	self        Peer
	credentials Credentials
	resolve     Resolver
	dialer      Dialer
	limits      limits
	load        *loadsignal.Monitor
	// serveJoin, isRevoked and findNonce may be nil.
	serveJoin func(net.Conn)
	isRevoked func(Peer) bool
	findNonce func(Peer) (uint64, bool)

	supportedVersion ClusterVersion
	// getActiveVersion may be nil.
	getActiveVersion func() ClusterVersion

	executor executor
	// writers runs the writes. It yields first, so a busy process makes fewer and larger ones.
	writers  executor
	monitor  monitor
	loopback loopback
	mux      atomic.Pointer[Mux]
	streams  atomic.Pointer[streamListener]
	// peers maps Peer.getKey to *remotePeer. Entries are never removed.
	peers sync.Map
	// recentPeers caches peers, by Peer.ID modulo its length.
	recentPeers [recentPeerCount]atomic.Pointer[remotePeer]

	// Redials have their own limiter, so that peers that are down do not delay first dials.
	firstDials, redials, accepts handshakeLimiter
	pings                        pingBudget
	roundTrip                    sharedRoundTrip

	handlerCount, requestBytes atomic.Int64
	refusalLog                 rate.Sometimes

	// lifetime is canceled by Close, under mutex.
	lifetime    context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// NewEndpoint returns an Endpoint that can send at once. The caller must Close it.
func NewEndpoint(credentials Credentials, resolve Resolver) *Endpoint {
	return newEndpoint(credentials, resolve, defaultLimits)
}

func newEndpoint(credentials Credentials, resolve Resolver, limits limits) *Endpoint {
	e := &Endpoint{
		self: credentials.Peer(), credentials: credentials, resolve: resolve, dialer: dialTCP, limits: limits,
		connections: map[*connection]struct{}{}, refusalLog: rate.Sometimes{Interval: time.Second},
		firstDials: make(handshakeLimiter, maxDialCount), redials: make(handshakeLimiter, maxDialCount),
		accepts: make(handshakeLimiter, maxAcceptCount),
	}
	e.supportedVersion, e.load = SupportedClusterVersion, loadsignal.NewMonitor(0)
	if e.self.Role == RoleNode {
		e.load = loadsignal.NewMonitor(e.self.ID)
	}
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	e.loopback.endpoint, e.writers.yieldsFirst = e, true
	e.startGoroutine(e.closeIdleConnections)
	return e
}

// Peer returns the identity of this process.
func (e *Endpoint) Peer() Peer { return e.self }

// Runtime returns a sched.System whose tasks run on the goroutines of the handlers. Their stacks have already grown.
func (e *Endpoint) Runtime() sched.Runtime { return executorRuntime{executor: &e.executor} }

// ResolveAddress returns the address at which the Endpoint dials peer.
func (e *Endpoint) ResolveAddress(peer Peer) (address string, found bool) { return e.resolve(peer) }

// Serve answers requests with mux, in the background, until Close. It takes ownership of listener,
// which must be a TCP listener. It is called at most once, after all handlers are registered.
func (e *Endpoint) Serve(listener net.Listener, mux *Mux) {
	e.mux.Store(mux)
	// Close waits for this goroutine, so the port is free when it returns.
	if !e.startGoroutine(func() { <-e.lifetime.Done(); _ = listener.Close() }) {
		_ = listener.Close()
	}
	e.startGoroutine(func() {
		for {
			socket, err := listener.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				slog.Warn("rpc: accept failed", "error", err)
				time.Sleep(acceptRetryDelay)
			case !e.startGoroutine(func() { e.acceptConnection(socket) }):
				_ = socket.Close()
			}
		}
	})
}

// Send implements Transport. A deadline is enforced up to 10 ms late.
func (e *Endpoint) Send(peer Peer, method *Descriptor, request Message, deadline time.Time, done func(Message, error)) {
	e.SendTimed(peer, method, request, deadline, nil, done)
}

// SendTimed implements TimedTransport.
func (e *Endpoint) SendTimed(
	peer Peer, method *Descriptor, request Message, deadline time.Time, times *ReplyTimes, done func(Message, error),
) {
	now := getInstant()
	outgoing := call{method: method, sentAt: now, deadline: toInstant(deadline), done: done, times: times}
	err := e.checkRevocation(peer, CodeUnreachable)
	switch {
	case err != nil:
	case outgoing.deadline <= now:
		err = errDeadlineBeforeWrite
	case peer == e.self:
		err = e.loopback.sendRequest(outgoing, request)
	default:
		err = e.getRemotePeer(peer).sendRequest(outgoing, request, now)
	}
	if err != nil {
		e.failCall(peer, outgoing, err)
	}
}

// IsSuspected implements Transport.
func (e *Endpoint) IsSuspected(peer Peer) bool {
	remote := e.findRemotePeer(peer)
	if remote == nil || !remote.isSuspected.Load() {
		return false
	}
	remote.lastUse.Store(int64(getInstant()))
	return true
}

// Close stops listening, closes the connections and fails the outstanding calls. It does not wait for
// running handlers, and must not be called from the callback of Send.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	e.cancel()
	e.mutex.Unlock()
	for _, c := range e.listConnections() {
		c.close(errClosed)
	}
	e.loopback.close()
	e.goroutines.Wait()
	e.executor.close()
	e.writers.close()
}

// startGoroutine runs task on a goroutine that Close waits for. It returns false after Close.
func (e *Endpoint) startGoroutine(task func()) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		return false
	}
	e.goroutines.Go(task)
	return true
}

func (e *Endpoint) listConnections() []*connection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	connections := make([]*connection, 0, len(e.connections))
	for c := range e.connections {
		connections = append(connections, c)
	}
	return connections
}

// addConnection makes c known to Close. It returns false after Close.
func (e *Endpoint) addConnection(c *connection) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		return false
	}
	e.connections[c] = struct{}{}
	return true
}

func (e *Endpoint) removeConnection(c *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.connections, c)
}

func (e *Endpoint) closeIdleConnections() {
	for sched.SleepContext(e.lifetime, e.limits.idleTimeout/4) {
		for _, c := range e.listConnections() {
			c.closeIfIdle(getInstant())
		}
	}
}
