package budget

import (
	"math"
	"time"

	"ringstore/internal/transport/rpc"
)

const (
	sampleInterval = 200 * time.Millisecond
	// Below minClientRate requests per second, the node has no clients and background work has no limit.
	minClientRate = 1
	// The limit falls while less than a target share of the processors is idle. The headroom is 1 at idleShareRange above it.
	// Repair and the most urgent work have minIdleShare. Work without urgency gains nothing from a longer tail of the clients.
	minIdleShare, maxIdleShare = 0.2, 0.45
	idleShareRange             = 0.4
	// The CPU time of a node with few requests says nothing about its capacity. The floors assume a whole core up to
	// lightClientRate, and then less, down to minCapacity.
	lightClientRate = 100
	minCapacity     = 0.25
	// urgencyLifetime outlasts the wait of a step.
	urgencyLifetime = MaxStepDelay + 5*time.Second

	// Requests pass until they alone have a debt of requestAllowance, so on evenly loaded nodes only new steps wait.
	requestAllowance = 250 * time.Millisecond
	// MaxRequestDelay is far below every timeout, so that no deferral is taken for a fault.
	MaxRequestDelay = 500 * time.Millisecond
)

// Load describes a node since the previous sample.
type Load struct {
	// ClientRate is the number of requests per second that the node has served for clients.
	ClientRate float64
	// UsedCores is the CPU time of the process per second. On a congested node that is its capacity, whatever limits it.
	UsedCores float64
	// IdleShare is the part of the processors that the process could have used too.
	IdleShare float64
	// SchedulingDelay is the mean wait of a request for a processor, and DiskDelay the mean duration of a client's disk access.
	SchedulingDelay, DiskDelay time.Duration
	// IsShedding means that the node is slow against its peers.
	IsShedding bool
	// MaxRepairCores, unless it is 0, bounds Repair under any load.
	MaxRepairCores float64
}

// ticket is the position of a step in the accounts of its class.
type ticket struct {
	class           rpc.Class
	processor, disk float64
}

// state is the budget of one node.
//
// Invariants:
//   - Each class has at least its floor, unless Load.MaxRepairCores is lower. No rate is 0.
//   - No step waits for longer than MaxStepDelay, and no request for longer than MaxRequestDelay.
//   - No floor falls as the urgency of its class rises.
type state struct {
	// processors is charged with all work, and disks with the steps that read the indexes.
	processors, disks resource
	// requests has the rates of processors, and is charged only with requests. So work in progress precedes new steps.
	requests [classCount]account
	load     Load
	// now is the time since the start, and sampledAt that of load.
	now, sampledAt time.Duration
	urgencies      [classCount]urgency
}

// urgency is the highest value that was stated recently.
type urgency struct {
	value     float64
	expiresAt time.Duration
}

func newState() *state {
	s := &state{
		processors: resource{delaySlack: 300 * time.Microsecond, maxDelay: 20 * time.Millisecond},
		disks:      resource{delaySlack: time.Millisecond, maxDelay: time.Second},
	}
	s.updateRates()
	return s
}

func (s *state) advanceTime(elapsed time.Duration) {
	s.now += elapsed
	for class := Repair; class < classCount; class++ {
		s.processors.accounts[class].addCredit(elapsed)
		s.disks.accounts[class].addCredit(elapsed)
		s.requests[class].addCredit(elapsed)
	}
}

func (s *state) hasClients() bool { return s.load.ClientRate >= minClientRate }

// applySample requires that time has advanced since the previous sample.
func (s *state) applySample(load Load) {
	interval := s.now - s.sampledAt
	// One interval without a request is no proof that the clients have left.
	load.ClientRate = max(load.ClientRate, min(s.load.ClientRate, 32*minClientRate)*math.Exp2(-float64(interval)/float64(sampleInterval)))
	s.load, s.sampledAt = load, s.now
	headroom, floors := min((load.IdleShare-s.computeIdleTarget())/idleShareRange, 1), s.computeFloors()
	if load.IsShedding {
		headroom = minHeadroom
	}
	s.processors.applySample(interval, load.SchedulingDelay, headroom, floors)
	s.disks.applySample(interval, load.DiskDelay, 1, floors)
	if !s.hasClients() {
		s.processors.resetLimit()
		s.disks.resetLimit()
	}
	s.updateRates()
}

// computeIdleTarget returns the lowest target of a class that has work.
func (s *state) computeIdleTarget() float64 {
	if s.processors.accounts[Repair].wasInDebt || s.getUrgency(Repair) > 0 {
		return minIdleShare
	}
	urgency := 0.0
	for class := Collection; class < classCount; class++ {
		if s.processors.accounts[class].wasInDebt {
			urgency = max(urgency, s.getUrgency(class))
		}
	}
	return maxIdleShare - urgency*(maxIdleShare-minIdleShare)
}

func (s *state) getUrgency(class rpc.Class) float64 {
	if s.now >= s.urgencies[class].expiresAt {
		return 0
	}
	return s.urgencies[class].value
}

func (s *state) recordUrgency(class rpc.Class, value float64) {
	previous := s.getUrgency(class)
	if value >= previous {
		s.urgencies[class] = urgency{value: value, expiresAt: s.now + urgencyLifetime}
	}
	if value > previous {
		s.updateRates()
	}
}

func (s *state) computeFloors() *classRates {
	var floors classRates
	capacity := max(s.load.UsedCores, lightClientRate/max(s.load.ClientRate, lightClientRate), minCapacity)
	for class := Repair; class < classCount; class++ {
		properties := &classProperties[class]
		share := properties.minShare + s.getUrgency(class)*(properties.maxShare-properties.minShare)
		floors[class] = share * capacity
	}
	return &floors
}

func (s *state) updateRates() {
	floors := s.computeFloors()
	for _, r := range []*resource{&s.processors, &s.disks} {
		for class := Repair; class < classCount; class++ {
			rate := math.Inf(1)
			if s.hasClients() {
				rate = r.computeRate(int(class), floors)
			}
			if class == Repair && s.load.MaxRepairCores > 0 {
				rate = min(rate, s.load.MaxRepairCores)
			}
			r.accounts[class].setRate(rate)
		}
	}
	for class := Repair; class < classCount; class++ {
		s.requests[class].setRate(s.processors.accounts[class].rate)
	}
}

func (s *state) chargeStep(step Step) ticket {
	s.recordUrgency(step.Class, step.Urgency)
	t := ticket{class: step.Class, processor: s.processors.accounts[step.Class].addCharge(step.Cost)}
	if !step.IsTransfer {
		t.disk = s.disks.accounts[step.Class].addCharge(step.Cost)
	}
	return t
}

// computeStepDelay returns the remaining wait of the step with t, at the current rates.
func (s *state) computeStepDelay(t ticket) time.Duration {
	return max(s.processors.accounts[t.class].computeDelay(t.processor), s.disks.accounts[t.class].computeDelay(t.disk))
}

// chargeRequest returns the time for which the request is deferred.
func (s *state) chargeRequest(class rpc.Class, cost time.Duration) time.Duration {
	s.processors.accounts[class].addCharge(cost)
	a := &s.requests[class]
	return min(max(a.computeDelay(a.addCharge(cost))-requestAllowance, 0), MaxRequestDelay)
}
