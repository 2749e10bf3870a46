// Package http1 is an HTTP/1.1 server for one handler. It runs each connection on one goroutine, and
// answers a small request with one read, one write and no timer update. docs/http.md lists its rules.
package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ringstore/internal/base/cpuload"
)

const (
	idleTimeout = 2 * time.Minute
	// lingerTimeout is how long a closing connection discards input, so that no reset destroys the response.
	lingerTimeout        = 500 * time.Millisecond
	acceptRetryDelay     = 100 * time.Millisecond
	shutdownPollInterval = 10 * time.Millisecond
	readBufferSize       = 6 << 10
)

// Server holds the settings, which are constant after the first Serve, and the open connections.
type Server struct {
	// Handle answers one request. It must not use the Exchange after it returns. If the response is then
	// missing or incomplete, the connection is closed.
	Handle func(*Exchange)
	// TLSConfig is nil for plain HTTP.
	TLSConfig *tls.Config
	// StallTimeout bounds the wait for a TLS handshake, for the head of a request, and for each 8 KiB of a
	// body in either direction.
	StallTimeout time.Duration
	// MaxRequestAge is the time without data on its connection after which a request counts as abandoned. 0 means no limit.
	MaxRequestAge time.Duration
	// MaxConnections is the number of connections from which each new one ends an old one. 0 means no limit.
	MaxConnections int
	Logger         *slog.Logger

	pauses     pauseDetector
	isDraining atomic.Bool
	isRefusing atomic.Bool
	// shutdownStartedAt is nil before Shutdown.
	shutdownStartedAt  atomic.Pointer[time.Time]
	readAheadBytes     atomic.Int64
	storedBacklogCount atomic.Uint64
	// finalInputTimeout defaults to defaultFinalInputTimeout.
	finalInputTimeout time.Duration
	// maxClosedWindowDuration defaults to defaultMaxClosedWindowDuration.
	maxClosedWindowDuration time.Duration
	// isClosing is set under mutex.
	isClosing   atomic.Bool
	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*connection]struct{}
	// acceptedCount is the last connection.number.
	acceptedCount uint64
}

// Serve accepts TCP connections from listener, and closes it. It returns nil after RefuseConnections, Shutdown or Close.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	if err := enableTimestamps(listener); err != nil {
		return fmt.Errorf("enable the timestamps of packets: %w", err)
	}
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	go s.samplePauses()
	for !s.isClosing.Load() {
		accepted, err := listener.Accept()
		if err == nil {
			err = s.startConnection(accepted)
		}
		switch {
		case err == nil || s.isClosing.Load():
		case s.isRefusing.Load() && errors.Is(err, syscall.EINVAL):
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.Logger.Warn("http: accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

func (s *Server) startConnection(accepted net.Conn) error {
	socket, err := newSocket(accepted, s.StallTimeout)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || s.isClosing.Load() {
		return errors.Join(err, accepted.Close())
	}
	s.acceptedCount++
	socket.unreadInput.totalBytes = &s.readAheadBytes
	c := &connection{server: s, number: s.acceptedCount, socket: socket, stream: socket, remoteAddress: accepted.RemoteAddr().String()}
	if s.TLSConfig != nil {
		c.stream = tls.Server(socket, s.TLSConfig)
	}
	if s.connections == nil {
		s.connections = map[*connection]struct{}{}
	}
	s.enforceConnectionLimitLocked()
	c.unprotectedSince.Store(time.Now().UnixNano())
	s.connections[c] = struct{}{}
	go c.run()
	return nil
}

// DisableKeepAlives makes every later response end its connection, so that no busy client sends a request
// on a connection that Shutdown is closing.
func (s *Server) DisableKeepAlives() { s.isDraining.Store(true) }

// Shutdown stops accepting connections and waits for the requests in progress until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.shutdownStartedAt.CompareAndSwap(nil, new(time.Now()))
	return s.waitForConnections(ctx, (*connection).interruptIfIdle)
}

// waitForConnections repeats stopConnections until all have ended, or ctx has.
func (s *Server) waitForConnections(ctx context.Context, stop func(*connection)) error {
	for s.stopConnections(stop) > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(shutdownPollInterval):
		}
	}
	return nil
}

// Close closes the listeners and all connections at once.
func (s *Server) Close() error {
	s.stopConnections(func(c *connection) { _ = c.socket.Close() })
	return nil
}

// stopConnections also closes the listeners. It returns the number of connections that have not ended.
func (s *Server) stopConnections(stop func(*connection)) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosing.Store(true)
	s.DisableKeepAlives()
	// Closing fails only for a socket that is already closed.
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
	for c := range s.connections {
		stop(c)
	}
	return len(s.connections)
}

type connection struct {
	server *Server
	socket *socket
	// stream is socket, or TLS above it.
	stream        net.Conn
	reader        *bufio.Reader
	remoteAddress string
	proxiedClient *ProxiedClient
	number        uint64
	// connectedAt is an upper bound.
	connectedAt time.Time
	// isReused is set after the first request.
	isReused bool
	// randomID distinguishes the connection from those of other processes. requestCount excludes the current request.
	randomID, requestCount uint64
	withheld               withheldResponses
	// isPersistent is the mayWithholdResponse of the latest request. shouldEndInput is set by FinishBacklogs.
	isPersistent, shouldEndInput atomic.Bool
	hasEndedOutput               bool
	// isInactive means that waitForFinalInput has timed out, and no request has begun since.
	isInactive atomic.Bool
	// previousReceivedAt is the estimateReceiptTime of the last finished request with mayWithholdResponse.
	previousReceivedAt time.Time
	// isBusy is set during a request.
	isBusy   atomic.Bool
	exchange Exchange
	// unprotectedSince is in Unix nanoseconds, or 0 during Exchange.SetProtected.
	unprotectedSince atomic.Int64
	// expiryMutex guards exchange.isExpired and its paused durations.
	expiryMutex sync.Mutex
	// initialSuspendedDuration covers only suspensions that ended before the current request was sent.
	initialSuspendedDuration time.Duration
	progress                 outputProgress
}

func (c *connection) shouldStopWaiting() bool { return c.server.isClosing.Load() && !c.isBusy.Load() }

// interruptIfIdle makes c read once more, so that it serves a request that has arrived, and otherwise ends.
func (c *connection) interruptIfIdle() {
	if !c.isBusy.Load() {
		_ = c.socket.SetReadDeadline(time.Unix(1, 0))
	}
}

func (c *connection) run() {
	s := c.server
	c.socket.input.isCanceled, c.socket.onRead = c.shouldStopWaiting, c.endInputIfRequested
	if s.MaxRequestAge > 0 {
		c.socket.output.onAttempt, c.socket.output.attemptInterval = c.sampleOutput, s.MaxRequestAge/pauseSampleCount
		c.progress.initialSuspendedDuration = time.Duration(s.pauses.earlierSuspendedDuration.Load())
	}
	defer func() {
		if value := recover(); value != nil {
			s.Logger.Error("http: handler panicked", "remote_address", c.remoteAddress, "value", value, "stack", string(debug.Stack()))
		}
		_ = c.sendWithheldResponses() // The connection ends in any case.
		c.socket.credit.waitUntilSent(s.StallTimeout)
		_ = c.stream.Close()
		c.socket.unreadInput.discardChunks()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
	}()
	c.randomID = rand.Uint64()
	// The connection may have waited in the accept queue.
	c.connectedAt = c.socket.readReceiptTime()
	c.socket.clock.restartAt(c.connectedAt)
	if err := c.openReader(); err != nil {
		s.Logger.Debug("http: connection ended before its first request", "remote_address", c.remoteAddress, "error", err)
		return
	}
	var idleSince time.Time
	for timeout := s.StallTimeout; c.waitForRequest(timeout); timeout = idleTimeout {
		startedAt := time.Now()
		isReusable := c.serveRequest()
		endedAt := time.Now()
		cpuload.RecordClientRequest(startedAt.Sub(idleSince), endedAt.Sub(startedAt))
		idleSince = endedAt
		c.socket.clock.restartAt(endedAt)
		if !isReusable {
			c.drainInput()
			return
		}
		c.isReused = true
		c.requestCount++
		// The latest receipt does not date the next request of a client that pipelines.
		if !c.exchange.mayWithholdResponse() {
			// A pause can lie between the response and endedAt, so the next request can have arrived before that time.
			c.socket.clock.idleSince = startedAt
		}
		c.detectPipelining()
		c.reopenReceiveWindow()
		c.isBusy.Store(false)
	}
}

// waitForRequest sets isBusy once a request has begun. Its first call runs the TLS handshake.
func (c *connection) waitForRequest(timeout time.Duration) bool {
	c.initialSuspendedDuration = time.Duration(c.server.pauses.earlierSuspendedDuration.Load())
	err := c.peekInput(timeout)
	// The request may have come from a buffer.
	c.socket.clock.idleSince = time.Time{}
	if err != nil && c.server.TLSConfig != nil {
		c.server.Logger.Debug("http: TLS connection ended", "remote_address", c.remoteAddress, "error", err)
		if record, isNotTLS := errors.AsType[tls.RecordHeaderError](err); isNotTLS && record.Conn != nil {
			c.stream, c.exchange = c.socket, Exchange{connection: c}
			c.exchange.refuse(&protocolError{400, "this port requires HTTPS"})
			c.drainInput()
		}
	}
	c.isBusy.Store(true)
	return c.waitDuringShutdown(err) == nil
}

// peekInput waits up to timeout for the next byte of input.
func (c *connection) peekInput(timeout time.Duration) error {
	c.socket.limitReads(timeout, false)
	_, err := c.reader.Peek(1)
	return err
}

// serveRequest reports whether the connection can carry another request.
func (c *connection) serveRequest() bool {
	e := &c.exchange
	*e = Exchange{connection: c, Headers: e.Headers[:0], RemoteAddress: c.remoteAddress, IsSecure: c.server.TLSConfig != nil}
	e.ProxiedClient = c.proxiedClient
	c.socket.limitReads(c.server.StallTimeout, false)
	if err := e.readRequest(c.reader); err != nil {
		if refusal, isRefusal := errors.AsType[*protocolError](err); isRefusal {
			e.refuse(refusal)
		}
		return false
	}
	c.socket.limitReads(c.server.StallTimeout, true)
	if e.mayWrite() {
		e.recordStart()
	}
	c.server.Handle(e)
	c.isPersistent.Store(e.mayWithholdResponse())
	if e.mayWithholdResponse() {
		c.previousReceivedAt = e.estimateReceiptTime()
	}
	return e.finishResponse() && !e.isLast && e.discardBody()
}

// drainInput ends the output, and discards input until the client closes or lingerTimeout passes.
func (c *connection) drainInput() {
	if c.stream.(interface{ CloseWrite() error }).CloseWrite() == nil && c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, c.socket.TCPConn)
	}
}
