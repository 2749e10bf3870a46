package repair

import (
	"errors"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/budget"
)

const (
	// StepConcurrency is the number of steps that a job runs at once, at most.
	StepConcurrency = 16
	// These are the CPU times of the process that drives a step. The nodes charge the requests that they execute for it.
	stepCost = 300 * time.Microsecond
	blobCost = 12 * time.Microsecond
	// A transfer of up to maxSmallTransferSize bytes, which include checksums, is paid with the next step.
	maxSmallTransferSize = maxGroupCopySize + maxGroupCopySize/64
)

// StepRunner takes the steps and the transfers of repair from the budget of a node. It is safe for concurrent use.
type StepRunner struct {
	runtime sched.Runtime
	budget  budget.Waiter
	// throttle may be nil.
	throttle *Throttle
	// A step pays in advance for lastBlobCount blobs. Otherwise many would start before the cost of the first is known.
	lastBlobCount atomic.Int64
	unpaidSize    atomic.Int64
}

// NewStepRunner returns a StepRunner that starts no task while it is idle. throttle is an additional byte limit, or nil.
func NewStepRunner(runtime sched.Runtime, waiter budget.Waiter, throttle *Throttle) *StepRunner {
	r := &StepRunner{runtime: runtime, budget: waiter, throttle: throttle}
	r.lastBlobCount.Store(PageLength)
	return r
}

// WaitForStep precedes the work on about one page of objects. urgency is budget.Step.Urgency.
func (r *StepRunner) WaitForStep(urgency float64) {
	cost := stepCost + time.Duration(r.lastBlobCount.Load())*blobCost + time.Duration(r.unpaidSize.Swap(0))*budget.ByteCost
	r.budget.WaitForStep(budget.Step{Class: budget.Repair, Cost: cost, Urgency: urgency})
}

// RecordBatch implements Limiter.
func (r *StepRunner) RecordBatch(blobCount int) { r.lastBlobCount.Store(int64(blobCount)) }

// WaitForTransfer implements Limiter.
func (r *StepRunner) WaitForTransfer(size int, isUrgent bool) error {
	r.chargeTransfer(size, isUrgent)
	return nil
}

func (r *StepRunner) chargeTransfer(size int, isUrgent bool) {
	r.WaitForBytes(size)
	switch {
	case isUrgent:
	case size <= maxSmallTransferSize:
		r.unpaidSize.Add(int64(size))
	default:
		r.budget.WaitForStep(budget.Step{Class: budget.Repair, Cost: time.Duration(size) * budget.ByteCost, IsTransfer: true})
	}
}

// WaitForBytes implements Limiter.
func (r *StepRunner) WaitForBytes(size int) { r.throttle.WaitForBytes(size) }

// ErrPreempted means that a transfer was omitted, so that a partition without a margin can start.
var ErrPreempted = errors.New("the step has yielded to a partition without a margin")

// WithPreemption returns a Limiter that refuses the transfers that would wait for the budget while isPreempted holds.
// A page of large objects can otherwise keep a job in one step for hours.
func (r *StepRunner) WithPreemption(isPreempted func() bool) Limiter {
	return preemptibleLimiter{r, isPreempted}
}

type preemptibleLimiter struct {
	*StepRunner
	isPreempted func() bool
}

func (l preemptibleLimiter) WaitForTransfer(size int, isUrgent bool) error {
	if !isUrgent && size > maxSmallTransferSize && l.isPreempted() {
		return ErrPreempted
	}
	return l.StepRunner.WaitForTransfer(size, isUrgent)
}
