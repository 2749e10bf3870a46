package admission

import (
	"sync/atomic"
	"time"
)

const (
	// maxUnreservedSize is the size up to which the limit on requests also bounds their memory.
	maxUnreservedSize = 16 << 10
	// Limits.MaxWait is divided by these. A request is refused at once if its queue has a delay of MaxWait/refusalDivisor.
	// A transfer is stalled once it has waited MaxWait/stallDivisor for its client to send or receive minProgressBytes.
	refusalDivisor   = 2
	stallDivisor     = 4
	minProgressBytes = 1 << 20
	// Whatever the transfers of a tenant hold, its documents and responses may hold 1/documentShareDivisor of the free memory.
	documentShareDivisor = 8
)

// Connection is the connection of a request to its client.
type Connection interface {
	// Abort makes the read or write in progress fail. It is called from another goroutine.
	Abort()
}

type clientState struct {
	connection Connection
	// blockedAfter is the time from the grant of the memory to the start of the read or write in progress, less waitedFor, plus 1.
	// It is 0 between them.
	blockedAfter atomic.Int64
	// hasCalled means that a read or write has begun while the request held memory.
	hasCalled atomic.Bool
	// waitedFor is the duration of the finished calls that have moved progressBytes, which is below minProgressBytes.
	waitedFor     time.Duration
	progressBytes int
	wasRefused    bool
}

func canGrantMemory(p *pool, entry *claim) bool {
	a := entry.account
	usage := a.getTenantUsage()
	if a == &entry.permit.tenant.documents {
		usage = min(usage, documentShareDivisor*shareFactor*a.used)
	}
	return p.fitsShare(a, usage, entry.amount) && !p.yieldsToStarvedClaim(entry, usage)
}

// ReserveMemory reports whether the request may buffer size bytes. It replaces an earlier reservation. A request that
// holds slots is charged for the bytes. It gives its slots up if it must wait, or if size exceeds MaxSlotBytes.
func (p *Permit) ReserveMemory(size int64) bool { return p.ReserveTransferMemory(size, size) }

// ReserveTransferMemory is ReserveMemory for size bytes of buffers, of which the slots are charged for only transferSize.
func (p *Permit) ReserveTransferMemory(size, transferSize int64) bool {
	return p.reserveInAccount(&p.tenant.memory, size, transferSize)
}

// ReserveDocumentMemory is ReserveMemory for the document and the response of a request that transfers no object.
func (p *Permit) ReserveDocumentMemory(size int64) bool {
	return p.reserveInAccount(&p.tenant.documents, size, size)
}

func (p *Permit) reserveInAccount(a *account, size, transferSize int64) bool {
	if size <= maxUnreservedSize && !p.hasMemory {
		return true
	}
	t, c, now := p.tenant, p.tenant.controller, time.Now()
	c.mutex.Lock()
	p.releaseMemoryLocked(now)
	if size <= maxUnreservedSize {
		c.mutex.Unlock()
		return true
	}
	p.memory = claim{account: a, amount: min(size, c.memory.capacity), permit: p}
	isAvailable := c.memory.mayBypassQueue(&p.memory)
	switch {
	case !p.hasSlots:
	case isAvailable && transferSize <= MaxSlotBytes:
		c.slots.chargeBytes(&p.slots, transferSize, now)
	default:
		p.hasSlots = false
		c.slots.finishClaim(&p.slots, false, now)
	}
	switch {
	case isAvailable:
		c.memory.grant(&p.memory, now)
		c.mutex.Unlock()
		p.hasMemory = true
	case c.isMemoryDelayedLocked(a, now):
		t.refuseAndUnlock(&c.memory.refusalCount)
	default:
		p.hasMemory = c.waitAndUnlock(&c.memory, &p.memory, now)
	}
	p.client.wasRefused = !p.hasMemory
	return p.hasMemory
}

// ShrinkMemory lowers the reservation to size bytes, if it is larger.
func (p *Permit) ShrinkMemory(size int64) {
	if !p.hasMemory {
		return
	}
	c, now := p.tenant.controller, time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if excess := p.memory.amount - max(size, 1); p.memory.isHeld && excess > 0 {
		p.memory.amount -= excess
		c.memory.addUsage(p.memory.account, -excess, now)
		c.memory.grantWaiters(now)
	}
}

// isMemoryDelayedLocked reports whether a new claim of a is unlikely to be granted soon.
func (c *Controller) isMemoryDelayedLocked(a *account, now time.Time) bool {
	maxDelay := c.maxWait / refusalDivisor
	isBlockedByItself := a.used >= c.memory.getFairShare() && now.Sub(a.changedAt) > maxDelay
	// A queue behind another tenant's stalled transfer is no overload, because that transfer is aborted if the delay grows.
	return isBlockedByItself || a.getQueueDelay(now) > maxDelay || c.memory.isOverloadedBy(a, now) && c.findStalledClaimLocked(a, now) == nil &&
		c.memory.waiterCount-c.countDisplacedClaimsLocked(a) >= overloadWaiterCount
}

// countDisplacedClaimsLocked returns how many waiting claims of a fit into the memory
// that other tenants hold at the pace of their clients.
func (c *Controller) countDisplacedClaimsLocked(a *account) (claimCount int) {
	var heldBytes int64
	for _, entry := range c.memory.holders {
		if entry.account != a && entry.account != a.sibling && entry.permit.client.hasCalled.Load() {
			heldBytes += entry.amount
		}
	}
	for claimCount < len(a.queue) && a.queue[claimCount].amount <= heldBytes {
		heldBytes -= a.queue[claimCount].amount
		claimCount++
	}
	return claimCount
}

func (p *Permit) releaseMemoryLocked(now time.Time) {
	p.hasMemory = false
	if p.memory.isHeld {
		c := p.tenant.controller
		c.memory.release(&p.memory, now)
		c.memory.grantWaiters(now)
	}
}

// BeginClientCall precedes a read from the client or a write to it.
func (p *Permit) BeginClientCall() {
	if p.hasMemory {
		p.client.hasCalled.Store(true)
		p.client.blockedAfter.Store(int64(max(time.Since(p.memory.since)-p.client.waitedFor, 0)) + 1)
	}
}

// EndClientCall follows that read or write, which has moved byteCount bytes.
func (p *Permit) EndClientCall(byteCount int) {
	if !p.hasMemory {
		return
	}
	p.client.waitedFor = time.Since(p.memory.since) - time.Duration(p.client.blockedAfter.Swap(0))
	p.client.progressBytes += byteCount
	if p.client.progressBytes >= minProgressBytes {
		p.client.waitedFor, p.client.progressBytes = 0, 0
	}
}

func (c *Controller) applyMemoryTimeoutsLocked(now time.Time) {
	for victim := c.findVictimLocked(now); victim != nil; victim = c.findVictimLocked(now) {
		victim.permit.client.connection.Abort()
		c.abortedCount++
		c.memory.release(victim, now)
		c.memory.grantWaiters(now)
	}
	for entry := c.memory.dequeueExpired(c.maxWait, now); entry != nil; entry = c.memory.dequeueExpired(c.maxWait, now) {
		c.memory.refusalCount++
		entry.decided <- false
	}
	c.memory.updateStarvedClaim(now)
	c.memory.grantWaiters(now)
}

// findVictimLocked returns the transfer to abort for a tenant that waits, or nil. Listings cause brief waits in
// ordinary use, so a wait counts only once it is as long as a stall.
func (c *Controller) findVictimLocked(now time.Time) *claim {
	var neediest *account
	for _, a := range c.memory.backlogged {
		isDelayed := a.getQueueDelay(now) >= c.maxWait/stallDivisor
		if isDelayed && (neediest == nil || a.getTenantUsage() < neediest.getTenantUsage()) {
			neediest = a
		}
	}
	if neediest == nil {
		return nil
	}
	return c.findStalledClaimLocked(neediest, now)
}

// findStalledClaimLocked returns a stalled transfer of the tenant that uses most, or nil. Without that
// transfer, its tenant must still use as much as the tenant of neediest.
func (c *Controller) findStalledClaimLocked(neediest *account, now time.Time) (victim *claim) {
	for _, entry := range c.memory.holders {
		blockedAfter := time.Duration(entry.permit.client.blockedAfter.Load())
		isStalled := blockedAfter > 0 && now.Sub(entry.since)-blockedAfter >= c.maxWait/stallDivisor
		usage := entry.account.getTenantUsage()
		if isStalled && usage-entry.amount >= neediest.getTenantUsage() && (victim == nil || usage > victim.account.getTenantUsage()) {
			victim = entry
		}
	}
	return victim
}
