package budget

import (
	"math"
	"time"
)

const (
	// The target of a delay is delayTolerance times its baseline, plus resource.delaySlack.
	delayTolerance = 1.4
	// One sample multiplies the limit by e^(gain * headroom), where the headroom is between minHeadroom and 1.
	gain        = 0.25
	minHeadroom = -4
	// The limit stays below maxUnusedFactor times its recent use, so that a burst of new work meets a limit that was tested.
	maxUnusedFactor = 3
	// averagingTime is the time constant of the baseline and of the recent use.
	averagingTime = time.Second
	// A sample with up to quietFactor times the floor measures the baseline.
	quietFactor = 1.25
	// After baselineLifetime without such a sample, all classes run at their floors for probeDuration.
	baselineLifetime      = time.Minute
	staleBaselineLifetime = 10 * time.Second
	probeDuration         = time.Second
)

// classRates holds cores by class.
type classRates [classCount]float64

// resource is the feedback loop for the processors or the disks. It raises the rate of background work until the delay of
// the clients exceeds its baseline, which is that delay with background work at its floor.
type resource struct {
	// delaySlack is added to the target, and maxDelay bounds it. Both are constant.
	delaySlack, maxDelay time.Duration

	accounts [classCount]account
	// limit is shared by the classes for which isLimited holds, in proportion to their floors.
	limit     float64
	isLimited [classCount]bool
	recentUse float64
	// baseline is in seconds. baselineAge is the time since it was last measured.
	baseline    float64
	baselineAge time.Duration
	// isStale selects staleBaselineLifetime.
	isStale bool
	// probeTime is what remains of the current probe.
	probeTime time.Duration
}

// applySample takes the delay of the clients during the last interval. maxHeadroom covers the other signals of the resource.
func (r *resource) applySample(interval, delay time.Duration, maxHeadroom float64, floors *classRates) {
	var use, floor, limitedFloor float64
	for class := Repair; class < classCount; class++ {
		seconds, wasInDebt := r.accounts[class].takeUsage()
		use, r.isLimited[class] = use+seconds/interval.Seconds(), wasInDebt
		if wasInDebt || seconds > 0 {
			floor += floors[class]
		}
		if wasInDebt {
			limitedFloor += floors[class]
		}
	}
	weight := 1 - math.Exp(-interval.Seconds()/averagingTime.Seconds())
	r.recentUse += weight * (use - r.recentUse)
	r.updateBaseline(interval, delay, weight, use <= quietFactor*floor)
	if r.probeTime > 0 {
		return
	}
	target := min(delayTolerance*r.baseline+r.delaySlack.Seconds(), r.maxDelay.Seconds())
	headroom := max(min(1-delay.Seconds()/target, maxHeadroom), minHeadroom)
	r.limit = max(min(r.limit*math.Exp(gain*headroom), maxUnusedFactor*r.recentUse), limitedFloor)
}

func (r *resource) updateBaseline(interval, delay time.Duration, weight float64, isQuiet bool) {
	measured, wasProbing := min(delay, r.maxDelay).Seconds(), r.probeTime > 0
	// A delay far below the baseline shows that the load of the clients has fallen, but not how far.
	hasFallen := measured < (r.baseline-r.delaySlack.Seconds())/2
	if isQuiet || hasFallen {
		r.baseline += weight * (measured - r.baseline)
	}
	r.probeTime, r.baselineAge, r.isStale = max(r.probeTime-interval, 0), r.baselineAge+interval, r.isStale || hasFallen
	switch {
	case wasProbing:
		r.baseline, r.baselineAge, r.isStale = measured, 0, false
	case isQuiet:
		r.baselineAge = 0
	case r.baselineAge >= baselineLifetime, r.isStale && r.baselineAge >= staleBaselineLifetime:
		r.probeTime = probeDuration
	}
}

// resetLimit follows a time without clients, which says nothing about what they will leave.
func (r *resource) resetLimit() { r.limit, r.baselineAge, r.probeTime = 0, 0, 0 }

// computeRate returns the part of the limit that class gets, and at least its floor.
func (r *resource) computeRate(class int, floors *classRates) float64 {
	if r.probeTime > 0 {
		return floors[class]
	}
	totalFloor := 0.0
	for other, floor := range floors {
		if other == class || r.isLimited[other] {
			totalFloor += floor
		}
	}
	return floors[class] * max(r.limit/totalFloor, 1)
}
