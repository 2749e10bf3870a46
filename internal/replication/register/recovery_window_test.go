package register

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/replication/quorum"
)

func TestRecoveryWindowShrinksOnlyAfterTimeouts(t *testing.T) {
	t.Parallel()
	window, permitCount := newRecoveryWindow(sched.System{}), int64(backgroundConcurrency)
	for _, step := range []struct {
		hasRecovered bool
		duration     time.Duration
		expected     int64
	}{
		{false, time.Millisecond, backgroundConcurrency},
		{true, time.Minute, backgroundConcurrency},
		{false, quorum.UnreachableTimeout, minRecoveryConcurrency},
		{true, time.Second, backgroundConcurrency},
	} {
		for range backgroundConcurrency * recoverySuccessCount {
			permitCount += window.recordOutcome(step.hasRecovered, step.duration) - 1
		}
		if permitCount != step.expected {
			t.Fatalf("step=%+v: permit_count=%d", step, permitCount)
		}
	}
}
