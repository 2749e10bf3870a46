package sched

import (
	"cmp"
	"context"
	"math"
	"time"
)

// Backoff is an exponential schedule of delays between the attempts of an operation. It has no state: the caller
// passes retryCount, the number of delays that it has already taken. The zero Backoff has no delays.
type Backoff struct {
	// Initial is the first delay, and Max bounds all delays before their jitter.
	Initial, Max time.Duration
	// Factor is the ratio of two consecutive delays. Zero means 2.
	Factor float64
}

// Delay returns the delay without jitter.
func (b Backoff) Delay(retryCount int) time.Duration {
	if b.Initial == 0 {
		return 0
	}
	return time.Duration(min(float64(b.Initial)*math.Pow(cmp.Or(b.Factor, 2), float64(retryCount)), float64(b.Max)))
}

// DrawDelay returns the delay with Jitter, which separates processes that have failed together.
func (b Backoff) DrawDelay(runtime Runtime, retryCount int) time.Duration {
	return Jitter(runtime, b.Delay(retryCount))
}

// Sleep blocks for DrawDelay.
func (b Backoff) Sleep(runtime Runtime, retryCount int) {
	runtime.Sleep(b.DrawDelay(runtime, retryCount))
}

// SleepBefore is Sleep, but returns false at once if the delay would not end before deadline.
func (b Backoff) SleepBefore(runtime Runtime, retryCount int, deadline time.Time) bool {
	delay := b.DrawDelay(runtime, retryCount)
	if !runtime.Now().Add(delay).Before(deadline) {
		return false
	}
	if delay > 0 {
		runtime.Sleep(delay)
	}
	return true
}

// SleepContext passes DrawDelay to the function SleepContext, so simulated code cannot call it.
func (b Backoff) SleepContext(ctx context.Context, retryCount int) bool {
	return SleepContext(ctx, b.DrawDelay(System{}, retryCount))
}
