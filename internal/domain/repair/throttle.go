package repair

import (
	"golang.org/x/time/rate"

	"ringstore/internal/base/sched"
)

const (
	// DefaultBytesPerSecond is the default rate of the repair of changed keys, which precedes checkpoints and so takes no budget.
	DefaultBytesPerSecond = 128 << 20
	// minCost is the number of bytes that stands for the fixed cost of a transfer.
	minCost   = 16 << 10
	burstSize = 16 << 20
)

// Limiter limits the work of Inspector.RepairObjects.
type Limiter interface {
	// RecordBatch takes the number of blobs that a step has surveyed.
	RecordBatch(blobCount int)
	// WaitForBytes blocks until the byte limit admits size bytes.
	WaitForBytes(size int)
	// WaitForTransfer blocks until a transfer of size bytes may start. isUrgent means that a blob of it has no margin.
	// After an error the transfer is omitted.
	WaitForTransfer(size int, isUrgent bool) error
}

// Throttle is a byte limit that the operator has set or can set. A nil Throttle admits everything. It is safe for concurrent use.
type Throttle struct {
	runtime sched.Runtime
	limiter *rate.Limiter
}

// NewThrottle returns a Throttle that admits bytesPerSecond on average.
func NewThrottle(runtime sched.Runtime, bytesPerSecond int) *Throttle {
	return &Throttle{runtime, rate.NewLimiter(rate.Limit(bytesPerSecond), burstSize)}
}

// RecordBatch implements Limiter.
func (*Throttle) RecordBatch(int) {}

// WaitForTransfer implements Limiter.
func (t *Throttle) WaitForTransfer(size int, _ bool) error {
	t.WaitForBytes(size)
	return nil
}

// WaitForBytes implements Limiter.
func (t *Throttle) WaitForBytes(size int) {
	for remaining := max(size, minCost); t != nil && remaining > 0; remaining -= burstSize {
		now := t.runtime.Now()
		if delay := t.limiter.ReserveN(now, min(remaining, burstSize)).DelayFrom(now); delay > 0 {
			t.runtime.Sleep(delay)
		}
	}
}
