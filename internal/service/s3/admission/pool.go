package admission

import (
	"slices"
	"time"
)

const (
	// A pool is overloaded once overloadWaiterCount requests wait for it. A closed loop with fewer connections is never refused.
	overloadWaiterCount = 512
	// Half as many must have waited for overloadDuration, so that the backlog of a failover is served.
	overloadDuration = time.Second
	// maxQueueDelay is the delay of a tenant's queue from which an overloaded pool refuses that tenant.
	maxQueueDelay = 100 * time.Millisecond
)

// pool shares one resource between tenants, with a first-in first-out queue for each. Controller.mutex guards it.
type pool struct {
	capacity int64
	// privateAmount is the usage of each tenant that does not count toward used.
	privateAmount int64
	// canGrant reports whether the tenant of entry may have its amount now.
	canGrant func(p *pool, entry *claim) bool

	used int64
	// unsignedUsed is the usage of all accounts with isUnsigned.
	unsignedUsed int64
	// activeCount counts the tenants whose usage is not zero.
	activeCount int64
	holders     []*claim
	// backlogged holds the accounts whose queues are not empty.
	backlogged    []*account
	waiterCount   int
	waitingAmount int64
	refusalCount  uint64
	// halfFullAt is the last time at which waiterCount rose to half of overloadWaiterCount.
	halfFullAt time.Time
	// starved is the waiting claim of memory that later ones may not overtake, or nil.
	starved *claim
}

// account is the state of one tenant in one pool.
type account struct {
	used  int64
	queue []*claim
	// readAheadBytes is the sum of that field in the claims that are held.
	readAheadBytes int64
	// changedAt is the time of the last grant or release.
	changedAt time.Time
	// sibling is the other account of the tenant in the same pool, or nil.
	sibling *account
	// isUnsigned is set in the pools of fixed capacity for the accounts of requests without a signature.
	isUnsigned bool
}

// getTenantUsage returns the usage of a and its sibling.
func (a *account) getTenantUsage() int64 {
	if a.sibling == nil {
		return a.used
	}
	return a.used + a.sibling.used
}

// claim is an amount that a request holds or waits for.
type claim struct {
	account *account
	amount  int64
	// readAheadBytes is the part of amount that a download has added with AcquireReadAhead.
	readAheadBytes int64
	// since is the start of the wait, and then the time of the grant.
	since time.Time
	// decided receives whether a claim that waited was granted.
	decided chan bool
	// index is the position in pool.holders while isHeld.
	index  int
	isHeld bool

	// permit is set in a claim of memory, and sample in a claim of slots.
	permit *Permit
	sample latencySample
	// isCanceled is set in a claim of updates.
	isCanceled func() bool
}

func (p *pool) addUsage(a *account, amount int64, now time.Time) {
	p.used += max(a.used+amount-p.privateAmount, 0) - max(a.used-p.privateAmount, 0)
	if a.isUnsigned {
		p.unsignedUsed += amount
	}
	if a.getTenantUsage() == 0 {
		p.activeCount++
	}
	a.used, a.changedAt = a.used+amount, now
	if a.getTenantUsage() == 0 {
		p.activeCount--
	}
}

// getFairShare returns the capacity divided by the number of tenants that use it.
func (p *pool) getFairShare() int64 { return p.capacity / max(p.activeCount, 1) }

func (p *pool) mayBypassQueue(entry *claim) bool {
	return len(entry.account.queue) == 0 && p.canGrant(p, entry)
}

func (p *pool) grant(entry *claim, now time.Time) {
	p.addUsage(entry.account, entry.amount, now)
	entry.since, entry.index, entry.isHeld = now, len(p.holders), true
	p.holders = append(p.holders, entry)
}

func (p *pool) release(entry *claim, now time.Time) {
	lastIndex := len(p.holders) - 1
	last := p.holders[lastIndex]
	p.holders[entry.index], last.index = last, entry.index
	p.holders[lastIndex], p.holders, entry.isHeld = nil, p.holders[:lastIndex], false
	entry.account.readAheadBytes -= entry.readAheadBytes
	p.addUsage(entry.account, -entry.amount, now)
}

func (p *pool) enqueue(entry *claim, now time.Time) {
	a := entry.account
	if len(a.queue) == 0 {
		p.backlogged = append(p.backlogged, a)
	}
	entry.since, entry.decided = now, make(chan bool, 1)
	a.queue = append(a.queue, entry)
	p.waiterCount++
	p.waitingAmount += entry.amount
	if p.waiterCount == overloadWaiterCount/2 {
		p.halfFullAt = now
	}
}

// dequeue removes the first claim of a. The caller must send to its channel.
func (p *pool) dequeue(a *account) *claim {
	entry := a.queue[0]
	a.queue[0], a.queue = nil, a.queue[1:]
	if len(a.queue) == 0 {
		index := slices.Index(p.backlogged, a)
		p.backlogged = slices.Delete(p.backlogged, index, index+1)
	}
	if p.starved == entry {
		p.starved = nil
	}
	p.waiterCount--
	p.waitingAmount -= entry.amount
	return entry
}

// precedes orders backlogged accounts: the tenant that uses least is first, and then the oldest claim. other may be nil.
func (a *account) precedes(other *account) bool {
	return other == nil || a.getTenantUsage() < other.getTenantUsage() ||
		a.getTenantUsage() == other.getTenantUsage() && a.queue[0].since.Before(other.queue[0].since)
}

// dequeueNext returns the first claim in order that can be granted, or nil.
func (p *pool) dequeueNext() *claim {
	var next *account
	for _, a := range p.backlogged {
		if a.precedes(next) && p.canGrant(p, a.queue[0]) {
			next = a
		}
	}
	if next == nil {
		return nil
	}
	return p.dequeue(next)
}

func (p *pool) grantWaiters(now time.Time) {
	for entry := p.dequeueNext(); entry != nil; entry = p.dequeueNext() {
		p.grant(entry, now)
		entry.decided <- true
	}
}

// dequeueExpired returns a claim that has waited for timeout, or nil.
func (p *pool) dequeueExpired(timeout time.Duration, now time.Time) *claim {
	for _, a := range p.backlogged {
		if a.getQueueDelay(now) >= timeout {
			return p.dequeue(a)
		}
	}
	return nil
}

func (a *account) getQueueDelay(now time.Time) time.Duration {
	if len(a.queue) == 0 {
		return 0
	}
	return now.Sub(a.queue[0].since)
}

// isOverloadedBy reports whether the pool is overloaded, and the queue of a is delayed and has at least the mean length.
func (p *pool) isOverloadedBy(a *account, now time.Time) bool {
	isOverloaded := p.waiterCount >= overloadWaiterCount && now.Sub(p.halfFullAt) >= overloadDuration
	return isOverloaded && p.hasLongQueue(a, now)
}

func (p *pool) hasLongQueue(a *account, now time.Time) bool {
	return a.getQueueDelay(now) >= maxQueueDelay && len(a.queue) >= p.waiterCount/len(p.backlogged)
}
