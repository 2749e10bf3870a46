package storage

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// The disk receives as many reads of clients at once as it completes in diskQueueTime, and at least minDiskQueueDepth.
	diskQueueTime     = 50 * time.Millisecond
	minDiskQueueDepth = 4
)

var errReadCancelled = fmt.Errorf("%w: the caller has cancelled the read", ErrOverloaded)

// readQueue holds the reads of clients that exceed the queue depth of the disk. Unlike those in the kernel, they can be
// cancelled, and are served round-robin by tenant.
type readQueue struct {
	mutex        sync.Mutex
	runningCount int
	// serviceTime is the mean time between two completions on a busy disk. The current interval began at intervalStart.
	serviceTime   time.Duration
	intervalStart time.Time
	// tenantQueues holds the waiting reads of each tenant that has some. The first queue is served next.
	tenantQueues [][]queuedRead
}

type queuedRead struct {
	Request
	admitted chan error
}

func (q *readQueue) hasCapacityLocked() bool {
	return q.runningCount < minDiskQueueDepth || q.runningCount < maxCallCount && time.Duration(q.runningCount)*q.serviceTime < diskQueueTime
}

func (q *readQueue) getServiceTime() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.serviceTime
}

// beginRead blocks until the read may start. Unless it fails, the caller calls endRead.
func (q *readQueue) beginRead(w *watchdog, request Request) error {
	q.mutex.Lock()
	if q.hasCapacityLocked() {
		if q.runningCount == 0 {
			q.intervalStart = time.Now()
		}
		q.runningCount++
		q.mutex.Unlock()
		return nil
	}
	read := queuedRead{Request: request, admitted: make(chan error, 1)}
	index := slices.IndexFunc(q.tenantQueues, func(reads []queuedRead) bool { return reads[0].Tenant == request.Tenant })
	if index < 0 {
		index, q.tenantQueues = len(q.tenantQueues), append(q.tenantQueues, nil)
	}
	q.tenantQueues[index] = append(q.tenantQueues[index], read)
	q.mutex.Unlock()
	waitingCount := &w.classes[readCall].waitingCount
	waitingCount.Add(1)
	defer waitingCount.Add(-1)
	select {
	case err := <-read.admitted:
		return err
	case <-w.life.stopped:
		return ErrOffline
	}
}

func (q *readQueue) endRead() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	q.serviceTime += (min(now.Sub(q.intervalStart), diskQueueTime) - q.serviceTime) / 16
	q.intervalStart = now
	q.runningCount--
	for len(q.tenantQueues) > 0 && q.hasCapacityLocked() {
		reads := q.tenantQueues[0]
		q.tenantQueues = q.tenantQueues[1:]
		if len(reads) > 1 {
			q.tenantQueues = append(q.tenantQueues, reads[1:])
		}
		q.runningCount++
		reads[0].admitted <- nil
	}
}

func (q *readQueue) cancelReads(requestID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, reads := range q.tenantQueues {
		q.tenantQueues[index] = slices.DeleteFunc(reads, func(read queuedRead) bool {
			if read.ID == requestID {
				read.admitted <- errReadCancelled
			}
			return read.ID == requestID
		})
	}
	q.tenantQueues = slices.DeleteFunc(q.tenantQueues, func(reads []queuedRead) bool { return len(reads) == 0 })
}

// CancelReads makes the reads of the Request with requestID fail with ErrOverloaded, if they still wait for the disk.
func CancelReads(store Store, requestID uint64) {
	if device, isDevice := store.(*Device); isDevice && requestID != 0 {
		device.handles.reads.cancelReads(requestID)
	}
}
