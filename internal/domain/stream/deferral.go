package stream

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/domain/event"
	"ringstore/internal/transport/rpc"
)

const (
	// deferredPrefix begins the record names of a queue of deferred events.
	deferredPrefix = "d"
	// maxCauseCount bounds DeferredStatus.Causes.
	maxCauseCount = 20
)

// MaxRetryDelay bounds the pause between two windows of deferred events, before its jitter.
const MaxRetryDelay = 5 * time.Second

var deferralBackoff = sched.Backoff{Initial: 200 * time.Millisecond, Max: MaxRetryDelay}

// DeferredError is the result of a Consumer that has accepted a batch except for Events. Those move to a second queue of the target,
// which has its own delivery task, so that they delay no later event.
type DeferredError struct {
	Events []event.Event
	// Causes describes some of Events, each with its key.
	Causes []string
}

func (e *DeferredError) Error() string {
	return fmt.Sprintf("event_count=%d are not applied: %s", len(e.Events), cmp.Or(e.Causes...))
}

func (e *DeferredError) addDeferral(other *DeferredError) {
	e.Events, e.Causes = append(e.Events, other.Events...), append(e.Causes, other.Causes...)
}

// deferralSummary describes the events of a queue of deferred events, which are not in the order of their times.
// A pass ends when each event that preceded its start has been accepted or appended again.
type deferralSummary struct {
	// passEnd is the header.Tail at the start of the pass.
	passEnd uint64
	// oldestBefore and oldestSince are the least event.Event.Time that was appended before and since that start, or 0.
	oldestBefore, oldestSince int64
	causes                    []string
}

// selectOlderTime ignores a time of 0.
func selectOlderTime(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// findDeferredQueue returns nil until an event of q has been deferred.
func (q *queue) findDeferredQueue() *queue {
	if q.isDeferred() {
		return q
	}
	return q.deferred.Load()
}

func (s queueStore) isDeferred() bool { return s.prefix == deferredPrefix }

// openDeferredQueue loads that queue, and starts its delivery. header.HasDeferredQueue makes each later ballot do so too.
func (d *delivery) openDeferredQueue() error {
	if d.findDeferredQueue() != nil {
		return nil
	}
	store := d.queueStore
	store.prefix = deferredPrefix
	retries := &delivery{queue: newQueue(store, d.maps, d.closed), openConsumer: d.openConsumer}
	if err := retries.loadQueue(); err != nil {
		return err
	}
	if err := d.updateHeader(func(h *header) { h.HasDeferredQueue = true }); err != nil {
		return err
	}
	retries.summary.passEnd = retries.getHeader().Tail
	d.deferred.Store(retries.queue)
	d.runtime.Go(retries.run)
	return nil
}

// collectDeferral takes err, a result of the Consumer, and returns it unless it is a DeferredError.
func (d *delivery) collectDeferral(err error) error {
	deferral, isDeferred := errors.AsType[*DeferredError](err)
	if !isDeferred {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.deferral.addDeferral(deferral)
	return nil
}

// storeDeferral makes the deferred events of the current window durable, so that the head may pass it.
func (d *delivery) storeDeferral() error {
	if len(d.deferral.Events) == 0 {
		return nil
	}
	if err := d.openDeferredQueue(); err != nil {
		return err
	}
	destination := d.findDeferredQueue()
	for len(d.deferral.Events) > 0 {
		var segments []segment
		count := 0
		for ; count < len(d.deferral.Events) && len(segments) < maxCommitSegmentCount; count++ {
			segments = appendSegment(segments, encodeEvent(&d.deferral.Events[count]))
		}
		if err := destination.commitDeferredSegments(segments); err != nil {
			return fmt.Errorf("defer event_count=%d: %w", count, err)
		}
		destination.summarizeDeferral(d.deferral.Events[:count], d.deferral.Causes)
		d.deferral.Events = d.deferral.Events[count:]
	}
	return nil
}

func (q *queue) commitDeferredSegments(segments []segment) (commitErr error) {
	var isDone sched.Event
	if err := q.enqueueAppend(pendingAppend{segments, func(_ *rpc.Empty, err error) {
		commitErr = err
		isDone.Set()
	}}); err != nil {
		return err
	}
	isDone.Wait(q.runtime, time.Time{})
	return commitErr
}

func (q *queue) summarizeDeferral(events []event.Event, causes []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range events {
		q.summary.oldestSince = selectOlderTime(q.summary.oldestSince, events[index].Time)
	}
	q.summary.causes = slices.Clone(causes[:min(len(causes), maxCauseCount)])
}

// finishRetry follows a window of eventCount deferred events, of which remainingCount are deferred again.
func (d *delivery) finishRetry(eventCount, remainingCount int) {
	d.mutex.Lock()
	if d.header.isEmpty() {
		d.summary = deferralSummary{}
	} else if d.header.Head.Segment >= d.summary.passEnd {
		d.summary.passEnd, d.summary.oldestBefore, d.summary.oldestSince = d.header.Tail, d.summary.oldestSince, 0
	}
	d.mutex.Unlock()
	if remainingCount < eventCount {
		d.retryCount = 0
	}
	if remainingCount > 0 {
		deferralBackoff.Sleep(d.runtime, d.retryCount)
		d.retryCount++
	}
}

// addDeferredStatus adds q, a queue of deferred events, to the status of the other one. That status must be older, because an
// event is appended here before it leaves there.
func (q *queue) addDeferredStatus(status *Status) {
	own := q.getStatus()
	status.IsErased, status.HasGap = status.IsErased && own.IsErased, status.HasGap || own.HasGap
	if own.EventCount == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	status.EventCount += own.EventCount
	status.Deferred = &DeferredStatus{EventCount: own.EventCount, Causes: q.summary.causes}
	oldest := selectOlderTime(q.summary.oldestBefore, q.summary.oldestSince)
	status.DelayMilliseconds = max(status.DelayMilliseconds, own.DelayMilliseconds, q.computeDelay(oldest))
	status.LastError = cmp.Or(status.LastError, own.LastError, cmp.Or(q.summary.causes...))
}
