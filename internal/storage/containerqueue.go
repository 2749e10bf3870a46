package storage

import (
	"slices"
	"sync"
	"time"
)

// successorTimeout ends the wait for an announced blob. In that time, a client at 30 MB/s sends an extent.
const successorTimeout = 300 * time.Millisecond

// appendRequest holds the large blobs of one batch.
type appendRequest struct {
	operations []*Operation
	byteCount  int64
	priority   Priority
	done       chan error

	// heldUntil is zero unless the request stays out of the groups, because the rest of the run with runKey is on its way.
	heldUntil time.Time
	runKey    string
}

func (r *appendRequest) isHeld() bool { return !r.heldUntil.IsZero() }

// appendQueue forms the groups of a containerWriter from the requests that arrive while the disk is busy. A request
// for which its sender waits is never delayed. A group costs two seeks if it has only whole runs, and one more for each partial run.
type appendQueue struct {
	life          *lifecycle
	maxGroupBytes int64
	// joinsRuns holds a blob with SuccessorExpected until its run is whole.
	joinsRuns bool
	// arrivalSignal wakes waitForGroup.
	arrivalSignal chan struct{}

	mutex    sync.Mutex
	requests []*appendRequest
}

func (q *appendQueue) addRequest(request *appendRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = append(q.requests, request)
	if runKey := request.operations[0].getRunKey(); request.priority == PriorityClient && q.joinsRuns && len(runKey) > 0 {
		request.runKey, request.heldUntil = string(runKey), time.Now().Add(successorTimeout)
		heldBytes := q.holdRunLocked(request.runKey, request.heldUntil)
		if request.operations[0].Blob.Successor != SuccessorExpected || heldBytes >= minRunBytes {
			q.holdRunLocked(request.runKey, time.Time{})
		}
	}
	notify(q.arrivalSignal)
}

// holdRunLocked sets heldUntil in the held requests of a run, and returns their size.
func (q *appendQueue) holdRunLocked(runKey string, heldUntil time.Time) (byteCount int64) {
	for _, request := range q.requests {
		if request.isHeld() && request.runKey == runKey {
			request.heldUntil, byteCount = heldUntil, byteCount+request.byteCount
		}
	}
	return byteCount
}

// waitForGroup returns the oldest requests that are not held, as soon as there is one. It returns none unless own is queued.
func (q *appendQueue) waitForGroup(own *appendRequest) []*appendRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for slices.Contains(q.requests, own) {
		var group, rest []*appendRequest
		var groupBytes int64
		now, isStopped := time.Now(), q.life.isStopped()
		for _, request := range q.requests {
			if now.Before(request.heldUntil) && !isStopped || groupBytes >= q.maxGroupBytes {
				rest = append(rest, request)
			} else {
				group, groupBytes = append(group, request), groupBytes+request.byteCount
			}
		}
		if len(group) > 0 {
			q.requests = rest
			return group
		}
		deadline := slices.MinFunc(rest, func(a, b *appendRequest) int { return a.heldUntil.Compare(b.heldUntil) }).heldUntil
		q.mutex.Unlock()
		q.life.waitForSignalUntil(q.arrivalSignal, deadline)
		q.mutex.Lock()
	}
	return nil
}
