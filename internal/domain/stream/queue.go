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

	mutex       sync.Mutex
	header      header
	appends     []pendingAppend
	isAppending bool
	// firstEventTime is that of the window in delivery, in Unix milliseconds, or 0.
	firstEventTime int64
	lastError      string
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
	defer q.mutex.Unlock()
	h := &q.header
	status := &Status{EventCount: h.EventCount, DiscardedCount: h.DiscardedCount, HasGap: h.Gap != nil, LastError: q.lastError}
	status.IsErased = q.firstStored.Load() == h.Tail
	if q.firstEventTime != 0 {
		status.DelayMilliseconds = max(q.maps.ReferenceTime().UnixMilli()-q.firstEventTime, 0)
	}
	return status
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
