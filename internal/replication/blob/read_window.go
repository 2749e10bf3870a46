package blob

import (
	"math/bits"
	"time"
)

const (
	// segmentSize is the smallest span of a Stream, and the most that it delivers at a time. It fits the L2 cache.
	segmentSize = 256 << 10
	// maxSpanCount spans are in transfer or in memory at a time.
	maxSpanCount = readWindow + 1
	// readAheadDuration is the time for which a window supplies its consumer. It covers a read from a busy hard disk.
	readAheadDuration = 250 * time.Millisecond
	// maxWindowSize exceeds maxSpanCount extents, so that a short delay of a fast consumer splits no extent.
	maxWindowSize = 2 * maxSpanCount * coldExtentSize
)

// streamWindow is the number of bytes that a Stream reads ahead. It grows by the bytes that the consumer takes, and decays while the
// consumer is busy, so it tends to the consumer's rate times readAheadDuration. Waits for the nodes do not lower it.
type streamWindow int

func (w *streamWindow) recordDelivery(byteCount int, consumerDuration time.Duration) {
	decay := float64(readAheadDuration) / float64(readAheadDuration+max(consumerDuration, 0))
	*w = streamWindow(float64(min(int(*w)+byteCount, maxWindowSize)) * decay)
}

// countSpans returns 1 for a consumer so slow that nothing is held while it works.
func (w streamWindow) countSpans() int { return min(max(int(w)/segmentSize, 1), maxSpanCount) }

// getSpanSize returns a power of two.
func (w streamWindow) getSpanSize() int {
	return 1 << (bits.Len(uint(min(max(int(w)/maxSpanCount, segmentSize), coldExtentSize))) - 1)
}
