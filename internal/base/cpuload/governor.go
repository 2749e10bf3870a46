// Package cpuload fits the Go scheduler to the load of a server process.
//
// Under many small requests a process spends more CPU on waking threads than on the requests. The governor then
// lowers GOMAXPROCS to what the load needs, and lets each processor poll the network once per tick instead of waking
// for every message. Under any other load the scheduler runs unchanged (journal/processor-governor.md).
package cpuload

import (
	"context"
	"os"
	"runtime"
	"time"
)

const sampleInterval = 250 * time.Millisecond

// RunGovernor owns GOMAXPROCS until ctx ends, and never raises it above its value at the start.
func RunGovernor(ctx context.Context) {
	if path := os.Getenv("VARIANT_FILE"); path != "" {
		runExperiment(ctx, path)
		return
	}
	runGovernor(ctx)
}

func runGovernor(ctx context.Context) {
	maxProcessorCount := runtime.GOMAXPROCS(0)
	if !isSupported || maxProcessorCount <= standbyCount {
		return
	}
	p, pollers := policy{maxPollerCount: maxProcessorCount - standbyCount}, startPollers(0)
	setPollerCount := func(count int) {
		if count == pollers.pollerCount {
			return
		}
		pollers.stop()
		if count == 0 {
			runtime.GOMAXPROCS(maxProcessorCount)
		} else {
			runtime.GOMAXPROCS(count + standbyCount)
		}
		pollers = startPollers(count)
	}
	defer setPollerCount(0)
	for previousAt, previousCPUTime, ticks := time.Now(), readCPUTime(), time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now, cpuTime := time.Now(), readCPUTime()
		seconds := now.Sub(previousAt).Seconds()
		s := takeTraffic(seconds)
		s.coreCount, s.suspendedShare = (cpuTime-previousCPUTime).Seconds()/seconds, pollers.takeSuspendedTime().Seconds()/seconds
		setPollerCount(p.choosePollerCount(s))
		previousAt, previousCPUTime = now, cpuTime
	}
}
