//go:build !linux

package cpuload

import "time"

// PolledTimer uses the timers of the runtime on this operating system.
type PolledTimer struct{}

// NewPolledTimer never fails.
func NewPolledTimer() (*PolledTimer, error) { return &PolledTimer{}, nil }

// Sleep blocks for duration.
func (*PolledTimer) Sleep(duration time.Duration) (batchingDelay time.Duration) {
	time.Sleep(duration)
	return 0
}

// Close does nothing.
func (*PolledTimer) Close() {}
