package budget

import (
	"fmt"
	"math"
	"testing"
	"time"

	"ringstore/internal/transport/rpc"
)

var repairStep = Step{Class: Repair, Cost: 5 * time.Millisecond, Urgency: 0.5}

func computeFloor(class rpc.Class, urgency, capacity float64) float64 {
	properties := classProperties[class]
	return (properties.minShare + urgency*(properties.maxShare-properties.minShare)) * capacity
}

func TestNodeWithoutClientsHasNoLimit(t *testing.T) {
	n := newNodeModel(t, 1, 0)
	n.isShedding = true
	n.startJob(repairStep)
	expectBetween(t, "repair_cores", n.measureCores(10 * time.Second)[Repair], 0.95*modelCoreCount, 1.01*modelCoreCount)
	expectBetween(t, "max_wait_seconds", n.maxWait.Seconds(), 0, 0)
}

// The clients leave 2.5 cores. The estimates of the costs may be wrong, and the delay may be high and noisy for other reasons.
func TestIdleCoresAreUsedWithoutOscillation(t *testing.T) {
	for _, costFactor := range []float64{0.7, 1, 2} {
		for _, baseDelay := range []time.Duration{0, 3 * time.Millisecond} {
			for seed := range uint64(4) {
				t.Run(fmt.Sprintf("cost_factor=%v,base_delay=%v,seed=%d", costFactor, baseDelay, seed), func(t *testing.T) {
					n := newNodeModel(t, seed, 1.5)
					n.costFactor, n.baseDelay, n.noise = costFactor, baseDelay, 0.2*float64(seed)
					n.world.RunFor(5 * time.Second)
					n.startJob(repairStep)
					n.world.RunFor(10 * time.Second)
					mean, lowest, highest := n.sampleRepair(40)
					expectBetween(t, "utilization", (1.5+mean*costFactor)/modelCoreCount, 0.65, 0.82)
					expectBetween(t, "lowest_share_of_mean", lowest/mean, 0.7, 1)
					expectBetween(t, "highest_share_of_mean", highest/mean, 1, 1.3)
				})
			}
		}
	}
}

func TestFloorRisesWithUrgency(t *testing.T) {
	for class := Repair; class < classCount; class++ {
		for _, urgency := range []float64{0, 0.5, 1} {
			n := newNodeModel(t, 1, 3*modelCoreCount)
			n.startJob(Step{Class: class, Cost: 5 * time.Millisecond, Urgency: urgency})
			n.world.RunFor(5 * time.Second)
			floor := computeFloor(class, urgency, modelCoreCount)
			expectBetween(t, fmt.Sprintf("class=%d urgency=%v: cores", class, urgency), n.measureCores(20 * time.Second)[class], 0.95*floor, 1.05*floor)
		}
	}
}

// Each second draws new conditions, while a flood of requests and a job with huge steps take what they can.
func TestNoClassAndNoJobStarves(t *testing.T) {
	for seed := range uint64(10) {
		n := newNodeModel(t, seed, 1)
		n.startJob(repairStep)
		n.startJob(Step{Class: Maintenance, Cost: time.Millisecond})
		n.startJob(Step{Class: Maintenance, Cost: time.Minute})
		n.startJob(Step{Class: Collection, Cost: time.Millisecond})
		var maxRequestWait time.Duration
		for range 50 {
			n.process.Go(func() {
				for {
					startedAt := n.process.Now()
					n.budget.WaitForRequest(Collection, 20*time.Millisecond)
					maxRequestWait = max(maxRequestWait, n.process.Now().Sub(startedAt))
					n.process.Sleep(100 * time.Millisecond)
				}
			})
		}
		for range 12 {
			before := n.completedWork
			for range 12 {
				n.clientCores, n.baseDelay, n.isShedding = 8*n.world.Random.Float64(), n.world.DrawDuration(100*time.Millisecond), n.world.DrawBool(0.5)
				n.world.RunFor(time.Second)
			}
			expectBetween(t, "repair_seconds", n.completedWork[Repair]-before[Repair], 0.95*12*computeFloor(Repair, 0.5, minCapacity), math.Inf(1))
			for class := Repair; class < classCount; class++ {
				expectBetween(t, fmt.Sprintf("seed=%d class=%d: seconds", seed, class), n.completedWork[class]-before[class], 0.0009, math.Inf(1))
			}
		}
		expectBetween(t, "max_step_wait_seconds", n.maxWait.Seconds(), 0, MaxStepDelay.Seconds()+0.01)
		expectBetween(t, "max_request_wait_seconds", maxRequestWait.Seconds(), MaxRequestDelay.Seconds(), MaxRequestDelay.Seconds()+0.01)
	}
}

func TestBudgetYieldsToTriggerAndRecovers(t *testing.T) {
	for name, setTrigger := range map[string]func(n *nodeModel, isActive bool){
		"overload":  func(n *nodeModel, isActive bool) { n.clientCores = map[bool]float64{false: 1, true: 12}[isActive] },
		"slow node": func(n *nodeModel, isActive bool) { n.isShedding = isActive },
		"stolen cores": func(n *nodeModel, isActive bool) {
			n.baseDelay = map[bool]time.Duration{true: 100 * time.Millisecond}[isActive]
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNodeModel(t, 1, 1)
			n.startJob(repairStep)
			n.world.RunFor(baselineLifetime + 15*time.Second)
			usual := n.measureCores(5 * time.Second)[Repair]
			for range 3 {
				setTrigger(n, true)
				n.world.RunFor(1500 * time.Millisecond)
				cores := n.measureCores(20 * time.Second)[Repair]
				floor := computeFloor(Repair, 0.5, min(n.clientCores+cores, modelCoreCount))
				expectBetween(t, "cores_during_trigger", cores, 0.9*floor, 1.1*floor)
				setTrigger(n, false)
				n.world.RunFor(5 * time.Second)
				expectBetween(t, "cores_soon_after_trigger", n.measureCores(5 * time.Second)[Repair], 0.85*usual, 0.82*modelCoreCount-1)
				n.world.RunFor(8 * time.Second)
				expectBetween(t, "cores_after_trigger", n.measureCores(5 * time.Second)[Repair], 0.85*usual, 1.2*usual)
			}
		})
	}
}

func TestProbeCorrectsStaleBaseline(t *testing.T) {
	n := newNodeModel(t, 1, 0.5)
	n.diskDelayPerCore = 50 * time.Millisecond
	n.startJob(repairStep)
	n.world.RunFor(5 * time.Second)
	n.budget.state.disks.baseline = 0.025
	n.world.RunFor(20 * time.Second)
	expectBetween(t, "stale_disk_delay", n.diskDelay, 0.03, 0.04)
	n.world.RunFor(baselineLifetime)
	expectBetween(t, "baseline", n.budget.state.disks.baseline, 0.01, 0.02)
}

func TestDiskDelayLimitsIndexStepsButNoTransfers(t *testing.T) {
	n := newNodeModel(t, 1, 0.5)
	n.diskDelayPerCore = 20 * time.Millisecond
	n.world.RunFor(5 * time.Second)
	n.startJob(Step{Class: Maintenance, Cost: 2 * time.Millisecond})
	n.startJob(Step{Class: Repair, Cost: 5 * time.Millisecond, IsTransfer: true})
	n.world.RunFor(20 * time.Second)
	cores := n.measureCores(20 * time.Second)
	expectBetween(t, "index_cores", cores[Maintenance], 0.2, 0.4)
	expectBetween(t, "transfer_cores", cores[Repair], 1.5, 3)
}

func TestRepairShareAppliesWithoutClients(t *testing.T) {
	for _, clientCores := range []float64{0, 1, 12} {
		n := newNodeModel(t, 1, clientCores)
		n.maxRepairCores = 0.04
		n.startJob(Step{Class: Repair, Cost: time.Millisecond, Urgency: 1})
		n.world.RunFor(time.Second)
		expectBetween(t, "repair_cores", n.measureCores(20 * time.Second)[Repair], 0.038, 0.042)
	}
}

func TestInvalidStepIsRefused(t *testing.T) {
	n := newNodeModel(t, 1, 1)
	for _, step := range []Step{{}, {Class: classCount}, {Class: Repair, Cost: -1}, {Class: Repair, Urgency: 2}, {Class: Repair, Urgency: math.NaN()}} {
		if _, err := n.budget.HandleWait(&step); rpc.GetCode(err) != rpc.CodeInvalid {
			t.Errorf("step=%+v: error=%v, expected rpc.CodeInvalid", step, err)
		}
	}
}

func TestDebtOfStepsDefersNoRequest(t *testing.T) {
	n := newNodeModel(t, 1, 3*modelCoreCount)
	n.startJob(Step{Class: Collection, Cost: time.Second})
	n.world.RunFor(5 * time.Second)
	n.process.Run(time.Minute, func() {
		for range 100 {
			n.budget.WaitForRequest(Collection, time.Millisecond)
			n.process.Sleep(100 * time.Millisecond)
		}
	})
	expectBetween(t, "request_wait_seconds", n.budget.requestDelays[Collection].Seconds(), 0, 0)
}

func TestCostBeyondTheGreatestDebtAdmitsNoFurtherStep(t *testing.T) {
	n := newNodeModel(t, 1, 3*modelCoreCount)
	n.world.RunFor(time.Second)
	stepCount := 0
	for range 3 {
		n.process.Go(func() {
			for {
				n.budget.WaitForStep(Step{Class: Maintenance, Cost: time.Minute})
				stepCount++
				n.process.Sleep(time.Millisecond)
			}
		})
	}
	n.world.RunFor(10*MaxStepDelay + time.Second)
	// In each MaxStepDelay all tasks reach that limit, and one of them then finds the debt paid.
	expectBetween(t, "step_count", float64(stepCount), 30, 41)
}

func TestWorkWithoutUrgencyLeavesMoreCoresIdle(t *testing.T) {
	for urgency, expectedIdleShare := range map[float64]float64{0: maxIdleShare, 1: minIdleShare} {
		n := newNodeModel(t, 1, 1)
		n.baseDelay = 3 * time.Millisecond
		n.world.RunFor(5 * time.Second)
		n.startJob(Step{Class: Maintenance, Cost: 5 * time.Millisecond, Urgency: urgency})
		n.world.RunFor(20 * time.Second)
		idleShare := 1 - (1+n.measureCores(20 * time.Second)[Maintenance])/modelCoreCount
		expectBetween(t, "idle_share", idleShare, expectedIdleShare-0.02, expectedIdleShare+0.02)
	}
}
