package sim

import "time"

// nearDelay separates the delays of messages and tasks from those of timeouts.
const nearDelay = 30 * time.Millisecond

type event struct {
	at      time.Duration
	order   uint64
	process *Process
	run     func()
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// eventQueue keeps the many pending timeouts out of the heap through which most events pass.
type eventQueue struct{ near, far eventHeap }

func (q *eventQueue) push(now time.Duration, e event) {
	if e.at-now < nearDelay {
		q.near.push(e)
	} else {
		q.far.push(e)
	}
}

// popUntil removes the first event, unless it is after end.
func (q *eventQueue) popUntil(end time.Duration) (event, bool) {
	first := &q.near
	if len(q.near) == 0 || len(q.far) > 0 && q.far[0].isBefore(&q.near[0]) {
		first = &q.far
	}
	if len(*first) == 0 || (*first)[0].at > end {
		return event{}, false
	}
	return first.pop(), true
}

// eventHeap is a binary heap without the interface calls of container/heap.
type eventHeap []event

func (h *eventHeap) push(e event) {
	*h = append(*h, e)
	events, index := *h, len(*h)-1
	for ; index > 0 && e.isBefore(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index] = e
}

func (h *eventHeap) pop() event {
	events, count := *h, len(*h)-1
	first, moved, index := events[0], events[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && events[child+1].isBefore(&events[child]) {
			child++
		}
		if !events[child].isBefore(&moved) {
			break
		}
		events[index], index = events[child], child
	}
	events[index] = moved
	events[count], *h = event{}, events[:count]
	return first
}
