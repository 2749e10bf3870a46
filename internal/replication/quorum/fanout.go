package quorum

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/cluster/trace"
	"ringstore/internal/transport/rpc"
)

const (
	// transferTimePerByte, 20 MB/s, extends the hedge delay, so that bulk transfers are not duplicated
	// before their Hedge has enough samples.
	transferTimePerByte = 50 * time.Nanosecond
	// The mean latency of transfers from MinLargeSize has too few samples to follow the load, and a needless
	// duplicate is expensive. So their latency marks no device as slow, and they are compared with the rest of their Fanout.
	MinLargeSize = 256 << 10
	// A large transfer is not late before peerLatencyFactor times the latency of the others in its Fanout.
	peerLatencyFactor = 4
	// inlineRequestCount requests need no allocation of their own. It is the number of voters of the hot policy.
	inlineRequestCount = 5
)

// State is the progress of one request. A higher State is more likely to end in success.
type State uint8

// The states.
const (
	// Idle means that the request has not been sent, or has been reset.
	Idle State = iota
	Failed
	// Late is unanswered and no longer counted on: the hedge delay has passed, or the device is slow.
	Late
	Pending
	Succeeded
)

// pendingRequest is the progress of one request. Only the task changes state, so it reads that without the mutex.
type pendingRequest[Reply any] struct {
	device ring.DeviceID
	state  State
	// isSlow means that the request was late from the start.
	isSlow bool
	// isAnswered means that reply and err are set, but state does not show it yet.
	isAnswered bool
	// isCounted means that the request counts in Fanout.SlowRequests.
	isCounted bool
	peer      rpc.Peer
	sentAt    time.Time
	call      *trace.Call
	reply     Reply
	err       error
}

// requestSlot holds the successive requests at one index.
type requestSlot[Reply any] struct {
	pendingRequest[Reply]
	// finish is the callback of each of them. The first creates it.
	finish func(rpc.Message, error)
}

// Fanout is the hedging engine. It tracks the parallel requests of one task, and tells the task when they are late.
// The task selects the devices, and identifies each request by a small index of its choice.
//
// States change only within the methods that the task calls, so the task plans without a lock. While the requests
// succeed within the hedge delay, the task sets one timer and wakes once.
//
// The exported fields are set before the first request. A Fanout must not be copied after that.
type Fanout[Request, Reply rpc.Message] struct {
	Environment catalog.Environment
	Method      *rpc.Method[Request, Reply]
	// Deadline is that of every request.
	Deadline time.Time
	// Hedge is nil if no request becomes late.
	Hedge *Hedge
	// WriteHedge, if set, names further slow devices, for requests of which only some wait for a write. It requires Hedge.
	WriteHedge *Hedge
	// HedgesEarly spends the unused budget of Hedge on the slowest requests that read no blob, before the hedge delay.
	HedgesEarly bool
	// ReplacementCount is the number of disk reads that replace one late read of a blob, or 0 if no request reads a blob.
	ReplacementCount int
	// BlobSource, unless it is zero, is the only device whose request reads a blob.
	BlobSource ring.DeviceID
	// TransferSize is the number of bytes of blob data in each request or its reply.
	TransferSize int
	// FaultTolerance is the number of silent devices above which large transfers indicate congestion.
	FaultTolerance int
	// SlowRequests, if set, bounds the requests to slow devices. It requires Hedge.
	SlowRequests *SlowRequestCounts
	// IsUnusable, if set, selects replies that need an alternative at once, like failures. It must not block.
	IsUnusable func(Reply) bool
	// OnError, if set, sees every error from the transport, also after the task has moved on. It must not block.
	OnError func(device ring.DeviceID, err error)
	// IsProposal means that the requests are those of a coordinator, so their trace belongs to no single S3 request.
	IsProposal bool

	signal                               sched.Signal
	startedAt, lastSentAt, hedgeDeadline time.Time
	hedgeDelay                           time.Duration
	sentCount                            int
	// partition is that of a Round.
	partition ring.PartitionID
	// unreplacedCount counts the late requests that no further request has followed.
	unreplacedCount int

	mutex          sync.Mutex
	requests       []requestSlot[Reply]
	inlineRequests [inlineRequestCount]requestSlot[Reply]
	// unconfirmedCount counts the requests without a reply. After an error, the transport or a handler may still read one.
	unconfirmedCount int
	// pendingCount counts the Pending requests that are not answered.
	pendingCount int
	// successCount counts the usable replies since the last Wait, which asks for requiredCount.
	successCount, requiredCount int
	// needsAlternative means that a request has failed or become late since the last Wait.
	needsAlternative bool
	isWaiting        bool
	// lastLatency is that of the latest usable reply.
	lastLatency time.Duration
}

// Reserve allocates the slots of requestCount further requests at once. It precedes the first Send, and saves
// the allocation altogether for a hot partition.
func (f *Fanout[Request, Reply]) Reserve(requestCount int) {
	if f.requests == nil {
		f.requests = f.inlineRequests[:0]
	}
	f.requests = slices.Grow(f.requests, requestCount)
}

// clearRequests makes all requests Idle and drops their results. It fails unless every request that was sent has a reply.
func (f *Fanout[Request, Reply]) clearRequests() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.unconfirmedCount > 0 {
		return false
	}
	for index := range f.requests {
		f.requests[index].pendingRequest = pendingRequest[Reply]{}
	}
	// getSlotLocked finds the callbacks again.
	f.requests = f.requests[:0]
	f.startedAt, f.lastLatency, f.sentCount = time.Time{}, 0, 0
	f.unreplacedCount, f.pendingCount, f.successCount, f.needsAlternative = 0, 0, 0, false
	return true
}

// State returns the state of the request at index.
func (f *Fanout[Request, Reply]) State(index int) State {
	if index >= len(f.requests) {
		return Idle
	}
	return f.requests[index].state
}

// IsUnanswered reports whether the request at index is Pending or Late.
func (f *Fanout[Request, Reply]) IsUnanswered(index int) bool {
	state := f.State(index)
	return state == Pending || state == Late
}

// Result returns the last result at index, or zero values while the request is unanswered.
func (f *Fanout[Request, Reply]) Result(index int) (reply Reply, err error) {
	if index >= len(f.requests) || f.IsUnanswered(index) {
		return reply, nil
	}
	return f.requests[index].reply, f.requests[index].err
}

// Reset makes the answered request at index Idle, so that it can be sent again.
func (f *Fanout[Request, Reply]) Reset(index int) { f.requests[index].state = Idle }

// AddSuccess records a reply that the task has obtained elsewhere.
func (f *Fanout[Request, Reply]) AddSuccess(index int, reply Reply) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.getSlotLocked(index).pendingRequest = pendingRequest[Reply]{state: Succeeded, reply: reply}
}

func (f *Fanout[Request, Reply]) getSlotLocked(index int) *requestSlot[Reply] {
	if missingCount := index + 1 - len(f.requests); missingCount > 0 {
		f.requests = slices.Grow(f.requests, missingCount)[:index+1]
	}
	return &f.requests[index]
}

// Send sends request to device, as the request at the Idle index. now is the current time.
func (f *Fanout[Request, Reply]) Send(index int, m *catalog.Map, device ring.DeviceID, request Request, now time.Time) {
	if f.unreplacedCount > 0 {
		f.unreplacedCount--
		hedgeCounter.WithLabelValues(f.Method.Name).Inc()
	}
	slot := f.beginRequest(index, device, now)
	if slot.isSlow && f.SlowRequests != nil {
		// A task that has outlasted the hedge delay may need that device, and is exempt from the bound.
		if f.SlowRequests.isAtLimit(device) && now.Sub(f.startedAt) < f.Hedge.Delay() {
			f.finishRequest(index, nil, errSlowDevice)
			return
		}
		slot.isCounted = true
		f.SlowRequests.add(device, 1)
	}
	slot.peer = m.DevicePeer(device)
	if slot.finish == nil {
		// Method.Send would allocate a second closure.
		slot.finish = func(reply rpc.Message, err error) {
			if err != nil {
				f.reportError(index, err)
			}
			f.finishRequest(index, reply, err)
		}
	}
	slot.call.Send(f.Environment.Transport, slot.peer, &f.Method.Descriptor, request, f.Deadline, slot.finish)
}

func (f *Fanout[Request, Reply]) reportError(index int, err error) {
	f.mutex.Lock()
	peer, device := f.requests[index].peer, f.requests[index].device
	f.mutex.Unlock()
	f.Environment.LearnFromError(peer, err)
	if f.OnError != nil {
		f.OnError(device, err)
	}
}

func (f *Fanout[Request, Reply]) getTransferTime() time.Duration {
	return time.Duration(f.TransferSize) * transferTimePerByte
}

// beginRequest makes the request Pending, or Late for a slow device. The latter still receives the request, which shows
// when it has recovered. The task may change the slot until it sends the request.
func (f *Fanout[Request, Reply]) beginRequest(index int, device ring.DeviceID, now time.Time) *requestSlot[Reply] {
	if f.signal == nil {
		f.signal = f.Environment.Runtime.NewSignal()
	}
	if f.startedAt.IsZero() {
		f.startedAt = now
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	slot := f.getSlotLocked(index)
	slot.pendingRequest = pendingRequest[Reply]{device: device, state: Pending, sentAt: now}
	slot.call = trace.Process.BeginCall(f.Method.Name, device, f.partition, f.IsProposal)
	f.unconfirmedCount++
	f.sentCount++
	if f.isLateAtOnce(device) {
		slot.state, slot.isSlow, f.needsAlternative = Late, true, true
		f.unreplacedCount++
		return slot
	}
	f.pendingCount++
	if f.Hedge != nil {
		f.startHedgeTimerLocked(now)
	}
	return slot
}

// finishRequest is called once for each request, from any task. It wakes the task only if that has something to do.
func (f *Fanout[Request, Reply]) finishRequest(index int, message rpc.Message, err error) {
	reply, _ := message.(Reply)
	isUsable := err == nil && (f.IsUnusable == nil || !f.IsUnusable(reply))
	f.mutex.Lock()
	request := &f.requests[index]
	request.call.Finish(err)
	if request.isCounted {
		f.SlowRequests.add(request.device, -1)
	}
	if err == nil {
		f.unconfirmedCount--
	}
	var latency time.Duration
	if isUsable && f.Hedge != nil {
		latency = f.Environment.Runtime.Now().Sub(request.sentAt)
		f.Hedge.endSilence(request.device)
		if f.TransferSize < MinLargeSize {
			f.Hedge.RecordReply(request.device, latency-f.getTransferTime())
		}
	}
	request.isAnswered, request.reply, request.err = true, reply, err
	if request.state == Pending {
		f.pendingCount--
	}
	if isUsable {
		f.successCount, f.lastLatency = f.successCount+1, latency
	} else {
		f.needsAlternative = true
	}
	mustWake := f.isWaiting && f.hasWorkLocked()
	f.isWaiting = f.isWaiting && !mustWake
	f.mutex.Unlock()
	if mustWake {
		// After clearRequests this wakes the next task needlessly, which Wait tolerates.
		f.signal.Notify()
	}
}

func (f *Fanout[Request, Reply]) hasWorkLocked() bool {
	return f.needsAlternative || f.successCount > 0 && (f.successCount >= f.requiredCount || f.pendingCount == 0)
}

// Wait follows a request, and updates the states. It returns when requiredCount more requests have succeeded, when
// one has succeeded and none is Pending, when one has failed or become late, or at deadline unless that is zero.
func (f *Fanout[Request, Reply]) Wait(requiredCount int, deadline time.Time) {
	f.mutex.Lock()
	f.requiredCount = requiredCount
	for hasExpired := false; !hasExpired && !f.hasWorkLocked(); {
		wakeAt := deadline
		isHedging := f.Hedge != nil && f.pendingCount > 0 && (deadline.IsZero() || f.hedgeDeadline.Before(deadline))
		if isHedging {
			wakeAt = f.hedgeDeadline
		}
		f.isWaiting = true
		f.mutex.Unlock()
		isNotified := f.signal.Wait(wakeAt)
		f.mutex.Lock()
		f.traceWaitLocked(isNotified || f.hasWorkLocked())
		hasExpired = !isNotified && !isHedging
		if !isNotified && isHedging {
			f.expireHedgeDeadlineLocked()
		}
	}
	f.publishResultsLocked()
	f.mutex.Unlock()
}

func (f *Fanout[Request, Reply]) publishResultsLocked() {
	f.isWaiting, f.needsAlternative, f.successCount = false, false, 0
	for index := range f.requests {
		request := &f.requests[index]
		if !request.isAnswered {
			continue
		}
		request.isAnswered, request.state = false, Succeeded
		if request.err != nil {
			request.state = Failed
		}
	}
}

// RecordSuccess gives Hedge the latency of the reply that has completed the work of the task. So one slow device does
// not raise the hedge delay, and a slowdown of most devices does. The duration of the whole work would include the
// hedge delay, and so raise it without bound. Hedge also learns of the late requests that are still unanswered.
func (f *Fanout[Request, Reply]) RecordSuccess() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lastLatency > 0 {
		f.Hedge.AddSample(f.lastLatency)
		f.Hedge.budget.addCredit(f.startedAt)
	}
	for index := range f.requests {
		if request := &f.requests[index]; request.state == Late && !request.isAnswered && !request.isSlow {
			f.Hedge.recordSilence(request.device)
		}
	}
}
