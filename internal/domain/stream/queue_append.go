package stream

import (
	"cmp"
	"time"

	"ringstore/internal/transport/rpc"
)

const (
	maxPendingAppendCount = 4096
	// maxCommitSegmentCount bounds the segments of a commit, and exceeds those of any request.
	maxCommitSegmentCount = 32
	// MaxReserveEventCount is the backlog up to which segments may use the reserve of full devices.
	MaxReserveEventCount = 4096
	// spaceTimeout is how long events wait for space before they are discarded. They delay the checkpoints that free it.
	spaceTimeout = 10 * time.Second
)

type pendingAppend struct {
	segments []segment
	respond  func(*rpc.Empty, error)
}

// enqueueAppend answers request once its events are in the queue or in its Gap.
func (q *queue) enqueueAppend(request pendingAppend) error {
	if len(request.segments) > maxCommitSegmentCount {
		return rpc.Errorf(rpc.CodeInvalid, "segment_count=%d exceeds %d", len(request.segments), maxCommitSegmentCount)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.appends) == maxPendingAppendCount {
		return rpc.Errorf(rpc.CodeOverloaded, "target_id=%d has %d pending appends", q.target, maxPendingAppendCount)
	}
	q.appends = append(q.appends, request)
	if !q.isAppending {
		q.isAppending = true
		q.runtime.Go(q.runAppends)
	}
	return nil
}

func (q *queue) waitUntilLoaded() error {
	if !q.loaded.Wait(q.runtime, q.runtime.Now().Add(time.Second)) {
		return rpc.Errorf(rpc.CodeUnavailable, "the queue of target_id=%d is not loaded yet", q.target)
	}
	return nil
}

// runAppends commits the requests that arrive during one commit in the next.
func (q *queue) runAppends() {
	for {
		requests, segments := q.takeAppends()
		if len(requests) == 0 {
			return
		}
		err := q.waitUntilLoaded()
		if err == nil {
			err = q.commitSegments(segments)
		}
		for _, request := range requests {
			request.respond(&rpc.Empty{}, err)
		}
	}
}

func (q *queue) takeAppends() (requests []pendingAppend, segments []segment) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for ; count < len(q.appends) && len(segments)+len(q.appends[count].segments) <= maxCommitSegmentCount; count++ {
		for _, added := range q.appends[count].segments {
			segments = appendSegment(segments, added)
		}
	}
	requests, q.appends, q.isAppending = q.appends[:count], q.appends[count:], count > 0
	return requests, segments
}

// commitSegments writes segments before the header that names them. The next commit overwrites those of one that fails.
func (q *queue) commitSegments(segments []segment) error {
	h := q.getHeader()
	// An attempt without the reserve makes a full coordinator yield to one with space.
	err := q.writeSegments(h.Tail, segments, false)
	if rpc.GetCode(err) == rpc.CodeNoSpace && h.EventCount < MaxReserveEventCount {
		err = q.writeSegments(h.Tail, segments, true)
	}
	// A deferred event can stay where it is.
	if rpc.GetCode(err) == rpc.CodeNoSpace && !q.isDeferred() {
		q.fullSince = cmp.Or(q.fullSince, q.runtime.Now())
		if q.runtime.Now().Sub(q.fullSince) >= spaceTimeout {
			return q.discardSegments(segments)
		}
	}
	if err != nil {
		return err
	}
	q.fullSince = time.Time{}
	return q.commitHeader(func(h *header) {
		for _, written := range segments {
			h.Tail, h.EventCount = h.Tail+1, h.EventCount+written.EventCount
		}
	})
}

func (q *queue) discardSegments(segments []segment) error {
	return q.commitHeader(func(h *header) {
		for _, discarded := range segments {
			events, err := decodeEvents(discarded.Data)
			h.extendGap(q.runtime.Uint64(), events, err != nil)
		}
	})
}

func (q *queue) commitHeader(modify func(*header)) error {
	defer q.appended.Notify()
	return q.updateHeader(func(h *header) {
		h.Revision = max(h.Revision, q.maps.Current().Revision)
		modify(h)
	})
}
