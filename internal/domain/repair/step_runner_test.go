package repair

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/cluster/budget"
	"ringstore/internal/testing/sim"
)

func TestTransfersWaitForBudgetAndByteLimit(t *testing.T) {
	const transferCount, largeSize, smallSize = 1000, 4 << 20, maxGroupCopySize
	for name, c := range map[string]struct {
		size, bytesPerSecond  int
		isUrgent, isPreempted bool
		expectedWaitCount     int
		expectedCost          time.Duration
		expectedDuration      time.Duration
		expectedErr           error
	}{
		"large":            {size: largeSize, expectedWaitCount: transferCount, expectedCost: transferCount * largeSize * budget.ByteCost},
		"small":            {size: smallSize, expectedCost: transferCount * smallSize * budget.ByteCost},
		"urgent":           {size: largeSize, isUrgent: true},
		"byte limit":       {size: largeSize, isUrgent: true, bytesPerSecond: 100 << 20, expectedDuration: 40 * time.Second},
		"preempted":        {size: largeSize, isPreempted: true, expectedErr: ErrPreempted},
		"preempted small":  {size: smallSize, isPreempted: true, expectedCost: transferCount * smallSize * budget.ByteCost},
		"preempted urgent": {size: largeSize, isPreempted: true, isUrgent: true},
	} {
		world := sim.NewWorld(1)
		process, waitCount, cost := world.NewProcess(), 0, time.Duration(0)
		var throttle *Throttle
		if c.bytesPerSecond != 0 {
			throttle = NewThrottle(process, c.bytesPerSecond)
		}
		runner := NewStepRunner(process, waiterFunc(func(step budget.Step) { waitCount, cost = waitCount+1, cost+step.Cost }), throttle)
		limiter, startedAt := runner.WithPreemption(func() bool { return c.isPreempted }), process.Now()
		var err error
		process.Run(time.Hour, func() {
			for range transferCount {
				err = limiter.WaitForTransfer(c.size, c.isUrgent)
			}
			// The next step pays for the small transfers.
			limiter.RecordBatch(0)
			runner.WaitForStep(0)
		})
		waitCount, cost = waitCount-1, cost-stepCost
		duration := process.Now().Sub(startedAt).Round(time.Second)
		if waitCount != c.expectedWaitCount || cost != c.expectedCost || duration != c.expectedDuration || !errors.Is(err, c.expectedErr) {
			t.Errorf("%s: wait_count=%d cost=%v duration=%v error=%v, expected %+v", name, waitCount, cost, duration, err, c)
		}
		world.Close()
	}
}
