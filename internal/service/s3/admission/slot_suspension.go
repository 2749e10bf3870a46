package admission

import "time"

// SuspendSlots frees the slots of a request that waits for something other than the nodes. resume is AcquireSlots for the same amount.
func (p *Permit) SuspendSlots() (resume func() (isAdmitted bool)) {
	if !p.hasSlots {
		return func() bool { return true }
	}
	class, byteCount := p.slots.sample.class, (p.slots.amount-1)*bytesPerSlot
	p.hasSlots = false
	c := p.tenant.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The nodes have not finished the request, so it does not count toward their throughput.
	c.slots.freeClaim(&p.slots, time.Now())
	return func() bool { return p.AcquireSlots(class, byteCount) }
}
