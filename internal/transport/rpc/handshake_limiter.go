package rpc

import (
	"context"
	"time"
)

const (
	// maxDialCount and maxAcceptCount keep each handshake short on an overloaded cluster. Without them,
	// handshakes time out together, and their repetition sustains the overload.
	maxDialCount   = 8
	maxAcceptCount = 32
	// acceptQueueTimeout leaves an accepted handshake time to finish before its dialer gives up.
	acceptQueueTimeout = handshakeTimeout / 2
	// failedRedialPermitDuration bounds the rate of redials to peers that refuse them.
	failedRedialPermitDuration = 100 * time.Millisecond
)

// handshakeLimiter is a FIFO semaphore whose permits expire, so that silent peers do not block others.
type handshakeLimiter chan struct{}

// handshakePermit is a share of a handshakeLimiter. The zero value holds none.
type handshakePermit struct{ expiry *time.Timer }

// acquirePermit blocks until a handshake with server may start, or returns the error of ctx. Handshakes
// with a controller never wait, because heartbeats depend on them.
func (e *Endpoint) acquirePermit(ctx context.Context, limiter handshakeLimiter, server Peer) (handshakePermit, error) {
	if server.Role == RoleController {
		return handshakePermit{}, nil
	}
	select {
	case limiter <- struct{}{}:
		return handshakePermit{time.AfterFunc(2*e.roundTrip.getSuspicionDelay(getInstant()), func() { <-limiter })}, nil
	case <-ctx.Done():
		return handshakePermit{}, ctx.Err()
	}
}

// releaseAfter returns the permit after delay, unless it has expired. It does not block.
func (p handshakePermit) releaseAfter(delay time.Duration) {
	if p.expiry != nil && p.expiry.Stop() {
		p.expiry.Reset(delay)
	}
}
