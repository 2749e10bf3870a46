package http1

import (
	"errors"
	"time"
)

// The results of Exchange.CheckAbandoned.
var (
	ErrClientClosed   = errors.New("the client has closed the connection")
	ErrRequestExpired = errors.New("the connection has carried no data, or the server was paused, for MaxRequestAge")
)

// peerState is the kernel's view of the client. The kernel keeps it current while the process is stopped.
type peerState struct {
	// isClosed includes a half-close, which TCP does not distinguish from a close.
	isClosed bool
	// idleDuration is the time since the last data in either direction.
	idleDuration time.Duration
}

// CheckAbandoned returns an error if the client may no longer wait for the response. Later data does not renew an expired request.
// Any goroutine may call it until the handler returns. If mayRunLong, the handler's own work does not expire the request.
func (e *Exchange) CheckAbandoned(mayRunLong bool) error {
	c := e.connection
	c.expiryMutex.Lock()
	defer c.expiryMutex.Unlock()
	state, maxAge := readPeerState(c.socket.credit.raw), c.server.MaxRequestAge
	e.isExpired = e.isExpired || !mayRunLong && maxAge > 0 && state.idleDuration > maxAge ||
		e.mayWrite() && c.server.countPauses() != e.initialPauseCount
	switch {
	case state.isClosed:
		return ErrClientClosed
	case e.isExpired:
		return ErrRequestExpired
	}
	return nil
}

// RecordExpiry precedes a transfer that would hide from CheckAbandoned how long the connection has been idle.
func (e *Exchange) RecordExpiry() {
	_ = e.CheckAbandoned(false) // The next call returns the error again.
}

func (e *Exchange) mayWrite() bool { return e.Method != "GET" && e.Method != "HEAD" }
