package stream

import (
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
)

// queue serves the queue of one target under one ballot. runAppends moves its tail, and a delivery its head.
type queue struct {
	queueStore
	maps catalog.Source
	// closed is that of the Server.
	closed *sched.Event
	// loaded is set once this ballot has written the header.
	loaded sched.Event
	// appended wakes the delivery.
	appended sched.Signal
	// headerLock keeps header in the order of its updates.
	headerLock *sched.Semaphore
	// fullSince is zero unless the latest append has lacked space. It belongs to runAppends.
	fullSince time.Time
	// firstStored is header.FirstStored, which the next update of the head stores. Only the delivery changes it.
	firstStored atomic.Uint64
	// deferred is nil, or holds the events of the target that the Consumer has deferred.
	deferred atomic.Pointer[queue]

	mutex       sync.Mutex
	header      header
	appends     []pendingAppend
	isAppending bool
	// firstEventTime is that of the window in delivery, in Unix milliseconds, or 0.
	firstEventTime int64
	lastError      string
	// summary is zero unless isDeferred.
	summary deferralSummary
}

func newQueue(store queueStore, maps catalog.Source, closed *sched.Event) *queue {
	return &queue{queueStore: store, maps: maps, closed: closed, appended: store.runtime.NewSignal(), headerLock: sched.NewSemaphore(store.runtime, 1)}
}

func (q *queue) isActive() bool { return !q.closed.IsSet() && q.coordinator.IsCurrent() }

func (q *queue) getHeader() header {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.header
}

func (q *queue) updateHeader(modify func(*header)) error {
	q.headerLock.Acquire(1, time.Time{})
	defer q.headerLock.Release(1)
	updated := q.getHeader()
	modify(&updated)
	err := q.writeHeader(&updated)
	if err == nil {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.header = updated
	}
	return err
}

func (q *queue) getStatus() *Status {
	q.mutex.Lock()
	h := &q.header
	status := &Status{EventCount: h.EventCount, DiscardedCount: h.DiscardedCount, HasGap: h.Gap != nil, LastError: q.lastError}
	status.IsErased, status.DelayMilliseconds = q.firstStored.Load() == h.Tail, q.computeDelay(q.firstEventTime)
	q.mutex.Unlock()
	if deferred := q.deferred.Load(); deferred != nil {
		deferred.addDeferredStatus(status)
	}
	return status
}

// computeDelay returns the age of eventTime, which may be 0 for none, in milliseconds.
func (q *queue) computeDelay(eventTime int64) int64 {
	if eventTime == 0 {
		return 0
	}
	return max(q.maps.ReferenceTime().UnixMilli()-eventTime, 0)
}

func (q *queue) setFirstEventTime(unixMilliseconds int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.firstEventTime = unixMilliseconds
}

func (q *queue) setLastError(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastError = ""
	if err != nil {
		q.lastError = err.Error()
	}
}
