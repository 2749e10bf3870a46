package http1

import (
	"cmp"
	"time"

	"ringstore/internal/base/sched"
)

const (
	// minSampledWait is the wait for input from which the kernel is asked when that input arrived.
	minSampledWait = 20 * time.Millisecond
	// pathBufferSize is how much input the sockets of a client, a proxy and the server are assumed to hold together.
	pathBufferSize = 16 << 20
)

// inputClock estimates when the input that was last read would have arrived if the server had never delayed it. The kernel's time of
// receipt is not enough: the rest of a request waits at its sender behind a full receive buffer, a TLS handshake or 100 Continue.
type inputClock struct {
	// arrivedAt is the estimate.
	arrivedAt time.Time
	// blockStartedAt is the time of the read after which blockSize bytes were read.
	blockStartedAt time.Time
	blockSize      int
	// idleSince is the start of the previous request until the first input of the next one has been read, or else zero.
	idleSince time.Time
	// waitEndedAt is the time of receipt of the input for which the current read has waited.
	waitEndedAt time.Time
	// resumedAt is the end of the connection's latest wait of over pipelineTimeout. Input has been continuous since then.
	resumedAt time.Time
}

// restartAt begins a request, or a connection, whose first input arrived at arrivedAt or later.
func (c *inputClock) restartAt(arrivedAt time.Time) {
	*c = inputClock{arrivedAt: arrivedAt, blockStartedAt: arrivedAt, resumedAt: c.resumedAt}
}

// recordWait follows a read that has waited from startedAt until c.waitEndedAt. That time is no delay by the server. It also
// offsets as much of the earlier delay, because a client that is still sending has not timed out.
func (c *inputClock) recordWait(startedAt time.Time) {
	waitDuration := max(c.waitEndedAt.Sub(startedAt), 0)
	delay := max(startedAt.Sub(c.arrivedAt)-waitDuration, 0)
	c.arrivedAt = startedAt.Add(waitDuration - delay)
	if waitDuration > pipelineTimeout {
		c.resumedAt = c.waitEndedAt
	}
}

// recordBytes drops the delays that over pathBufferSize bytes have followed: the client had not yet sent those bytes.
func (c *inputClock) recordBytes(byteCount int) {
	c.blockSize += byteCount
	if c.blockSize < pathBufferSize {
		return
	}
	if c.arrivedAt.Before(c.blockStartedAt) {
		c.arrivedAt = c.blockStartedAt
	}
	c.blockStartedAt, c.blockSize = time.Now(), 0
}

// readReceiptTime returns when the kernel last received data on s, or else accepted it.
func (s *socket) readReceiptTime() time.Time {
	return measureReceiptTime(func() peerState { return readPeerState(s.credit.raw) })
}

func measureReceiptTime(queryState func() peerState) time.Time {
	return compareClocks(func() time.Time { return time.Now().Add(-queryState().inputIdleDuration) })
}

// getWaitStart returns since when the current read waits for the client, or zero. A delay of the server between two requests
// belongs to that wait: the kernel still shows when the second one arrived.
func (s *socket) getWaitStart() time.Time { return cmp.Or(s.clock.idleSince, s.input.waitingSince) }

// sampleInput precedes each attempt to read, which can open the receive window and so renew the kernel's time of receipt.
func (s *socket) sampleInput(descriptor uintptr) {
	startedAt := s.getWaitStart()
	if startedAt.IsZero() {
		return
	}
	s.clock.waitEndedAt = time.Now()
	// Without unread input, the kernel shows the receipt of earlier input, which would misdate any that arrives before the read.
	if s.clock.waitEndedAt.Sub(startedAt) >= minSampledWait && isReadable(descriptor) {
		s.clock.waitEndedAt = measureReceiptTime(func() peerState { return queryPeerState(descriptor) })
	}
}

// MeasureAge returns the durations since the head of a write, and the last byte of it that has been read, arrived or would have
// arrived without delays by the server. It must not run concurrently with Read.
func (e *Exchange) MeasureAge() (sinceFirstByte, sinceLastByte time.Duration) {
	c := e.connection
	completedAt := c.socket.clock.arrivedAt
	if e.IsResponseOptional {
		// This client repeats no refused request, so only a certain delay counts.
		completedAt = completedAt.Add(max(c.socket.readReceiptTime().Sub(completedAt), 0))
	}
	if c.withheld.isPipelining && e.mayWithholdResponse() {
		// The latest receipt of the socket is that of a later request.
		completedAt = sched.Earliest(completedAt, e.estimateReceiptTime())
	}
	now := time.Now().Add(c.measureSuspensions())
	sinceLastByte = max(now.Sub(completedAt), e.measureShutdownAge())
	return max(now.Sub(e.headReceivedAt), sinceLastByte), sinceLastByte
}
