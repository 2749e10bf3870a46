package budget

import (
	"math"
	"testing"
	"time"

	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

const (
	modelCoreCount = 4
	modelTick      = 50 * time.Millisecond
	// modelServiceTime is the delay of the model at half of its capacity.
	modelServiceTime = 200 * time.Microsecond
	// modelDelayAveragingTime is that of loadsignal.Monitor.Delay.
	modelDelayAveragingTime = 250 * time.Millisecond
)

// nodeModel is a node whose delay follows the utilization of its cores, as that of a queue does. Its jobs never run out of work.
type nodeModel struct {
	world   *sim.World
	process *sim.Process
	budget  *Budget

	clientCores float64
	// baseDelay does not depend on the utilization. The delay of each tick is multiplied by a random factor between e^-noise and e^noise.
	baseDelay time.Duration
	noise     float64
	// diskDelayPerCore is added to a disk delay of 10 ms for each core of index steps.
	diskDelayPerCore time.Duration
	// costFactor is the real cost of work over its estimate.
	costFactor     float64
	isShedding     bool
	maxRepairCores float64

	// pendingWork has been admitted and has not run. Like completedWork, it is in seconds.
	pendingWork, pendingIndexWork float64
	completedWork                 [classCount]float64
	utilization                   float64
	delay, diskDelay              float64
	maxWait                       time.Duration
}

func newNodeModel(t *testing.T, seed uint64, clientCores float64) *nodeModel {
	n := &nodeModel{world: sim.NewWorld(seed), clientCores: clientCores, costFactor: 1}
	t.Cleanup(n.world.Close)
	n.process = n.world.NewProcess()
	n.budget = New(n.process, n.measureLoad)
	n.process.Go(func() {
		for {
			n.process.Sleep(modelTick)
			n.runTick()
			n.budget.SampleLoad()
		}
	})
	return n
}

func (n *nodeModel) runTick() {
	demand := n.clientCores + n.pendingWork*n.costFactor/modelTick.Seconds()
	weight := 1 - math.Exp(-modelTick.Seconds()/modelDelayAveragingTime.Seconds())
	n.utilization += weight * (demand/modelCoreCount - n.utilization)
	bounded := min(n.utilization, 0.995)
	delay := (n.baseDelay.Seconds() + modelServiceTime.Seconds()*bounded/(1-bounded)) * math.Exp(n.noise*(2*n.world.Random.Float64()-1))
	n.delay += weight * (delay - n.delay)
	if n.diskDelayPerCore > 0 {
		n.diskDelay += weight * (0.01 + n.diskDelayPerCore.Seconds()*n.pendingIndexWork/modelTick.Seconds() - n.diskDelay)
	}
	n.pendingWork, n.pendingIndexWork = 0, 0
}

func (n *nodeModel) measureLoad(time.Duration) Load {
	utilization := min(n.utilization, 1)
	return Load{
		ClientRate: 1000 * n.clientCores, UsedCores: utilization * modelCoreCount, IdleShare: 1 - utilization,
		SchedulingDelay: time.Duration(n.delay * float64(time.Second)), DiskDelay: time.Duration(n.diskDelay * float64(time.Second)),
		IsShedding: n.isShedding, MaxRepairCores: n.maxRepairCores,
	}
}

// startJob repeats step as fast as the budget admits it, on up to modelCoreCount cores.
func (n *nodeModel) startJob(step Step) {
	n.process.Go(func() {
		for {
			startedAt := n.process.Now()
			n.budget.WaitForStep(step)
			n.maxWait = max(n.maxWait, n.process.Now().Sub(startedAt))
			n.recordWork(step.Class, step.Cost)
			if !step.IsTransfer {
				n.pendingIndexWork += step.Cost.Seconds()
			}
			n.process.Sleep(step.Cost / modelCoreCount)
		}
	})
}

func (n *nodeModel) recordWork(class rpc.Class, cost time.Duration) {
	n.pendingWork, n.completedWork[class] = n.pendingWork+cost.Seconds(), n.completedWork[class]+cost.Seconds()
}

// measureCores returns the mean rate of each class during the next duration.
func (n *nodeModel) measureCores(duration time.Duration) (cores classRates) {
	before := n.completedWork
	n.world.RunFor(duration)
	for class := range cores {
		cores[class] = (n.completedWork[class] - before[class]) / duration.Seconds()
	}
	return cores
}

// sampleRepair returns the mean, the lowest and the highest rate of Repair among the next secondCount seconds.
func (n *nodeModel) sampleRepair(secondCount int) (mean, lowest, highest float64) {
	lowest = math.Inf(1)
	for range secondCount {
		cores := n.measureCores(time.Second)[Repair]
		mean, lowest, highest = mean+cores/float64(secondCount), min(lowest, cores), max(highest, cores)
	}
	return mean, lowest, highest
}

func expectBetween(t *testing.T, name string, actual, lower, upper float64) {
	t.Helper()
	if !(actual >= lower && actual <= upper) {
		t.Errorf("%s=%.4g, expected %.4g to %.4g", name, actual, lower, upper)
	}
}
