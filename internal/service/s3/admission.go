package s3

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
)

const (
	// shareFactor limits a tenant to this multiple of the free capacity. One busy tenant therefore
	// leaves a quarter of the capacity free, and n of them leave 1/(3n+1).
	shareFactor = 3

	maxWaitersPerTenant = overloadRequestCount
	maxWaiters          = 4096
)

// limiter shares a capacity between tenants. A tenant that uses little is admitted at once while
// busy tenants wait or are refused.
type limiter struct {
	maxWait      time.Duration
	refusalCount atomic.Uint64

	mutex sync.Mutex
	free  int64
	// used and queues have no entries with zero values.
	used        map[catalog.TenantID]int64
	queues      map[catalog.TenantID][]*waiter
	waiterCount int
}

type waiter struct {
	amount   int64
	queuedAt time.Time
	admitted chan struct{}
}

func newLimiter(capacity int64, maxWait time.Duration) *limiter {
	return &limiter{maxWait: maxWait, free: capacity, used: map[catalog.TenantID]int64{}, queues: map[catalog.TenantID][]*waiter{}}
}

// tryAcquire is acquire without the wait.
func (l *limiter) tryAcquire(tenant catalog.TenantID, amount int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tryAcquireLocked(tenant, amount)
}

func (l *limiter) tryAcquireLocked(tenant catalog.TenantID, amount int64) bool {
	isAcquired := len(l.queues[tenant]) == 0 && l.fitsLocked(tenant, amount)
	if isAcquired {
		l.addUsageLocked(tenant, amount)
	}
	return isAcquired
}

// acquire reports whether tenant obtained amount within maxWait. The caller must then release it.
// It fails at once if the delay of the tenant's queue makes a timeout likely.
func (l *limiter) acquire(tenant catalog.TenantID, amount int64) bool {
	l.mutex.Lock()
	if l.tryAcquireLocked(tenant, amount) {
		l.mutex.Unlock()
		return true
	}
	queue, now := l.queues[tenant], time.Now()
	if len(queue) == maxWaitersPerTenant || l.waiterCount == maxWaiters || len(queue) > 0 && now.Sub(queue[0].queuedAt) > l.maxWait/2 {
		l.mutex.Unlock()
		l.refusalCount.Add(1)
		return false
	}
	entry := &waiter{amount, now, make(chan struct{})}
	l.queues[tenant] = append(queue, entry)
	l.waiterCount++
	l.mutex.Unlock()

	timer := time.NewTimer(l.maxWait)
	defer timer.Stop()
	select {
	case <-entry.admitted:
		return true
	case <-timer.C:
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.queues[tenant], entry)
	if index < 0 {
		return true
	}
	l.removeWaiterLocked(tenant, index)
	l.admitWaitersLocked()
	l.refusalCount.Add(1)
	return false
}

func (l *limiter) release(tenant catalog.TenantID, amount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addUsageLocked(tenant, -amount)
	l.admitWaitersLocked()
}

func (l *limiter) fitsLocked(tenant catalog.TenantID, amount int64) bool {
	return amount <= l.free && l.used[tenant] < shareFactor*l.free
}

func (l *limiter) addUsageLocked(tenant catalog.TenantID, amount int64) {
	l.free -= amount
	if used := l.used[tenant] + amount; used == 0 {
		delete(l.used, tenant)
	} else {
		l.used[tenant] = used
	}
}

func (l *limiter) removeWaiterLocked(tenant catalog.TenantID, index int) {
	l.waiterCount--
	l.queues[tenant] = slices.Delete(l.queues[tenant], index, index+1)
	if len(l.queues[tenant]) == 0 {
		delete(l.queues, tenant)
	}
}

// admitWaitersLocked serves the tenant that uses least first, and each tenant in order of arrival.
func (l *limiter) admitWaitersLocked() {
	for l.waiterCount > 0 {
		var next *waiter
		var nextTenant catalog.TenantID
		for tenant, queue := range l.queues {
			if l.fitsLocked(tenant, queue[0].amount) && (next == nil || l.used[tenant] < l.used[nextTenant]) {
				next, nextTenant = queue[0], tenant
			}
		}
		if next == nil {
			return
		}
		l.removeWaiterLocked(nextTenant, 0)
		l.addUsageLocked(nextTenant, next.amount)
		close(next.admitted)
	}
}
