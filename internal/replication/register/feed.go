package register

import (
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// feedCheckInterval is the number of proposals between two attempts to raise progress.FedThrough.
const feedCheckInterval = 64

// scheduleFeedCheck counts proposals, and raises progress.FedThrough in the background when that is due.
// So the changes that the next coordinator feeds again depend neither on a daemon nor on an absent primary.
func (l *leader) scheduleFeedCheck(proposalCount int) {
	if l.uncheckedCount.Add(int64(proposalCount)) < feedCheckInterval || l.isCheckingFeed.Swap(true) {
		return
	}
	l.uncheckedCount.Store(0)
	l.server.environment.Runtime.Go(func() {
		defer l.isCheckingFeed.Store(false)
		// Later proposals or the checkpoint repeat a failed attempt.
		_ = l.waitUntilFed()
	})
}

// waitUntilFed succeeds once the listing index holds every change that was chosen before the call, and
// the local change index is final and durable through those changes.
func (l *leader) waitUntilFed() error {
	r := l.replica
	through, err := l.settleChanges()
	if err != nil {
		return err
	}
	if !r.feedLock.Acquire(1, l.server.environment.Runtime.Now().Add(callTimeout)) {
		return l.makeUnfedError()
	}
	defer r.feedLock.Release(1)
	if isFed, _ := l.waitForPublished(); !isFed {
		return l.makeUnfedError()
	}
	r.mutex.Lock()
	cursor := version.Max(r.progress.FedThrough, r.visible.Load().markers.CompleteThrough)
	r.mutex.Unlock()
	for end := version.Min(through, r.droppedThrough); cursor.Less(end); l.raiseFedThrough(cursor) {
		if cursor, err = l.feedPage(cursor, end); err != nil {
			return err
		}
	}
	l.raiseFedThrough(through)
	return nil
}

// feedPage feeds the first page of the local changes in (after, through] again, and returns its end.
// One page at a time keeps the Feed from dropping the same changes on every attempt.
func (l *leader) feedPage(after, through version.Version) (version.Version, error) {
	page, err := l.replica.listChanges(after, through, MaxBatchSize)
	if err != nil {
		return after, err
	}
	// A proposal that hides a key from the page publishes that key once it is chosen.
	if err := l.waitForRounds(); err != nil {
		return after, err
	}
	l.server.feed.PublishKeys(l.placement.Partition, listKeys(page.Changes))
	if isFed, hasDropped := l.waitForPublished(); !isFed || hasDropped {
		return after, l.makeUnfedError()
	}
	if page.HasMore {
		return page.Changes[len(page.Changes)-1].Version, nil
	}
	return through, nil
}

// waitForPublished is Feed.WaitUntilFed, and maintains droppedThrough. The caller holds feedLock.
func (l *leader) waitForPublished() (isFed, hasDropped bool) {
	s, r := l.server, l.replica
	if isFed, hasDropped = s.feed.WaitUntilFed(r.partition, s.environment.Runtime.Now().Add(callTimeout)); hasDropped {
		r.droppedThrough = version.Version{Ballot: r.findHighestBallot(), Sequence: s.sequence.Load()}
	}
	return isFed, hasDropped
}

func (l *leader) raiseFedThrough(through version.Version) {
	r := l.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.progress.FedThrough = version.Max(r.progress.FedThrough, through); r.progress.FedThrough.Ballot == l.ballot {
		l.fedSequence.Store(r.progress.FedThrough.Sequence)
	}
}

func (l *leader) makeUnfedError() error {
	return rpc.Errorf(rpc.CodeOverloaded, "the listing index lacks changes of partition=%v", l.placement.Partition)
}
