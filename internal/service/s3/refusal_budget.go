package s3

import (
	"sync/atomic"
	"time"
)

const (
	refusalsPerRequest = 8
	maxRefusalBurst    = 4096
	refusalDelay       = 500 * time.Millisecond
)

// refusalBudget keeps clients that retry without a backoff from taking the CPU of the admitted requests.
// The zero value is ready for use.
type refusalBudget struct{ spentCount atomic.Int64 }

// recordCompletion pays for refusalsPerRequest immediate refusals.
func (b *refusalBudget) recordCompletion() {
	if b.spentCount.Load() > 0 {
		b.spentCount.Add(-refusalsPerRequest)
	}
}

// waitBeforeRefusal returns at once unless the budget is spent.
func (b *refusalBudget) waitBeforeRefusal() {
	if b.spentCount.Load() < maxRefusalBurst {
		b.spentCount.Add(1)
	} else {
		time.Sleep(refusalDelay)
	}
}
