package register

import "time"

// The abandonment of an unconfirmed write needs a second primary, which may be absent for hours although the partition has a quorum.
// So it is repeated until its blob is an orphan, but rarely, and without filling the queue of the others.

const (
	maxDeferredAbandonedCount = maxAbandonedCount / 2
	deferredAbandonInterval   = 30 * time.Second
)

// deferAbandoned queues write again within deferredAbandonInterval.
func (c *Client) deferAbandoned(write abandonedWrite) {
	q := &c.abandoned
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.deferred) == 0 {
		c.environment.Runtime.Go(c.queueDeferredWrites)
	}
	if len(q.deferred) < maxDeferredAbandonedCount {
		q.deferred = append(q.deferred, write)
	}
}

func (c *Client) queueDeferredWrites() {
	c.environment.Runtime.Sleep(deferredAbandonInterval)
	q := &c.abandoned
	q.mutex.Lock()
	writes := q.deferred
	q.deferred = nil
	q.mutex.Unlock()
	for _, write := range writes {
		write.attemptAt = time.Time{}
		c.queueAbandoned(write)
	}
}
