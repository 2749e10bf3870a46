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
	halvingRate = 250
	// The pause after a bulk step is its duration, up to maxBulkStepDuration, for each bulkPauseRate client requests per second.
	bulkPauseRate       = 25
	maxBulkStepDuration = 100 * time.Millisecond
	maxBulkPause        = 5 * time.Second
	// idleRate is the number of client requests per second below which nothing is paced.
	idleRate           = 1
	loadSampleInterval = 250 * time.Millisecond
	// A count older than maxLoadSampleAge says little about the current rate.
	maxLoadSampleAge = 10 * time.Second
	// maxStepDuration caps the effect of a timeout, or of large transfers, which have their own pace.
	maxStepDuration     = 500 * time.Millisecond
	maxTransferDuration = 2 * time.Second
	initialDuration     = 20 * time.Millisecond
	// The pace of the steps covers the transfers of groups, whose size includes checksums.
	maxSmallTransferSize = maxGroupCopySize + maxGroupCopySize/64
	// Each device of the node adds transfersPerStep larger transfers for each step that may run.
	transfersPerStep = 0.5
)

// stepPace multiplies client_rate by rateFactor, and keeps at least minConcurrency steps running.
type stepPace struct{ rateFactor, minConcurrency float64 }

// The copying and the verification of a move each have a Pacer. A move that restores redundancy yields early, which keeps the
// tail of a moderate load short, but not without limit (journal/repair/client-latency.md).
var (
	transferPace  = stepPace{rateFactor: 1, minConcurrency: 0.25}
	scanPace      = stepPace{rateFactor: 3, minConcurrency: 0.25}
	movePace      = stepPace{rateFactor: 6, minConcurrency: 0.4}
	rebalancePace = stepPace{rateFactor: 8, minConcurrency: 0.25}
)

// spacer spaces the starts of operations by their recent duration.
type spacer struct {
	maxDuration  time.Duration
	meanDuration atomic.Int64
	// startLock guards lastStart.
	startLock *sched.Semaphore
	lastStart time.Time
}

func newSpacer(runtime sched.Runtime, maxDuration time.Duration) *spacer {
	s := &spacer{maxDuration: maxDuration, startLock: sched.NewSemaphore(runtime, 1)}
	s.meanDuration.Store(int64(initialDuration))
	return s
}

// runOperation keeps the mean number of running operations at getConcurrency, which may block.
func (s *spacer) runOperation(runtime sched.Runtime, getConcurrency func() float64, operation func()) {
	s.startLock.Acquire(1, time.Time{})
	spacing := time.Duration(float64(s.meanDuration.Load()) / getConcurrency())
	if delay := spacing - runtime.Now().Sub(s.lastStart); delay > 0 {
		runtime.Sleep(delay)
	}
	start := runtime.Now()
	s.lastStart = start
	s.startLock.Release(1)
	operation()
	s.meanDuration.Add((int64(min(runtime.Now().Sub(start), s.maxDuration)) - s.meanDuration.Load()) / 4)
}

// PacerOptions configures a Pacer.
type PacerOptions struct {
	// CountClientRequests may block. It is called only while the Pacer is in use.
	CountClientRequests func() (uint64, error)
	// CountDevices returns the number of the node's devices.
	CountDevices func() int
	// IsReachable is catalog.Environment.IsReachable.
	IsReachable func(m *catalog.Map, device ring.DeviceID) bool
	// Throttle is an additional byte limit, or nil.
	Throttle *Throttle
}

// Pacer keeps scans and moves behind client requests. It spaces the starts of their steps, and of their large transfers, in
// proportion to their recent duration and to the client request rate of the node. So it needs no model of the
// hardware: congestion lengthens the steps, and thereby the pauses. It is safe for concurrent use.
type Pacer struct {
	runtime          sched.Runtime
	options          PacerOptions
	steps, transfers *spacer
	// transferCount counts the large transfers that run or wait.
	transferCount atomic.Int32

	// loadLock guards the fields below.
	loadLock     *sched.Semaphore
	sampledAt    time.Time
	requestCount uint64
	clientRate   float64
}

// NewPacer returns a Pacer that starts no task.
func NewPacer(runtime sched.Runtime, options PacerOptions) *Pacer {
	return &Pacer{
		runtime: runtime, options: options, loadLock: sched.NewSemaphore(runtime, 1),
		steps: newSpacer(runtime, maxStepDuration), transfers: newSpacer(runtime, maxTransferDuration),
	}
}

// measureClientRate follows a rise at once, and a fall by half in each sample.
func (p *Pacer) measureClientRate() float64 {
	runtime := p.runtime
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
	count, err := p.options.CountClientRequests()
	now := p.runtime.Now()
	if err != nil {
		count = math.MaxUint64
	} else if count >= p.requestCount {
		p.clientRate = max(float64(count-p.requestCount)/now.Sub(p.sampledAt).Seconds(), p.clientRate/2)
	}
	p.sampledAt, p.requestCount = now, count
}

// IsIdle reports whether no client is active. It may block.
func (p *Pacer) IsIdle() bool { return p.measureClientRate() < idleRate }

// computeConcurrency is infinite while no client is active.
func (p *Pacer) computeConcurrency(pace stepPace) float64 {
	if clientRate := p.measureClientRate(); clientRate >= idleRate {
		return max(StepConcurrency/(1+pace.rateFactor*clientRate/halvingRate), pace.minConcurrency)
	}
	return math.Inf(1)
}

// RunStep runs step, which handles about one page of objects, when its turn has come.
func (p *Pacer) RunStep(step func() error) error { return p.runStep(scanPace, step) }

// RunPartitionStep is RunStep, but yields more to clients in a move that restores no redundancy.
func (p *Pacer) RunPartitionStep(m *catalog.Map, placement ring.Placement, step func() error) error {
	return p.runStep(p.selectPace(m, placement), step)
}

func (p *Pacer) selectPace(m *catalog.Map, placement ring.Placement) stepPace {
	isUnreachable := func(device ring.DeviceID) bool { return !p.options.IsReachable(m, device) }
	switch {
	case !placement.IsJoint():
		return scanPace
	case slices.ContainsFunc(placement.BlobPrimaries(), isUnreachable):
		return movePace
	}
	return rebalancePace
}

// PauseAfterBulkStep follows a step of duration that has read the records of many pages, for work that restores no redundancy.
func (p *Pacer) PauseAfterBulkStep(duration time.Duration) {
	if clientRate := p.measureClientRate(); clientRate >= idleRate {
		p.runtime.Sleep(min(time.Duration(float64(min(duration, maxBulkStepDuration))*clientRate/bulkPauseRate), maxBulkPause))
	}
}

func (p *Pacer) runStep(pace stepPace, step func() error) (err error) {
	p.steps.runOperation(p.runtime, func() float64 { return p.computeConcurrency(pace) }, func() { err = step() })
	return err
}

// RunTransfer implements Limiter.
func (p *Pacer) RunTransfer(size int, transfer func()) {
	p.WaitForBudget(size)
	if size <= maxSmallTransferSize {
		transfer()
		return
	}
	p.transferCount.Add(1)
	defer p.transferCount.Add(-1)
	p.transfers.runOperation(p.runtime, func() float64 {
		return p.computeConcurrency(transferPace) * transfersPerStep * float64(max(p.options.CountDevices(), 1))
	}, transfer)
}

// SelectLimiter returns p or, if isUrgent, a Limiter with only the Throttle of p.
func (p *Pacer) SelectLimiter(isUrgent bool) Limiter {
	if isUrgent {
		return urgentLimiter{Pacer: p}
	}
	return p
}

type urgentLimiter struct{ *Pacer }

func (l urgentLimiter) RunTransfer(size int, transfer func()) {
	l.WaitForBudget(size)
	transfer()
}

// WaitForBudget implements Limiter.
func (p *Pacer) WaitForBudget(size int) {
	if p.options.Throttle != nil {
		p.options.Throttle.WaitForBudget(size)
	}
}
