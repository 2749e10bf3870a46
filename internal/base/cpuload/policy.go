package cpuload

import "time"

const (
	// Below these rates a tick collects too few requests to save wake-ups.
	startRequestRate = 1500
	stopRequestRate  = 1100
	// Large transfers use several processors each, and every tick would stall their pipelines.
	maxBulkByteRate = 32 << 20
	// maxCoreCount leaves the two processors some slack.
	maxCoreCount = 1.7
	// A poller that is suspended this often needs more processors, also if it waits in system calls and uses no CPU.
	maxSuspendedShare = 0.7
	// retrySampleCount is the number of samples that are skipped after that.
	retrySampleCount = 8

	// Above maxClosedLoopShare, each delay lowers the throughput of the clients. That costs little only if every node has
	// enough of them to keep its processor busy.
	maxClosedLoopShare   = 0.4
	minClosedLoopClients = 5
	maxClientShare       = 0.5
	// With more than maxQueuedClients on a busy processor, its queue alone puts the p99 of a write near 50 ms.
	maxQueuedClients = 15
	busyCoreCount    = 0.6
	// Above saturatedCoreCount one processor no longer suffices.
	saturatedCoreCount = 1.0

	// startSampleCount is the number of consecutive samples that must suit batching. It covers the delay of the closed-loop flag.
	startSampleCount = 3
)

var (
	lightTiming = &timing{tickInterval: 500 * time.Microsecond, maxBusyTime: time.Millisecond}
	// The rounds of a busy processor are long enough to form batches, and a longer sleep would only lower its capacity.
	busyTiming      = &timing{tickInterval: 200 * time.Microsecond, maxBusyTime: 3 * time.Millisecond}
	saturatedTiming = &timing{tickInterval: 200 * time.Microsecond, maxBusyTime: time.Millisecond}
)

// sample describes one sampleInterval.
type sample struct {
	// The rates are per second. requestRate includes closedLoopRate and clientRate.
	requestRate, closedLoopRate, clientRate, bulkByteRate float64
	// These fields are times divided by the interval: on a CPU, with a suspended poller, and in requests of clients.
	coreCount, suspendedShare, activeClientCount float64
}

// policy decides whether and how often one processor polls. It does no I/O.
type policy struct {
	// suitableCount counts consecutive samples. It is negative while samples are skipped.
	suitableCount int
}

// chooseTiming returns nil to leave the scheduler unchanged.
func (p *policy) chooseTiming(s sample) *timing {
	switch {
	case s.suspendedShare > maxSuspendedShare:
		p.suitableCount = -retrySampleCount
	case p.suitableCount < 0 || p.suitsBatching(s):
		p.suitableCount++
	default:
		p.suitableCount = 0
	}
	switch {
	case p.suitableCount < startSampleCount:
		return nil
	case s.coreCount > saturatedCoreCount:
		return saturatedTiming
	case s.coreCount > busyCoreCount:
		return busyTiming
	default:
		return lightTiming
	}
}

func (p *policy) suitsBatching(s sample) bool {
	minRequestRate := float64(startRequestRate)
	if p.suitableCount >= startSampleCount {
		minRequestRate = stopRequestRate
	}
	isCongested := s.coreCount > maxCoreCount || s.coreCount > busyCoreCount && s.activeClientCount > maxQueuedClients
	isSensitiveToDelay := s.closedLoopRate > maxClosedLoopShare*s.requestRate &&
		(s.activeClientCount < minClosedLoopClients || s.clientRate > maxClientShare*s.requestRate)
	return s.requestRate >= minRequestRate && s.bulkByteRate <= maxBulkByteRate && !isCongested && !isSensitiveToDelay
}
