package rpc

import (
	"context"
	"time"
)

const (
	// maxDialCount keeps each handshake short on an overloaded cluster. Without a limit they time out
	// together, and their repetition sustains the overload.
	maxDialCount = 8
	// maxDialPermitDuration bounds the time for which a silent peer delays the dials to other peers.
	maxDialPermitDuration = 500 * time.Millisecond
	// failedRedialPermitDuration bounds the rate of redials to peers that refuse them.
	failedRedialPermitDuration = 100 * time.Millisecond
)

// dialLimiter is a FIFO semaphore whose permits expire.
type dialLimiter chan struct{}

// dialPermit is a share of a dialLimiter. The zero value holds none.
type dialPermit struct{ expiry *time.Timer }

// acquirePermit blocks until a dial to peer may start or ctx ends. A dial to a controller never waits,
// because heartbeats depend on it.
func (l dialLimiter) acquirePermit(ctx context.Context, peer Peer) dialPermit {
	if peer.Role == RoleController {
		return dialPermit{}
	}
	select {
	case l <- struct{}{}:
		return dialPermit{time.AfterFunc(maxDialPermitDuration, func() { <-l })}
	case <-ctx.Done():
		return dialPermit{}
	}
}

// releaseAfter returns the permit after delay, unless it has expired. It does not block.
func (p dialPermit) releaseAfter(delay time.Duration) {
	if p.expiry != nil && p.expiry.Stop() {
		p.expiry.Reset(delay)
	}
}
