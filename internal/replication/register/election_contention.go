package register

import (
	"slices"
	"time"

	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
)

// Two primaries whose link has failed would depose each other at every request, and no ballot would last long enough
// for the handover of a listing shard. Both refer their callers to a third primary once that one coordinates.

// contentionWindow spans several hand-backs to the first primary, each of which restarts the contention.
const contentionWindow = 6 * handBackDelay

// contentionDelay is how long a primary leaves the ballot to its rival if no third primary has ended their contention, so that
// each serves its callers in turn.
const contentionDelay = 1250 * time.Millisecond

// deposition is the last attempt of a primary to replace a coordinator that it could not reach.
type deposition struct {
	ballot      version.Ballot
	attemptedAt time.Time
	// isRepeated means that the attempt has followed one against a lower ballot sooner than a hand-back could.
	isRepeated bool
}

// delegateContendedElection asks a third primary to replace the unreachable coordinator of highest, if that device has won
// again since d last deposed it. It returns nil if d must take over itself.
func (s *Server) delegateContendedElection(d destination, request *observeRequest, highest version.Ballot) *observeReply {
	now := s.environment.Runtime.Now()
	previous := d.lastDeposition.Load()
	isContended := previous != nil && previous.ballot.Less(highest) && !s.environment.IsKnownDown(d.m, highest.Device)
	isRepeated := isContended && now.Sub(previous.attemptedAt) < handBackDelay/2
	d.lastDeposition.Store(&deposition{ballot: highest, attemptedAt: now, isRepeated: isRepeated})
	if isRepeated && previous.isRepeated {
		s.environment.Runtime.Sleep(contentionDelay)
		now = s.environment.Runtime.Now()
	}
	if !isContended || previous.ballot.Device != highest.Device || now.Sub(previous.attemptedAt) > contentionWindow {
		return nil
	}
	for _, primary := range d.placement.Primaries() {
		if primary == d.device.ID || !s.environment.IsReachable(d.m, primary) || slices.Contains(request.Suspected, primary) {
			continue
		}
		// Above makes the receiver take over without relaying or delegating.
		delegated := *request
		delegated.Route, delegated.Above = d.m.MakeRoute(d.placement, primary), highest
		if reply, err := quorum.CallDevice(s.environment, observeMethod, delegated.Route, &delegated, now.Add(relayTimeout)); err == nil {
			return reply
		}
	}
	return nil
}
