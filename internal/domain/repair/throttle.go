package repair

import (
	"golang.org/x/time/rate"

	"ringstore/internal/base/sched"
)

const (
	// DefaultBytesPerSecond is the default rate of the jobs that have no Pacer.
	DefaultBytesPerSecond = 128 << 20
	// minCost is the number of bytes that stands for the fixed cost of a transfer.
	minCost   = 16 << 10
	burstSize = 16 << 20
)

// Limiter paces background I/O.
type Limiter interface {
	// WaitForBudget blocks until I/O of size bytes may start.
	WaitForBudget(size int)
	// RunTransfer calls transfer, which writes size bytes, when it may start.
	RunTransfer(size int, transfer func())
}

// Throttle limits the rate of background I/O. It is safe for concurrent use.
type Throttle struct {
	runtime sched.Runtime
	limiter *rate.Limiter
}

// NewThrottle returns a Throttle that admits bytesPerSecond on average.
func NewThrottle(runtime sched.Runtime, bytesPerSecond int) *Throttle {
	return &Throttle{runtime, rate.NewLimiter(rate.Limit(bytesPerSecond), burstSize)}
}

// RunTransfer implements Limiter.
func (t *Throttle) RunTransfer(size int, transfer func()) {
	t.WaitForBudget(size)
	transfer()
}

// WaitForBudget implements Limiter.
func (t *Throttle) WaitForBudget(size int) {
	for remaining := max(size, minCost); remaining > 0; remaining -= burstSize {
		now := t.runtime.Now()
		if delay := t.limiter.ReserveN(now, min(remaining, burstSize)).DelayFrom(now); delay > 0 {
			t.runtime.Sleep(delay)
		}
	}
}
