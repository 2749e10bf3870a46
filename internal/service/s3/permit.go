package s3

const (
	// maxUnreservedSize is the size up to which the limit on requests also bounds their memory.
	maxUnreservedSize = 16 << 10
	// maxScheduledSize is the largest transfer that holds a slot. The duration of a larger one depends on its size.
	maxScheduledSize = 1 << 20
)

// permit is the capacity that one request holds.
type permit struct {
	handler       *Handler
	request       *request
	requester     *requester
	reservedBytes int64
	// slot is valid if hasSlot is set.
	slot    slot
	hasSlot bool
}

// reserveBuffers admits a request that buffers size bytes. It replaces an earlier reservation.
func (p *permit) reserveBuffers(size int64) error {
	p.releaseMemory()
	size = min(size, p.handler.maxBufferedBytes)
	if size <= maxUnreservedSize {
		return nil
	}
	if size > maxScheduledSize || !p.handler.memory.tryAcquire(p.requester.tenant(), size) {
		p.releaseSlot(false)
		if !p.handler.memory.acquire(p.requester.tenant(), size) {
			return errSlowDown
		}
	}
	p.reservedBytes = size
	return nil
}

func (p *permit) releaseMemory() {
	if p.reservedBytes > 0 {
		p.handler.memory.release(p.requester.tenant(), p.reservedBytes)
		p.reservedBytes = 0
	}
}

// acquireSlot follows the last read from the client.
func (p *permit) acquireSlot() {
	p.slot, p.hasSlot = slot{tenant: p.requester.tenant(), class: classifyOperation(p.request.operation.name)}, true
	p.handler.scheduler.acquireSlot(&p.slot)
}

// releaseSlot precedes the first write to the client.
func (p *permit) releaseSlot(isSample bool) {
	if p.hasSlot {
		p.hasSlot = false
		p.handler.scheduler.releaseSlot(&p.slot, isSample)
	}
}

func (p *permit) releaseCapacity() {
	p.releaseSlot(false)
	p.releaseMemory()
	p.handler.requests.release(p.requester.tenant(), 1)
}
