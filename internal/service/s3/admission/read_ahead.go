package admission

import (
	"slices"
	"time"
)

const (
	// The read-ahead of a tenant, plus readAheadWeight times that of the download which asks, must fit the free memory.
	// So it leaves as much as it takes, and the largest windows shrink first.
	readAheadWeight = 8
	// readAheadContentionDuration is the time for which refused read-ahead counts as a lack of memory.
	readAheadContentionDuration = time.Second
)

// AcquireReadAhead implements blob.ReadAheadBudget for a request that has reserved memory. It adds to that reservation
// only what no waiting request has a better claim to.
func (p *Permit) AcquireReadAhead(byteCount int64) bool {
	c, now := p.tenant.controller, time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !p.memory.isHeld {
		return false
	}
	if !c.memory.canGrantReadAhead(&p.memory, byteCount) {
		c.readAheadRefusedAt = now
		return false
	}
	c.memory.addReadAhead(&p.memory, byteCount, now)
	return true
}

// ReleaseReadAhead implements blob.ReadAheadBudget.
func (p *Permit) ReleaseReadAhead(byteCount int64) {
	c, now := p.tenant.controller, time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The claim of an aborted transfer is already released.
	if p.memory.isHeld {
		c.memory.addReadAhead(&p.memory, -byteCount, now)
		c.memory.grantWaiters(now)
	}
}

// IsMemoryContended implements blob.ReadAheadBudget.
func (p *Permit) IsMemoryContended() bool {
	c := p.tenant.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.waiterCount > 0 || time.Since(c.readAheadRefusedAt) < readAheadContentionDuration
}

func (p *pool) canGrantReadAhead(entry *claim, byteCount int64) bool {
	a, usage := entry.account, entry.account.getTenantUsage()
	hasPrecedence := func(waiting *account) bool { return waiting.getTenantUsage() <= usage }
	return a.readAheadBytes+readAheadWeight*(entry.readAheadBytes+byteCount) <= p.capacity-p.used &&
		p.fitsShare(a, usage, byteCount) && !slices.ContainsFunc(p.backlogged, hasPrecedence)
}

func (p *pool) addReadAhead(entry *claim, byteCount int64, now time.Time) {
	entry.amount += byteCount
	entry.readAheadBytes += byteCount
	entry.account.readAheadBytes += byteCount
	p.addUsage(entry.account, byteCount, now)
}
