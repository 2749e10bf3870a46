package storage

import (
	"runtime"
	"time"

	"ringstore/internal/base/cpuload"
)

const (
	// A request waits for a processor about this often on its way through the cluster, so the window adds
	// about as much latency as the load already causes (journal/storage-commit-window.md).
	windowFactor = 12
	maxWindow    = 4 * time.Millisecond
	// A group of maxDelayedBytes already makes the cost of its sync negligible.
	maxDelayedBytes = 512 << 10
)

// commitWindow spaces the syncs of a process or machine that is short of CPU. Larger groups save syncs, and
// their replies share system calls. While processors are idle, the window is shorter than a sync and delays nothing.
type commitWindow struct {
	meanSchedulingDelay time.Duration
	lastStart           time.Time
	machineWindow       cpuload.Window
}

// computeDelay returns the time from now until the next group may start.
func (w *commitWindow) computeDelay(now time.Time, schedulingDelay time.Duration) time.Duration {
	w.meanSchedulingDelay += (min(schedulingDelay, maxWindow) - w.meanSchedulingDelay) / 32
	length := max(min(windowFactor*w.meanSchedulingDelay, maxWindow), w.machineWindow.ComputeLength(maxWindow, cpuload.GetUtilization))
	return length - now.Sub(w.lastStart)
}

func (w *commitWindow) waitForBatches() {
	yieldedAt := time.Now()
	runtime.Gosched()
	now := time.Now()
	time.Sleep(w.computeDelay(now, now.Sub(yieldedAt)))
	w.lastStart = time.Now()
}
