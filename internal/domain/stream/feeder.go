package stream

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/lru"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/event"
	"ringstore/internal/replication/register"
)

const (
	defaultMaxPendingCount = 1 << 16
	// appendInterval is the least time between the starts of two requests of a Feeder to one queue, unless the first was full.
	appendInterval = 20 * time.Millisecond
	// maxAppendSize bounds the events of one request, in bytes.
	maxAppendSize = 256 << 10
	// positionCacheSize is the memory of Feeder.queuedPositions. An eviction can only repeat events.
	positionCacheSize = 32 << 20
)

// pendingEvent is an event of a chosen record that is not known to be in its queue.
type pendingEvent struct {
	key       catalog.Key
	position  event.Position
	partition ring.PartitionID
	target    catalog.TargetID
	encoded   segment
	// sequence orders the events of a Feeder by publication.
	sequence uint64
	isQueued bool
}

// queueWaiter is a call of waitUntilQueued.
type queueWaiter struct {
	// target is 0 if the call waits for all.
	target         catalog.TargetID
	sequence       uint64
	remainingCount int
	isQueued       sched.Event
}

// source is the state of the feed of one partition.
type source struct {
	pendingCount int
	waiters      []*queueWaiter
	// hasDropped means that a record was dropped since the last waitUntilQueued.
	hasDropped bool
}

// Feeder appends the events of the records that a node has chosen to their queues. It has no task while it holds no event.
type Feeder struct {
	// MaxPendingCount is the number of pending events of one target at which further records are dropped. Their coordinators
	// publish those again from their change indexes. It may be changed before the first record.
	MaxPendingCount int

	environment catalog.Environment
	router      register.Router
	// queuedPositions holds, for recent keys, a position through which all events of the key are in their queues.
	queuedPositions *lru.Cache[catalog.Key, event.Position]

	mutex    sync.Mutex
	sequence uint64
	sources  map[ring.PartitionID]*source
	// keys holds the events of each key from its first pending one, in order of position.
	keys map[catalog.Key][]*pendingEvent
	// targets has an element while runSender runs for it.
	targets  map[catalog.TargetID][]*pendingEvent
	isClosed bool
}

var _ register.OutboxTrimmer = (*Feeder)(nil)

// NewFeeder returns a Feeder that receives records through the result of WrapFeed.
func NewFeeder(environment catalog.Environment, router register.Router) *Feeder {
	return &Feeder{
		MaxPendingCount: defaultMaxPendingCount, environment: environment, router: router,
		queuedPositions: lru.New[catalog.Key, event.Position](positionCacheSize, nil), sources: map[ring.PartitionID]*source{},
		keys: map[catalog.Key][]*pendingEvent{}, targets: map[catalog.TargetID][]*pendingEvent{},
	}
}

// Close stops sending. The next coordinators feed the remaining events from their records.
func (f *Feeder) Close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
}

// CountPendingEvents returns the number of events that are not known to be in their queues.
func (f *Feeder) CountPendingEvents() (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, pending := range f.targets {
		count += len(pending)
	}
	return count
}

// HasOutbox implements register.OutboxTrimmer.
func (f *Feeder) HasOutbox(value []byte) bool { return event.HasOutbox(value) }

// TrimOutbox implements register.OutboxTrimmer. The latest record of a busy key is never fed yet, so that needs queuedPositions.
func (f *Feeder) TrimOutbox(key catalog.Key, value []byte, isFed bool) []byte {
	outbox, contents := event.SplitValue(value)
	if isFed {
		return contents
	}
	queuedThrough, _ := f.queuedPositions.Find(key)
	return outbox.SkipThrough(queuedThrough).Attach(contents)
}

// publishOutbox takes the events of a chosen record that f has not taken from an earlier one.
func (f *Feeder) publishOutbox(partition ring.PartitionID, entry register.Entry) {
	if entry.Record == nil || !event.HasOutbox(entry.Record.State.Value) {
		return
	}
	outbox, _ := event.SplitValue(entry.Record.State.Value)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	takenThrough, _ := f.queuedPositions.Find(entry.Key)
	if pending := f.keys[entry.Key]; len(pending) > 0 {
		takenThrough = pending[len(pending)-1].position
	}
	var events []*pendingEvent
	err := outbox.SkipThrough(takenThrough).VisitEvents(entry.Key, func(position event.Position, target catalog.TargetID, e event.Event) {
		events = append(events, &pendingEvent{key: entry.Key, position: position, partition: partition, target: target, encoded: encodeEvent(&e)})
	})
	if err != nil {
		// No retry would change the record.
		slog.Error("record has unreadable events", "version", entry.Record.Version, "error", err)
	}
	if f.sources[partition] == nil {
		f.sources[partition] = &source{}
	}
	// A record is taken whole or not at all, so that takenThrough skips no event.
	if slices.ContainsFunc(events, func(e *pendingEvent) bool { return len(f.targets[e.target]) >= f.MaxPendingCount }) {
		f.sources[partition].hasDropped = true
		return
	}
	for _, e := range events {
		f.addEventLocked(e)
	}
}

func (f *Feeder) addEventLocked(e *pendingEvent) {
	f.sequence++
	f.sources[e.partition].pendingCount++
	pending, hasSender := f.targets[e.target]
	e.sequence, f.keys[e.key], f.targets[e.target] = f.sequence, append(f.keys[e.key], e), append(pending, e)
	if !hasSender {
		f.environment.Runtime.Go(func() { f.runSender(e.target) })
	}
}

// runSender keeps one request in flight until target has no pending event.
func (f *Feeder) runSender(target catalog.TargetID) {
	runtime := f.environment.Runtime
	for {
		batch, isFull := f.selectBatch(target)
		if len(batch) == 0 {
			return
		}
		startedAt := runtime.Now()
		if err := f.sendBatch(target, batch); err != nil {
			slog.Warn("events cannot be queued", "target_id", target, "error", err)
			runtime.Sleep(sched.Jitter(runtime, retryBackoff.Max))
			continue
		}
		f.finishBatch(target, batch)
		if delay := appendInterval - runtime.Now().Sub(startedAt); delay > 0 && !isFull {
			runtime.Sleep(min(delay, appendInterval))
		}
	}
}

// selectBatch returns the oldest pending events of target, or none if the sender must end.
func (f *Feeder) selectBatch(target catalog.TargetID) (batch []*pendingEvent, isFull bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	pending, count := f.targets[target], 0
	if len(pending) == 0 {
		delete(f.targets, target)
	}
	for size := 0; count < len(pending) && size < maxAppendSize && !f.isClosed; count++ {
		size += len(pending[count].encoded.Data)
	}
	return pending[:count], count < len(pending)
}

func (f *Feeder) sendBatch(target catalog.TargetID, batch []*pendingEvent) error {
	if f.environment.Maps.Current().IsTargetRemoved(target) {
		return nil
	}
	var segments []segment
	for _, e := range batch {
		segments = appendSegment(segments, e.encoded)
	}
	_, err := callQueue(f.environment, f.router, appendMethod, target, func(route catalog.Route) *appendRequest {
		return &appendRequest{Route: route, Target: target, Segments: segments}
	})
	return err
}

func (f *Feeder) finishBatch(target catalog.TargetID, batch []*pendingEvent) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.targets[target] = f.targets[target][len(batch):]
	for _, e := range batch {
		e.isQueued = true
		f.advanceKeyLocked(e.key)
		origin := f.sources[e.partition]
		origin.pendingCount--
		for _, waiter := range origin.waiters {
			if e.sequence <= waiter.sequence && (waiter.target == 0 || waiter.target == target) {
				waiter.remainingCount--
			}
			if waiter.remainingCount == 0 {
				waiter.isQueued.Set()
			}
		}
	}
}

// advanceKeyLocked raises the queued position of key. The events of one position can be in several requests and queues.
func (f *Feeder) advanceKeyLocked(key catalog.Key) {
	events := f.keys[key]
	for ; len(events) > 0 && events[0].isQueued; events = events[1:] {
		if len(events) == 1 || events[1].position != events[0].position {
			f.queuedPositions.Add(key, events[0].position, len(key)+lru.EntryOverhead)
		}
	}
	f.keys[key] = events
	if len(events) == 0 {
		delete(f.keys, key)
	}
}

// waitUntilQueued is register.TargetFeed.WaitUntilTargetFed for the events.
func (f *Feeder) waitUntilQueued(partition ring.PartitionID, target catalog.TargetID, deadline time.Time) (isQueued, hasDropped bool) {
	f.mutex.Lock()
	origin := f.sources[partition]
	if origin == nil {
		f.mutex.Unlock()
		return true, false
	}
	waiter := &queueWaiter{target: target, sequence: f.sequence, remainingCount: origin.pendingCount}
	if target != 0 && origin.pendingCount > 0 {
		waiter.remainingCount = 0
		for _, e := range f.targets[target] {
			if e.partition == partition {
				waiter.remainingCount++
			}
		}
	}
	isQueued, hasDropped = waiter.remainingCount == 0, origin.hasDropped
	origin.hasDropped, origin.waiters = false, append(origin.waiters, waiter)
	f.mutex.Unlock()

	isQueued = isQueued || waiter.isQueued.Wait(f.environment.Runtime, deadline)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	origin.waiters = slices.DeleteFunc(origin.waiters, func(other *queueWaiter) bool { return other == waiter })
	return isQueued, hasDropped
}

func (f *Feeder) hasDropped(partition ring.PartitionID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	origin := f.sources[partition]
	return origin != nil && origin.hasDropped
}
