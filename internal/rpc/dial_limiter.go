package rpc

import "time"

const (
	// maxDialCount keeps each handshake short on an overloaded cluster. Without a limit they time out
	// together, and their repetition sustains the overload.
	maxDialCount = 8
	// failedRedialPermitDuration bounds the rate of redials to peers that refuse them.
	failedRedialPermitDuration = 100 * time.Millisecond
)

// dialLimiter is a FIFO semaphore whose permits expire.
type dialLimiter chan struct{}

// dialPermit is a share of a dialLimiter. The zero value holds none.
type dialPermit struct{ expiry *time.Timer }

// acquirePermit blocks until a dial to peer may start or e is closed. A dial to a controller never waits,
// because heartbeats depend on it. The permit expires, so that a silent peer does not block other dials.
func (l dialLimiter) acquirePermit(e *Endpoint, peer Peer) dialPermit {
	if peer.Role == RoleController {
		return dialPermit{}
	}
	select {
	case l <- struct{}{}:
		return dialPermit{time.AfterFunc(2*e.roundTrip.getSuspicionDelay(getInstant()), func() { <-l })}
	case <-e.lifetime.Done():
		return dialPermit{}
	}
}

// releaseAfter returns the permit after delay, unless it has expired. It does not block.
func (p dialPermit) releaseAfter(delay time.Duration) {
	if p.expiry != nil && p.expiry.Stop() {
		p.expiry.Reset(delay)
	}
}
