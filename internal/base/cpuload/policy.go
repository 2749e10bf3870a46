package cpuload

import "math"

const (
	// Below these rates a tick collects too few requests to save wake-ups.
	startRequestRate = 1500
	stopRequestRate  = 1100
	// Large transfers use several processors each, and every tick would stall their pipelines.
	maxBulkByteRate = 32 << 20
	// Above maxClosedLoopShare, each delay lowers the throughput of the clients.
	maxClosedLoopShare = 0.4
	// startSampleCount is the number of consecutive samples that must suit batching. It covers the delay of the closed-loop flag.
	startSampleCount = 3

	// maxCoresPerPoller leaves little slack, because the standby takes the peaks.
	maxCoresPerPoller = 0.85
	// Pollers that are suspended this often are too few, also if they wait in system calls and use no CPU.
	growSuspendedShare   = 0.7
	shrinkSuspendedShare = 0.4
	// shrinkSampleCount is the number of consecutive samples for which a poller must be surplus.
	shrinkSampleCount = 8
)

// sample describes one sampleInterval.
type sample struct {
	// The rates are per second.
	requestRate, closedLoopRate, bulkByteRate float64
	// These fields are times divided by the interval: on a CPU, and with suspended pollers.
	coreCount, suspendedShare float64
}

// policy decides how many processors poll once per tick. It does no I/O.
type policy struct {
	maxPollerCount int

	pollerCount int
	// These fields count consecutive samples.
	suitableCount, surplusCount int
}

// choosePollerCount returns 0 to leave the scheduler unchanged.
func (p *policy) choosePollerCount(s sample) int {
	p.suitableCount++
	if !p.suitsBatching(s) {
		p.suitableCount, p.pollerCount = 0, 0
	} else if p.suitableCount >= startSampleCount {
		p.resizePollers(s)
	}
	return p.pollerCount
}

func (p *policy) suitsBatching(s sample) bool {
	minRequestRate := float64(startRequestRate)
	if p.pollerCount > 0 {
		minRequestRate = stopRequestRate
	}
	return s.requestRate >= minRequestRate && s.bulkByteRate <= maxBulkByteRate && s.closedLoopRate <= maxClosedLoopShare*s.requestRate
}

// resizePollers grows at once, and shrinks only after a lasting surplus, because each change stops the world.
func (p *policy) resizePollers(s sample) {
	neededCount := max(int(math.Ceil(s.coreCount/maxCoresPerPoller)), 1)
	switch {
	case s.suspendedShare > growSuspendedShare:
		neededCount = max(neededCount, 2*p.pollerCount)
	case s.suspendedShare > shrinkSuspendedShare:
		neededCount = max(neededCount, p.pollerCount)
	}
	neededCount = min(neededCount, p.maxPollerCount)
	p.surplusCount++
	if neededCount >= p.pollerCount || p.surplusCount >= shrinkSampleCount {
		p.pollerCount, p.surplusCount = neededCount, 0
	}
}
