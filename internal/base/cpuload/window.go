// Package cpuload trades latency for larger batches while the machine is short of CPU.
//
// A node that is not the bottleneck has no queue of its own, so it would pay a system call and a wake-up
// for nearly every message, with cores that its neighbours need (journal/sustained-load.md).
package cpuload

import "time"

const (
	// A Window opens at minUtilization and has its full length from maxUtilization. Delays lower the rate
	// of closed-loop clients, and so cannot push the utilization below minUtilization.
	minUtilization = 0.5
	maxUtilization = 0.8
	// maxSingleCount is the number of consecutive batches of one item that close a Window.
	maxSingleCount = 4
)

// Window is the time for which one queue collects a batch. The zero value is closed. Its owner provides the lock.
type Window struct{ remainingCount int }

// RecordBatch keeps the Window open only while items arrive concurrently, so a sequential caller never waits.
func (w *Window) RecordBatch(itemCount int) {
	w.remainingCount = max(w.remainingCount-1, 0)
	if itemCount > 1 {
		w.remainingCount = maxSingleCount
	}
}

// ComputeLength returns a duration in [0, maxLength]. getUtilization is called only if the Window is open.
func (w *Window) ComputeLength(maxLength time.Duration, getUtilization func() float64) time.Duration {
	if w.remainingCount == 0 {
		return 0
	}
	share := (getUtilization() - minUtilization) / (maxUtilization - minUtilization)
	return time.Duration(min(max(share, 0), 1) * float64(maxLength))
}
