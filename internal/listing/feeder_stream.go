package listing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"ringstore/internal/catalog"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
	"ringstore/internal/version"
)

const (
	// maxClientDelay bounds the time for which a write waits for the acknowledgement of its shard.
	maxClientDelay = 500 * time.Millisecond
	feedTimeout    = time.Second
	// pollInterval is the time without a request after which a stream asks for the commit progress.
	pollInterval  = 2 * commitDelay
	timerInterval = 25 * time.Millisecond
	// observationAge is long enough for an observation to precede the reads of the queued changes,
	// and short enough for it to stay above the reclaimed tombstones.
	observationAge = time.Minute
	// immediateRetryCount is the number of consecutive failures that are retried without a delay.
	immediateRetryCount = 1
	// maxIdleStreamCount bounds the streams that are kept only for their routes and observations.
	maxIdleStreamCount = 1 << 15
)

type waitingClient struct {
	change   *change
	deadline time.Time
}

// acknowledgedBatch holds changes that are in the memory of a shard.
type acknowledgedBatch struct {
	session, generation uint64
	changes             []*change
}

// stream carries the changes of one Feeder to one shard. It has at most one request in flight, and
// the changes that arrive meanwhile form the next.
type stream struct {
	key shardKey
	// route is valid if hasRoute is set. Otherwise it is the route that failed, or zero.
	route    catalog.Route
	hasRoute bool
	// observed is a version that the shard reported before the local time observedAt, or zero.
	observed   version.Version
	observedAt time.Time
	// candidate is the observation that replaces observed once it has the age observationAge.
	candidate   version.Version
	candidateAt time.Time

	queue        []*change
	acknowledged []acknowledgedBatch
	// recovered holds the recovered changes that have been read. They enter queue at a limited rate,
	// and in the order of their names, so that the shard's lookups share index blocks.
	recovered *btree.BTreeG[*change]
	// isCongested is that of the last reply.
	isCongested bool
	// isBusy means that a request or a search for the coordinator is in progress.
	isBusy, isActive bool
	// isSlow means that a client has waited for maxClientDelay since the last reply. No more wait.
	isSlow          bool
	failureCount    int
	retryAt, pollAt time.Time
}

func (s *stream) renewObservation(reply *feedReply, now time.Time) {
	switch {
	case s.observed.IsZero() || s.observed.Less(reply.MinObserved):
		s.observed, s.observedAt = reply.Observed, now
	case now.Sub(s.candidateAt) >= observationAge:
		s.observed, s.observedAt = s.candidate, s.candidateAt
	default:
		return
	}
	s.candidate, s.candidateAt = reply.Observed, now
}

// queueRecovered queues one batch of recovered changes, unless it would delay the writes of clients.
func (s *stream) queueRecovered() {
	if len(s.queue) < commitThreshold && (!s.isCongested || len(s.acknowledged) == 0) {
		for range min(s.recovered.Len(), register.MaxBatchSize) {
			next, _ := s.recovered.PopMin()
			s.queue = append(s.queue, next)
		}
	} else if s.recovered.Len() > 0 {
		// Only a reply ends the congestion, so pollInterval would limit the rate of the catch-up.
		s.pollAt = time.Time{}
	}
}

func isOrderedBefore(a, b *change) bool {
	return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.sequence, b.sequence)) < 0
}

func (f *Feeder) findShardKey(routed *change) shardKey {
	bucket := routed.key.Bucket()
	known := f.getShardMap(bucket)
	return shardKey{bucket, known[known.findIndex(routed.name)].Shard}
}

// routeChangeLocked queues routed for the last known shard that starts at or below its name.
func (f *Feeder) routeChangeLocked(routed *change) *stream {
	key := f.findShardKey(routed)
	target := f.streams[key]
	if target == nil {
		if len(f.streams)-len(f.activeStreams) >= maxIdleStreamCount {
			maps.DeleteFunc(f.streams, func(_ shardKey, s *stream) bool { return !s.isActive })
		}
		target = &stream{key: key, recovered: btree.NewBTreeGOptions(isOrderedBefore, btree.Options{NoLocks: true})}
		f.streams[key] = target
	}
	if !target.isActive {
		target.isActive, f.activeStreams = true, append(f.activeStreams, target)
	}
	if target.isSlow {
		f.releaseClientLocked(routed)
	}
	if routed.isRecovered && routed.value != nil {
		target.recovered.Set(routed)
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
	if s.isBusy || f.isClosed || now.Before(s.retryAt) {
		return
	}
	isPollDue := len(s.acknowledged) > 0 && !now.Before(s.pollAt)
	if len(s.queue) == 0 && !isPollDue {
		return
	}
	m := f.Maps.Current()
	switch {
	case isFinished(m.FindBucket(s.key.bucket)):
		f.discardChangesLocked(s)
	case s.hasRoute && f.IsReachable(m, s.route.Device):
		f.sendBatchLocked(s, now)
	default:
		s.isBusy = true
		failed := s.route
		f.Runtime.Go(func() { f.resolveRoute(s, failed) })
	}
}

func (f *Feeder) discardChangesLocked(s *stream) {
	for _, discarded := range s.queue {
		delete(f.unreadKeys, discarded.key)
	}
	f.finishChangesLocked(s.queue...)
	for _, batch := range s.acknowledged {
		f.finishChangesLocked(batch.changes...)
	}
	s.queue, s.acknowledged = nil, nil
}

func (f *Feeder) resolveRoute(s *stream, failed catalog.Route) {
	var route catalog.Route
	partition, err := f.locateShard(s.key)
	if err == nil {
		route, err = f.router.FindCoordinator(partition, failed, f.makeDeadline(attemptTimeout))
	}
	f.mutex.Lock()
	defer f.unlockAndNotify()
	if s.isBusy, s.hasRoute, s.route = false, err == nil, route; err != nil {
		f.delayRetryLocked(s)
		return
	}
	f.sendBatchLocked(s, f.Runtime.Now())
}

func (f *Feeder) delayRetryLocked(s *stream) {
	if s.failureCount++; s.failureCount > immediateRetryCount {
		s.retryAt = f.makeDeadline(sched.Jitter(f.Runtime, getBackoff(s.failureCount)))
	}
}

// takeBatchLocked removes the changes of one request from the queue. It diverts those that were
// not read after the observation, because the shard may have reclaimed a newer tombstone.
func (f *Feeder) takeBatchLocked(s *stream) (batch []*change) {
	for len(batch) == 0 && len(s.queue) > 0 {
		count := countBatch(len(s.queue), func(index int) int { return len(s.queue[index].value) })
		batch = s.queue[:0:count]
		for _, queued := range s.queue[:count] {
			if queued.value == nil || queued.since.Before(s.observedAt) {
				f.scheduleReadLocked(queued)
			} else {
				batch = append(batch, queued)
			}
		}
		s.queue = s.queue[count:]
	}
	return batch
}

// sendBatchLocked sends an empty request while s lacks an observation or its shard fails.
func (f *Feeder) sendBatchLocked(s *stream, now time.Time) {
	var batch []*change
	if !s.observed.IsZero() && s.failureCount <= immediateRetryCount {
		if batch = f.takeBatchLocked(s); len(batch) == 0 && (len(s.acknowledged) == 0 || now.Before(s.pollAt)) {
			return
		}
	}
	m := f.Maps.Current()
	request := &feedRequest{Address: shardAddress{s.route, s.key.bucket, s.key.id}, Updates: make([]update, len(batch))}
	request.Address.Route.Revision = m.Revision
	for index, sent := range batch {
		request.Updates[index] = update{sent.name, sent.value, s.observed}
	}
	s.isBusy, s.pollAt = true, now.Add(pollInterval)
	peer := m.DevicePeer(s.route.Device)
	f.callbacks = append(f.callbacks, func() {
		feedMethod.Send(f.Transport, peer, request, now.Add(feedTimeout), func(reply *feedReply, err error) {
			f.finishRequest(s, peer, batch, reply, err)
		})
	})
}

func (f *Feeder) finishRequest(s *stream, peer rpc.Peer, batch []*change, reply *feedReply, err error) {
	if err != nil {
		f.LearnFromError(peer, err)
	}
	now := f.Runtime.Now()
	f.mutex.Lock()
	defer f.unlockAndNotify()
	if s.isBusy = false; err != nil {
		s.queue, s.hasRoute = append(s.queue, batch...), rpc.GetCode(err) == rpc.CodeOverloaded
		if !s.hasRoute && !isCoordinatorFailure(err) {
			s.route = catalog.Route{}
		}
		f.delayRetryLocked(s)
	} else {
		f.applyReplyLocked(s, batch, reply, now)
	}
	f.advanceStreamLocked(s, now)
}

func (f *Feeder) applyReplyLocked(s *stream, batch []*change, reply *feedReply, now time.Time) {
	s.failureCount, s.isSlow, s.isCongested = 0, false, reply.IsCongested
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
		if reply.acknowledges(sent.name, s.observed) {
			f.releaseClientLocked(sent)
			accepted = append(accepted, sent)
		} else {
			unsent = append(unsent, sent)
		}
	}
	if len(accepted) > 0 {
		s.acknowledged = append(s.acknowledged, acknowledgedBatch{reply.Session, reply.Generation, accepted})
	}
	if f.getShardMap(s.key.bucket).lacks(reply.Next) {
		f.addBoundaries(s.key.bucket, reply.Next)
		unsent, s.queue = append(unsent, s.queue...), nil
		if s.observed.IsZero() {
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

// runTimer enforces maxClientDelay, and starts retries and polls, while the Feeder holds changes.
func (f *Feeder) runTimer() {
	for isRunning := true; isRunning; {
		f.Runtime.Sleep(timerInterval)
		now := f.Runtime.Now()
		f.mutex.Lock()
		f.waitingClients = slices.DeleteFunc(f.waitingClients, func(client waitingClient) bool {
			if client.change.done != nil && !now.Before(client.deadline) {
				f.releaseClientLocked(client.change)
				if slow := f.streams[f.findShardKey(client.change)]; slow != nil && (slow.isBusy || slow.failureCount > 0) {
					slow.isSlow = true
				}
			}
			return client.change.done == nil
		})
		f.activeStreams = slices.DeleteFunc(f.activeStreams, func(s *stream) bool {
			s.queueRecovered()
			f.advanceStreamLocked(s, now)
			if s.isActive = s.isBusy || len(s.queue)+len(s.acknowledged)+s.recovered.Len() > 0; !s.isActive {
				s.queue, s.acknowledged = nil, nil
			}
			return !s.isActive
		})
		isRunning = !f.isClosed && (f.Backlog() > 0 || len(f.activeStreams) > 0)
		f.isTimerRunning = isRunning
		f.unlockAndNotify()
	}
}
