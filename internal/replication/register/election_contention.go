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

// deposition is the last attempt of a primary to replace a coordinator that it could not reach.
type deposition struct {
	ballot      version.Ballot
	attemptedAt time.Time
}

// delegateContendedElection asks a third primary to replace the unreachable coordinator of highest, if that device has won
// again since d last deposed it. It returns nil if d must take over itself.
func (s *Server) delegateContendedElection(d destination, request *observeRequest, highest version.Ballot) *observeReply {
	now := s.environment.Runtime.Now()
	previous := d.lastDeposition.Swap(&deposition{ballot: highest, attemptedAt: now})
	if previous == nil || previous.ballot.Device != highest.Device || !previous.ballot.Less(highest) ||
		now.Sub(previous.attemptedAt) > contentionWindow || s.environment.IsKnownDown(d.m, highest.Device) {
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
