package storage

import (
	"slices"
	"sync"
	"time"
)

// longDelayFactor extends the delay of 50 ms to 300 ms. In that time, a client at 30 MB/s sends an extent, and
// a disk that takes 30 MB/s receives two further runs.
const longDelayFactor = 6

// appendRequest holds the large blobs of one batch.
type appendRequest struct {
	operations []*Operation
	byteCount  int64
	priority   Priority
	done       chan error

	// runKey is empty unless the request may wait for others, until dueTime.
	runKey  string
	dueTime time.Time
	// isHeld keeps the request out of a group while the rest of its run is expected.
	isHeld bool
}

// appendQueue forms the groups of a containerWriter. A group costs two seeks if it has only whole runs, and one more for each partial run.
type appendQueue struct {
	life          *lifecycle
	maxGroupBytes int64
	// runDelay is zero if no request waits for others.
	runDelay time.Duration
	// arrivalSignal wakes waitForGroup.
	arrivalSignal chan struct{}

	mutex    sync.Mutex
	requests []*appendRequest
	// A blob of lastRunKey arrived at lastRunTime, and the last one of another run at otherRunTime.
	lastRunKey                string
	lastRunTime, otherRunTime time.Time
}

func (q *appendQueue) addRequest(request *appendRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = append(q.requests, request)
	if runKey := request.operations[0].getRunKey(); request.priority == PriorityClient && q.runDelay > 0 && len(runKey) > 0 {
		request.runKey = string(runKey)
		q.delayRequestLocked(request, time.Now())
	}
	notify(q.arrivalSignal)
}

// delayRequestLocked holds request until its run is whole, or has not grown for the long delay. A whole run then waits for
// runDelay, or longer if other uploads are in progress.
func (q *appendQueue) delayRequestLocked(request *appendRequest, now time.Time) {
	if q.lastRunKey != request.runKey {
		q.lastRunKey, q.otherRunTime = request.runKey, q.lastRunTime
	}
	q.lastRunTime = now
	longDelay, heldBytes := longDelayFactor*q.runDelay, int64(0)
	request.isHeld, request.dueTime = true, now.Add(longDelay)
	for _, other := range q.requests {
		if other.isHeld && other.runKey == request.runKey {
			heldBytes, other.dueTime = heldBytes+other.byteCount, request.dueTime
		}
	}
	switch {
	case request.operations[0].Blob.Successor == SuccessorExpected && heldBytes < minRunBytes:
	case now.Sub(q.otherRunTime) < longDelay:
		q.releaseRunLocked(request.runKey, now.Add(longDelay))
	default:
		q.releaseRunLocked(request.runKey, now.Add(q.runDelay))
	}
}

func (q *appendQueue) releaseRunLocked(runKey string, dueTime time.Time) {
	for _, request := range q.requests {
		if request.isHeld && request.runKey == runKey {
			request.isHeld, request.dueTime = false, dueTime
		}
	}
}

// waitForGroup returns the oldest requests that are not held, once a request is due or they fill a group.
// It returns none unless own is queued.
func (q *appendQueue) waitForGroup(own *appendRequest) []*appendRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for slices.Contains(q.requests, own) {
		first := slices.MinFunc(q.requests, func(a, b *appendRequest) int { return a.dueTime.Compare(b.dueTime) })
		dueTime := first.dueTime
		isDue := !time.Now().Before(dueTime) || q.life.isStopped()
		if isDue && first.isHeld {
			q.releaseRunLocked(first.runKey, dueTime)
		}
		var group, rest []*appendRequest
		var groupBytes int64
		for _, request := range q.requests {
			if request.isHeld || groupBytes >= q.maxGroupBytes {
				rest = append(rest, request)
			} else {
				group, groupBytes = append(group, request), groupBytes+request.byteCount
			}
		}
		if isDue || groupBytes >= q.maxGroupBytes {
			q.requests = rest
			return group
		}
		q.mutex.Unlock()
		q.life.waitForSignalUntil(q.arrivalSignal, dueTime)
		q.mutex.Lock()
	}
	return nil
}
