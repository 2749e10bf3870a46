package rpc

import (
	"cmp"
	"time"
)

// TestLimits overrides the default limits with its non-zero fields.
type TestLimits struct {
	CallCount, QueuedBytes      int
	HandlerCount, RequestBytes  int64
	IdleTimeout, SilenceTimeout time.Duration
}

func NewLimitedEndpoint(credentials Credentials, resolve Resolver, overrides TestLimits) *Endpoint {
	return newEndpoint(credentials, resolve, limits{
		callCount:      cmp.Or(overrides.CallCount, defaultLimits.callCount),
		queuedBytes:    cmp.Or(overrides.QueuedBytes, defaultLimits.queuedBytes),
		handlerCount:   cmp.Or(overrides.HandlerCount, defaultLimits.handlerCount),
		requestBytes:   cmp.Or(overrides.RequestBytes, defaultLimits.requestBytes),
		idleTimeout:    cmp.Or(overrides.IdleTimeout, defaultLimits.idleTimeout),
		silenceTimeout: cmp.Or(overrides.SilenceTimeout, defaultLimits.silenceTimeout),
	})
}

// BlockFirstDials takes every permit, until the result is called.
func (e *Endpoint) BlockFirstDials() (releasePermit func()) {
	for range maxDialCount {
		e.firstDials <- struct{}{}
	}
	return func() { <-e.firstDials }
}

func (e *Endpoint) ConnectionCount() int { return len(e.listConnections()) }

func (e *Endpoint) HasReservedCapacity() bool {
	return e.handlerCount.Load() != 0 || e.requestBytes.Load() != 0
}

const MaxAbandonedCount, MaxWaitingCount, MaxLaggingCount = maxAbandonedCount, maxWaitingCount, maxLaggingCount

const MaxBlockingCount, MaxSharedWaitingCount, MinWaitingCount = maxBlockingCount, maxSharedWaitingCount, minWaitingCount

type QueueCounts struct{ Running, Abandoned, Waiting int }

// CountQueuedRequests sums all queues of method.
func (e *Endpoint) CountQueuedRequests(method *Descriptor) (counts QueueCounts) {
	h := e.mux.Load().handlers[uint32(method.ID)]
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, q := range h.queues {
		q.mutex.Lock()
		counts = QueueCounts{counts.Running + len(q.running), counts.Abandoned + q.abandonedCount, counts.Waiting + q.waiting.length}
		q.mutex.Unlock()
	}
	return counts
}
