// Package trace records where S3 requests spend their time, for `ringstore trace` and `ringstore top`.
//
// Invariants:
//   - Without a subscriber, a hook costs one atomic load and allocates nothing. The simulation has none, so the package may use the real clock.
//   - No hook waits for a subscriber. What exceeds the limits of a Batch is counted and dropped.
//   - Each instant of a request belongs to at most one Span. The rest of its duration is the gateway's own.
package trace

import (
	"slices"
	"sync"
	"time"
	"unsafe"
)

// A Timeline keeps separate spans for its first calls, then one for each device, and finally one for each method.
const (
	maxSeparateSpanCount = 24
	maxDeviceSpanCount   = 48
)

// Timeline collects the spans of one request. A nil Timeline records nothing.
type Timeline struct {
	recorder  *Recorder
	arrivedAt time.Time
	labels    unsafe.Pointer

	mutex sync.Mutex
	spans []Span
	// accountedUntil is the end of the latest span.
	accountedUntil time.Time
	// lastCall is the call of the last span, if that has only one.
	lastCall *Call
}

// StartRequest returns nil without a subscriber. Otherwise the waits of the calling goroutine, and of those that it
// starts, belong to the result until Finish. The request has waited in its socket for socketWait before startedAt.
func (r *Recorder) StartRequest(startedAt time.Time, socketWait time.Duration) *Timeline {
	if !r.isActive.Load() {
		return nil
	}
	t := &Timeline{recorder: r, arrivedAt: startedAt.Add(-socketWait), spans: make([]Span, 0, 8)}
	t.addPhase(PhaseSocket, t.arrivedAt, startedAt)
	t.attachGoroutine()
	return t
}

// Finish completes request with the times of t, and passes it to the subscribers. It runs on the goroutine of StartRequest.
func (t *Timeline) Finish(request Request) {
	t.detachGoroutine()
	t.mutex.Lock()
	request.Spans, request.ArrivedAt, request.Duration = t.spans, t.arrivedAt.UnixNano(), time.Since(t.arrivedAt)
	// A goroutine of the request may still add a span.
	t.spans, t.lastCall = nil, nil
	t.mutex.Unlock()
	t.recorder.addRequest(&request)
}

// Wait is a wait of the current request in the gateway.
type Wait struct {
	timeline  *Timeline
	startedAt time.Time
}

// BeginWait precedes a step that may block.
func (r *Recorder) BeginWait() Wait {
	if !r.isActive.Load() {
		return Wait{}
	}
	return Wait{findTimeline(), time.Now()}
}

// End adds the time since BeginWait to phase.
func (w Wait) End(phase Phase) {
	if w.timeline != nil {
		w.timeline.addPhase(phase, w.startedAt, time.Now())
	}
}

// claimIntervalLocked returns the part of an interval that follows all spans.
func (t *Timeline) claimIntervalLocked(start, end time.Time) (offset, duration time.Duration) {
	if start.Before(t.accountedUntil) {
		start = t.accountedUntil
	}
	if end.After(start) {
		t.accountedUntil = end
	}
	return start.Sub(t.arrivedAt), max(end.Sub(start), 0)
}

func (t *Timeline) addPhase(phase Phase, start, end time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	offset, duration := t.claimIntervalLocked(start, end)
	if index := slices.IndexFunc(t.spans, func(span Span) bool { return span.Phase == phase }); index >= 0 {
		t.spans[index].Duration += duration
	} else if duration > 0 {
		t.spans, t.lastCall = append(t.spans, Span{Phase: phase, Offset: offset, Duration: duration}), nil
	}
}

func (t *Timeline) addCall(call *Call, end time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	offset, duration := t.claimIntervalLocked(call.sentAt, end)
	if duration == 0 {
		return
	}
	if call == t.lastCall {
		last := &t.spans[len(t.spans)-1]
		*last = call.makeSpan(last.Offset, last.Duration+duration)
		return
	}
	span := call.makeSpan(offset, duration)
	if len(t.spans) >= maxSeparateSpanCount && t.mergeSpanLocked(span) {
		return
	}
	t.lastCall = call
	if len(t.spans) >= maxDeviceSpanCount {
		span.Device, t.lastCall = 0, nil
		if t.mergeSpanLocked(span) {
			return
		}
	}
	t.spans = append(t.spans, span)
}

// mergeSpanLocked adds span to one with the same method, device and outcome, if there is any.
func (t *Timeline) mergeSpanLocked(span Span) bool {
	index := slices.IndexFunc(t.spans, func(other Span) bool {
		return other.Method == span.Method && other.Device == span.Device && other.Outcome == span.Outcome
	})
	if index < 0 {
		return false
	}
	sum := &t.spans[index]
	sum.Duration, sum.Queue, sum.Handler = sum.Duration+span.Duration, sum.Queue+span.Queue, sum.Handler+span.Handler
	sum.CallCount, sum.ServerDelay, t.lastCall = sum.CallCount+1, max(sum.ServerDelay, span.ServerDelay), nil
	return true
}
