package storage

import (
	"testing"
	"time"
)

func TestCommitWindowFollowsSchedulingDelay(t *testing.T) {
	window := commitWindow{lastStart: time.Unix(1, 0)}
	for _, c := range []struct{ schedulingDelay, elapsed, expected time.Duration }{
		{time.Microsecond, 300 * time.Microsecond, 0},
		{100 * time.Microsecond, 0, windowFactor * 100 * time.Microsecond},
		{time.Minute, time.Millisecond, maxWindow - time.Millisecond},
		{time.Minute, maxWindow, 0},
		{time.Microsecond, 300 * time.Microsecond, 0},
	} {
		var delay time.Duration
		for range 300 {
			delay = max(window.computeDelay(window.lastStart.Add(c.elapsed), c.schedulingDelay), 0)
		}
		if (delay - c.expected).Abs() > 10*time.Microsecond {
			t.Errorf("scheduling_delay=%v elapsed=%v: delay=%v, expected %v", c.schedulingDelay, c.elapsed, delay, c.expected)
		}
	}
}
