package repair

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
)

// runTestJob runs 8 partitions of 3 steps, and returns the order in which they end and the highest number of concurrent steps.
func runTestJob(clientRate float64, runStep func(pacer *Pacer, index int)) (order []int, maxRunningCount int) {
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	process.Run(time.Hour, func() {
		start, runningCount, stepCounts := process.Now(), 0, make([]int, 8)
		pacer := NewPacer(process, PacerOptions{
			CountClientRequests: func() (uint64, error) { return uint64(clientRate * process.Now().Sub(start).Seconds()), nil },
			CountDevices:        func() int { return 24 },
		})
		pacer.RunPartitions(nil, PartitionJob{Placements: make([]ring.Placement, len(stepCounts)), RunStep: func(index int) (bool, error) {
			err := pacer.RunStep(func() error {
				runningCount++
				maxRunningCount = max(maxRunningCount, runningCount)
				runStep(pacer, index)
				runningCount--
				return nil
			})
			stepCounts[index]++
			if stepCounts[index] == 3 {
				order = append(order, index)
			}
			return stepCounts[index] < 3, err
		}})
	})
	return order, maxRunningCount
}

func TestPartitionsFinishInOrder(t *testing.T) {
	const busyRate = 20 * halvingRate
	runSlowStep := func(pacer *Pacer, _ int) { pacer.runtime.Sleep(4 * maxStepDuration) }
	for name, c := range map[string]struct {
		clientRate    float64
		runStep       func(pacer *Pacer, index int)
		expectedCount int
		expectedLast  int
	}{
		"slow steps":    {busyRate, runSlowStep, 1, 7},
		"fewer clients": {2.5 * halvingRate, runSlowStep, 2, 7},
		"idle":          {0, runSlowStep, 8, -1},
		"large transfers": {busyRate, func(pacer *Pacer, _ int) {
			pacer.RunTransfer(4<<20, func() { pacer.runtime.Sleep(time.Minute) })
		}, 8, -1},
		"first partition stalls": {busyRate, func(pacer *Pacer, index int) {
			pacer.runtime.Sleep(map[bool]time.Duration{true: time.Minute, false: time.Millisecond}[index == 0])
		}, 2, 0},
	} {
		order, maxRunningCount := runTestJob(c.clientRate, c.runStep)
		if len(order) != 8 || maxRunningCount != c.expectedCount || c.expectedLast >= 0 && slices.Index(order, c.expectedLast) != 7 {
			t.Errorf("%s: order=%v max_running_count=%d, expected last_index=%d and %d", name, order, maxRunningCount, c.expectedLast, c.expectedCount)
		}
	}
}
