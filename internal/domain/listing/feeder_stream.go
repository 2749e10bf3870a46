package listing

import (
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	// maxClientDelay is the wait of a write after which its shard counts as failed if it is silent, and otherwise as overloaded.
	maxClientDelay = 5 * time.Second
	// overloadDelay is the further wait after which the write fails. It ends before the attempt of the gateway times out.
	overloadDelay = time.Second
	// maxDeadlineExtension bounds the further wait of a write whose shard has stopped answering since the write began. It is
	// short enough for overloadDelay to end before the attempt of the gateway times out.
	maxDeadlineExtension = 3 * time.Second
	// feedTimeout bounds a request. It doubles after a failure.
	feedTimeout = 2 * time.Second
	// pollInterval is the time without a request after which a stream asks for the commit progress.
	pollInterval  = 2 * commitDelay
	timerInterval = 25 * time.Millisecond
	// observationAge is long enough for an observation to precede the reads of the changes of clients,
	// and short enough for it to follow the tombstones that a shard has forgotten.
	observationAge = time.Second
	// immediateRetryCount is the number of consecutive failures that are retried without a delay.
	immediateRetryCount = 1
	// maxIdleStreamCount bounds the streams that are kept only for their routes and observations.
	maxIdleStreamCount = 1 << 15
)

type waitingClient struct {
	change   *change
	deadline time.Time
	// extension postpones the time from which the shard counts as overloaded.
	extension time.Duration
}

// acknowledgedBatch holds changes that are in the memory of a shard.
type acknowledgedBatch struct {
	session, generation uint64
	changes             []*change
}

// observation is a version that a shard reported before a local time.
type observation struct {
	version version.Version
	time    time.Time
}

// feedAttempt is a request in flight.
type feedAttempt struct {
	peer          rpc.Peer
	batch         []*change
	announcements []*announcement
	observed      version.Version
	sentAt        time.Time
	// awaitsCommit is that of the request. The next request replaces such an attempt.
	awaitsCommit bool
}

// stream carries the changes of one Feeder to one shard. It has at most one request in flight, and
// the changes that arrive meanwhile form the next.
type stream struct {
	key shardKey
	// route is valid if hasRoute is set. Otherwise it is the route that failed, or zero.
	route    catalog.Route
	hasRoute bool
	// observed is the oldest observation that the shard accepts, or zero. candidates holds its
	// possible replacements, oldest first.
	observed   observation
	candidates [2]observation

	queue        []*change
	acknowledged []acknowledgedBatch
	// recovered holds the recovered changes that have been read. They follow those of clients.
	recovered []*change
	// announcements holds the hints for the next request.
	announcements []*announcement
	// deferred holds the changes whose hints the shard has acknowledged. They join the next request, or form one at flushAt.
	deferred []*change
	flushAt  time.Time
	// attempt is nil unless a request is in flight.
	attempt *feedAttempt
	// isCongested and isFull are those of the last reply.
	isCongested, isFull bool
	// isBusy means that a request or a search for the coordinator is in progress.
	isBusy, isActive bool
	// hasFailed means that the shard has been unavailable since its last reply. No client waits for it.
	hasFailed bool
	// backlogBytes is the size of the unfinished changes whose clients were answered because the shard was unavailable.
	backlogBytes int
	// silentSince is the time of the last activation, reply or refusal for overload.
	silentSince time.Time
	// missingAt is the time at which the shard first reported a missing record since its last reply, or zero.
	// isCorrupt means that its predecessor has named it after that, so it has not been dropped.
	missingAt       time.Time
	isCorrupt       bool
	failureCount    int
	retryAt, pollAt time.Time
}

func (s *stream) renewObservation(reply *feedReply, now time.Time) {
	latest := observation{reply.Observed, now}
	for _, candidate := range [...]observation{s.observed, s.candidates[0], s.candidates[1], latest} {
		s.observed = candidate
		if !candidate.version.IsZero() && !candidate.version.Less(reply.MinObserved) {
			break
		}
	}
	if now.Sub(s.candidates[1].time) >= observationAge {
		s.candidates = [...]observation{s.candidates[1], latest}
	}
}

// queueRecovered queues one batch of recovered changes, unless it would delay the writes of clients.
func (s *stream) queueRecovered() {
	if len(s.recovered) > 0 && len(s.queue) < commitThreshold && (!s.isCongested || len(s.acknowledged) == 0) {
		count := min(len(s.recovered), commitThreshold)
		s.queue, s.recovered = append(s.queue, s.recovered[:count]...), s.recovered[count:]
	}
}

// prioritizeWaitingClients keeps the backlog of an earlier failure from delaying the writes of clients.
func (s *stream) prioritizeWaitingClients() {
	if len(s.queue) <= register.MaxBatchSize {
		return
	}
	waitingCount := 0
	for index, queued := range s.queue {
		if queued.done != nil {
			s.queue[waitingCount], s.queue[index] = queued, s.queue[waitingCount]
			waitingCount++
		}
	}
}

// takeChanges removes all changes from s, which has no request in flight.
func (s *stream) takeChanges() []*change {
	changes := slices.Concat(s.queue, s.recovered, s.deferred)
	for _, batch := range s.acknowledged {
		changes = append(changes, batch.changes...)
	}
	s.queue, s.recovered, s.deferred, s.acknowledged, s.announcements = nil, nil, nil, nil, nil
	return changes
}

// findShardKey returns the last known shard that starts at or below the name of key.
func (f *Feeder) findShardKey(key catalog.Key) shardKey {
	bucket := key.Bucket()
	known := f.getShardMap(bucket)
	return shardKey{bucket, known[known.findIndex(key.Name())].Shard}
}

// activateStreamLocked returns the stream to a shard, and has the timer task visit it.
func (f *Feeder) activateStreamLocked(key shardKey) *stream {
	target := f.streams[key]
	if target == nil {
		if len(f.streams)-len(f.activeStreams) >= maxIdleStreamCount {
			maps.DeleteFunc(f.streams, func(_ shardKey, s *stream) bool { return !s.isActive })
		}
		target = &stream{key: key}
		f.streams[key] = target
	}
	if !target.isActive {
		target.isActive, target.silentSince, f.activeStreams = true, f.Runtime.Now(), append(f.activeStreams, target)
	}
	if !f.isTimerRunning {
		f.isTimerRunning = true
		f.Runtime.Go(f.runTimer)
	}
	return target
}

func (f *Feeder) routeChangeLocked(routed *change) *stream {
	target := f.activateStreamLocked(f.findShardKey(routed.key))
	routed.stream = target
	if target.hasFailed {
		f.releaseUnlistedLocked(target, routed)
	}
	if routed.isRecovered && routed.value != nil {
		target.recovered = append(target.recovered, routed)
	} else {
		target.queue = append(target.queue, routed)
	}
	return target
}

func (f *Feeder) dispatchChangesLocked(changes []*change) {
	targets := make([]*stream, len(changes))
	for index, routed := range changes {
		targets[index] = f.routeChangeLocked(routed)
	}
	for _, target := range slices.Compact(targets) {
		f.advanceStreamLocked(target, f.Runtime.Now())
	}
}

// advanceStreamLocked starts the next request of s if one is due.
func (f *Feeder) advanceStreamLocked(s *stream, now time.Time) {
	if s.attempt != nil && s.attempt.awaitsCommit && len(s.queue)+len(s.announcements) > 0 {
		s.deferred, s.attempt, s.isBusy = append(s.deferred, s.attempt.batch...), nil, false
	}
	if s.isBusy || f.isClosed || now.Before(s.retryAt) {
		return
	}
	s.queueRecovered()
	isFlushDue := len(s.deferred) > 0 && !now.Before(s.flushAt)
	if len(s.queue)+len(s.announcements) == 0 && !isFlushDue && !s.isPollDue(now) {
		return
	}
	m := f.Maps.Current()
	switch {
	case isFinished(m.FindBucket(s.key.bucket)), m.IsBucketDropped(s.key.bucket):
		f.discardChangesLocked(s)
	case s.hasRoute && f.IsReachable(m, s.route.Device):
		f.sendBatchLocked(s, now)
	default:
		s.isBusy = true
		failed := s.route
		f.Runtime.Go(func() { f.resolveRoute(s, failed) })
	}
}

func (s *stream) isPollDue(now time.Time) bool {
	return (len(s.acknowledged) > 0 || s.refusesNewKeys()) && !now.Before(s.pollAt)
}

func (f *Feeder) discardChangesLocked(s *stream) {
	s.isFull = false
	if m := f.Maps.Current(); len(m.Targets) > 0 && !m.IsBucketDropped(s.key.bucket) {
		// The read of a record also publishes its events, which outlive the bucket.
		s.queue = slices.DeleteFunc(s.queue, func(queued *change) bool {
			if queued.value == nil {
				f.scheduleReadLocked(queued)
			}
			return queued.value == nil
		})
	}
	for _, discarded := range s.queue {
		delete(f.unreadKeys, discarded.key)
	}
	f.finishChangesLocked(s.takeChanges()...)
}

func (f *Feeder) resolveRoute(s *stream, failed catalog.Route) {
	var route catalog.Route
	partition, err := f.locateShard(s.key)
	if err == nil {
		if failed.Device != 0 {
			f.router.ForgetCoordinator(partition, failed.Device)
		}
		route, err = f.router.FindCoordinator(partition, f.makeDeadline(maxClientDelay))
	}
	f.mutex.Lock()
	defer f.unlockAndNotify()
	s.isBusy, s.hasRoute, s.route = false, err == nil, route
	if err != nil {
		f.markFailedLocked(s)
		f.delayRetryLocked(s)
		return
	}
	f.sendBatchLocked(s, f.Runtime.Now())
}

func (f *Feeder) delayRetryLocked(s *stream) {
	s.failureCount++
	s.announcements = nil
	if s.failureCount > immediateRetryCount {
		s.retryAt = f.makeDeadline(retryBackoff.DrawDelay(f.Runtime, s.failureCount))
	}
}

// takeBatchLocked removes the changes of one request from the queue. It diverts those that were
// not read after the observation, because the shard may have dropped a newer tombstone, and those that a rebuild may have lost.
func (f *Feeder) takeBatchLocked(s *stream) (batch []*change) {
	m := f.Maps.Current()
	s.prioritizeWaitingClients()
	for len(batch) == 0 && len(s.queue) > 0 {
		count := countBatch(len(s.queue), func(index int) int { return len(s.queue[index].value) })
		batch = s.queue[:0:count]
		for _, queued := range s.queue[:count] {
			if queued.value == nil || queued.since.Before(s.observed.time) || queued.value.Source().Less(findMinSource(m, queued.partition)) {
				f.scheduleReadLocked(queued)
			} else {
				batch = append(batch, queued)
			}
		}
		s.queue = s.queue[count:]
	}
	return batch
}

// sendBatchLocked sends no entry while s lacks an observation or its shard fails.
func (f *Feeder) sendBatchLocked(s *stream, now time.Time) {
	m := f.Maps.Current()
	attempt := &feedAttempt{peer: m.DevicePeer(s.route.Device), observed: s.observed.version, sentAt: now}
	attempt.announcements = s.takeAnnouncements()
	if !attempt.observed.IsZero() && s.failureCount <= immediateRetryCount {
		attempt.awaitsCommit = len(s.queue)+len(attempt.announcements)+s.failureCount == 0 && len(s.deferred) > 0
		s.queue, s.deferred = append(s.queue, s.deferred...), s.deferred[:0]
		attempt.batch = f.takeBatchLocked(s)
		if len(attempt.batch)+len(attempt.announcements) == 0 && !s.isPollDue(now) {
			return
		}
	}
	request := attempt.makeRequest(shardAddress{s.route, s.key.bucket, s.key.id})
	request.Address.Route.Revision = m.Revision
	deadline := now.Add(feedTimeout << min(s.failureCount, 1))
	s.isBusy, s.attempt, s.pollAt = true, attempt, now.Add(pollInterval)
	f.callbacks = append(f.callbacks, func() {
		feedMethod.Send(f.Transport, attempt.peer, request, deadline, func(reply *feedReply, err error) {
			if err != nil {
				f.LearnFromError(attempt.peer, err)
			}
			f.mutex.Lock()
			defer f.unlockAndNotify()
			if s.attempt == attempt {
				f.finishAttemptLocked(s, reply, err)
			}
		})
	})
}

func (a *feedAttempt) makeRequest(address shardAddress) *feedRequest {
	updates := make([]update, 0, len(a.batch)+len(a.announcements))
	for _, sent := range a.batch {
		updates = append(updates, update{Name: sent.name, Value: sent.value, Observed: a.observed})
	}
	for _, announced := range a.announcements {
		updates = append(updates, update{Name: announced.key.Name(), Proposed: announced.version})
	}
	return &feedRequest{Address: address, Updates: updates, AwaitsCommit: a.awaitsCommit}
}

func (f *Feeder) finishAttemptLocked(s *stream, reply *feedReply, err error) {
	now, attempt := f.Runtime.Now(), s.attempt
	s.isBusy, s.attempt = false, nil
	if err == nil || rpc.GetCode(err) == rpc.CodeOverloaded {
		s.silentSince = now
	}
	if err != nil {
		s.queue = append(s.queue, attempt.batch...)
		f.applyErrorLocked(s, err)
		reply = nil
	} else {
		if next := f.streams[shardKey{s.key.bucket, reply.Next.Shard}]; next != nil && !next.missingAt.IsZero() {
			next.isCorrupt = next.isCorrupt || !attempt.sentAt.Before(next.missingAt)
		}
		f.applyReplyLocked(s, attempt.batch, reply, now)
	}
	f.settleAnnouncementsLocked(attempt, reply, now)
	f.advanceStreamLocked(s, now)
}

func (f *Feeder) applyErrorLocked(s *stream, err error) {
	code := rpc.GetCode(err)
	s.hasRoute = code == rpc.CodeOverloaded
	s.isFull = s.isFull && s.hasRoute
	if !s.hasRoute && !register.IsCoordinatorFailure(err) {
		s.route = catalog.Route{}
	}
	f.delayRetryLocked(s)
	if code != rpc.CodeCorrupt {
		return
	}
	// Unless a merge or a rebuild has dropped the shard, its predecessor sends the changes back here.
	if s.isCorrupt || s.key.id == rootShard {
		f.markFailedLocked(s)
	}
	if s.missingAt.IsZero() {
		s.missingAt = f.Runtime.Now()
	}
	f.forgetShard(s.key)
	f.dispatchChangesLocked(s.takeChanges())
}

func (f *Feeder) applyReplyLocked(s *stream, batch []*change, reply *feedReply, now time.Time) {
	s.failureCount, s.hasFailed, s.missingAt, s.isCorrupt, s.isCongested = 0, false, time.Time{}, false, reply.IsCongested
	s.isFull = reply.IsFull
	var unsent []*change
	for len(s.acknowledged) > 0 {
		if oldest := s.acknowledged[0]; oldest.session != reply.Session {
			unsent = append(unsent, oldest.changes...)
		} else if oldest.generation <= reply.CommittedGeneration {
			f.finishChangesLocked(oldest.changes...)
		} else {
			break
		}
		s.acknowledged[0], s.acknowledged = acknowledgedBatch{}, s.acknowledged[1:]
	}
	accepted := batch[:0]
	f.callbacks = slices.Grow(f.callbacks, len(batch)+1)
	for _, sent := range batch {
		if reply.acknowledges(sent.name, s.observed.version) {
			f.releaseClientLocked(sent)
			accepted = append(accepted, sent)
		} else {
			unsent = append(unsent, sent)
		}
	}
	if reply.Generation <= reply.CommittedGeneration {
		f.finishChangesLocked(accepted...)
	} else if len(accepted) > 0 {
		s.acknowledged = append(s.acknowledged, acknowledgedBatch{reply.Session, reply.Generation, accepted})
	}
	if f.getShardMap(s.key.bucket).lacks(reply.Next) {
		f.addBoundaries(s.key.bucket, reply.Next)
		unsent, s.queue, s.recovered = slices.Concat(unsent, s.queue, s.recovered), nil, nil
		if s.observed.version.IsZero() {
			f.startMapFetchLocked(s.key.bucket)
		}
	}
	s.renewObservation(reply, now)
	f.dispatchChangesLocked(unsent)
}

// startMapFetchLocked saves the walk along the successors of the shards, which also reaches each.
func (f *Feeder) startMapFetchLocked(bucket catalog.BucketID) {
	if f.isFetchingMap {
		return
	}
	f.isFetchingMap = true
	f.Runtime.Go(func() {
		if boundaries, err := f.fetchBoundaries(bucket, f.makeDeadline(attemptTimeout)); err == nil {
			f.addBoundaries(bucket, boundaries...)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.isFetchingMap = false
	})
}
