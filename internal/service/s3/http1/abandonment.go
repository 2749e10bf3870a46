package http1

import (
	"errors"
	"syscall"
	"time"

	"ringstore/internal/base/sched"
)

// The results of Exchange.CheckAbandoned.
var (
	ErrClientClosed   = errors.New("the client has closed the connection")
	ErrRequestExpired = errors.New("the connection has carried no data, or the server was paused, for MaxRequestAge")
)

// minClientWait exceeds the usual duration of a read of buffered data.
const minClientWait = time.Millisecond

// peerState is the kernel's view of the client. The kernel keeps it current while the process is stopped.
type peerState struct {
	// isClosed includes a half-close, which TCP does not distinguish from a close.
	isClosed bool
	// idleDuration is the time since the last data in either direction.
	idleDuration time.Duration
	// inputIdleDuration is the time since the last data from the client.
	inputIdleDuration time.Duration
}

func readPeerState(raw syscall.RawConn) (state peerState) {
	// Control fails only for a closed socket.
	if raw.Control(func(descriptor uintptr) { state = queryPeerState(descriptor) }) != nil {
		return peerState{isClosed: true}
	}
	return state
}

// CheckAbandoned returns an error if the client may no longer wait for the response. Later data does not renew an expired request.
// Any goroutine may call it until the handler returns. If mayRunLong, the handler's own work does not expire the request.
func (e *Exchange) CheckAbandoned(mayRunLong bool) error {
	c := e.connection
	c.expiryMutex.Lock()
	defer c.expiryMutex.Unlock()
	state, maxAge := readPeerState(c.socket.credit.raw), c.server.MaxRequestAge
	if endedAt := c.socket.delayEndedAt.Load(); endedAt != nil {
		state.idleDuration = min(state.idleDuration, time.Since(*endedAt))
	}
	if maxAge > 0 && !e.isExpired {
		e.isExpired = !mayRunLong && state.idleDuration+c.measureSuspensions() > maxAge ||
			e.mayWrite() && c.server.measurePauses()-e.initialPausedDuration > maxAge
	}
	switch {
	case e.isExpired:
		return ErrRequestExpired
	case state.isClosed:
		return ErrClientClosed
	}
	return nil
}

// IsClientClosed reports whether the client has closed or half-closed the connection. Any goroutine may call it until the handler returns.
func (e *Exchange) IsClientClosed() bool {
	return readPeerState(e.connection.socket.credit.raw).isClosed
}

// RecordServerDelay follows a deliberate delay of a transfer. The connection counts as idle only from now on. A pause of the
// process during that delay still expires the request.
func (e *Exchange) RecordServerDelay() { e.connection.socket.delayEndedAt.Store(new(time.Now())) }

// RecordExpiry precedes a transfer that would hide from CheckAbandoned how long the connection has been idle.
func (e *Exchange) RecordExpiry() {
	_ = e.CheckAbandoned(false) // The next call returns the error again.
}

// recordStart counts the wait of a request in its socket as a pause, before a transfer hides it.
func (e *Exchange) recordStart() {
	c := e.connection
	e.latestPausedDuration = c.server.measurePauses()
	e.headReceivedAt, e.headTimestamp = c.socket.readReceiptTime(), c.socket.timestamp
	now := time.Now()
	waitDuration := now.Sub(e.headReceivedAt)
	c.socket.clock.arrivedAt = sched.Earliest(c.socket.clock.arrivedAt, e.headReceivedAt)
	age := c.progress.computeRequestAge(waitDuration, now, e.latestPausedDuration)
	if c.withheld.isPipelining {
		// This client awaits no response, so it has not abandoned a request that has waited behind its earlier ones.
		c.progress.recordInputAge(waitDuration, e.latestPausedDuration)
		age = min(age, e.latestPausedDuration-c.progress.pausedBeforeInput)
	}
	e.initialPausedDuration = e.latestPausedDuration - age - c.measureSuspensions()
}

// offsetPauses follows a read that received data after waitDuration. The client was then still sending, so that
// wait offsets earlier pauses, which would otherwise add up over a long upload.
func (e *Exchange) offsetPauses(waitDuration time.Duration) {
	c := e.connection
	if waitDuration < minClientWait || !e.mayWrite() {
		return
	}
	c.expiryMutex.Lock()
	defer c.expiryMutex.Unlock()
	pausedDuration := c.server.measurePauses()
	if age := pausedDuration - e.initialPausedDuration; age <= c.server.MaxRequestAge {
		e.initialPausedDuration += min(age, max(waitDuration-(pausedDuration-e.latestPausedDuration), 0))
	}
	e.latestPausedDuration = pausedDuration
}

// measureSuspensions returns the time for which the host has been suspended since c began to wait for the current request.
func (c *connection) measureSuspensions() time.Duration {
	return c.server.pauses.measureSuspensions() - c.initialSuspendedDuration
}

func (e *Exchange) mayWrite() bool { return e.Method != "GET" && e.Method != "HEAD" }
