package listing

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	// maxUncommittedCount bounds the acknowledged updates that are not in the log.
	maxUncommittedCount = 1 << 17
	// maxMemtableBytes is reached only while compactions fail or fall behind.
	maxMemtableBytes = 64 << 20
	// congestionDivisor gives the fraction of these limits from which recovered changes are postponed.
	congestionDivisor = 4
	// maxQueuedCount bounds the calls that wait in a shard.
	maxQueuedCount = 4096
	// droppedRetention and maxDroppedSetCount bound how long a session remembers dropped tombstones.
	droppedRetention   = 30 * time.Second
	maxDroppedSetCount = 4
)

type feedCall struct {
	request *feedRequest
	respond func(*feedReply, error)
}

// feedState is guarded by the mutex of the shard.
type feedState struct {
	sessionID uint64
	// isAccepting is false until the header is loaded and while the range changes. Calls then wait in deferred.
	isAccepting bool
	deferred    []feedCall
	// unapplied holds the acknowledged updates that are in no memtable, because the session has not
	// loaded or has ended. Those of an ended session are handed over, and prevent its eviction at least until unappliedExpiresAt.
	unapplied          []update
	unappliedExpiresAt time.Time
	// isHandedOver means that no later session still has to collect unapplied.
	isHandedOver bool
	// transferredEpoch is the placement epoch of the latest move whose target list has received unapplied.
	transferredEpoch ring.Epoch
	// minObserved is above the observations that may precede a tombstone which the session has forgotten.
	minObserved version.Version
	// dropped is ordered by age, oldest first.
	dropped []droppedTombstones
}

// droppedTombstones holds the tombstones that one compaction has dropped. While its session
// remembers them, it can still accept updates with an observation below minObserved.
type droppedTombstones struct {
	entries     map[string]table.Entry
	minObserved version.Version
	expiresAt   time.Time
}

func validateUpdates(updates []update) error {
	for _, change := range updates {
		if err := table.ValidateName(change.Name); err != nil {
			return err
		}
		if change.isHint() && len(change.Value) == 0 {
			continue
		}
		if _, err := table.ParseEntry(change.Value); err != nil {
			return rpc.Errorf(rpc.CodeInvalid, "name=%q: %v", change.Name, err)
		}
		if len(change.Value) > maxEntrySize {
			return rpc.Errorf(rpc.CodeInvalid, "name=%q: entry_size=%d exceeds %d bytes", change.Name, len(change.Value), maxEntrySize)
		}
	}
	return nil
}

// acceptUpdates answers call from memory if it can. It never blocks.
func (s *shard) acceptUpdates(call feedCall) {
	s.mutex.Lock()
	reply, err := s.acceptUpdatesLocked(call)
	s.mutex.Unlock()
	if reply != nil || err != nil {
		call.respond(reply, err)
	}
}

// acceptUpdatesLocked returns neither a reply nor an error if it has queued call.
func (s *shard) acceptUpdatesLocked(call feedCall) (*feedReply, error) {
	if err := cmp.Or(s.server.checkDraining(), s.checkCapacityLocked(), s.checkRetiredLocked()); err != nil {
		return nil, err
	}
	if !s.feed.isAccepting {
		s.feed.deferred = append(s.feed.deferred, call)
		return nil, nil
	}
	updates := call.request.Updates
	if index := slices.IndexFunc(updates, func(change update) bool { return change.Name < s.header.Lower }); index >= 0 {
		return nil, rpc.Errorf(rpc.CodeInvalid, "name=%q is below lower=%q of %v", updates[index].Name, s.header.Lower, s.key)
	}
	s.forgetTombstonesLocked()
	if !call.request.IsSplitCopy {
		s.markPublishedLocked()
	}
	hasEntry := slices.ContainsFunc(updates, func(change update) bool { return !change.isHint() })
	if s.mayDepart && hasEntry && s.directory == nil {
		// A request that waited for the catch-up of the replica could time out, which counts as silence.
		return nil, rpc.Errorf(rpc.CodeOverloaded, "%v is loading", s.key)
	}
	s.log.isGenerationUsed = s.log.isGenerationUsed || hasEntry || s.isFullLocked()
	reply := &feedReply{
		Next: s.header.Next, MinObserved: s.feed.minObserved, Observed: s.observeVersion(),
		Session: s.feed.sessionID, Generation: s.log.generation, CommittedGeneration: s.log.committedGeneration,
		IsCongested: s.exceedsLimitsLocked(congestionDivisor), IsFull: s.isFullLocked(),
		HoldsHints: call.request.IsSplitCopy || !s.mayDepart && s.acceptsHintsLocked(),
	}
	if !reply.HoldsHints {
		updates = slices.DeleteFunc(slices.Clone(updates), func(change update) bool { return change.isHint() })
	}
	switch {
	case s.mayDepart && len(updates) > 0:
		s.respondWhenDurableLocked(call, reply, slices.ContainsFunc(updates, func(change update) bool { return change.isHint() }))
	case call.request.IsSplitCopy:
		s.log.waiters = append(s.log.waiters, func(err error) { call.respond(reply, err) })
	case call.request.AwaitsCommit && hasEntry && s.directory != nil:
		s.log.passiveWaiterCount++
		s.log.waiters = append(s.log.waiters, func(err error) {
			if err == nil {
				reply.CommittedGeneration = reply.Generation
			}
			// The Feeder sends no poll after this reply, so it learns here whether the commit lacked space.
			s.mutex.Lock()
			reply.IsFull = s.isFullLocked()
			s.mutex.Unlock()
			call.respond(reply, nil)
		})
	default:
		s.applyUpdatesLocked(updates)
		return reply, nil
	}
	s.applyUpdatesLocked(updates)
	return nil, nil
}

// acknowledges reports whether the shard accepted an update of the request.
func (r *feedReply) acknowledges(name string, observed version.Version) bool {
	return name < r.Next.Name && !observed.IsZero() && !observed.Less(r.MinObserved)
}

// applyUpdatesLocked makes those updates visible that the shard acknowledges, and schedules their commit.
func (s *shard) applyUpdatesLocked(updates []update) {
	bounds := feedReply{Next: s.header.Next, MinObserved: s.feed.minObserved}
	for _, change := range updates {
		switch {
		case change.Name >= bounds.Next.Name, !change.isHint() && !bounds.acknowledges(change.Name, change.Observed):
		case s.directory == nil:
			s.feed.unapplied = append(s.feed.unapplied, change)
		case change.isHint():
			s.addHintLocked(change.Name, change.Proposed)
		case !s.isDeletedLocked(change):
			s.endHintLocked(change.Name, change.Value)
			change.Value = s.memtable.InsertEntry(change.Name, change.Value)
			if change.Value != nil {
				s.log.uncommitted = append(s.log.uncommitted, change)
				s.split.captureChange(change)
			}
		}
	}
	s.scheduleTasksLocked()
}

// isDeletedLocked reports whether a dropped tombstone is at least as new as change.
func (s *shard) isDeletedLocked(change update) bool {
	for index := range s.feed.dropped {
		if tombstone := s.feed.dropped[index].entries[change.Name]; tombstone != nil && !table.Entry(change.Value).Supersedes(tombstone) {
			return true
		}
	}
	return false
}

func (s *shard) forgetTombstonesLocked() {
	for len(s.feed.dropped) > maxDroppedSetCount || len(s.feed.dropped) > 0 && s.runtime.Now().After(s.feed.dropped[0].expiresAt) {
		s.feed.minObserved = version.Max(s.feed.minObserved, s.feed.dropped[0].minObserved)
		s.feed.dropped = slices.Delete(s.feed.dropped, 0, 1)
	}
}

func (s *shard) exceedsLimitsLocked(divisor int) bool {
	return len(s.feed.unapplied)+len(s.log.uncommitted) >= maxUncommittedCount/divisor || s.memtable.ByteCount >= maxMemtableBytes/divisor
}

func (s *shard) checkCapacityLocked() error {
	queuedCount := len(s.feed.deferred) + len(s.log.waiters)
	if s.failure != nil || queuedCount < maxQueuedCount && !s.exceedsLimitsLocked(1) {
		return s.failure
	}
	return rpc.Errorf(rpc.CodeOverloaded, "%v has queued_count=%d uncommitted_count=%d memtable_bytes=%d",
		s.key, queuedCount, len(s.feed.unapplied)+len(s.log.uncommitted), s.memtable.ByteCount)
}

// resumeAccepting answers the deferred calls. Its caller has loaded the header or ended the session.
func (s *shard) resumeAccepting() {
	s.mutex.Lock()
	deferred := s.feed.deferred
	s.feed.isAccepting, s.feed.deferred = true, nil
	s.mutex.Unlock()
	for _, call := range deferred {
		s.acceptUpdates(call)
	}
}
