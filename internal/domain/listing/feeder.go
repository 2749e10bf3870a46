package listing

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
)

const (
	// backlogLimit is the number of changes that are not durable in the index at which client writes
	// are refused.
	backlogLimit = 1 << 17
	// maxChangeCount is the number of such changes at which further ones are dropped.
	maxChangeCount = 2 * backlogLimit
)

// change is a published key on its way into the index.
type change struct {
	key       catalog.Key
	name      string
	partition ring.PartitionID
	// sequence orders the changes of a Feeder by publication.
	sequence uint64
	// value was the latest entry of the key at some time after since. It is nil until the key is read.
	value table.Entry
	since time.Time
	// done answers the client. It is nil once it has been scheduled.
	done func(isOverloaded bool)
	// isRecovered means that the change comes from a repair or a new ballot, not from a client.
	isRecovered bool
	// stream is nil while the change waits for its hint or for a read of its record.
	stream *stream
	// backlogStream is nil unless the change adds backlogBytes to the backlog of that stream.
	backlogStream *stream
	backlogBytes  int
}

// fedWaiter is a call of WaitUntilFed.
type fedWaiter struct {
	sequence       uint64
	remainingCount int
	isFed          sched.Event
}

// source is the state of the feed of one partition.
type source struct {
	changeCount int
	waiters     []*fedWaiter
	// unread holds the changes that wait for a read of their records.
	unread []*change
	// isReadScheduled means that the partition is in the read queue or is being read.
	isReadScheduled bool
	// hasDropped means that a change was dropped since the last WaitUntilFed.
	hasDropped bool
}

// Feeder implements register.Feed. It keeps each change until a shard reports it durable, and has
// no task while it holds none.
type Feeder struct {
	caller
	shardMapCache
	recordReader
	// changeCount is written under mutex.
	changeCount atomic.Int64
	// overloadedShards is nil unless a shard that answers has kept a client waiting for maxClientDelay, or a failed one has a
	// full backlog. It is replaced under mutex.
	overloadedShards atomic.Pointer[map[shardKey]bool]
	// fullShards holds the shards whose last reply had IsFull. It is replaced under mutex.
	fullShards atomic.Pointer[map[shardKey]bool]

	mutex    sync.Mutex
	sequence uint64
	// recoveredCount counts the recovered changes. It is written under mutex.
	recoveredCount atomic.Int64
	sources        map[ring.PartitionID]*source
	streams        map[shardKey]*stream
	// activeStreams holds the streams that the timer task visits.
	activeStreams []*stream
	// announcements holds the hints whose proposals are in progress.
	announcements map[catalog.Key]*announcement
	// waitingClients holds the changes whose clients may still wait, oldest first.
	waitingClients []waitingClient
	// unreadKeys holds the keys from PublishKeys whose read has not started.
	unreadKeys  map[catalog.Key]struct{}
	readQueue   []ring.PartitionID
	readerCount int
	// callbacks run when mutex is released.
	callbacks                []func()
	isTimerRunning, isClosed bool
	isFetchingMap            bool
	// isStopping means that no client is answered with success before a shard has its change.
	isStopping bool
}

var _ register.Feed = (*Feeder)(nil)

// NewFeeder returns a Feeder that reads the records of published keys through records.
func NewFeeder(environment catalog.Environment, router register.Router, records register.Records) *Feeder {
	return &Feeder{
		caller: caller{environment, router}, recordReader: recordReader{records: records, summarize: object.Summarize},
		announcements: map[catalog.Key]*announcement{},
		sources:       map[ring.PartitionID]*source{}, streams: map[shardKey]*stream{}, unreadKeys: map[catalog.Key]struct{}{},
	}
}

// BeginStop makes the writes to a failed shard fail. If the whole cluster stops, no Feeder would send their changes before the
// first pages after its start.
func (f *Feeder) BeginStop() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStopping = true
}

// WaitUntilEmpty waits at most drainTimeout until all changes are durable in the index. A stopping node keeps voting meanwhile,
// because the shards that hold its changes may be stopping too, and need a quorum for their last commits.
func (f *Feeder) WaitUntilEmpty() {
	for deadline := f.makeDeadline(drainTimeout); f.Backlog() > 0 && f.Runtime.Now().Before(deadline); {
		f.Runtime.Sleep(timerInterval)
	}
}

// Close stops sending. The next coordinators feed the remaining changes from their replicas.
// Waiting clients get no answer, so their gateways repeat the writes at those coordinators once the node has exited.
func (f *Feeder) Close() {
	f.mutex.Lock()
	defer f.unlockAndNotify()
	f.isClosed = true
}

func (f *Feeder) unlockAndNotify() {
	callbacks := f.callbacks
	f.callbacks = nil
	f.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// Backlog returns the number of changes that are not known to be durable in the index.
func (f *Feeder) Backlog() int { return int(f.changeCount.Load()) }

// IsBacklogged implements register.Feed. Recovered changes do not count, because they arrive
// in bursts that say nothing about the health of the index.
func (f *Feeder) IsBacklogged() bool {
	return f.changeCount.Load()-f.recoveredCount.Load() >= backlogLimit
}

// IsShardOverloaded implements register.Feed.
func (f *Feeder) IsShardOverloaded(key catalog.Key) bool {
	return f.containsShard(f.overloadedShards.Load(), key)
}

// containsShard reports whether shards, which may be nil, has the shard of key.
func (f *Feeder) containsShard(shards *map[shardKey]bool, key catalog.Key) bool {
	return shards != nil && len(*shards) > 0 && key.Kind() == catalog.KindObject && (*shards)[f.findShardKey(key)]
}

// PublishRecord implements register.Feed. It ignores all but object keys. done is nil if no client
// waits, and may be called before PublishRecord returns.
func (f *Feeder) PublishRecord(partition ring.PartitionID, published register.Entry, since time.Time, done func(isOverloaded bool)) {
	var value table.Entry
	if published.Record != nil && published.Key.Kind() == catalog.KindObject {
		value = f.encodeRecord(published)
	}
	if value != nil {
		f.publishChange(&change{key: published.Key, partition: partition, value: value, since: since, done: done, isRecovered: done == nil})
	} else if done != nil {
		done(false)
	}
}

func (f *Feeder) publishChange(published *change) {
	now := f.Runtime.Now()
	f.mutex.Lock()
	defer f.unlockAndNotify()
	if !f.admitChangeLocked(published) {
		if done := published.done; done != nil && !f.isClosed {
			// The index lacks a dropped change until its coordinator feeds it again.
			f.callbacks = append(f.callbacks, func() { done(true) })
		}
		return
	}
	if announced := f.takeAnnouncementLocked(published.key, published.value.Source()); announced != nil {
		f.routeAnnouncedLocked(announced, published, now)
	} else {
		f.advanceStreamLocked(f.routeChangeLocked(published), now)
	}
	if published.done != nil {
		f.waitingClients = append(f.waitingClients, waitingClient{change: published, deadline: now.Add(maxClientDelay)})
	}
}

// PublishKeys implements register.Feed.
func (f *Feeder) PublishKeys(partition ring.PartitionID, keys []catalog.Key) {
	f.mutex.Lock()
	defer f.unlockAndNotify()
	var admitted []*change
	for _, key := range keys {
		if _, isQueued := f.unreadKeys[key]; isQueued || key.Kind() != catalog.KindObject {
			continue
		}
		if published := (&change{key: key, partition: partition, isRecovered: true}); f.admitChangeLocked(published) {
			f.unreadKeys[key] = struct{}{}
			admitted = append(admitted, published)
		}
	}
	f.dispatchChangesLocked(admitted)
}

func (f *Feeder) admitChangeLocked(published *change) bool {
	origin := f.getSourceLocked(published.partition)
	count := f.recoveredCount.Load()
	if !published.isRecovered {
		count = f.changeCount.Load() - count
	}
	if f.isClosed || count >= maxChangeCount {
		origin.hasDropped = true
		return false
	}
	f.sequence++
	published.sequence, published.name = f.sequence, published.key.Name()
	f.countChangeLocked(origin, published, 1)
	return true
}

func (f *Feeder) countChangeLocked(origin *source, counted *change, sign int) {
	origin.changeCount += sign
	f.changeCount.Add(int64(sign))
	if counted.isRecovered {
		f.recoveredCount.Add(int64(sign))
	}
}

// finishChangesLocked forgets changes that are durable in the index or need no entry.
func (f *Feeder) finishChangesLocked(changes ...*change) {
	for _, finished := range changes {
		f.releaseClientLocked(finished)
		if finished.backlogStream != nil {
			finished.backlogStream.backlogBytes -= finished.backlogBytes
		}
		origin := f.sources[finished.partition]
		f.countChangeLocked(origin, finished, -1)
		for _, waiter := range origin.waiters {
			if finished.sequence > waiter.sequence {
				continue
			}
			waiter.remainingCount--
			if waiter.remainingCount == 0 {
				waiter.isFed.Set()
			}
		}
	}
}

func (f *Feeder) releaseClientLocked(released *change) {
	if done := released.done; done != nil {
		f.callbacks, released.done = append(f.callbacks, func() { done(false) }), nil
	}
}

// WaitUntilFed implements register.Feed.
func (f *Feeder) WaitUntilFed(partition ring.PartitionID, deadline time.Time) (isFed, hasDropped bool) {
	f.mutex.Lock()
	origin := f.getSourceLocked(partition)
	hasDropped, waiter := origin.hasDropped, &fedWaiter{sequence: f.sequence, remainingCount: origin.changeCount}
	origin.hasDropped, origin.waiters = false, append(origin.waiters, waiter)
	isFed = waiter.remainingCount == 0
	f.mutex.Unlock()

	isFed = isFed || waiter.isFed.Wait(f.Runtime, deadline)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	origin.waiters = slices.DeleteFunc(origin.waiters, func(other *fedWaiter) bool { return other == waiter })
	return isFed, hasDropped
}

// HasDropped implements register.Feed.
func (f *Feeder) HasDropped(partition ring.PartitionID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	origin := f.sources[partition]
	return origin != nil && origin.hasDropped
}

func (f *Feeder) getSourceLocked(partition ring.PartitionID) *source {
	origin := f.sources[partition]
	if origin == nil {
		origin = &source{}
		f.sources[partition] = origin
	}
	return origin
}
