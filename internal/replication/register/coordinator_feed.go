package register

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// feedCheckInterval is the number of proposals between two attempts to raise progress.FedThrough.
const feedCheckInterval = 64

// maxFeedPageSize bounds the dropped changes that one partition feeds again at a time.
const maxFeedPageSize = 32 * MaxBatchSize

// makeFeedCallback returns the done of Feed.PublishRecord that answers updates. An overload is a status, because
// after an error with an unknown outcome the Client would end the ballot.
func (c *coordinator) makeFeedCallback(updates []*queuedUpdate) func(isOverloaded bool) {
	return func(isOverloaded bool) {
		if isOverloaded {
			for _, update := range updates {
				update.reply.Status = cmp.Or(update.reply.Status, statusUnlisted)
			}
		}
		c.answerUpdates(updates, nil)
	}
}

// scheduleFeedCheck counts proposals, and raises progress.FedThrough in the background when that is due.
// So the changes that the next coordinator feeds again depend neither on a daemon nor on an absent primary.
func (c *coordinator) scheduleFeedCheck(proposalCount int) {
	uncheckedCount := c.uncheckedCount.Add(int64(proposalCount))
	if uncheckedCount < feedCheckInterval {
		return
	}
	if wasChecking := c.isCheckingFeed.Swap(true); wasChecking {
		return
	}
	c.uncheckedCount.Store(0)
	c.server.environment.Runtime.Go(func() {
		defer c.isCheckingFeed.Store(false)
		// Later proposals or the checkpoint repeat a failed attempt.
		_ = c.waitUntilFed(allTargets)
	})
}

// feedDroppedChanges repeats the changes that the Feed has dropped, so that listings wait for no checkpoint.
func (s *Server) feedDroppedChanges(m *catalog.Map) {
	for _, r := range s.listReplicas(holdsBallot) {
		placement, _ := m.FindPlacement(r.partition)
		if c := r.findCoordinator(placement); c != nil && c.hasDroppedChange() {
			c.scheduleFeedCheck(feedCheckInterval)
		}
	}
}

// waitUntilFed succeeds once the listing index holds every change that was chosen before the call, and
// the local change index is final and durable through those changes. It also waits for their events for target.
func (c *coordinator) waitUntilFed(target catalog.TargetID) error {
	r := c.replica
	through, err := c.settleChanges()
	if err != nil {
		return err
	}
	if !r.feedLock.Acquire(1, c.server.environment.Runtime.Now().Add(callTimeout)) {
		return c.makeUnfedError()
	}
	defer r.feedLock.Release(1)
	if isFed, _ := c.waitForPublished(target); !isFed {
		return c.makeUnfedError()
	}
	if err := c.feedChanges(versionSpan{c.getFedThrough(), version.Min(through, r.droppedThrough)}, target); err != nil {
		return err
	}
	c.raiseFedThrough(through, target)
	return nil
}

// feedChanges feeds the local changes in span again, and raises progress.FedThrough after each page. A page waits for a commit of
// the listing index, so pages grow until the Feed drops a change.
func (c *coordinator) feedChanges(span versionSpan, target catalog.TargetID) error {
	for pageSize := MaxBatchSize; span.After.Less(span.Through); {
		page, err := c.replica.listChanges(span.After, span.Through, pageSize)
		if err != nil {
			return err
		}
		// A proposal that hides a key from the page publishes that key once it is chosen.
		if err := c.waitForRounds(); err != nil {
			return err
		}
		c.server.feed.PublishKeys(c.placement.Partition, slices.Sorted(slices.Values(listKeys(page.Changes))))
		switch isFed, hasDropped := c.waitForPublished(target); {
		case !isFed || hasDropped && pageSize == MaxBatchSize:
			return c.makeUnfedError()
		case hasDropped:
			pageSize = MaxBatchSize
		case page.HasMore:
			span.After, pageSize = page.Changes[len(page.Changes)-1].Version, min(2*pageSize, maxFeedPageSize)
		default:
			span.After = span.Through
		}
		c.raiseFedThrough(span.After, target)
	}
	return nil
}

// waitForPublished is Feed.WaitUntilFed, and maintains droppedThrough. The caller holds feedLock.
func (c *coordinator) waitForPublished(target catalog.TargetID) (isFed, hasDropped bool) {
	s, r := c.server, c.replica
	deadline := s.environment.Runtime.Now().Add(callTimeout)
	if feed, hasTargets := s.feed.(TargetFeed); hasTargets {
		isFed, hasDropped = feed.WaitUntilTargetFed(r.partition, target, deadline)
	} else {
		isFed, hasDropped = s.feed.WaitUntilFed(r.partition, deadline)
	}
	if hasDropped {
		through := version.Version{Ballot: r.findHighestBallot(), Sequence: s.sequence.Load()}
		r.mutex.Lock()
		r.droppedThrough = through
		r.mutex.Unlock()
	}
	return isFed, hasDropped
}

// hasDroppedChange reports whether the listing index may lack a change until waitUntilFed feeds it again.
func (c *coordinator) hasDroppedChange() bool {
	r := c.replica
	if c.server.feed.HasDropped(r.partition) {
		return true
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress.FedThrough.Less(r.droppedThrough)
}

// raiseFedThrough follows a wait for the events of target. Unless that covers all, the outboxes must keep the others.
func (c *coordinator) raiseFedThrough(through version.Version, target catalog.TargetID) {
	if target != allTargets {
		return
	}
	r := c.replica
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.FedThrough = version.Max(r.progress.FedThrough, through)
	if r.progress.FedThrough.Ballot == c.ballot {
		c.fedSequence.Store(r.progress.FedThrough.Sequence)
	}
}

func (c *coordinator) makeUnfedError() error {
	return rpc.Errorf(rpc.CodeOverloaded, "the listing index or an event queue lacks changes of partition=%v", c.placement.Partition)
}
