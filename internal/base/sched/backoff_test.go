package sched_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
)

func TestBackoffGrowsToItsMaximum(t *testing.T) {
	doubling := sched.Backoff{Initial: 2 * time.Millisecond, Max: time.Second}
	for _, testCase := range []struct {
		backoff    sched.Backoff
		retryCount int
		expected   time.Duration
	}{
		{doubling, 0, 2 * time.Millisecond},
		{doubling, 8, 512 * time.Millisecond},
		{doubling, 9, time.Second},
		{doubling, math.MaxInt, time.Second},
		{sched.Backoff{Initial: time.Second, Max: time.Hour, Factor: 1.5}, 2, 2250 * time.Millisecond},
		{sched.Backoff{}, math.MaxInt, 0},
	} {
		if actual := testCase.backoff.Delay(testCase.retryCount); actual != testCase.expected {
			t.Errorf("%+v.Delay(%d) = %v, expected %v", testCase.backoff, testCase.retryCount, actual, testCase.expected)
		}
	}
}

func TestBackoffNeverSleepsPastDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backoff, deadline := sched.Backoff{Initial: time.Second, Max: time.Second}, time.Now().Add(time.Minute)
		retryCount := 0
		for backoff.SleepBefore(sched.System{}, retryCount, deadline) {
			retryCount++
		}
		if remaining := time.Until(deadline); remaining <= 0 || remaining > 3*backoff.Max/2 {
			t.Errorf("remaining=%v after retry_count=%d, expected less than one delay", remaining, retryCount)
		}
	})
}
