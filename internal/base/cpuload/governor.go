// Package cpuload fits the Go scheduler to the load of a server process.
//
// Under many small requests, a quarter or more of the CPU time goes to waking threads and to moving data between their
// caches. While one processor suffices, the governor therefore runs all requests on it, and lets it poll the network
// periodically instead of waking for every message. Under any other load the scheduler runs unchanged
// (journal/performance/processor-governor.md, journal/performance/single-poller.md).
package cpuload

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const sampleInterval = 250 * time.Millisecond

var stateCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "ringstore_scheduler_seconds_total", Help: "Time in which requests were batched on one processor, or the reason why they were not.",
}, []string{"state"})

var isBusy atomic.Bool

// IsBatching reports whether one processor runs all requests. Its timers then fire at each poll of the network.
func IsBatching() bool { return currentSleepTime.Load() != 0 }

// IsBusy reports whether the process has used over a third of its processors in the last sample.
func IsBusy() bool { return isBusy.Load() }

// RunGovernor owns GOMAXPROCS until ctx ends, and never raises it above its value at the start.
func RunGovernor(ctx context.Context) {
	maxProcessorCount := runtime.GOMAXPROCS(0)
	if !isSupported || maxProcessorCount < heldProcessorCount {
		return
	}
	var p policy
	// current is nil while the scheduler runs unchanged.
	var current *poller
	setTiming := func(chosen *timing) {
		currentSleepTime.Store(int64(cmp.Or(chosen, new(timing)).sleepTime))
		switch {
		case chosen != nil && current != nil:
			current.timing.Store(chosen)
		case chosen != nil:
			runtime.GOMAXPROCS(heldProcessorCount)
			current = startPoller(chosen)
		case current != nil:
			current.stop()
			current = nil
			runtime.GOMAXPROCS(maxProcessorCount)
		}
	}
	defer setTiming(nil)
	defer isBusy.Store(false)
	for previousAt, previousCPUTime, ticks := time.Now(), readCPUTime(), time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now, cpuTime := time.Now(), readCPUTime()
		seconds := now.Sub(previousAt).Seconds()
		s := takeTraffic(seconds)
		s.coreCount = (cpuTime - previousCPUTime).Seconds() / seconds
		isBusy.Store(s.coreCount > float64(maxProcessorCount)/3)
		if current != nil {
			s.suspendedShare = current.takeSuspendedTime().Seconds() / seconds
		}
		chosen := p.chooseState(s)
		loadSwitches()
		if NoBatching.Load() {
			chosen = "switched_off"
		}
		stateCounter.WithLabelValues(string(chosen)).Add(seconds)
		setTiming(s.chooseTiming(chosen))
		previousAt, previousCPUTime = now, cpuTime
	}
}
