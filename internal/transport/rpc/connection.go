package rpc

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

var (
	errIdle     = errors.New("connection was idle")
	errDetached = errors.New("connection takes no new calls")
)

// connection multiplexes calls in both directions over one socket. It queues frames while it dials.
// Its only permanent goroutine is the reader; writes are jobs of Endpoint.writers.
type connection struct {
	endpoint *Endpoint
	remote   *remotePeer
	lane     lane
	// isOutbound is guarded by remotePeer.mutex.
	isOutbound bool
	// isDialQueued means that the connection waits for a dial permit. Whoever clears it provides the socket.
	isDialQueued atomic.Bool

	// lastInbound is the instant of the latest read, or of the creation.
	lastInbound atomic.Int64
	// isClosed is set under mutex.
	isClosed atomic.Bool

	mutex sync.Mutex
	// socket is nil until start, and constant afterwards.
	socket      *socket
	table       callTable
	queue       fifo[outboundFrame]
	queuedBytes int
	// isFlushing means that the connection is queued or running as a job. That job is the only writer.
	isFlushing bool
	// isRetired means that both sides have been told to start no more calls here.
	isRetired bool
	schedule  sweepSchedule
	liveness  liveness
}

func newConnection(remote *remotePeer, selected lane, isOutbound bool) *connection {
	c := &connection{endpoint: remote.endpoint, remote: remote, lane: selected, isOutbound: isOutbound}
	c.lastInbound.Store(int64(getInstant()))
	return c
}

func (c *connection) dial() {
	e := c.endpoint
	// An error means that Endpoint.Close closes c.
	permit, err := e.acquirePermit(e.lifetime, e.firstDials, c.remote.peer)
	if err != nil || !c.isDialQueued.Swap(false) {
		permit.releaseAfter(0)
		return
	}
	s, err := e.dial(e.lifetime, c.remote.peer, c.lane)
	permit.releaseAfter(0)
	if err != nil {
		c.close(err)
		return
	}
	c.start(s)
}

// start takes ownership of s, which has completed its handshake.
func (c *connection) start(s *socket) {
	e := c.endpoint
	err := s.startBatching(e.limits.silenceTimeout)
	if err == nil {
		c.recordInbound(getInstant())
		c.mutex.Lock()
		// The reader gets a new goroutine because the handshake has grown the stack of this one.
		if c.isClosed.Load() || !e.addConnection(c) || !e.startGoroutine(func() { c.runReader(s) }) {
			err = errClosed
		} else {
			c.socket = s
			c.scheduleFlushLocked()
		}
		c.mutex.Unlock()
	}
	if err != nil {
		_ = s.Close()
		c.close(err)
	}
}

func (c *connection) runReader(s *socket) {
	reader := frameReader{connection: c, socket: s}
	err := s.runReadLoop(reader.readFrames)
	c.close(fmt.Errorf("read from address=%v: %w", s.RemoteAddr(), err))
	reader.abandonFrame()
	_ = s.Close()
}

func (c *connection) recordInbound(now instant) {
	c.lastInbound.Store(int64(now))
	c.remote.recordInbound(now)
}

// close fails the outstanding calls. If the connection was taking new ones, the peer is down.
func (c *connection) close(cause error) {
	e, remote := c.endpoint, c.remote
	remote.mutex.Lock()
	if remote.detachLocked(c) {
		if errors.Is(cause, errUnknownAddress) {
			remote.clearSuspicionLocked()
		} else {
			remote.markDownLocked(c.lane, cause)
		}
	}
	remote.mutex.Unlock()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Swap(true) {
		return
	}
	c.table.failAll(e, remote.peer, cause)
	for c.queue.length > 0 {
		c.popFrameLocked().payload.Owner.Release()
	}
	e.monitor.unschedule(c)
	e.removeConnection(c)
	if c.socket != nil {
		// Close would wait for the reader, which may be the caller. The reader closes the socket when
		// it wakes, and an error here means that it already has.
		_ = c.socket.SetDeadline(time.Unix(1, 0))
	}
}

// retire stops new calls in this direction, and asks the peer to do the same.
func (c *connection) retire() {
	c.remote.mutex.Lock()
	c.remote.detachLocked(c)
	c.remote.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isRetired {
		c.isRetired = true
		c.enqueueLocked(outboundFrame{kind: frameRetire})
	}
}

// closeIfIdle retires an idle connection, and closes it once it has stayed silent afterwards. Closing at
// once could break a call that the peer has just started. A peer that waits for a reply sends pings.
func (c *connection) closeIfIdle(now instant) {
	c.mutex.Lock()
	hasCalls, isRetired := c.table.count > 0, c.isRetired
	c.mutex.Unlock()
	silence, timeout := now-instant(c.lastInbound.Load()), c.endpoint.limits.idleTimeout
	switch {
	case hasCalls:
	case isRetired && silence > timeout/4:
		c.close(errIdle)
	case silence > timeout:
		c.retire()
	}
}
