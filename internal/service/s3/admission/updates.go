package admission

import "time"

const (
	// A gateway runs maxUpdateCount updates of bulk requests at a time, and maxTenantUpdateCount of them for one tenant.
	maxUpdateCount       = 512
	maxTenantUpdateCount = 128
)

// canGrantUpdates lets each tenant run one request, whatever the others hold.
func canGrantUpdates(p *pool, entry *claim) bool {
	used := entry.account.used
	return used == 0 || used+entry.amount <= maxTenantUpdateCount && p.used+entry.amount <= p.capacity
}

// AcquireUpdates waits until a request may run updateCount updates at once, or reports that it is refused. They are neither revoked
// nor granted after a timeout, as slots are, because such a request multiplies the load of the nodes until it ends. The wait
// also ends once isCanceled holds, which another goroutine calls. The request gives up its slots.
func (p *Permit) AcquireUpdates(updateCount int, isCanceled func() bool) (release func(), isAdmitted bool) {
	p.SuspendSlots()
	t, c, now := p.tenant, p.tenant.controller, time.Now()
	entry := &claim{account: &t.updates, amount: int64(updateCount), isCanceled: isCanceled}
	c.mutex.Lock()
	switch {
	case c.updates.mayBypassQueue(entry):
		c.updates.grant(entry, now)
		c.mutex.Unlock()
		isAdmitted = true
	case t.updates.getQueueDelay(now) > c.maxWait/refusalDivisor:
		t.refuseAndUnlock(&c.updates.refusalCount)
	default:
		isAdmitted = c.waitAndUnlock(&c.updates, entry, now)
	}
	p.client.wasRefused = !isAdmitted
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.updates.release(entry, time.Now())
		c.updates.grantWaiters(time.Now())
	}, isAdmitted
}

// applyUpdateTimeoutsLocked checks only the first claim of each queue for its cancellation, which takes a system call.
func (c *Controller) applyUpdateTimeoutsLocked(now time.Time) {
	for index := len(c.updates.backlogged) - 1; index >= 0; index-- {
		a := c.updates.backlogged[index]
		for len(a.queue) > 0 && (a.getQueueDelay(now) >= c.maxWait || a.queue[0].isCanceled()) {
			c.updates.refusalCount++
			c.updates.dequeue(a).decided <- false
		}
	}
	c.updates.grantWaiters(now)
}
