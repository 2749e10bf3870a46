package http1

import "time"

// maxKernelTick bounds the error of the durations in a peerState.
const maxKernelTick = 10 * time.Millisecond

// outputSample is the state of a connection and its server at one time.
type outputSample struct {
	takenAt           time.Time
	acknowledgedBytes int64
	pausedDuration    time.Duration
}

// outputProgress finds the latest interval in which the client acknowledged output at least once in every MaxRequestAge.
type outputProgress struct {
	// An acknowledgment has followed first and last, which bound that interval.
	first, last, latest outputSample
	// pausedBeforeInput is a lower bound of the server's paused duration at the latest input from the client.
	pausedBeforeInput time.Duration
	// initialSuspendedDuration covers only suspensions that ended before the latest input from the client.
	initialSuspendedDuration time.Duration
	// latestSuspendedDuration covers the suspensions before suspensionSeenAt, the first sample after the last one.
	latestSuspendedDuration time.Duration
	suspensionSeenAt        time.Time
}

// recordInputAge takes the time since the latest input, which bounds the part of pausedDuration that followed that input.
func (p *outputProgress) recordInputAge(inputAge, pausedDuration time.Duration) {
	p.pausedBeforeInput = max(p.pausedBeforeInput, pausedDuration-inputAge)
}

func (p *outputProgress) addSample(sample outputSample, maxGap time.Duration) {
	if sample.acknowledgedBytes > p.latest.acknowledgedBytes {
		if p.latest.takenAt.Sub(p.last.takenAt) > maxGap {
			p.first = p.latest
		}
		p.last = p.latest
	}
	p.latest = sample
}

// computeRequestAge returns the part of waitDuration, the wait of a request in its socket, after which the client may have
// abandoned it: the longer of the silences before and after the interval, plus the pauses since the interval began
// and the request arrived.
func (p *outputProgress) computeRequestAge(waitDuration time.Duration, now time.Time, pausedDuration time.Duration) time.Duration {
	silence := max(waitDuration-now.Sub(p.first.takenAt), min(waitDuration, now.Sub(p.last.takenAt)))
	return min(waitDuration, silence+pausedDuration-max(p.first.pausedDuration, p.pausedBeforeInput))
}

// sampleOutput precedes each attempt to write to the socket.
func (c *connection) sampleOutput(descriptor uintptr) {
	if now := time.Now(); now.Sub(c.progress.latest.takenAt) >= c.socket.output.attemptInterval {
		sample := outputSample{now, readDelivery(c.socket.credit.raw).acknowledgedBytes, c.server.measurePauses()}
		inputAge, suspendedDuration := queryPeerState(descriptor).inputIdleDuration, c.server.pauses.measureSuspensions()
		if now.Add(-inputAge).After(c.progress.suspensionSeenAt.Add(maxKernelTick)) {
			c.progress.initialSuspendedDuration = max(c.progress.initialSuspendedDuration, c.progress.latestSuspendedDuration)
		}
		if suspendedDuration > c.progress.latestSuspendedDuration+maxKernelTick {
			c.progress.latestSuspendedDuration, c.progress.suspensionSeenAt = suspendedDuration, now
		}
		c.progress.addSample(sample, c.server.MaxRequestAge)
		c.progress.recordInputAge(inputAge+suspendedDuration-c.progress.initialSuspendedDuration, sample.pausedDuration)
	}
}
