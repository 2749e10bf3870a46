// Package admission shares the capacity of a gateway, and of the nodes behind it, between tenants.
//
// A request counts as a request in progress, and reserves the memory that it buffers. While it waits for nodes it holds slots or, if it
// is a large transfer, the bytes of its pieces. Each of these is a pool. A tenant that finds one exhausted waits in its own queue, and
// the tenant that uses least is served first. A request that would join a long and delayed queue is refused at once. Only Admit,
// ReserveMemory, AcquireSlots and AcquireUpdates refuse, and callers use them before a request has any effect.
package admission

import (
	"cmp"
	"math"
	"sync"
	"time"

	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/trace"
)

// DefaultMaxBufferedBytes is the default of Limits.MaxBufferedBytes.
const DefaultMaxBufferedBytes = 2 << 30

const (
	// shareFactor limits a tenant to this multiple of the free requests or memory. One busy tenant therefore
	// leaves a quarter of the capacity free, and n of them leave 1/(3n+1).
	shareFactor = 3
	// All unsigned requests together leave 1/signedReserveDivisor of the capacity that signed requests do not hold. One of their
	// accounts is limited to unsignedShareFactor times what is free above that reserve, which alone is also three quarters.
	signedReserveDivisor = 8
	unsignedShareFactor  = 6
	// Signed requests can use all capacity above that reserve. So an unsigned account may always hold 1/minimumShareDivisor
	// of the free capacity or of the signed usage, whichever is smaller.
	minimumShareDivisor = 32
	// timerInterval is the period of the checks for timeouts while requests wait.
	timerInterval = 100 * time.Millisecond

	// A refusal costs CPU, so it is charged to its tenant. Each finished request pays for refusalsPerRequest of them. A debt
	// above freeRefusalCount delays each refusal in proportion, up to maxRefusalDelay. Clients that retry without a
	// backoff therefore settle at the rate that they pay for, and a short stall of the nodes delays refusals little.
	refusalsPerRequest = 8
	freeRefusalCount   = 4096
	delayPerRefusal    = 10 * time.Microsecond
	maxRefusalDelay    = 500 * time.Millisecond
	maxRefusalDebt     = freeRefusalCount + int(maxRefusalDelay/delayPerRefusal)
)

// Limits holds the fixed bounds, within which the number of slots adapts to the load. A zero field selects the default.
type Limits struct {
	// MaxRequests bounds the requests in progress. The default is 4,096.
	MaxRequests int64
	// MaxBufferedBytes bounds the object bytes that they hold in memory. The default is DefaultMaxBufferedBytes.
	// A transfer that needs more runs alone.
	MaxBufferedBytes int64
	// MaxWait is how long a request waits for memory before it is refused. The default is 20 s.
	MaxWait time.Duration
	// IsShedding, if set, reports whether other gateways should take the requests. The slots then have their lowest limit, and
	// a request that would wait long for one is refused. It must not block.
	IsShedding func() bool
}

// Controller admits the requests of one gateway. It is safe for concurrent use, and needs no shutdown.
type Controller struct {
	maxWait time.Duration

	mutex sync.Mutex
	// tenants keeps each tenant of the catalog that a request has named.
	tenants map[catalog.TenantID]*Tenant
	// requests has no queues: it bounds the length of the others.
	requests, memory pool
	slots            slotPool
	pieces           piecePool
	updates          pool
	abortedCount     uint64
	rateRefusalCount uint64
	// readAheadRefusedAt is the last time at which a download got less read-ahead than it asked for.
	readAheadRefusedAt time.Time
	// isTimerPending means that runTimer will be called.
	isTimerPending bool
}

// Tenant holds the accounts of one tenant.
type Tenant struct {
	controller                               *Controller
	requests, memory, slots, pieces, updates account
	// documents is the sibling of memory for documents and responses, which therefore do not queue behind transfers.
	documents        account
	refusalDebt      int
	computationMutex sync.Mutex
}

// NewController returns a Controller without requests.
func NewController(limits Limits) *Controller {
	if limits.IsShedding == nil {
		limits.IsShedding = func() bool { return false }
	}
	return &Controller{
		maxWait:  cmp.Or(limits.MaxWait, 20*time.Second),
		tenants:  map[catalog.TenantID]*Tenant{},
		requests: pool{capacity: cmp.Or(limits.MaxRequests, 4096)},
		memory:   pool{capacity: cmp.Or(limits.MaxBufferedBytes, DefaultMaxBufferedBytes), canGrant: canGrantMemory},
		slots:    slotPool{pool: pool{privateAmount: privateSlotCount, canGrant: canGrantSlots}, isShedding: limits.IsShedding},
		pieces:   newPiecePool(),
		updates:  pool{capacity: maxUpdateCount, canGrant: canGrantUpdates},
	}
}

// MakeUnsignedID returns the ID under which the unsigned requests to the buckets of owner are admitted. Other unsigned requests use 0.
func MakeUnsignedID(owner catalog.TenantID) catalog.TenantID { return ^owner }

// MakeWebIdentityID returns the ID under which the unsigned calls for the roles of owner are admitted. No TenantID reaches 1<<62.
func MakeWebIdentityID(owner catalog.TenantID) catalog.TenantID { return MakeUnsignedID(owner | 1<<62) }

func (c *Controller) newTenant(id catalog.TenantID) *Tenant {
	t, isUnsigned := &Tenant{controller: c}, id == 0 || id > math.MaxInt64
	t.requests.isUnsigned = isUnsigned
	t.memory = account{sibling: &t.documents, isUnsigned: isUnsigned}
	t.documents = account{sibling: &t.memory, isUnsigned: isUnsigned}
	return t
}

// fitsShare reports whether a pool of fixed capacity has amount for the tenant of a, which is charged for usage.
// Only a first reservation may exceed a share, because a transfer of that size could otherwise never run.
func (p *pool) fitsShare(a *account, usage, amount int64) bool {
	free := p.capacity - p.used
	fitsMinimumShare := usage+amount <= min(free, p.used-p.unsignedUsed)/minimumShareDivisor
	aboveReserve := free - (free+p.unsignedUsed)/signedReserveDivisor
	if a.isUnsigned && !fitsMinimumShare && (usage >= unsignedShareFactor*aboveReserve || usage > 0 && amount > aboveReserve) {
		return false
	}
	fitsMaximumShare := usage == 0 || usage+amount <= p.capacity*shareFactor/(shareFactor+1)
	return amount <= free && usage < shareFactor*free && fitsMaximumShare
}

// Permit is the capacity that one request holds. Only the goroutine of the request calls its methods, except those for read-ahead.
type Permit struct {
	tenant *Tenant
	client clientState
	// hasMemory and hasSlots mean that a release is due, although the controller may have revoked the claim.
	hasMemory, hasSlots bool
	memory, slots       claim
}

// Admit reports whether a request that arrived at now may proceed. If so, the caller must release permit, which must be zero.
// The request joins no queue. connection is aborted if it stalls while it holds memory that another tenant needs.
func (c *Controller) Admit(permit *Permit, id catalog.TenantID, connection Connection, now time.Time) bool {
	c.mutex.Lock()
	t := c.tenants[id]
	if t == nil {
		t = c.newTenant(id)
		c.tenants[id] = t
	}
	switch {
	case !c.requests.fitsShare(&t.requests, t.requests.used, 1):
		return t.refuseAndUnlock(&c.requests.refusalCount)
	case c.slots.decideRefusal(&t.slots, now):
		return t.refuseAndUnlock(&c.slots.refusalCount)
	}
	c.requests.addUsage(&t.requests, 1, now)
	c.mutex.Unlock()
	permit.tenant, permit.client.connection = t, connection
	return true
}

// RecordRateRefusal charges an admitted request that a rate limit has refused as any other refusal.
func (p *Permit) RecordRateRefusal() {
	c := p.tenant.controller
	p.client.wasRefused = true
	c.mutex.Lock()
	p.tenant.refuseAndUnlock(&c.rateRefusalCount)
}

// refuseAndUnlock increments refusalCount, charges the refusal to t, and returns false.
func (t *Tenant) refuseAndUnlock(refusalCount *uint64) bool {
	*refusalCount++
	delay := time.Duration(t.refusalDebt-freeRefusalCount) * delayPerRefusal
	t.refusalDebt = min(t.refusalDebt+1, maxRefusalDebt)
	t.controller.mutex.Unlock()
	time.Sleep(delay)
	return false
}

// Tenant returns the tenant of an admitted request.
func (p *Permit) Tenant() *Tenant { return p.tenant }

// Release ends an admitted request.
func (p *Permit) Release() {
	p.ReleaseSlots(false)
	t, c := p.tenant, p.tenant.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests.addUsage(&t.requests, -1, time.Time{})
	if !p.client.wasRefused {
		t.refusalDebt = max(t.refusalDebt-refusalsPerRequest, 0)
	}
	if p.hasMemory {
		p.releaseMemoryLocked(time.Now())
	}
}

// waitAndUnlock queues entry, and reports whether it was granted.
func (c *Controller) waitAndUnlock(exhausted *pool, entry *claim, now time.Time) bool {
	exhausted.enqueue(entry, now)
	c.startTimerLocked()
	c.mutex.Unlock()
	defer trace.Process.BeginWait().End(trace.PhaseAdmission)
	return <-entry.decided
}

func (c *Controller) startTimerLocked() {
	if !c.isTimerPending && c.slots.waiterCount+c.pieces.waiterCount+c.memory.waiterCount+c.updates.waiterCount > 0 {
		c.isTimerPending = true
		time.AfterFunc(timerInterval, c.runTimer)
	}
}

// runTimer lets the queues advance although no request finishes.
func (c *Controller) runTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.slots.applyTimeouts(now)
	c.startPiecesLocked(now)
	c.applyMemoryTimeoutsLocked(now)
	c.applyUpdateTimeoutsLocked(now)
	c.isTimerPending = false
	c.startTimerLocked()
}

// CollectMetrics adds the state of the pools to samples.
func (c *Controller) CollectMetrics(samples telemetry.Samples) {
	c.mutex.Lock()
	requests, memory, slots, pieces, abortedCount := c.requests, c.memory, c.slots.pool, c.pieces.pool, c.abortedCount
	rateRefusalCount, updates := c.rateRefusalCount, c.updates
	pieces.capacity = max(pieces.capacity, 1)
	slots.capacity = max(int64(c.slots.limit.estimate), minConcurrency)
	c.mutex.Unlock()
	requests.collectMetrics(samples.WithLabel("resource", "requests"))
	memory.collectMetrics(samples.WithLabel("resource", "bytes"))
	slots.collectMetrics(samples.WithLabel("resource", "slots"))
	pieces.collectMetrics(samples.WithLabel("resource", "pieces"))
	updates.collectMetrics(samples.WithLabel("resource", "updates"))
	samples.AddGauge("s3_admission_slots", "Adaptive limit of the work that waits for nodes.", float64(slots.capacity))
	samples.AddCounter("s3_admission_aborted_transfers_total", "Stalled transfers whose memory another tenant needed.", abortedCount)
	samples.AddCounter("s3_rate_limit_refusals_total", "Requests that got SlowDown from the rate limit of a quota.", rateRefusalCount)
}

func (p *pool) collectMetrics(samples telemetry.Samples) {
	utilization := min(float64(p.used)/float64(p.capacity), 1)
	samples.AddGauge("s3_admission_utilization_ratio", "Fraction of the gateway's capacity that requests in progress hold.", utilization)
	samples.AddGauge("s3_admission_waiting_requests", "Requests that wait for capacity.", float64(p.waiterCount))
	samples.AddCounter("s3_admission_refusals_total", "Requests that got SlowDown from this gateway's own limit.", p.refusalCount)
}
