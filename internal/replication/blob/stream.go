package blob

import (
	"io"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
)

// MaxSegmentSize bounds the bytes of one Stream.WriteSegment.
const MaxSegmentSize = segmentSize / blockSize * maxStoredBlockSize

const (
	// A Stream drops its spans once its consumer has been busy for reclaimTimeout since the oldest was requested, or for
	// contendedReclaimTimeout if others need the memory. It checks that after each reclaimInterval.
	reclaimTimeout          = 5 * time.Second
	contendedReclaimTimeout = time.Second
	reclaimInterval         = 500 * time.Millisecond
	// A Stream above maxUnsplitLength requests its first segment up to firstSegmentLead before the rest, which would delay it.
	maxUnsplitLength = 2 * coldExtentSize
	firstSegmentLead = 5 * time.Millisecond
	// seekLength is the length after a seek for which a hard disk reads no whole run.
	seekLength = 2 << 20
)

// ReadAheadBudget lends memory to a Stream. Its methods never block, and may be called from several tasks.
type ReadAheadBudget interface {
	// AcquireReadAhead reports whether the Stream may hold byteCount further bytes.
	AcquireReadAhead(byteCount int64) bool
	ReleaseReadAhead(byteCount int64)
	// IsMemoryContended reports whether others lack memory.
	IsMemoryContended() bool
}

// StreamOptions configures a Stream. Throttle and Budget may be nil.
type StreamOptions struct {
	Throttle Throttle
	Budget   ReadAheadBudget
	// IsSeek means that the consumer may need only the first bytes, so the window starts small.
	IsSeek bool
}

// Stream reads a range of blobs at the rate of its consumer, which is one task.
//
// Invariant: between two calls, the Budget covers every span that the Stream holds. Without any budget it still advances,
// one segment at a time. The blobs are immutable, so a span that is dropped and read again has the same bytes.
type Stream struct {
	runtime sched.Runtime
	options StreamOptions
	// closed ends reclaimSpans.
	closed sched.Event

	// mutex guards the fields below while isIdle. Otherwise they belong to the consumer.
	mutex sync.Mutex
	// isIdle is set between two calls, from idleSince. consumerDuration is the sum of the earlier such intervals.
	isIdle           bool
	idleSince        time.Time
	consumerDuration time.Duration
	isReclaimerAlive bool

	window streamWindow
	// spans holds the bytes from delivered to requested.
	delivered, requested spanCursor
	spans                []*streamSpan
	deliveredBytes       int
	lastSegmentSize      int
}

type streamSpan struct {
	*rangeReader
	fetched       sched.Event
	acquiredBytes int64
	// consumerDuration is that of the Stream at the request.
	consumerDuration time.Duration
}

// OpenStream selects the same bytes as ReadRange. The caller closes the result.
func (c *Client) OpenStream(owner catalog.Key, refs []Ref, offset, length uint64, options StreamOptions) (*Stream, error) {
	cursor, err := c.makeSpanCursor(owner, refs, offset, length)
	if err != nil {
		return nil, err
	}
	s := &Stream{runtime: c.environment.Runtime, options: options, window: maxWindowSize, delivered: cursor, requested: cursor}
	if options.IsSeek {
		s.window = maxSpanCount * segmentSize
	}
	return s, nil
}

// WriteSegment writes the next bytes to writer, which must not block, and returns their count, or io.EOF after the last.
// They cross no multiple of 4 blocks in their blob. Other errors are those of ReadRange, and end the use of s.
func (s *Stream) WriteSegment(writer io.Writer) (int, error) {
	s.beginCall()
	defer s.endCall()
	if s.delivered.isAtEnd() {
		return 0, io.EOF
	}
	if s.deliveredBytes > 0 || s.options.IsSeek || s.requested.end-s.requested.start <= maxUnsplitLength || !s.fetchFirstSegment() {
		s.fillWindow()
	}
	first := s.spans[0]
	first.fetched.Wait(s.runtime, time.Time{})
	byteCount := min(first.end, first.findBoundary(first.start, segmentSize)) - first.start
	if err := first.writePrefix(writer, byteCount); err != nil {
		return 0, err
	}
	s.delivered.start += byteCount
	s.deliveredBytes, s.lastSegmentSize = s.deliveredBytes+byteCount, byteCount
	if first.start == first.end {
		s.releaseSpan(first)
		s.spans = slices.Delete(s.spans, 0, 1)
	}
	return byteCount, nil
}

func (s *Stream) beginCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIdle {
		idleDuration := s.runtime.Now().Sub(s.idleSince)
		s.window.recordDelivery(s.lastSegmentSize, idleDuration)
		s.isIdle, s.consumerDuration = false, s.consumerDuration+idleDuration
	}
}

func (s *Stream) endCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isIdle, s.idleSince = true, s.runtime.Now()
	if len(s.spans) > 0 && !s.isReclaimerAlive {
		s.isReclaimerAlive = true
		s.runtime.Go(s.reclaimSpans)
	}
}

// fetchFirstSegment reports whether that segment has arrived within firstSegmentLead.
func (s *Stream) fetchFirstSegment() bool {
	s.requestSpan(segmentSize)
	return s.spans[0].fetched.Wait(s.runtime, s.runtime.Now().Add(firstSegmentLead))
}

// fillWindow leaves at least one span, and requests smaller ones than the window allows if the budget is short.
func (s *Stream) fillWindow() {
	for spanSize := s.window.getSpanSize(); spanSize >= segmentSize && len(s.spans) < s.window.countSpans() && !s.requested.isAtEnd(); {
		if !s.requestSpan(spanSize) {
			spanSize /= 2
		}
	}
}

// requestSpan returns false if the budget refuses the span. A segment that the call in progress delivers needs none.
func (s *Stream) requestSpan(maxSize int) bool {
	cursor := s.requested
	added := &streamSpan{rangeReader: cursor.selectNextSpan(maxSize), consumerDuration: s.consumerDuration}
	if budget := s.options.Budget; budget != nil && (len(s.spans) > 0 || maxSize > segmentSize) {
		added.acquiredBytes = added.measureMemory()
		if !budget.AcquireReadAhead(added.acquiredBytes) {
			return false
		}
	}
	if s.options.IsSeek && s.deliveredBytes < seekLength {
		added.isSequential = false
	}
	s.requested, s.spans = cursor, append(s.spans, added)
	fetch := added.throttleFetch(s.options.Throttle)
	s.runtime.Go(func() {
		fetch()
		added.fetched.Set()
	})
	return true
}

// releaseSpan leaves the buffers of a span in transfer to the garbage collector.
func (s *Stream) releaseSpan(released *streamSpan) {
	if released.fetched.IsSet() {
		released.contents.release()
	}
	if released.acquiredBytes > 0 {
		s.options.Budget.ReleaseReadAhead(released.acquiredBytes)
	}
}

func (s *Stream) dropSpansLocked() {
	for _, dropped := range s.spans {
		s.releaseSpan(dropped)
	}
	s.spans, s.requested, s.window = nil, s.delivered, 0
}

// reclaimSpans runs while s holds spans.
func (s *Stream) reclaimSpans() {
	for isAlive := true; isAlive && !s.closed.Wait(s.runtime, s.runtime.Now().Add(reclaimInterval)); {
		s.mutex.Lock()
		if s.isIdle && len(s.spans) > 0 && s.isOverdueLocked() {
			s.dropSpansLocked()
		}
		isAlive = !s.isIdle || len(s.spans) > 0
		s.isReclaimerAlive = isAlive
		s.mutex.Unlock()
	}
}

// isOverdueLocked returns false during a transfer, whose memory cannot be freed.
func (s *Stream) isOverdueLocked() bool {
	if slices.ContainsFunc(s.spans, func(held *streamSpan) bool { return !held.fetched.IsSet() }) {
		return false
	}
	delay := s.consumerDuration + s.runtime.Now().Sub(s.idleSince) - s.spans[0].consumerDuration
	return delay >= reclaimTimeout || delay >= contendedReclaimTimeout && s.options.Budget != nil && s.options.Budget.IsMemoryContended()
}

// Close returns all memory to the Budget, which s does not use afterwards.
func (s *Stream) Close() {
	s.mutex.Lock()
	s.dropSpansLocked()
	s.mutex.Unlock()
	s.closed.Set()
}
