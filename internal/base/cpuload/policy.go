package cpuload

import "time"

const (
	// Below these rates a sleep collects too few requests to save wake-ups.
	startRequestRate = 1500
	stopRequestRate  = 1100
	// Large transfers use several processors each, and every tick would stall their pipelines.
	maxBulkByteRate = 32 << 20
	// A request of a repair runs for milliseconds, and would delay every request of its round. In a closed loop, more
	// processors cost a fifth more CPU time and do not shorten the tail (journal/performance/batching-during-repair.md).
	maxRepairItemRate = 1000
	// Each uncached read costs its request another round of the poller (journal/performance/batching-of-uncached-reads.md).
	maxUncachedReadRate = 1400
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
	// maxEconomicalLatency is the mean duration of client requests up to which economicalTiming applies. It is about twice the
	// mean on flash and a local network, so the long sleep adds nothing to the tail of a slow network or disk.
	maxEconomicalLatency = 6 * time.Millisecond

	// startSampleCount is the number of consecutive samples that must suit batching. It covers the delay of the closed-loop flag.
	startSampleCount = 3
)

// A longer sleep saves CPU time, and delays each message (journal/performance/limits-of-the-request-cost.md).
var (
	economicalTiming = &timing{sleepTime: time.Millisecond, standbyInterval: 2 * time.Millisecond, maxBusyTime: 2 * time.Millisecond}
	lightTiming      = &timing{sleepTime: 400 * time.Microsecond, standbyInterval: time.Millisecond, maxBusyTime: time.Millisecond}
	// The rounds of a busy processor are long enough to form batches, and a longer sleep would only lower its capacity,
	// or the throughput of closed-loop clients.
	busyTiming      = &timing{sleepTime: 100 * time.Microsecond, standbyInterval: time.Millisecond, maxBusyTime: 3 * time.Millisecond}
	saturatedTiming = &timing{sleepTime: 100 * time.Microsecond, standbyInterval: time.Millisecond, maxBusyTime: time.Millisecond}
)

// sample describes one sampleInterval.
type sample struct {
	// The rates are per second. requestRate includes closedLoopRate and clientRate.
	requestRate, closedLoopRate, clientRate, bulkByteRate, repairItemRate, uncachedReadRate float64
	// These fields are times divided by the interval: on a CPU, with a suspended poller, and in requests of clients.
	coreCount, suspendedShare, activeClientCount float64
}

// state is stateBatching, or the reason against it. It is a label of stateCounter.
type state string

const (
	stateBatching       state = "batching"
	stateStarting       state = "starting"
	stateLowRate        state = "low_rate"
	stateLargeTransfers state = "large_transfers"
	stateRepair         state = "repair"
	stateUncachedReads  state = "uncached_reads"
	stateCongested      state = "congested"
	stateClosedLoop     state = "closed_loop"
	stateStalled        state = "stalled"
)

// policy decides whether one processor polls periodically. It does no I/O.
type policy struct {
	// suitableCount counts consecutive samples. It is negative while samples are skipped.
	suitableCount int
}

func (p *policy) chooseState(s sample) state {
	switch {
	case s.suspendedShare > maxSuspendedShare:
		p.suitableCount = -retrySampleCount
		return stateStalled
	case p.suitableCount < 0:
		p.suitableCount++
		return stateStalled
	}
	if current := s.classifyLoad(p.suitableCount >= startSampleCount); current != stateBatching {
		p.suitableCount = 0
		return current
	}
	p.suitableCount++
	if p.suitableCount < startSampleCount {
		return stateStarting
	}
	return stateBatching
}

func (s sample) isClosedLoop() bool { return s.closedLoopRate > maxClosedLoopShare*s.requestRate }

func (s sample) classifyLoad(isBatching bool) state {
	switch {
	case s.bulkByteRate > maxBulkByteRate:
		return stateLargeTransfers
	case s.repairItemRate > maxRepairItemRate && !s.isClosedLoop():
		return stateRepair
	case s.uncachedReadRate > maxUncachedReadRate:
		return stateUncachedReads
	case s.requestRate < stopRequestRate, s.requestRate < startRequestRate && !isBatching:
		return stateLowRate
	case s.coreCount > maxCoreCount, s.coreCount > busyCoreCount && s.activeClientCount > maxQueuedClients:
		return stateCongested
	case s.isClosedLoop() && (s.activeClientCount < minClosedLoopClients || s.clientRate > maxClientShare*s.requestRate):
		return stateClosedLoop
	default:
		return stateBatching
	}
}

// chooseTiming returns nil to leave the scheduler unchanged.
func (s sample) chooseTiming(current state) *timing {
	switch {
	case current != stateBatching:
		return nil
	case s.coreCount > saturatedCoreCount:
		return saturatedTiming
	case s.coreCount > busyCoreCount, s.isClosedLoop():
		return busyTiming
	case s.activeClientCount < s.clientRate*maxEconomicalLatency.Seconds():
		return economicalTiming
	default:
		return lightTiming
	}
}
