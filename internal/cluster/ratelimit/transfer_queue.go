package ratelimit

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
)

const (
	// maxReservedDelay is how far ahead a gateway reserves bandwidth. A reservation is never returned, so this bounds the effect of
	// clients that leave, and the delay of a new limit. It exceeds maxTransferDelay, so that a backlog refuses new requests.
	maxReservedDelay = maxTransferDelay + time.Second
	// cancellationInterval is the period at which a queued transfer checks its client.
	cancellationInterval = 250 * time.Millisecond
)

// transferQueue orders the transfers that wait to reserve bytes under one limit.
type transferQueue struct {
	mutex   sync.Mutex
	waiters []sched.Signal
}

func (q *transferQueue) isFirst(waiter sched.Signal) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiters[0] == waiter
}

func (q *transferQueue) addWaiter(waiter sched.Signal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiters = append(q.waiters, waiter)
}

func (q *transferQueue) removeWaiter(waiter sched.Signal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiters, waiter)
	q.waiters = slices.Delete(q.waiters, index, index+1)
	if index == 0 && len(q.waiters) > 0 {
		q.waiters[0].Notify()
	}
}

// reserveBytes returns the time from which byteCount bytes may pass. It takes no token if checkClient fails during a backlog.
func (l *Limiter) reserveBytes(cache *tokenCache, byteCount int, checkClient func() error) (usableAt time.Time, err error) {
	runtime := l.environment.Runtime
	waiter := runtime.NewSignal()
	cache.transfers.addWaiter(waiter)
	defer cache.transfers.removeWaiter(waiter)
	for {
		wakeAt := runtime.Now().Add(cancellationInterval)
		if cache.transfers.isFirst(waiter) {
			reservedUntil, _ := l.takeTokens(cache, 0)
			opensAt := reservedUntil.Add(-maxReservedDelay)
			if !runtime.Now().Before(opensAt) {
				usableAt, _ = l.takeTokens(cache, byteCount)
				return usableAt, nil
			}
			wakeAt = sched.Earliest(wakeAt, opensAt)
		}
		if waiter.Wait(wakeAt) {
			continue
		}
		if err := checkClient(); err != nil {
			return time.Time{}, err
		}
	}
}
