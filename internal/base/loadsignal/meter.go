package loadsignal

import (
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
)

const (
	// smoothingTime is the time constant of Monitor.Delay.
	smoothingTime = 250 * time.Millisecond
	// The probe sleeps for probeInterval on average, or for idleProbeInterval while the delay is below maxIdleDelay.
	probeInterval     = 20 * time.Millisecond
	idleProbeInterval = 60 * time.Millisecond
	maxIdleDelay      = 250 * time.Microsecond
	// maxDelaySample bounds the time for which a long pause raises the delay.
	maxDelaySample = 2 * time.Second
)

// meter measures how long a request that arrives at a random time waits for this process.
type meter struct {
	smoothed atomic.Int64
	sum      delaySum
}

// delaySum computes the weighted mean of the samples of one tick.
type delaySum struct {
	mutex         sync.Mutex
	total, weight float64
}

func (s *delaySum) addSample(delay time.Duration, weight float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total, s.weight = s.total+float64(delay)*weight, s.weight+weight
}

// takeMean empties s. found is false if it had no sample.
func (s *delaySum) takeMean() (mean time.Duration, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.weight == 0 {
		return 0, false
	}
	mean, s.total, s.weight = time.Duration(s.total/s.weight), 0, 0
	return mean, true
}

// smoothDelay moves average towards a sample that covers elapsed.
func smoothDelay(average, sample, elapsed, timeConstant time.Duration) time.Duration {
	return average + time.Duration(float64(sample-average)*float64(elapsed)/float64(elapsed+timeConstant))
}

// Delay returns the recent mean time for which an arriving request waits for a processor and a handler.
func (m *Monitor) Delay() time.Duration {
	if m == nil {
		return 0
	}
	return time.Duration(m.meter.smoothed.Load())
}

// RecordDelay notes that a probe, which was due after a positive interval, ran late by delay. One task calls it.
func (m *Monitor) RecordDelay(delay, interval time.Duration) {
	delay = min(delay, maxDelaySample)
	// No probe starts during the delay. Those that are omitted would have waited for half of it on average.
	elapsed := interval + delay
	mean := time.Duration(float64(delay) * float64(interval+delay/2) / float64(elapsed))
	m.meter.sum.addSample(mean, float64(elapsed))
	m.meter.smoothed.Store(int64(smoothDelay(m.Delay(), mean, elapsed, smoothingTime)))
}

// RunProbe is RunProbeWithTimer with the timers of runtime.
func (m *Monitor) RunProbe(runtime sched.Runtime) {
	m.RunProbeWithTimer(runtime, func(duration time.Duration) time.Duration {
		runtime.Sleep(duration)
		return 0
	})
}

// RunProbeWithTimer measures Delay until Stop, as the lateness of a task that follows each sleep. sleep returns the part of
// its lateness that the process has chosen, in order to batch requests.
func (m *Monitor) RunProbeWithTimer(runtime sched.Runtime, sleep func(time.Duration) (batchingDelay time.Duration)) {
	started := runtime.NewSignal()
	notify := started.Notify
	for !m.isStopped.Load() {
		interval := probeInterval
		if m.Delay() < maxIdleDelay {
			interval = idleProbeInterval
		}
		// A fixed interval could always end in the same phase of the period of a CPU quota.
		interval = sched.Jitter(runtime, interval)
		dueAt := runtime.Now().Add(interval)
		batchingDelay := sleep(interval)
		runtime.Go(notify)
		started.Wait(time.Time{})
		m.RecordDelay(max(runtime.Now().Sub(dueAt)-batchingDelay, 0), interval)
	}
}

// DiskAccess is what the handler of a client's request does with its device.
type DiskAccess uint8

// The kinds of access.
const (
	DiskNone DiskAccess = iota
	DiskRead
	DiskWrite

	diskAccessCount = DiskWrite
)

// diskMeter measures one device of this node.
type diskMeter struct {
	// accesses has the order of Statement.DiskDelays.
	accesses [diskAccessCount]struct {
		recentDelays
		statedDelay atomic.Int64
	}
	// The ticks write the remaining fields. delay is Monitor.DiskDelay.
	delay      atomic.Int64
	level      atomic.Uint32
	controller controller
}

// maxBurstGap is the time for which the last mean of a recentDelays stays valid. The completions of a slow disk come in bursts.
// It is below half of entryTime, so a single burst raises no level.
const maxBurstGap = 2 * TickInterval

// recentDelays holds the handler times of one DiskAccess, or the transit times.
type recentDelays struct {
	delaySum
	lastMean, idleTime time.Duration
}

// takeRecentMean is called once in each tick. It returns 0 if there was no sample for maxBurstGap.
func (a *recentDelays) takeRecentMean(elapsed time.Duration) time.Duration {
	mean, found := a.takeMean()
	a.idleTime += elapsed
	switch {
	case found:
		a.lastMean, a.idleTime = mean, 0
	case a.idleTime >= maxBurstGap:
		a.lastMean = 0
	}
	return a.lastMean
}

// RecordDiskAccess notes the handler time of one small request of a client. access is not DiskNone.
func (m *Monitor) RecordDiskAccess(device uint32, access DiskAccess, duration time.Duration) {
	m.disks.findOrAdd(device).accesses[access-DiskRead].addSample(duration, 1)
}

// DiskDelay returns the recent mean time of the reads or of the writes of clients on a device of this node, whichever is longer.
// It is 0 without samples.
func (m *Monitor) DiskDelay(device uint32) time.Duration {
	if m == nil {
		return 0
	}
	if disk := m.disks.find(device); disk != nil {
		return time.Duration(disk.delay.Load())
	}
	return 0
}
