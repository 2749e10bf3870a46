// Package cpuload fits the Go scheduler to the load of a server process.
//
// Under many small requests, a quarter or more of the CPU time goes to waking threads and to moving data between their
// caches. While one processor suffices, the governor therefore runs all requests on it, and lets it poll the network once
// per tick instead of waking for every message. Under any other load the scheduler runs unchanged
// (journal/performance/processor-governor.md, journal/performance/single-poller.md).
package cpuload

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const sampleInterval = 250 * time.Millisecond

var stateCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "ringstore_scheduler_seconds_total", Help: "Time in which requests were batched on one processor, or the reason why they were not.",
}, []string{"state"})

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
		if current != nil {
			s.suspendedShare = current.takeSuspendedTime().Seconds() / seconds
		}
		chosen := p.chooseState(s)
		stateCounter.WithLabelValues(string(chosen)).Add(seconds)
		stateCounter.WithLabelValues("suspended").Add(seconds * s.suspendedShare)
		loadExperimentTiming()
		if forced := experimentTiming.Load(); forced != nil {
			setTiming(forced)
		} else {
			setTiming(s.chooseTiming(chosen))
		}
		previousAt, previousCPUTime = now, cpuTime
	}
}
