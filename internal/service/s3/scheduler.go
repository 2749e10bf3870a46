package s3

import (
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
)

const (
	// reservedSlotCount requests of each tenant never wait, and do not count toward the limit.
	reservedSlotCount = 2
	// A request is refused if the scheduler has overloadRequestCount others, and the queue of its tenant
	// has at least the mean length and a delay of maxQueueDelay.
	overloadRequestCount = 1024
	maxQueueDelay        = 100 * time.Millisecond
	// burstDuration is how long the demand must exceed the limit before any request waits.
	burstDuration = 300 * time.Millisecond
	// contentionTimeout is how long the limit outlasts its conditions, so that a dip in the demand does not lift it.
	contentionTimeout = 10 * time.Second
	// maxSlotWait is the wait after which a request starts in excess of the limit, so no write is applied much later than it was sent.
	maxSlotWait = 5 * time.Second
	// slotTimeout frees the slot of a request that is still running, such as one that waits for a failed node.
	slotTimeout = time.Second
	// maxUnloadedExpiredCount is the number of such requests up to which the gateway counts as unloaded.
	maxUnloadedExpiredCount = 4 * minConcurrency
)

// scheduler moves the queue of an overload from the nodes, where it delays every tenant, to the gateway,
// where each tenant has its own. A request holds a slot only while it waits for nodes, never for its client.
// The limit trades throughput for latency, so it does not apply to a sole tenant that causes no overload.
// The zero value is ready for use.
type scheduler struct {
	mutex sync.Mutex
	limit concurrencyLimit
	// runningCounts and queues have no entries with zero values. Limits.MaxRequests bounds the queues.
	runningCounts map[catalog.TenantID]int
	queues        map[catalog.TenantID][]*slot
	running       []*slot
	// sharedCount counts the running requests beyond the reservedSlotCount of their tenants.
	sharedCount, waitingCount int
	refusalCount              uint64
	// expiredCount counts the unfinished requests that have lost their slots.
	expiredCount int
	// loadedStartCount counts the starts after which the gateway was not unloaded.
	loadedStartCount uint64

	lastTenant catalog.TenantID
	// contendedAt is the time of the last change of tenant or overload.
	contendedAt time.Time
	// exceededSince is zero while the demand is within the limit. congestedAt is the last time at which it was burstDuration old.
	exceededSince, congestedAt time.Time
	// isTimerPending means that runTimer will be called.
	isTimerPending bool
}

// slot is the state of one request in the scheduler, whose mutex guards it. It is used once.
type slot struct {
	tenant catalog.TenantID
	class  int
	// started is closed when a waiting request may run.
	started   chan struct{}
	startedAt time.Time
	// index is the position in scheduler.running while isRunning.
	index     int
	isRunning bool
	// isOverdue means that the request has waited for maxSlotWait. It counts as unloaded, which raises the limit.
	isOverdue bool
	// loadedStartCount is that of the scheduler before the start of this request.
	loadedStartCount uint64
	sampleBound      time.Duration
}

// admitRequest reports whether a new request of tenant may proceed. It never waits.
func (s *scheduler) admitRequest(tenant catalog.TenantID, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCounts == nil {
		s.runningCounts, s.queues, s.lastTenant = map[catalog.TenantID]int{}, map[catalog.TenantID][]*slot{}, tenant
	}
	isOverloaded := len(s.running)+s.waitingCount >= overloadRequestCount
	if isOverloaded || tenant != s.lastTenant {
		s.lastTenant, s.contendedAt = tenant, now
	}
	queue := s.queues[tenant]
	if isOverloaded && len(queue) > 0 && len(queue) >= s.waitingCount/len(s.queues) && now.Sub(queue[0].startedAt) >= maxQueueDelay {
		s.refusalCount++
		return false
	}
	return true
}

// acquireSlot waits until an admitted request may run. The caller must then release entry.
func (s *scheduler) acquireSlot(entry *slot) {
	now := time.Now()
	s.mutex.Lock()
	s.recordDemandLocked(now)
	if s.runningCounts[entry.tenant] < reservedSlotCount || s.waitingCount == 0 && s.hasFreeSlotLocked(now) {
		s.startLocked(entry, now)
		s.mutex.Unlock()
		return
	}
	entry.started, entry.startedAt = make(chan struct{}), now
	s.queues[entry.tenant] = append(s.queues[entry.tenant], entry)
	s.waitingCount++
	s.startWaitersLocked(now)
	s.mutex.Unlock()
	<-entry.started
}

// releaseSlot ends a request. isSample means that the nodes have executed it, so its latency is typical of its class.
func (s *scheduler) releaseSlot(entry *slot, isSample bool) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isSample && (entry.isOverdue || entry.loadedStartCount == s.loadedStartCount) {
		s.limit.recordUnloadedLatency(entry.class, now.Sub(entry.startedAt), entry.sampleBound)
	}
	s.limit.recordCompletion(entry.class, now)
	if entry.isRunning {
		s.freeSlotLocked(entry)
	} else {
		s.expiredCount--
	}
	s.startWaitersLocked(now)
}

func (s *scheduler) recordDemandLocked(now time.Time) {
	// The second bound lets a probe correct an unloaded latency that is too high.
	switch {
	case s.sharedCount+s.waitingCount < min(s.limit.getLimit(now), overloadRequestCount/2):
		s.exceededSince = time.Time{}
	case s.exceededSince.IsZero():
		s.exceededSince = now
	case now.Sub(s.exceededSince) >= burstDuration:
		s.congestedAt = now
	}
}

func (s *scheduler) hasFreeSlotLocked(now time.Time) bool {
	return now.Sub(s.congestedAt) > contentionTimeout || now.Sub(s.contendedAt) > contentionTimeout || s.sharedCount < s.limit.getLimit(now)
}

func (s *scheduler) startLocked(entry *slot, now time.Time) {
	s.runningCounts[entry.tenant]++
	if s.runningCounts[entry.tenant] > reservedSlotCount {
		s.sharedCount++
	}
	entry.startedAt, entry.index, entry.isRunning, entry.loadedStartCount = now, len(s.running), true, s.loadedStartCount
	entry.sampleBound = s.limit.getSampleBound(entry.class)
	if s.sharedCount > minConcurrency || s.expiredCount > maxUnloadedExpiredCount {
		s.loadedStartCount++
	}
	s.running = append(s.running, entry)
}

func (s *scheduler) freeSlotLocked(entry *slot) {
	lastIndex := len(s.running) - 1
	last := s.running[lastIndex]
	s.running[entry.index], last.index = last, entry.index
	s.running[lastIndex], s.running, entry.isRunning = nil, s.running[:lastIndex], false
	s.runningCounts[entry.tenant]--
	switch {
	case s.runningCounts[entry.tenant] >= reservedSlotCount:
		s.sharedCount--
	case s.runningCounts[entry.tenant] == 0:
		delete(s.runningCounts, entry.tenant)
	}
}

// startWaitersLocked serves the tenant with the fewest slots first, and otherwise in order of arrival.
func (s *scheduler) startWaitersLocked(now time.Time) {
	for s.waitingCount > 0 {
		var next *slot
		var leastCount int
		for tenant, queue := range s.queues {
			if count := s.runningCounts[tenant]; next == nil || count < leastCount ||
				count == leastCount && queue[0].startedAt.Before(next.startedAt) {
				next, leastCount = queue[0], count
			}
		}
		if leastCount >= reservedSlotCount && !s.hasFreeSlotLocked(now) {
			break
		}
		s.startFirstWaiterLocked(next.tenant, now)
	}
	if s.waitingCount > 0 && !s.isTimerPending {
		s.isTimerPending = true
		time.AfterFunc(updateInterval, s.runTimer)
	}
}

func (s *scheduler) startFirstWaiterLocked(tenant catalog.TenantID, now time.Time) {
	queue := s.queues[tenant]
	s.startLocked(queue[0], now)
	close(queue[0].started)
	queue[0], s.queues[tenant] = nil, queue[1:]
	if len(queue) == 1 {
		delete(s.queues, tenant)
	}
	s.waitingCount--
}

// runTimer lets the waiters advance although no request finishes.
func (s *scheduler) runTimer() {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := len(s.running) - 1; index >= 0; index-- {
		if entry := s.running[index]; now.Sub(entry.startedAt) >= slotTimeout {
			s.freeSlotLocked(entry)
			s.expiredCount++
		}
	}
	for tenant := range s.queues {
		for len(s.queues[tenant]) > 0 && now.Sub(s.queues[tenant][0].startedAt) >= maxSlotWait {
			s.queues[tenant][0].isOverdue = true
			s.startFirstWaiterLocked(tenant, now)
		}
	}
	s.limit.decayUnloadedLatencies()
	s.isTimerPending = false
	s.startWaitersLocked(now)
}
