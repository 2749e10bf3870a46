package rpc

import (
	"cmp"
	"reflect"
	"sync"
)

// These limits apply to each handlerQueue. They count requests, so they hold whatever has made the handlers slow.
const (
	// maxWaitingCount bounds the requests that have not started.
	maxWaitingCount = 4096
	// maxLaggingCount replaces it while the queueGroup lags, because further requests would then probably expire too.
	maxLaggingCount = 64
	// maxAbandonedCount is the number of handlers that run past their deadlines, from which no further one starts. A caller
	// repeats a request after its timeout, so the attempts would otherwise accumulate.
	maxAbandonedCount = 64
	// maxAbandonedAsyncCount is the same for HandleAsync, whose waiting requests share batches and hold no goroutine.
	maxAbandonedAsyncCount = 1024
	// maxBlockingCount bounds the goroutines of a burst. It is high, because a handler may wait for one of the same method on another device.
	maxBlockingCount = 1024
)

var (
	errDeadlineBeforeStart = Errorf(CodeUnreachable, "deadline passed before the handler started")
	// After CodeUnreachable the caller uses another device.
	errLaggingQueue = Errorf(CodeUnreachable, "earlier requests have expired in the queues of the device")
)

// queueKey separates the requests of one method, so that a hung disk or the daemons delay no other device or role.
type queueKey struct {
	callerRole Role
	device     uint32
}

// handlerQueue decides when the requests of one method and queueKey start. It never interrupts a handler.
type handlerQueue struct {
	handler *Handler
	group   *queueGroup
	// isBatched means that the handlers serve the reads and writes of clients without a goroutine.
	isBatched bool

	mutex    sync.Mutex
	running  []*queuedRequest
	waiting  fifo[*queuedRequest]
	schedule sweepSchedule
	// abandonedCount counts the elements of running with isAbandoned.
	abandonedCount int
}

// queuedRequest is the state of a request in a handlerQueue.
type queuedRequest struct {
	endpoint  *Endpoint
	caller    Peer
	request   Message
	responder responder
	// deadline is not before that of the caller. It is never if the caller has sent no timeout.
	deadline instant
	// startedAt is 0 until the handler starts.
	receivedAt, startedAt instant

	// queue is not nil while the request is the element of queue.running at index.
	queue       *handlerQueue
	index       int
	isAbandoned bool
}

// findDeviceField returns the index sequence of the first integer field named Device in requestType or its nested structs, or nil.
func findDeviceField(requestType reflect.Type) []int {
	if requestType.Kind() != reflect.Struct {
		return nil
	}
	for field := range requestType.Fields() {
		if field.Name == "Device" && reflect.Zero(field.Type).CanUint() {
			return field.Index
		}
		if nested := findDeviceField(field.Type); nested != nil {
			return append([]int{field.Index[0]}, nested...)
		}
	}
	return nil
}

func (h *Handler) getQueue(r *queuedRequest) *handlerQueue {
	key := queueKey{callerRole: r.caller.Role, device: h.getDevice(r.request)}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.queues[key] == nil {
		group := &queueGroup{}
		if h.deviceField != nil {
			group = h.groups.getGroup(key)
		}
		h.queues[key] = &handlerQueue{handler: h, group: group, isBatched: !h.MayBlock && key.callerRole != RoleDaemon}
	}
	return h.queues[key]
}

// serveInOrder runs the handler of r on this goroutine, queues r, or answers it with an error that rules out any effect.
func (h *Handler) serveInOrder(r *queuedRequest) {
	h.waitForBudget(r.request)
	now := getInstant()
	if r.deadline <= now {
		r.responder.respond(nil, errDeadlineBeforeStart)
		return
	}
	q := h.getQueue(r)
	q.mutex.Lock()
	q.schedule.advance(&r.endpoint.monitor, q, r.deadline)
	switch {
	case q.waiting.length == 0 && q.hasCapacityLocked():
		q.addRunningLocked(r)
		q.mutex.Unlock()
		r.startedAt = now
		h.serve(r.caller, r.request, r.responder)
	case q.group.isFull(q.waiting.length):
		q.mutex.Unlock()
		r.responder.respond(nil, errLaggingQueue)
	case q.waiting.length < maxWaitingCount:
		q.waiting.push(r)
		q.group.waitingCount.Add(1)
		q.mutex.Unlock()
	default:
		q.mutex.Unlock()
		r.responder.respond(nil, Errorf(CodeOverloaded, "request_count=%d of method=%s already wait", maxWaitingCount, h.Method.Name))
	}
}

func (q *handlerQueue) hasCapacityLocked() bool {
	abandonedLimit, runningLimit := maxAbandonedAsyncCount, int(defaultLimits.handlerCount)
	if q.handler.MayBlock {
		abandonedLimit, runningLimit = maxAbandonedCount, maxBlockingCount
	}
	if q.abandonedCount > 0 && !q.isBatched && q.group.isLagging() {
		// The handlers that start now would probably be abandoned too.
		runningLimit = maxAbandonedCount
	}
	runningLimit = min(runningLimit, cmp.Or(q.handler.Method.MaxConcurrency, runningLimit))
	return q.abandonedCount < abandonedLimit && len(q.running) < runningLimit
}

func (q *handlerQueue) addRunningLocked(r *queuedRequest) {
	r.queue, r.index = q, len(q.running)
	q.running = append(q.running, r)
}

// leaveQueue follows the response to r, and starts the requests that have waited for it.
func (r *queuedRequest) leaveQueue() {
	q := r.queue
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lastIndex := len(q.running) - 1
	last := q.running[lastIndex]
	q.running[r.index], last.index = last, r.index
	q.running[lastIndex], q.running, r.queue = nil, q.running[:lastIndex], nil
	if r.isAbandoned {
		q.abandonedCount--
	}
	for q.waiting.length > 0 && q.hasCapacityLocked() {
		next := q.waiting.pop()
		if next.deadline <= getInstant() {
			q.dropExpiredLocked(next)
			continue
		}
		q.group.waitingCount.Add(-1)
		q.addRunningLocked(next)
		next.endpoint.executor.submit(jobFunc(func() {
			next.startedAt = getInstant()
			q.handler.serve(next.caller, next.request, next.responder)
		}))
	}
}

// dropExpiredLocked responds on another goroutine.
func (q *handlerQueue) dropExpiredLocked(r *queuedRequest) {
	q.group.waitingCount.Add(-1)
	q.group.recordExpiry()
	r.endpoint.executor.submit(jobFunc(func() { r.responder.respond(nil, errDeadlineBeforeStart) }))
}

func (q *handlerQueue) sweep(now instant, _ bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var earliest *queuedRequest
	isExpired := func(r *queuedRequest) bool {
		if r.deadline > now && (earliest == nil || r.deadline < earliest.deadline) {
			earliest = r
		}
		return r.deadline <= now
	}
	for _, r := range q.running {
		if !r.isAbandoned && isExpired(r) {
			r.isAbandoned = true
			q.abandonedCount++
		}
	}
	for range q.waiting.length {
		if r := q.waiting.pop(); isExpired(r) {
			q.dropExpiredLocked(r)
		} else {
			q.waiting.push(r)
		}
	}
	q.schedule = 0
	if earliest != nil {
		q.schedule.advance(&earliest.endpoint.monitor, q, earliest.deadline)
	}
}
