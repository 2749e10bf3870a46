package rpc

import (
	"fmt"
	"time"
)

const (
	// minPingDelay applies while the pingBudget is almost unused.
	minPingDelay = 20 * time.Millisecond
	// maxPingDelay is reached during a slow call.
	maxPingDelay      = 10 * time.Second
	pingBackoffFactor = 4

	// The base of a suspicion delay is minSuspicionDelay while no process stalls, and rises to stalledSuspicionDelay.
	minSuspicionDelay     = 30 * time.Millisecond
	stalledSuspicionDelay = 100 * time.Millisecond
	maxSuspicionDelay     = 2 * time.Second
	// maxUnconfirmedRoundTrip is the longest round trip that counts for a peer without a repeated ping. A slow link delays the
	// repetition too, but a peer that has stalled answers it at once.
	maxUnconfirmedRoundTrip = 100 * time.Millisecond
)

// liveness decides when a silent connection is pinged, suspected and closed. It does no I/O.
type liveness struct {
	lastCallAt instant
	// pingAt is the earliest time of the next ping, or 0 while nothing is awaited.
	pingAt    instant
	pingDelay time.Duration
	// pingSentAt is the time of the ping that no inbound bytes have followed yet, or 0.
	pingSentAt instant
	// waitingSince is pingSentAt, moved forward whenever this process was stalled.
	waitingSince instant
	// repeatedAt is the time of the unanswered repetition of a slow ping, or 0. If isSampleReplaced is set, the repetition counts
	// for the sharedRoundTrip in place of that ping.
	repeatedAt       instant
	isSampleReplaced bool
}

// observation is the input of liveness.decide.
type observation struct {
	now, lastInbound               instant
	hasCalls, wasStalled           bool
	suspicionDelay, silenceTimeout time.Duration
	// budgetDelay is the least silence before a ping that the pingBudget allows.
	budgetDelay time.Duration
}

type livenessAction uint8

const (
	actionNone livenessAction = iota
	actionPing
	actionSuspect
	actionClose
)

// recordCall returns the time at which decide is due.
func (l *liveness) recordCall(now instant) instant {
	l.lastCallAt, l.pingDelay = now, minPingDelay
	if l.pingAt == 0 || l.pingAt > now+minPingDelay {
		l.pingAt = now + minPingDelay
	}
	// An earlier pingAt belongs to an earlier call, which has scheduled the decision.
	return now + minPingDelay
}

// decide returns what to do now, and the time at which it is next due.
func (l *liveness) decide(o observation) (livenessAction, instant) {
	if l.pingSentAt != 0 && o.lastInbound >= l.pingSentAt {
		l.pingSentAt = 0
	}
	if l.pingSentAt != 0 {
		return l.decideUnanswered(o)
	}
	if !o.hasCalls && o.lastInbound >= l.lastCallAt {
		l.pingAt = 0
		return actionNone, never
	}
	if at := max(l.pingAt+max(o.budgetDelay-minPingDelay, 0), o.lastInbound+max(l.pingDelay, o.budgetDelay)); o.now < at {
		return actionNone, at
	}
	l.pingSentAt, l.waitingSince = o.now, o.now
	l.pingDelay = min(pingBackoffFactor*l.pingDelay, maxPingDelay)
	return actionPing, o.now + o.suspicionDelay
}

func (l *liveness) decideUnanswered(o observation) (livenessAction, instant) {
	if o.wasStalled {
		l.waitingSince = o.now
	}
	switch waited := o.now - l.waitingSince; {
	case waited >= o.silenceTimeout:
		return actionClose, never
	case waited >= o.suspicionDelay:
		return actionSuspect, min(o.now+waited, l.waitingSince+o.silenceTimeout)
	default:
		return actionNone, l.waitingSince + o.suspicionDelay
	}
}

func (r *remotePeer) getSuspicionDelay(now instant) time.Duration {
	return min(r.endpoint.roundTrip.getBaseDelay(now)+3*time.Duration(r.roundTrip.Load()), maxSuspicionDelay)
}

func (c *connection) recordPong(now instant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.liveness.recordPong(c.remote, now) {
		pingCounter.Inc()
		c.enqueueLocked(outboundFrame{kind: framePing})
	}
}

// recordPong updates the round trips of remote and of its endpoint, and reports whether the ping must be repeated.
func (l *liveness) recordPong(remote *remotePeer, now instant) (needsRepetition bool) {
	shared := &remote.endpoint.roundTrip
	switch {
	case l.repeatedAt != 0:
		sample := now - l.repeatedAt
		l.repeatedAt = 0
		if l.isSampleReplaced {
			shared.addSample(sample, now)
		}
		remote.addSample(sample, now)
	case l.pingSentAt != 0:
		sample := now - l.pingSentAt
		l.pingSentAt, l.isSampleReplaced, needsRepetition = 0, false, sample > maxUnconfirmedRoundTrip
		if needsRepetition {
			// Prompt peers get no pings, so the stalls of one peer would otherwise look like an overload of all.
			l.repeatedAt, l.isSampleReplaced = now, shared.lastSlowPeer.Swap(remote) == remote
		}
		if !l.isSampleReplaced {
			shared.addSample(sample, now)
		}
		remote.addSample(min(sample, maxUnconfirmedRoundTrip), now)
	}
	return needsRepetition
}

func (r *remotePeer) addSample(sample time.Duration, now instant) {
	// The cap keeps one long pause of the peer from delaying the detection of the next.
	sample = min(sample, r.getSuspicionDelay(now))
	r.roundTrip.Store(max(int64(sample), r.roundTrip.Load()*3/4))
}

func (c *connection) sweep(now instant, wasStalled bool) {
	e, remote := c.endpoint, c.remote
	if wasStalled {
		e.roundTrip.recordStall(stallThreshold, now)
	}
	c.mutex.Lock()
	if c.isClosed.Load() {
		c.mutex.Unlock()
		return
	}
	callCount := c.table.count
	nextDeadline := c.table.failExpired(e, remote.peer, now)
	if c.table.count < callCount {
		c.dropExpiredFramesLocked()
		if c.liveness.pingAt == 0 {
			// An expired long poll starts the pings, so that a dead connection is replaced.
			c.liveness.recordCall(now)
		}
	}
	if c.queue.length == 0 && len(c.queue.items) > maxIdleQueueCapacity {
		c.queue = fifo[outboundFrame]{}
	}
	if c.isDialQueued.Load() {
		// The peer has not been asked yet, so it is not silent.
		c.lastInbound.Store(int64(now))
	}
	action, nextDecision := c.liveness.decide(observation{
		now: now, lastInbound: instant(c.lastInbound.Load()), hasCalls: c.table.awaitsPromptReply(), wasStalled: wasStalled,
		suspicionDelay: max(remote.getSuspicionDelay(now), e.roundTrip.getSuspicionDelay(now)),
		silenceTimeout: e.limits.silenceTimeout, budgetDelay: max(e.pings.getDelay(now), 2*e.roundTrip.getMean(now)),
	})
	if action == actionPing {
		e.pings.recordPing(now)
		pingCounter.Inc()
		c.enqueueLocked(outboundFrame{kind: framePing})
	}
	c.schedule = 0
	c.schedule.advance(&e.monitor, c, min(nextDeadline, nextDecision))
	c.mutex.Unlock()

	switch action {
	case actionSuspect:
		remote.suspectIfSilent(now)
	case actionClose:
		c.close(fmt.Errorf("peer was silent for timeout=%v", e.limits.silenceTimeout))
	}
}

// suspectIfSilent does nothing if another connection of the peer has received bytes recently.
func (r *remotePeer) suspectIfSilent(now instant) {
	isSilent := func() bool { return now-instant(r.lastInbound.Load()) >= r.endpoint.roundTrip.getBaseDelay(now) }
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The second check closes the race with recordInbound, which reads isSuspected without the lock.
	if isSilent() && !r.isSuspected.Swap(true) && !isSilent() {
		r.isSuspected.Store(false)
	}
}
