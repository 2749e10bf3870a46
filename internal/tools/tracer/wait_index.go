package tracer

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/cluster/trace"
)

// updateMethodName is that of the call whose handler waits for a proposal.
const updateMethodName = "register.update"

const (
	// maxGenerationSize bounds each of the two generations of a waitIndex.
	maxGenerationSize = 1 << 15
	// clockTolerance covers the error of two clock estimates.
	clockTolerance = 2 * time.Millisecond
)

type waitKey struct {
	node      ring.NodeID
	partition ring.PartitionID
}

// waitIndex holds the latest waits of the coordinators. A proposal can serve several requests and carries no request ID,
// so a request finds its waits by node, partition and time.
type waitIndex struct {
	current, previous map[waitKey][]trace.CoordinatorWait
	currentCount      int
}

func (w *waitIndex) addBatch(batch NodeBatch) {
	if w.current == nil || w.currentCount+len(batch.Waits) > maxGenerationSize {
		w.previous, w.current, w.currentCount = w.current, map[waitKey][]trace.CoordinatorWait{}, 0
	}
	for _, wait := range batch.Waits {
		key := waitKey{batch.Node, wait.Span.Partition}
		w.current[key] = append(w.current[key], wait)
	}
	w.currentCount += len(batch.Waits)
}

// findSpans returns the longest disjoint waits of node within update, which is a span of a request that arrived at arrivedAt.
// Together they do not exceed its Handler.
func (w *waitIndex) findSpans(node ring.NodeID, arrivedAt int64, update trace.Span) (spans []trace.Span) {
	var candidates []trace.Span
	key := waitKey{node, update.Partition}
	for _, waits := range [][]trace.CoordinatorWait{w.previous[key], w.current[key]} {
		for _, wait := range waits {
			span := wait.Span
			span.Offset = time.Duration(wait.StartedAt - arrivedAt)
			if span.Offset >= update.Offset-clockTolerance && getEnd(span) <= getEnd(update)+clockTolerance {
				candidates = append(candidates, span)
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b trace.Span) int { return cmp.Compare(b.Duration, a.Duration) })
	remainder := update.Handler
	for _, span := range candidates {
		overlaps := func(other trace.Span) bool { return span.Offset < getEnd(other) && other.Offset < getEnd(span) }
		if span.Duration <= remainder && !slices.ContainsFunc(spans, overlaps) {
			spans, remainder = append(spans, span), remainder-span.Duration
		}
	}
	slices.SortFunc(spans, func(a, b trace.Span) int { return cmp.Compare(a.Offset, b.Offset) })
	return spans
}

func getEnd(span trace.Span) time.Duration { return span.Offset + span.Duration }
