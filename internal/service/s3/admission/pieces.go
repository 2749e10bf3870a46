package admission

import (
	"math"
	"time"

	"ringstore/internal/cluster/activity"
)

const (
	// maxPieceWait is the wait after which a piece starts in excess of the limit.
	maxPieceWait = 20 * time.Second
	// minSharedLatency is the lowest target for the mean latency of small requests beside pieces.
	minSharedLatency = 5 * time.Millisecond
	// A probe also lasts until no piece has run for timerInterval, unless that takes maxPieceProbeDuration.
	maxPieceProbeDuration = probePeriod / 4
	// initialPieceBytes lets a few transfers run at full speed before any small request has run beside them.
	initialPieceBytes = 8 << 20
	// These are the lengths of the moving averages of an interference.
	baselineSampleCount = 32
	recentSampleCount   = 8
)

// piecePool bounds the bytes of large transfers that the nodes work on, so that they at most double the latency
// of small requests. Nobody waits for a single piece, so its own latency does not matter.
type piecePool struct {
	pool
	// interferences has activity.ClassRead and activity.ClassWrite. They wait for different resources.
	interferences [2]interference
	// limitedAt is the last time at which pieces waited because small requests exceeded their target.
	limitedAt time.Time
	// isPaused means that a probe admits no piece, to renew the baselines. releasedAt is the end of the last piece.
	isPaused   bool
	releasedAt time.Time
}

// interference relates the latency of one class of small requests to the pieces in progress.
type interference struct {
	// baseline is the latency without any piece.
	baseline movingAverage
	// latency covers the latest requests, of which the last finished at updatedAt.
	latency   movingAverage
	updatedAt time.Time
	// pieceBytes is the usage at which they ran. A request within its target never lowers it, so it outlasts an idle period.
	pieceBytes int64
}

func newPiecePool() piecePool {
	initial := interference{pieceBytes: initialPieceBytes}
	return piecePool{pool: pool{canGrant: canGrantPiece}, interferences: [...]interference{initial, initial}}
}

// canGrantPiece lets each tenant have one piece in progress, whatever the limit is.
func canGrantPiece(p *pool, entry *claim) bool { return p.used < p.capacity || entry.account.used == 0 }

// AcquirePiece implements blob.Throttle. The caller must not hold the slots of a Permit.
func (t *Tenant) AcquirePiece(byteCount int) (release func()) {
	c, now := t.controller, time.Now()
	entry := &claim{account: &t.pieces, amount: int64(byteCount)}
	c.mutex.Lock()
	c.slots.recordTenant(t, now)
	c.startPiecesLocked(now)
	if !c.pieces.isPaused && c.pieces.mayBypassQueue(entry) {
		c.pieces.grant(entry, now)
		c.mutex.Unlock()
	} else {
		c.waitAndUnlock(&c.pieces.pool, entry, now)
	}
	return func() {
		now := time.Now()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.pieces.release(entry, now)
		c.pieces.releasedAt = now
		c.startPiecesLocked(now)
	}
}

// startPiecesLocked also updates the capacity.
func (c *Controller) startPiecesLocked(now time.Time) {
	p := &c.pieces
	p.capacity = math.MaxInt64
	if c.slots.isContended(now) || knob[3].Load() == 1 {
		p.capacity = p.getLimit(now)
	}
	for entry := p.dequeueExpired(maxPieceWait, now); entry != nil; entry = p.dequeueExpired(maxPieceWait, now) {
		p.grant(entry, now)
		entry.decided <- true
	}
	isDraining := p.isPaused && (p.used > 0 || now.Sub(p.releasedAt) < timerInterval) && getProbeAge(now) < maxPieceProbeDuration
	p.isPaused = now.Sub(p.limitedAt) <= probePeriod && (getProbeAge(now) < probeDuration || isDraining)
	if !p.isPaused {
		p.grantWaiters(now)
	}
}

// getLimit assumes that the latency is proportional to the bytes of the pieces. Its constant part
// only makes the limit approach the target in several steps.
func (p *piecePool) getLimit(now time.Time) int64 {
	limit := float64(math.MaxInt64 / 2)
	for index := range p.interferences {
		if i := &p.interferences[index]; now.Sub(i.updatedAt) <= contentionTimeout {
			limit = min(limit, float64(i.pieceBytes)*float64(i.getTarget())/float64(max(i.latency.mean, 1)))
		}
	}
	return int64(limit)
}

func (i *interference) getTarget() time.Duration {
	return max(latencyFactor*i.baseline.mean, knobMs(1, minSharedLatency))
}

// recordRequest takes the latency of a request that the nodes have executed.
func (p *piecePool) recordRequest(entry *claim, now time.Time) {
	if entry.amount > 1 || entry.sample.class != activity.ClassRead && entry.sample.class != activity.ClassWrite {
		return
	}
	i := &p.interferences[entry.sample.class]
	latency := now.Sub(entry.since)
	if i.baseline.sampleCount > 0 {
		// The bound keeps one request that waited for a failed node from dominating the averages.
		latency = min(latency, recentSampleCount*i.getTarget())
	}
	if entry.sample.pieceBytes == 0 {
		i.baseline.addSample(latency, baselineSampleCount)
	}
	if p.isPaused {
		return
	}
	i.latency.addSample(latency, recentSampleCount)
	i.updatedAt = now
	switch pieceBytes := entry.sample.pieceBytes; {
	case latency <= i.getTarget():
		i.pieceBytes = max(i.pieceBytes, pieceBytes)
	case pieceBytes > 0:
		i.pieceBytes += (pieceBytes - i.pieceBytes) / recentSampleCount
	}
	if p.waiterCount > 0 && i.latency.mean > i.getTarget() {
		p.limitedAt = now
	}
}
