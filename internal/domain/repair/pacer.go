package repair

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

const (
	// StepConcurrency is the number of steps that a job runs at once while no client is active.
	StepConcurrency = 16
	// The mean number of running steps is StepConcurrency / (1 + client_rate/halvingRate).
	halvingRate    = 250
	minConcurrency = 0.25
	// rebalanceRateFactor multiplies client_rate for the moves of partitions whose primaries are all up.
	rebalanceRateFactor = 4
	// idleRate is the number of client requests per second below which the default byte limit is lifted.
	idleRate           = 1
	loadSampleInterval = 250 * time.Millisecond
	// A count older than maxLoadSampleAge says little about the current rate.
	maxLoadSampleAge = 10 * time.Second
	// maxStepDuration caps the effect of a timeout, or of large transfers, which the byte limit paces.
	maxStepDuration     = 500 * time.Millisecond
	initialStepDuration = 20 * time.Millisecond
)

// Pacer keeps scans and moves behind client requests. It spaces the starts of their steps in proportion to
// the duration of recent steps and to the client request rate of the node. So it needs no model of the
// hardware: congestion lengthens the steps, and thereby the pauses. It is safe for concurrent use.
type Pacer struct {
	// IsLimitFixed applies the byte limit also while no client is active. It may be set before the first call.
	IsLimitFixed bool

	throttle            *Throttle
	countClientRequests func() (uint64, error)
	meanStepDuration    atomic.Int64

	// startLock guards lastStart.
	startLock *sched.Semaphore
	lastStart time.Time

	// loadLock guards the fields below.
	loadLock     *sched.Semaphore
	sampledAt    time.Time
	requestCount uint64
	clientRate   float64
}

// NewPacer returns a Pacer that calls countClientRequests, which may block, only while it is in use.
func NewPacer(throttle *Throttle, countClientRequests func() (uint64, error)) *Pacer {
	p := &Pacer{
		throttle: throttle, countClientRequests: countClientRequests,
		startLock: sched.NewSemaphore(throttle.runtime, 1), loadLock: sched.NewSemaphore(throttle.runtime, 1),
	}
	p.meanStepDuration.Store(int64(initialStepDuration))
	return p
}

// measureClientRate follows a rise at once, and a fall by half in each sample.
func (p *Pacer) measureClientRate() float64 {
	runtime := p.throttle.runtime
	p.loadLock.Acquire(1, time.Time{})
	defer p.loadLock.Release(1)
	if runtime.Now().Sub(p.sampledAt) > maxLoadSampleAge {
		p.sampleLoad()
		p.clientRate = 0
		runtime.Sleep(loadSampleInterval / 5)
		p.sampleLoad()
	} else if runtime.Now().Sub(p.sampledAt) >= loadSampleInterval {
		p.sampleLoad()
	}
	return p.clientRate
}

// sampleLoad keeps the rate if the node does not answer or has restarted.
func (p *Pacer) sampleLoad() {
	count, err := p.countClientRequests()
	now := p.throttle.runtime.Now()
	if err != nil {
		count = math.MaxUint64
	} else if count >= p.requestCount {
		p.clientRate = max(float64(count-p.requestCount)/now.Sub(p.sampledAt).Seconds(), p.clientRate/2)
	}
	p.sampledAt, p.requestCount = now, count
}

func computeConcurrency(clientRate float64) float64 {
	return max(StepConcurrency/(1+clientRate/halvingRate), minConcurrency)
}

// RunStep runs step, which handles about one page of objects, when its turn has come.
func (p *Pacer) RunStep(step func() error) error { return p.runStep(1, step) }

// RunPartitionStep is RunStep, but yields more to clients in a move that restores no redundancy.
func (p *Pacer) RunPartitionStep(m *catalog.Map, placement ring.Placement, step func() error) error {
	if placement.IsJoint() && !slices.ContainsFunc(placement.Current[:placement.Partition.Policy().CopyCount()], m.IsDeviceDown) {
		return p.runStep(rebalanceRateFactor, step)
	}
	return p.RunStep(step)
}

func (p *Pacer) runStep(rateFactor float64, step func() error) error {
	runtime := p.throttle.runtime
	p.startLock.Acquire(1, time.Time{})
	if clientRate := p.measureClientRate(); clientRate >= idleRate {
		spacing := time.Duration(float64(p.meanStepDuration.Load()) / computeConcurrency(rateFactor*clientRate))
		if delay := spacing - runtime.Now().Sub(p.lastStart); delay > 0 {
			runtime.Sleep(delay)
		}
	}
	start := runtime.Now()
	p.lastStart = start
	p.startLock.Release(1)
	err := step()
	p.meanStepDuration.Add((int64(min(runtime.Now().Sub(start), maxStepDuration)) - p.meanStepDuration.Load()) / 4)
	return err
}

// RunTransfer implements Limiter.
func (p *Pacer) RunTransfer(size int, transfer func()) {
	p.WaitForBudget(size)
	transfer()
}

// WaitForBudget implements Limiter.
func (p *Pacer) WaitForBudget(size int) {
	if clientRate := p.measureClientRate(); clientRate >= idleRate || p.IsLimitFixed {
		p.throttle.WaitForBudget(int(float64(size) / min(computeConcurrency(clientRate), 1)))
	}
}
