package register

import (
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
)

// firstOverdueDelay precedes the first lookup for an unanswered write. Each further delay is twice as long.
const firstOverdueDelay = 400 * time.Millisecond

// overdueWrite looks up the coordinator of a write whose device answers pings but not the write, which may wait for a
// read from a hung disk. A lookup deposes no coordinator: it makes the device check its disk, and finds a successor.
type overdueWrite struct {
	client    *Client
	placement ring.Placement
	ballot    version.Ballot
	lookupAt  time.Time
	delay     time.Duration
	// hasSuccessor is nil before the first lookup.
	hasSuccessor *atomic.Bool
}

// isSuperseded reports whether another device has won a higher ballot, under which the write can be repeated. It never blocks.
func (w *overdueWrite) isSuperseded() bool {
	environment := w.client.environment
	now := environment.Runtime.Now()
	if w.lookupAt.IsZero() {
		w.lookupAt, w.delay, w.hasSuccessor = now.Add(firstOverdueDelay), firstOverdueDelay, new(atomic.Bool)
	}
	if now.After(w.lookupAt) {
		w.delay *= 2
		w.lookupAt = now.Add(w.delay)
		lookup := *w
		environment.Runtime.Go(func() {
			observed, err := lookup.client.observePrimaries(lookup.client.environment.Maps.Current(), lookup.placement,
				observeRequest{HasOverdueWrite: true}, lookup.lookupAt)
			if err == nil && lookup.ballot.Less(observed.Ballot) && observed.Ballot.Device != lookup.ballot.Device {
				lookup.hasSuccessor.Store(true)
			}
		})
	}
	return w.hasSuccessor.Load()
}
