package storage

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxBackgroundCount is the number of background operations that keep a disk without clients busy.
	maxBackgroundCount = 8
	// clientIdleTimeout is the time after the last client operation from which the disk counts as idle.
	clientIdleTimeout = time.Second
	// A disk whose client operations have a mean latency below clientLatencyTarget has spare capacity.
	// A hard disk never does, so it is shared by time.
	clientLatencyTarget = 2 * time.Millisecond
	// The latency of a larger operation than latencySampleBytes is its duration for each latencySampleBytes.
	latencySampleBytes = 128 << 10
	// utilizationPeriod is the shortest time over which the clients' utilization is measured.
	utilizationPeriod = 500 * time.Millisecond
	// minSpareFraction keeps background work going on a disk that clients saturate.
	minSpareFraction = 0.1
	// minRepairShare is the fraction of the disk's time that repair may take under any load.
	minRepairShare = 0.25
	// An operation is charged at least 1/maxChargeDivisor of its duration, because a disk may interleave it with those of clients.
	maxChargeDivisor = 3
	// maxPauseDuration limits the effect of one operation that hung.
	maxPauseDuration = 2 * time.Second
)

// spareShares has the fraction of the time that clients leave unused which each priority may take on a slow disk.
// PriorityUrgent never pauses.
var spareShares = [priorityCount]float64{PriorityRepair: 0.5, PriorityMaintenance: 0.125}

// ioScheduler measures the disk operations of clients, and admits all others in the order of their priority.
//
// The number of concurrent background operations rises by one while clients are fast or absent, and halves otherwise.
// At one operation, each is followed by a pause in proportion to its duration and to the clients' utilization.
type ioScheduler struct {
	life *lifecycle

	mutex sync.Mutex
	// clientCount operations of clients are in progress. That count last changed at clientChangeTime.
	clientCount      int
	clientChangeTime time.Time
	// clientStartTime begins the current wait of clients. clientEndTime is the end of their last operation.
	clientStartTime, clientEndTime time.Time
	clientLatency                  time.Duration
	// clientUtilization is the fraction of the time with a client operation. clientBusyTime counts since periodStart.
	clientUtilization float64
	clientBusyTime    time.Duration
	periodStart       time.Time

	runningCount int
	// extraCount is the limit of runningCount, minus one.
	extraCount  int
	resumeTimes [priorityCount]time.Time
	waiters     [priorityCount][]chan struct{}
	resumeTimer *time.Timer
}

// ioOperation is a disk operation in progress.
type ioOperation struct {
	priority  Priority
	byteCount int
	startTime time.Time
}

// beginOperation blocks until an operation of priority may start, or the device stops. The caller calls endOperation.
func (s *ioScheduler) beginOperation(priority Priority, byteCount int) ioOperation {
	now := time.Now()
	s.mutex.Lock()
	if priority == PriorityClient {
		s.addClientsLocked(1, now)
		s.mutex.Unlock()
		return ioOperation{byteCount: byteCount, startTime: now}
	}
	admitted := make(chan struct{})
	s.waiters[priority] = append(s.waiters[priority], admitted)
	s.admitWaitersLocked(now)
	s.mutex.Unlock()
	s.life.waitForSignal(admitted)
	return ioOperation{priority: priority, byteCount: byteCount, startTime: time.Now()}
}

func (s *ioScheduler) endOperation(operation ioOperation) {
	now := time.Now()
	duration := now.Sub(operation.startTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if operation.priority == PriorityClient {
		s.addClientsLocked(-1, now)
		s.clientEndTime = now
		s.clientLatency += (duration/time.Duration(1+operation.byteCount/latencySampleBytes) - s.clientLatency) / 8
		// The next background work must not begin with the concurrency that an idle disk has permitted.
		if s.runningCount == 0 && s.clientLatency >= clientLatencyTarget {
			s.extraCount /= 2
		}
		return
	}
	s.runningCount--
	// The time that the operation has spent behind those of clients is not its use of the disk, and neither is the reverse.
	duration = min(duration, max(now.Sub(s.clientEndTime), duration/maxChargeDivisor))
	if s.clientCount > 0 {
		s.clientBusyTime -= min(duration, now.Sub(s.clientStartTime))
		s.clientStartTime = now
	}
	s.chargeLocked(operation.priority, duration, now)
	s.admitWaitersLocked(now)
}

// waitForAdmission is for work whose disk operation is a later commit, which chargeDuration accounts for.
func (s *ioScheduler) waitForAdmission(priority Priority) {
	if priority == PriorityClient {
		return
	}
	s.beginOperation(priority, 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCount--
	s.admitWaitersLocked(time.Now())
}

// chargeDuration accounts for disk time that background work has used outside of an ioOperation.
func (s *ioScheduler) chargeDuration(priority Priority, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chargeLocked(priority, duration, time.Now())
}

func (s *ioScheduler) addClientsLocked(delta int, now time.Time) {
	if s.clientCount > 0 {
		s.clientBusyTime += now.Sub(s.clientChangeTime)
	} else {
		s.clientStartTime = now
	}
	s.clientCount, s.clientChangeTime = s.clientCount+delta, now
	if elapsed := now.Sub(s.periodStart); elapsed >= utilizationPeriod {
		s.clientUtilization, s.clientBusyTime, s.periodStart = float64(s.clientBusyTime)/float64(elapsed), 0, now
	}
}

func (s *ioScheduler) isIdleLocked(now time.Time) bool {
	return s.clientCount == 0 && now.Sub(s.clientChangeTime) >= clientIdleTimeout
}

func (s *ioScheduler) chargeLocked(priority Priority, duration time.Duration, now time.Time) {
	if s.clientLatency < clientLatencyTarget || s.isIdleLocked(now) {
		s.extraCount = min(s.extraCount+1, maxBackgroundCount-1)
		return
	}
	s.extraCount /= 2
	share := spareShares[priority] * max(1-s.clientUtilization, minSpareFraction)
	if priority == PriorityRepair {
		share = max(share, minRepairShare)
	}
	if share > 0 && s.extraCount == 0 {
		pause := time.Duration(float64(duration)*(1/share-1)) + max(s.resumeTimes[priority].Sub(now), 0)
		s.resumeTimes[priority] = now.Add(min(pause, maxPauseDuration))
	}
}

// admitWaitersLocked lets a lower priority run during the pause of a higher one, so only PriorityUrgent can starve others.
func (s *ioScheduler) admitWaitersLocked(now time.Time) {
	var nextPause time.Duration
	for priority := range s.waiters {
		waiters := s.waiters[priority]
		if pause := s.resumeTimes[priority].Sub(now); pause > 0 {
			if len(waiters) > 0 && (nextPause == 0 || pause < nextPause) {
				nextPause = pause
			}
			continue
		}
		count := min(len(waiters), max(1+s.extraCount-s.runningCount, 0))
		for _, admitted := range waiters[:count] {
			close(admitted)
		}
		s.waiters[priority], s.runningCount = slices.Delete(waiters, 0, count), s.runningCount+count
	}
	switch {
	case nextPause == 0:
	case s.resumeTimer == nil:
		s.resumeTimer = time.AfterFunc(nextPause, s.resumeWaiters)
	default:
		s.resumeTimer.Reset(nextPause)
	}
}

func (s *ioScheduler) resumeWaiters() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.admitWaitersLocked(time.Now())
}
