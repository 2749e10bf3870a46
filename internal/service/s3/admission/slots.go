package admission

import (
	"math"
	"time"
)

const (
	// MaxSlotBytes is the largest body that a request covers with its own slots. A larger transfer
	// calls Tenant.AcquirePiece for each of its pieces.
	MaxSlotBytes = 1 << 20
	// bytesPerSlot is the number of bytes that cost the nodes about as much as one small request.
	bytesPerSlot = 256 << 10
	// privateSlotCount slots of each tenant do not count toward the limit.
	privateSlotCount = 2

	// burstDuration is how long a demand below overloadWaiterCount must exceed the limit before any request waits.
	burstDuration = 300 * time.Millisecond
	// contentionTimeout is how long the limit outlasts its conditions, so that a dip in the demand does not lift it.
	contentionTimeout = 10 * time.Second
	// maxSlotWait is the wait after which a request is refused or starts in excess of the limit.
	maxSlotWait = 5 * time.Second
	// slotTimeout frees the slots of a request that is still running, such as one that waits for a failed node.
	// Slower work keeps them for timeoutFactor times its unloaded latency.
	slotTimeout   = time.Second
	timeoutFactor = 4 * latencyFactor
	// maxUnloadedExpiredCount is the number of such requests up to which the gateway counts as unloaded.
	maxUnloadedExpiredCount = 64
)

// slotPool moves the queue of an overload from the nodes, where it delays every tenant, to the gateway,
// where each tenant has its own. Work holds slots only while it waits for nodes, never for its client.
// The limit trades throughput for latency, so it does not apply to a sole tenant that causes no overload.
type slotPool struct {
	pool
	limit concurrencyLimit
	// expiredCount counts the unfinished claims that have lost their slots.
	expiredCount int
	// isDrained means that the capacity is minConcurrency, and the usage has fallen to it.
	isDrained bool
	// loadedStartCount counts the starts at which the gateway was not unloaded.
	loadedStartCount uint64

	backlog backlog
	// refusedAt is the time of the last refusal, or at which recordLatency has last found an overload.
	refusedAt time.Time
	// slowSince is the end of the first of the consecutive requests that were late, or zero.
	slowSince time.Time
	// queuedLatency is the lowest latency of the nodes since recordLatency has last found an overload. Work keeps its slots for twice as long.
	queuedLatency time.Duration

	// isShedding is Limits.IsShedding.
	isShedding func() bool

	lastTenant *Tenant
	// contendedAt is the time of the last change of tenant or overload.
	contendedAt time.Time
	// exceededSince is zero while the demand is within the limit. congestedAt is the last time at which it was burstDuration old.
	exceededSince, congestedAt time.Time
}

// latencySample is what decides whether the latency of a claim was that of an unloaded gateway.
type latencySample struct {
	// class is one of the classes of package activity.
	class     int
	arrivedAt time.Time
	// isOverdue means that the claim has waited for maxSlotWait. It counts as unloaded, which raises the limit.
	isOverdue bool
	// loadedStartCount is that of the pool before the start of this claim.
	loadedStartCount uint64
	bound            time.Duration
	// pieceBytes is the usage of the piecePool at the arrival of this claim.
	pieceBytes int64
}

func countSlots(byteCount int64) int64 { return 1 + byteCount/bytesPerSlot }

// canGrantSlots lets a tenant below its fair share exceed the capacity, so that it never waits for the work of a larger one.
func canGrantSlots(p *pool, entry *claim) bool {
	return p.used < p.capacity || entry.account.used < max(privateSlotCount, p.getFairShare())
}

// AcquireSlots waits until the nodes may get the request, with its body of byteCount bytes, or reports that it is refused.
// class is one of package activity.
func (p *Permit) AcquireSlots(class int, byteCount int64) (isAdmitted bool) {
	t, c, now, entry := p.tenant, p.tenant.controller, time.Now(), &p.slots
	p.hasSlots, *entry = true, claim{account: &t.slots, amount: countSlots(byteCount), sample: latencySample{class: class, arrivedAt: now}}
	c.mutex.Lock()
	entry.sample.pieceBytes = c.pieces.used
	c.slots.recordTenant(t, now)
	c.slots.recordDemand(now)
	c.slots.startWaiters(now)
	if !c.slots.mayBypassQueue(entry) {
		c.slots.recordWaiter(now)
		p.hasSlots = c.waitAndUnlock(&c.slots.pool, entry, now)
		p.client.wasRefused = !p.hasSlots
		return p.hasSlots
	}
	c.slots.startClaim(entry, now)
	c.mutex.Unlock()
	return true
}

// ReleaseSlots precedes the first write to the client. isSample means that the nodes have executed the request, so
// that its latency is typical of its class.
func (p *Permit) ReleaseSlots(isSample bool) {
	if !p.hasSlots {
		return
	}
	p.hasSlots = false
	c, now := p.tenant.controller, time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isSample {
		c.pieces.recordRequest(&p.slots, now)
	}
	c.slots.finishClaim(&p.slots, isSample, now)
}

func (s *slotPool) recordTenant(t *Tenant, now time.Time) {
	if s.lastTenant != nil && t != s.lastTenant {
		s.contendedAt = now
	}
	s.lastTenant = t
}

func (s *slotPool) isContended(now time.Time) bool {
	return now.Sub(s.contendedAt) <= contentionTimeout || now.Sub(s.refusedAt) <= contentionTimeout
}

func (s *slotPool) recordDemand(now time.Time) {
	// The bound of half the overload lets a probe correct an unloaded latency that is too high.
	switch requestCount := len(s.holders) + s.waiterCount; {
	case requestCount >= overloadWaiterCount:
		s.contendedAt, s.congestedAt = now, now
	case s.used+s.waitingAmount < s.limit.getLimit(now) && requestCount < overloadWaiterCount/2:
		s.exceededSince = time.Time{}
	case s.exceededSince.IsZero():
		s.exceededSince = now
	case now.Sub(s.exceededSince) >= burstDuration:
		s.congestedAt = now
	}
}

// startWaiters also updates the capacity.
func (s *slotPool) startWaiters(now time.Time) {
	s.capacity = math.MaxInt64
	if now.Sub(s.congestedAt) <= contentionTimeout && s.isContended(now) {
		s.capacity = s.limit.getLimit(now)
	}
	if s.isShedding() {
		s.capacity = minConcurrency
	}
	s.isDrained = s.capacity == minConcurrency && (s.isDrained || s.used <= minConcurrency)
	for entry := s.dequeueNext(); entry != nil; entry = s.dequeueNext() {
		s.startClaim(entry, now)
		entry.decided <- true
	}
}

func (s *slotPool) startClaim(entry *claim, now time.Time) {
	entry.sample.loadedStartCount, entry.sample.bound = s.loadedStartCount, s.limit.findHistory(entry).getSampleBound()
	if s.used >= minConcurrency && !s.isDrained || s.expiredCount > maxUnloadedExpiredCount {
		s.loadedStartCount++
	}
	s.grant(entry, now)
}

// chargeBytes adds the slots for byteCount bytes to a claim that was granted before its size was known. It never waits.
func (s *slotPool) chargeBytes(entry *claim, byteCount int64, now time.Time) {
	amount := countSlots(byteCount)
	if entry.isHeld && amount > entry.amount {
		s.addUsage(entry.account, amount-entry.amount, now)
		entry.amount = amount
		entry.sample.bound = s.limit.findHistory(entry).getSampleBound()
	}
}

func (s *slotPool) finishClaim(entry *claim, isSample bool, now time.Time) {
	history := s.limit.findHistory(entry)
	if isSample && (entry.sample.isOverdue || entry.sample.loadedStartCount == s.loadedStartCount) {
		history.recordUnloadedLatency(now.Sub(entry.since), entry.sample.bound)
	}
	if isSample {
		s.recordLatency(entry, now)
	}
	s.limit.recordCompletion(history, entry.amount, now)
	s.backlog.finishedAmount += entry.amount
	s.freeClaim(entry, now)
}

func (s *slotPool) freeClaim(entry *claim, now time.Time) {
	if entry.isHeld {
		s.release(entry, now)
	} else {
		s.expiredCount--
	}
	if s.waiterCount > 0 {
		s.startWaiters(now)
	}
}

func (s *slotPool) getTimeout(entry *claim) time.Duration {
	return max(slotTimeout, timeoutFactor*s.limit.findHistory(entry).unloaded.mean, 2*s.queuedLatency)
}

func (s *slotPool) applyTimeouts(now time.Time) {
	if s.waiterCount == 0 {
		return
	}
	for index := len(s.holders) - 1; index >= 0; index-- {
		if entry := s.holders[index]; now.Sub(entry.since) >= s.getTimeout(entry) {
			s.release(entry, now)
			s.expiredCount++
		}
	}
	for entry := s.dequeueExpired(maxSlotWait, now); entry != nil; entry = s.dequeueExpired(maxSlotWait, now) {
		s.decideOverdueClaim(entry, now)
	}
	s.limit.decayUnloadedLatencies()
	s.startWaiters(now)
}
