package budget

import (
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

// Waiter is the budget of a node, as a job sees it.
type Waiter interface {
	// WaitForStep charges step.Cost, and blocks until the earlier work of step.Class is paid for, or for MaxStepDelay.
	// The caller holds no permit, and no lock that a client, a feed, a checkpoint or a recovery needs.
	WaitForStep(step Step)
}

// Budget is the budget of one node. It starts no task, and is safe for concurrent use.
type Budget struct {
	runtime sched.Runtime
	// measureLoad describes the interval since its previous call. It must not block.
	measureLoad func(interval time.Duration) Load

	mutex     sync.Mutex
	state     *state
	updatedAt time.Time
	// stepDelays and requestDelays sum the waits of each class.
	stepDelays, requestDelays [classCount]time.Duration
}

// New returns a Budget that calls measureLoad at most once in each sampleInterval, and never concurrently.
func New(runtime sched.Runtime, measureLoad func(interval time.Duration) Load) *Budget {
	return &Budget{runtime: runtime, measureLoad: measureLoad, state: newState(), updatedAt: runtime.Now()}
}

// lockState returns with the mutex held, and with the state at the current time.
func (b *Budget) lockState() *state {
	b.mutex.Lock()
	now, s := b.runtime.Now(), b.state
	s.advanceTime(max(now.Sub(b.updatedAt), 0))
	b.updatedAt = now
	if interval := s.now - s.sampledAt; interval >= sampleInterval {
		s.applySample(b.measureLoad(interval))
	}
	return s
}

// SampleLoad is called periodically, so that the baselines are known before background work begins.
func (b *Budget) SampleLoad() {
	b.lockState()
	b.mutex.Unlock()
}

// IsIdle reports whether the node serves no client.
func (b *Budget) IsIdle() bool {
	defer b.mutex.Unlock()
	return !b.lockState().hasClients()
}

// RecordUrgency states Step.Urgency without a step.
func (b *Budget) RecordUrgency(class rpc.Class, urgency float64) {
	defer b.mutex.Unlock()
	b.lockState().recordUrgency(class, min(urgency, 1))
}

// WaitForStep implements Waiter.
func (b *Budget) WaitForStep(step Step) {
	s := b.lockState()
	t, startedAt := s.chargeStep(step), s.now
	for {
		// The rates may rise with each sample.
		delay := min(s.computeStepDelay(t), startedAt+MaxStepDelay-s.now, sampleInterval)
		if delay < time.Microsecond {
			break
		}
		b.mutex.Unlock()
		b.runtime.Sleep(delay)
		b.lockState()
	}
	b.stepDelays[step.Class] += s.now - startedAt
	b.mutex.Unlock()
}

// HandleWait serves WaitMethod for a caller that has been checked.
func (b *Budget) HandleWait(step *Step) (*rpc.Empty, error) {
	if err := step.validate(); err != nil {
		return nil, err
	}
	b.WaitForStep(*step)
	return &rpc.Empty{}, nil
}

// WaitForRequest implements rpc.Budget.
func (b *Budget) WaitForRequest(class rpc.Class, cost time.Duration) {
	delay := b.lockState().chargeRequest(class, cost)
	b.requestDelays[class] += delay
	b.mutex.Unlock()
	if delay > 0 {
		b.runtime.Sleep(delay)
	}
}

// ChargeCost implements rpc.Budget.
func (b *Budget) ChargeCost(class rpc.Class, cost time.Duration) {
	defer b.mutex.Unlock()
	b.lockState().chargeRequest(class, cost)
}
