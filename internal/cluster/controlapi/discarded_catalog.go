package controlapi

import (
	"errors"
	"time"

	"ringstore/internal/transport/rpc"
)

// discardConfirmationDelay covers several polls of each node. Controllers that resume from a snapshot of their memory
// trust their catalog only until one of those arrives.
const discardConfirmationDelay = 3 * time.Second

// discardDetector finds that the catalog of a Follower is from a history that no controller continues. Only followLeader changes it.
type discardDetector struct {
	// refusedSince is zero unless the latest polls have all been refused for that reason.
	refusedSince time.Time
	isConfirmed  bool
	confirmed    chan struct{}
}

// recordPoll takes the result of each poll. A leader states its revision in a conflict only if it trusts its own history.
func (d *discardDetector) recordPoll(err error, now time.Time) {
	switch refusal, found := errors.AsType[*rpc.Error](err); {
	case !found || refusal.Code != rpc.CodeConflict || refusal.Revision == 0:
		d.refusedSince = time.Time{}
	case d.refusedSince.IsZero():
		d.refusedSince = now
	case now.Sub(d.refusedSince) >= discardConfirmationDelay && !d.isConfirmed:
		d.isConfirmed = true
		close(d.confirmed)
	}
}

// Discarded is closed once the controllers, with the consent of the nodes, continue a history that lacks Current. Revisions never
// decrease, so only a new Follower can follow that history.
func (f *Follower) Discarded() <-chan struct{} { return f.discard.confirmed }
