package repair

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
)

type waiterFunc func(budget.Step)

func (f waiterFunc) WaitForStep(step budget.Step) { f(step) }

// queueRun describes a job of 8 partitions with 3 steps each, which the budget admits at intervals of stepInterval.
type queueRun struct {
	stepInterval, stepDuration time.Duration
	// The steps of the first partition take firstStepDuration more.
	firstStepDuration time.Duration
	isLastUrgent      bool
}

// runJob returns the order in which the partitions end, the highest number of concurrent steps, and the number of admitted steps.
func (r queueRun) runJob() (order []int, maxRunningCount, admittedCount int) {
	world := sim.NewWorld(1)
	defer world.Close()
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 6, PartitionCount: 8})
	process, runningCount, stepCounts := world.NewProcess(), 0, make([]int, 8)
	job := PartitionJob{Deadline: process.Now().Add(time.Hour)}
	for index := range stepCounts {
		job.Placements = append(job.Placements, catalogtest.GetPlacement(m, ring.MakePartitionID(ring.Hot, index)))
	}
	job.IsUrgent = func(placement ring.Placement) bool { return r.isLastUrgent && placement.Partition.Index() == 7 }
	job.RunStep = func(index int, _ bool) (bool, error) {
		runningCount++
		maxRunningCount = max(maxRunningCount, runningCount)
		process.Sleep(r.stepDuration)
		if index == 0 {
			process.Sleep(r.firstStepDuration)
		}
		runningCount--
		stepCounts[index]++
		if stepCounts[index] == 3 {
			order = append(order, index)
		}
		return stepCounts[index] < 3, nil
	}
	waiter := waiterFunc(func(budget.Step) {
		admittedCount++
		process.Sleep(r.stepInterval)
	})
	process.Run(time.Hour, func() { NewStepRunner(process, waiter, nil).RunPartitions(m, job) })
	return order, maxRunningCount, admittedCount
}

func TestPartitionsFinishInOrder(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, c := range map[string]struct {
		run                                         queueRun
		expectedOrder                               []int
		expectedRunningCount, expectedAdmittedCount int
	}{
		"small budget": {queueRun{stepInterval: 10 * step, stepDuration: step}, []int{0, 1, 2, 3, 4, 5, 6, 7}, 1, 24},
		"large budget": {queueRun{stepInterval: step / 10, stepDuration: step}, []int{0, 1, 2, 3, 4, 5, 6, 7}, 8, 24},
		"first partition stalls": {
			queueRun{stepInterval: 10 * step, stepDuration: step, firstStepDuration: time.Minute}, []int{1, 2, 3, 4, 5, 6, 7, 0}, 2, 24,
		},
		"urgent partition": {queueRun{stepInterval: 10 * step, stepDuration: step, isLastUrgent: true}, []int{7, 0, 1, 2, 3, 4, 5, 6}, 1, 21},
	} {
		order, runningCount, admittedCount := c.run.runJob()
		if !slices.Equal(order, c.expectedOrder) || runningCount != c.expectedRunningCount || admittedCount != c.expectedAdmittedCount {
			t.Errorf("%s: order=%v max_running_count=%d admitted_count=%d, expected %v, %d and %d", name, order, runningCount, admittedCount,
				c.expectedOrder, c.expectedRunningCount, c.expectedAdmittedCount)
		}
	}
}

func TestUrgencyRisesWithEachDownPrimary(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 13})
	placement := catalogtest.GetPlacement(m, ring.MakePartitionID(ring.Cold, 0))
	placement.Next = placement.Current
	for downCount, expected := range []float64{0, 0.5, 0.75, 1, 1} {
		if urgency := ComputeUrgency(m, placement); urgency != expected || LacksMargin(m, placement) != (downCount == 4) {
			t.Errorf("down_count=%d: urgency=%v lacks_margin=%t, expected urgency=%v", downCount, urgency, LacksMargin(m, placement), expected)
		}
		m = catalogtest.SetNodeDown(m, m.FindDevice(placement.Current[downCount]).Node, true)
	}
}
