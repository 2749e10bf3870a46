package blob

import (
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
)

// transferTimePerByte, 20 MB/s, extends the hedge delay, so that bulk transfers are not duplicated
// before their quorum.Hedge has enough samples.
const transferTimePerByte = 50 * time.Nanosecond

const (
	// The mean latency of transfers from minLargeSize has too few samples to follow the load, and a needless
	// duplicate is expensive. So they mark no device as slow, and are compared with the rest of their fanout.
	minLargeSize = 256 << 10
	// A large transfer is not late before peerLatencyFactor times the latency of the others in its fanout.
	peerLatencyFactor = 4
)

// fanout collects the replies to parallel requests. While all succeed within the hedge delay, it
// wakes its task once, for the last reply.
type fanout[Reply any] struct {
	runtime        sched.Runtime
	signal         sched.Signal
	hedge          *quorum.Hedge
	transferSize   int
	faultTolerance int
	lastSentAt     time.Time
	hedgeDeadline  time.Time

	mutex   sync.Mutex
	replies []Reply
	// pendingCount omits the requests to slow devices.
	pendingCount int
	hasTimedOut  bool
	// lastLatency is that of the latest reply.
	lastLatency time.Duration
	// peerLatency is that of the latest large transfer that has succeeded.
	peerLatency time.Duration
}

// ticket describes one request of a fanout.
type ticket struct {
	device ring.DeviceID
	sentAt time.Time
	// isSlow means that the request counts as late from the start.
	isSlow bool
}

func (f *fanout[Reply]) initialize(runtime sched.Runtime, hedges *hedgeSet, policy ring.Policy, transferSize, expectedCount int) {
	f.runtime, f.signal, f.hedge, f.transferSize = runtime, runtime.NewSignal(), hedges.selectHedge(transferSize), transferSize
	f.faultTolerance, f.replies = policy.FaultTolerance(), make([]Reply, 0, expectedCount)
}

func (f *fanout[Reply]) getTransferTime() time.Duration {
	return time.Duration(f.transferSize) * transferTimePerByte
}

// beginRequest precedes the sending of each request.
func (f *fanout[Reply]) beginRequest(device ring.DeviceID, now time.Time) ticket {
	if f.hedge.IsSlow(device) {
		// The task plans again at once, and so sends the alternative request.
		f.signal.Notify()
		return ticket{device, now, true}
	}
	f.lastSentAt, f.hedgeDeadline = now, now.Add(f.hedge.Delay()+f.getTransferTime())
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pendingCount++
	return ticket{device, now, false}
}

// addReply is called once for each request, and never blocks.
func (f *fanout[Reply]) addReply(reply Reply, request ticket, isSuccess bool) {
	latency := f.runtime.Now().Sub(request.sentAt)
	f.mutex.Lock()
	f.replies, f.lastLatency = append(f.replies, reply), latency
	if !request.isSlow {
		f.pendingCount--
	}
	if isSuccess && f.transferSize >= minLargeSize {
		f.peerLatency = latency
	}
	isLast, hasTimedOut := f.pendingCount == 0, f.hasTimedOut
	f.mutex.Unlock()
	if isSuccess && f.transferSize < minLargeSize {
		f.hedge.RecordReply(request.device, latency-f.getTransferTime())
	}
	if isLast || hasTimedOut || !isSuccess {
		f.signal.Notify()
	}
}

// recordSuccess samples the reply that has completed the transfer. So one slow device does not raise the
// hedge delay, and a slowdown of most devices does.
func (f *fanout[Reply]) recordSuccess() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lastLatency > 0 {
		f.hedge.AddSample(f.lastLatency)
	}
}

// waitForReplies requires a request whose reply it has not returned yet. areOthersLate means that
// the hedge delay of all remaining requests has passed.
func (f *fanout[Reply]) waitForReplies() (replies []Reply, areOthersLate bool) {
	for !areOthersLate && !f.signal.Wait(f.hedgeDeadline) {
		f.hedgeDeadline = f.extendHedgeDeadline()
		areOthersLate = f.hedgeDeadline.IsZero()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasTimedOut = f.hasTimedOut || areOthersLate
	replies, f.replies = f.replies, f.replies[len(f.replies):]
	return replies, areOthersLate
}

// extendHedgeDeadline returns the successor of an expired hedgeDeadline, or zero if the pending requests are late.
func (f *fanout[Reply]) extendHedgeDeadline() time.Time {
	now := f.runtime.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch peerDeadline := f.lastSentAt.Add(peerLatencyFactor * f.peerLatency); {
	case peerDeadline.After(now):
		return peerDeadline
	case f.transferSize >= minLargeSize && f.peerLatency == 0 && f.pendingCount > f.faultTolerance:
		// So many silent devices indicate congestion, which duplicates would increase.
		return now.Add(f.getTransferTime())
	}
	return time.Time{}
}

// pipeline runs tasks concurrently and returns their results in the order of their starts.
type pipeline[Result any] struct {
	runtime sched.Runtime
	pending []*sched.Queue[Result]
}

func (p *pipeline[Result]) startTask(task func() Result) {
	queue := sched.NewQueue[Result](p.runtime)
	p.pending = append(p.pending, queue)
	p.runtime.Go(func() { queue.Push(task()) })
}

// drainTo passes the oldest results to consume until at most pendingCount tasks remain.
func (p *pipeline[Result]) drainTo(pendingCount int, consume func(Result) error) error {
	for len(p.pending) > pendingCount {
		result, _ := p.pending[0].Pop(time.Time{})
		p.pending = p.pending[1:]
		if err := consume(result); err != nil {
			return err
		}
	}
	return nil
}
