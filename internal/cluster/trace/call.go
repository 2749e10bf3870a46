package trace

import (
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// Call is one request to a device. A nil Call records nothing.
type Call struct {
	recorder *Recorder
	// timeline is nil for a call of a coordinator.
	timeline  *Timeline
	method    string
	partition ring.PartitionID
	device    ring.DeviceID
	sentAt    time.Time
	// isSent is false if the caller runs the handler itself.
	isSent bool

	// isFinished publishes the fields below it.
	isFinished atomic.Bool
	finishedAt time.Time
	hasFailed  bool
	times      rpc.ReplyTimes
}

// BeginCall returns nil unless there is a subscriber, and the call belongs to the current request or to a proposal of a coordinator.
func (r *Recorder) BeginCall(method string, device ring.DeviceID, partition ring.PartitionID, isProposal bool) *Call {
	if !r.isActive.Load() {
		return nil
	}
	var timeline *Timeline
	if !isProposal {
		timeline = findTimeline()
		if timeline == nil {
			return nil
		}
	}
	return &Call{recorder: r, timeline: timeline, method: method, partition: partition, device: device, sentAt: time.Now()}
}

// Send is transport.Send. done must call Finish.
func (c *Call) Send(
	transport rpc.Transport, peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	if c == nil {
		transport.Send(peer, method, request, deadline, done)
		return
	}
	c.isSent = true
	runDetached(func() { rpc.SendTimed(transport, peer, method, request, deadline, &c.times, done) })
}

// Finish follows the reply or the error, once.
func (c *Call) Finish(err error) {
	if c == nil {
		return
	}
	c.finishedAt, c.hasFailed = time.Now(), err != nil
	if !c.isSent {
		c.times.Handler = c.finishedAt.Sub(c.sentAt)
	}
	c.isFinished.Store(true)
	c.recorder.addCall(c)
}

// HasFinishedAfter reports whether c has finished later than other, which is nil or has finished too.
func (c *Call) HasFinishedAfter(other *Call) bool {
	return other == nil || c.finishedAt.After(other.finishedAt)
}

// RecordWait attributes to c the time until its reply, or until now if it has none.
func (c *Call) RecordWait() {
	if c == nil {
		return
	}
	end := time.Now()
	if c.isFinished.Load() {
		end = c.finishedAt
	}
	if c.timeline != nil {
		c.timeline.addCall(c, end)
	} else {
		c.recorder.addWait(CoordinatorWait{StartedAt: c.sentAt.UnixNano(), Span: c.makeSpan(0, end.Sub(c.sentAt))})
	}
}

// makeSpan describes duration of the call's latency. A call can overlap earlier spans, so its parts shrink in proportion.
func (c *Call) makeSpan(offset, duration time.Duration) Span {
	span := Span{
		Phase: PhaseCall, Offset: offset, Duration: duration, Method: c.method, Partition: c.partition, Device: c.device, CallCount: 1,
	}
	if !c.isFinished.Load() {
		span.Outcome = OutcomeUnanswered
		return span
	}
	if c.hasFailed {
		span.Outcome = OutcomeFailed
	}
	share := min(float64(duration)/float64(max(c.finishedAt.Sub(c.sentAt), 1)), 1)
	scale := func(part, limit time.Duration) time.Duration {
		return time.Duration(min(float64(part)*share, float64(limit)))
	}
	span.Queue = scale(c.times.Queue, duration)
	span.Handler, span.ServerDelay = scale(c.times.Handler, duration-span.Queue), c.times.ServerDelay
	return span
}
