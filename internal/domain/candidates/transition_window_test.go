package candidates

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/budget"
	"ringstore/internal/testing/sim"
)

func TestTransferWindowFollowsLatency(t *testing.T) {
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	window := newTransferWindow(process, budget.New(process, func(time.Duration) budget.Load { return budget.Load{} }))
	for _, phase := range []struct {
		latency       time.Duration
		expectedCount int
	}{{maxPieceLatency / 2, maxWindowDivisor}, {2 * maxPieceLatency, 1}} {
		const pieceCount, taskCount = 400, 2 * maxWindowDivisor
		runningCount, lastCount := 0, 0
		process.Run(time.Hour, func() {
			sched.ForEach(process, pieceCount, taskCount, func(index int) {
				release := window.AcquirePiece(maxPieceSize)
				runningCount++
				if index >= pieceCount-taskCount {
					lastCount = max(lastCount, runningCount)
				}
				process.Sleep(phase.latency)
				runningCount--
				release()
			})
		})
		if lastCount != phase.expectedCount {
			t.Errorf("latency=%v: running_count=%d, expected %d", phase.latency, lastCount, phase.expectedCount)
		}
	}
}
