package cpuload

import "math"

const (
	// Below minRequestRate a tick collects too few requests to save wake-ups.
	minRequestRate = 1500
	// Large transfers use several processors each, and every tick would stall their pipelines.
	maxBulkByteRate = 32 << 20

	// maxCoresPerPoller leaves little slack, because the standby takes the peaks.
	maxCoresPerPoller = 0.85
	// Pollers that are suspended this often are too few, also if they wait in system calls and use no CPU.
	growSuspendedShare   = 0.7
	shrinkSuspendedShare = 0.4
	// stableSampleCount is the number of consecutive samples after which a condition counts as lasting.
	stableSampleCount = 8

	// A request rate below this share of the rate before batching shows clients that are limited by latency.
	minRateShare = 0.75
	// A load that has grown by this factor has other clients, so the comparison is repeated.
	maxRateGrowth = 1.6
	// Batching begins once a sample and the average agree this well, so that the rate before it is known.
	steadyRateShare = 0.85
	// The backoff separates the attempts to batch for such clients.
	minBackoffSampleCount = 4
	maxBackoffSampleCount = 64
)

// sample describes one sampleInterval. Rates are per second. The other fields are times divided by the interval.
type sample struct{ requestRate, bulkByteRate, coreCount, suspendedShare float64 }

// policy decides how many processors poll once per tick. It does no I/O.
type policy struct {
	maxPollerCount int

	pollerCount int
	// meanRate is a moving average of the request rate. The others are its values when batching began, and once it had lasted.
	meanRate, unbatchedRate, batchedRate float64
	// These fields count samples.
	batchingCount, surplusCount, backoffCount, remainingBackoffCount int
}

// choosePollerCount returns 0 to leave the scheduler unchanged.
func (p *policy) choosePollerCount(s sample) int {
	p.meanRate += (s.requestRate - p.meanRate) / 2
	neededCount := min(max(int(math.Ceil(s.coreCount/maxCoresPerPoller)), 1), p.maxPollerCount)
	switch {
	case s.bulkByteRate > maxBulkByteRate:
		p.pollerCount, p.remainingBackoffCount = 0, max(p.remainingBackoffCount, minBackoffSampleCount)
	case p.remainingBackoffCount > 0:
		p.remainingBackoffCount--
	case p.pollerCount == 0:
		if rate := min(s.requestRate, p.meanRate); rate >= max(minRequestRate, steadyRateShare*max(s.requestRate, p.meanRate)) {
			p.pollerCount, p.unbatchedRate, p.batchingCount, p.surplusCount = neededCount, rate, 0, 0
		}
	case p.meanRate < minRateShare*p.unbatchedRate:
		if p.batchingCount >= stableSampleCount {
			// The load has changed by itself.
			p.backoffCount = 0
		}
		p.backoffCount = min(max(2*p.backoffCount, minBackoffSampleCount), maxBackoffSampleCount)
		p.pollerCount, p.remainingBackoffCount = 0, p.backoffCount
	case p.batchingCount >= stableSampleCount && p.meanRate > maxRateGrowth*p.batchedRate:
		p.pollerCount, p.backoffCount = 0, 0
		p.remainingBackoffCount = minBackoffSampleCount
	default:
		p.batchingCount++
		if p.batchingCount == stableSampleCount {
			p.batchedRate = p.meanRate
		}
		p.resizePollers(neededCount, s.suspendedShare)
	}
	return p.pollerCount
}

// resizePollers grows at once, and shrinks only after a lasting surplus, because each change stops the world.
func (p *policy) resizePollers(neededCount int, suspendedShare float64) {
	switch {
	case suspendedShare > growSuspendedShare:
		neededCount = max(neededCount, min(2*p.pollerCount, p.maxPollerCount))
	case suspendedShare > shrinkSuspendedShare:
		neededCount = max(neededCount, p.pollerCount)
	}
	p.surplusCount++
	if neededCount >= p.pollerCount || p.surplusCount >= stableSampleCount {
		p.pollerCount, p.surplusCount = neededCount, 0
	}
}
