package candidates

import (
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/budget"
)

const (
	// The pieces in transfer for the transitions of a node have between maxPieceSize and maxWindowDivisor times that many bytes.
	minPieceSize, maxPieceSize = 1 << 20, 8 << 20
	maxWindowDivisor           = 16
	// maxPieceLatency is the duration of maxPieceSize bytes above which the window halves.
	maxPieceLatency = 3 * time.Second
	// These are the CPU times of a piece on all nodes that it passes.
	pieceCost     = 300 * time.Microsecond
	pieceByteCost = 2 * budget.ByteCost
)

// transferWindow is a blob.Throttle that takes each piece from the budget, and keeps the queues of the devices short. A busy
// device gives transitions only its spare time, so a fixed window that fills idle devices would time out on it.
type transferWindow struct {
	runtime sched.Runtime
	budget  budget.Waiter
	bytes   *sched.Semaphore
	// divisor multiplies the size of each piece. A lost concurrent update is harmless.
	divisor atomic.Int64
}

func newTransferWindow(runtime sched.Runtime, waiter budget.Waiter) *transferWindow {
	w := &transferWindow{runtime: runtime, budget: waiter, bytes: sched.NewSemaphore(runtime, maxWindowDivisor*maxPieceSize)}
	w.divisor.Store(maxWindowDivisor)
	return w
}

// AcquirePiece implements blob.Throttle.
func (w *transferWindow) AcquirePiece(byteCount int) (release func()) {
	w.budget.WaitForStep(budget.Step{Class: budget.Maintenance, Cost: pieceCost + time.Duration(byteCount)*pieceByteCost, IsTransfer: true})
	weight := int64(min(max(byteCount, minPieceSize), maxPieceSize)) * w.divisor.Load()
	w.bytes.Acquire(weight, time.Time{})
	deadline := w.runtime.Now().Add(maxPieceLatency * time.Duration(max(byteCount/maxPieceSize, 1)))
	return func() {
		if w.runtime.Now().After(deadline) {
			w.divisor.Store(min(2*w.divisor.Load(), maxWindowDivisor))
		} else {
			w.divisor.Store(max(w.divisor.Load()-1, 1))
		}
		w.bytes.Release(weight)
	}
}
