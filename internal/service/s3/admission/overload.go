package admission

import "time"

const (
	// maxExpectedWait is the wait for slots from which a backlog counts as an overload, whatever its cause.
	maxExpectedWait = maxSlotWait / 2
	// The nodes are stalled while their throughput is below 1/stallThroughputDivisor of that before the backlog.
	stallThroughputDivisor = 2
	// A backlog is draining if, at its rate since its peak, it ends within maxDrainDuration.
	maxDrainDuration = 20 * time.Second
	// minOverloadCount is the number of requests up to which the limit of slots would not shorten their latency.
	minOverloadCount = 2 * minConcurrency
	// maxSheddingDelay is the delay of a tenant's queue from which a gateway that sheds its traffic refuses that tenant.
	maxSheddingDelay = time.Second
)

// backlog describes the waiters for slots since pool.halfFullAt.
type backlog struct {
	// earlierThroughput is in slots per second.
	earlierThroughput float64
	finishedAmount    int64
	peakWaiterCount   int
	peakAt            time.Time
}

// recordWaiter precedes the enqueueing of a claim.
func (s *slotPool) recordWaiter(now time.Time) {
	if s.waiterCount+1 == overloadWaiterCount/2 {
		s.backlog = backlog{earlierThroughput: s.limit.throughput}
	}
	if s.waiterCount >= s.backlog.peakWaiterCount {
		s.backlog.peakWaiterCount, s.backlog.peakAt = s.waiterCount+1, now
	}
}

// recordLatency detects an overload in which fewer than overloadWaiterCount requests wait: the nodes keep answering, but always late.
// A stall or a failed node does not count, because quick requests follow or accompany the late ones.
func (s *slotPool) recordLatency(entry *claim, now time.Time) {
	nodeLatency := now.Sub(entry.since)
	isLate := now.Sub(entry.sample.arrivedAt) >= maxSlotWait
	s.queuedLatency = min(s.queuedLatency, nodeLatency)
	switch {
	case !isLate || len(s.holders)+s.expiredCount+s.waiterCount <= minOverloadCount:
		s.slowSince = time.Time{}
	case s.slowSince.IsZero():
		s.slowSince = now
	case now.Sub(s.slowSince) >= maxSlotWait:
		s.congestedAt, s.refusedAt, s.queuedLatency = now, now, nodeLatency
	}
}

// decideRefusal reports whether to refuse a request of a that arrives at now.
func (s *slotPool) decideRefusal(a *account, now time.Time) (isRefused bool) {
	if s.waiterCount > 0 && s.isShedding() && a.getQueueDelay(now) >= maxSheddingDelay {
		return true
	}
	sinceRefusal := now.Sub(s.refusedAt)
	if s.isOverloadedBy(a, now) {
		isRefused = sinceRefusal <= overloadDuration || a.getQueueDelay(now) >= maxExpectedWait || !s.isBacklogTransient(now)
	} else if sinceRefusal <= contentionTimeout {
		// Slow nodes need over maxExpectedWait for fewer than overloadWaiterCount requests.
		isRefused = s.hasLongQueue(a, now) && float64(s.waitingAmount) > s.limit.throughput*maxExpectedWait.Seconds()
	}
	if isRefused {
		s.refusedAt = now
	}
	return isRefused
}

// isBacklogTransient reports whether the backlog stems from a stall of the nodes, or is draining without refusals.
func (s *slotPool) isBacklogTransient(now time.Time) bool {
	b := s.backlog
	isStalled := float64(stallThroughputDivisor*b.finishedAmount) < b.earlierThroughput*now.Sub(s.halfFullAt).Seconds()
	drainedShare := 1 - float64(s.waiterCount+1)/float64(b.peakWaiterCount)
	return isStalled || drainedShare > now.Sub(b.peakAt).Seconds()/maxDrainDuration.Seconds()
}

// decideOverdueClaim follows the wait of entry for maxSlotWait. In an overload its start would lengthen the queues of the nodes,
// and its latency would then raise the limit.
func (s *slotPool) decideOverdueClaim(entry *claim, now time.Time) {
	isRefused := now.Sub(s.refusedAt) <= contentionTimeout
	if isRefused {
		s.refusalCount++
	} else {
		entry.sample.isOverdue, s.isDrained = true, false
		s.startClaim(entry, now)
	}
	entry.decided <- !isRefused
}
