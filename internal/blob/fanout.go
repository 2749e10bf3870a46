package blob

import (
	"sync"
	"time"

	"ringstore/internal/rpc"
	"ringstore/internal/sched"
)

// transferTimePerByte, 20 MB/s, extends the hedge delay, so that bulk transfers are not duplicated
// before their rpc.Hedge has enough samples.
const transferTimePerByte = 50 * time.Nanosecond

// fanout collects the replies to parallel requests. While all succeed within the hedge delay, it
// wakes its task once, for the last reply.
type fanout[Reply any] struct {
	runtime       sched.Runtime
	signal        sched.Signal
	hedge         *rpc.Hedge
	transferSize  int
	hedgeDeadline time.Time

	mutex        sync.Mutex
	replies      []Reply
	pendingCount int
	hasTimedOut  bool
}

func (f *fanout[Reply]) initialize(runtime sched.Runtime, hedges *hedgeSet, transferSize, expectedCount int) {
	f.runtime, f.signal, f.hedge, f.transferSize = runtime, runtime.NewSignal(), hedges.selectHedge(transferSize), transferSize
	f.replies = make([]Reply, 0, expectedCount)
}

// beginRequests precedes the sending of requestCount requests, and returns the current time.
func (f *fanout[Reply]) beginRequests(requestCount int) time.Time {
	now := f.runtime.Now()
	if requestCount > 0 {
		f.hedgeDeadline = now.Add(f.hedge.Delay() + time.Duration(f.transferSize)*transferTimePerByte)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pendingCount += requestCount
	return now
}

// addReply is called once for each request, and never blocks.
func (f *fanout[Reply]) addReply(reply Reply, sentAt time.Time, isSuccess bool) {
	f.mutex.Lock()
	f.replies = append(f.replies, reply)
	f.pendingCount--
	isLast, hasTimedOut := f.pendingCount == 0, f.hasTimedOut
	f.mutex.Unlock()
	if isLast && isSuccess {
		f.hedge.AddSample(f.runtime.Now().Sub(sentAt))
	}
	if isLast || hasTimedOut || !isSuccess {
		f.signal.Notify()
	}
}

// waitForReplies requires a request whose reply it has not returned yet. areOthersLate means that
// the hedge delay of all remaining requests has passed.
func (f *fanout[Reply]) waitForReplies() (replies []Reply, areOthersLate bool) {
	if areOthersLate = !f.signal.Wait(f.hedgeDeadline); areOthersLate {
		f.hedgeDeadline = time.Time{}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasTimedOut = f.hasTimedOut || areOthersLate
	replies, f.replies = f.replies, f.replies[len(f.replies):]
	return replies, areOthersLate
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
