package rpc

import (
	"testing"
	"time"
)

func TestLivenessDecisions(t *testing.T) {
	const millisecond = time.Millisecond
	var l liveness
	l.recordCall(1000 * millisecond)
	steps := []struct {
		name             string
		now, lastInbound instant
		wasStalled       bool
		expected         livenessAction
	}{
		{"before the ping delay", 1010, 900, false, actionNone},
		{"after the ping delay", 1050, 900, false, actionPing},
		{"before the suspicion delay", 1100, 900, false, actionNone},
		{"a pause of this process is not silence of the peer", 60_000, 900, true, actionNone},
		{"after the suspicion delay", 60_100, 900, false, actionSuspect},
		{"inbound bytes answer the ping", 60_200, 60_150, false, actionNone},
		{"the next ping has a longer delay", 60_230, 60_150, false, actionPing},
		{"after the silence timeout", 75_350, 60_150, false, actionClose},
	}
	for _, step := range steps {
		action, _ := l.decide(observation{
			now: step.now * millisecond, lastInbound: step.lastInbound * millisecond, hasCalls: true, wasStalled: step.wasStalled,
			suspicionDelay: stalledSuspicionDelay, silenceTimeout: defaultLimits.silenceTimeout,
		})
		if action != step.expected {
			t.Fatalf("%s: action=%d, expected %d", step.name, action, step.expected)
		}
	}
	if action, next := l.decide(observation{now: time.Hour, lastInbound: 2 * time.Minute}); action != actionNone || next != never {
		t.Fatalf("idle connection: action=%d next=%v, expected no timer", action, next)
	}
}

func TestPingDelayGrowsOnlyAboveTheBudget(t *testing.T) {
	for spacing, expected := range map[time.Duration]time.Duration{
		pingSpacing: minPingDelay, pingSpacing / 2: busyPingDelay << maxPingDoublingCount,
	} {
		var budget pingBudget
		for now := instant(0); now < time.Minute; now += spacing {
			budget.recordPing(now)
		}
		if delay, laterDelay := budget.getDelay(time.Minute), budget.getDelay(time.Minute+7*time.Second+time.Millisecond); delay != expected ||
			laterDelay != minPingDelay {
			t.Errorf("spacing=%v: delay=%v later_delay=%v, expected %v and %v", spacing, delay, laterDelay, expected, minPingDelay)
		}
		var l liveness
		l.recordCall(time.Second)
		if _, pingAt := l.decide(observation{now: time.Second, hasCalls: true, budgetDelay: expected}); pingAt != time.Second+expected {
			t.Errorf("budget_delay=%v: ping_at=%v, expected %v", expected, pingAt, time.Second+expected)
		}
	}
}

func TestSharedSuspicionDelayFollowsOverloadAndIgnoresOnePause(t *testing.T) {
	const sample = 2 * time.Second
	var roundTrip sharedRoundTrip
	requireDelay := func(now instant, minDelay, maxDelay time.Duration) {
		t.Helper()
		if delay := roundTrip.getSuspicionDelay(now); delay < minDelay || delay > maxDelay {
			t.Fatalf("delay=%v, expected %v to %v", delay, minDelay, maxDelay)
		}
	}
	roundTrip.addSample(time.Hour, 0)
	requireDelay(0, stalledSuspicionDelay, 2*stalledSuspicionDelay)
	for range 16 {
		roundTrip.addSample(sample, 0)
	}
	requireDelay(0, 2*sample, maxSharedSuspicionDelay)
	requireDelay(time.Hour, minSuspicionDelay, minSuspicionDelay)
}

func TestBaseDelayIsShortOnlyWithoutRecentStalls(t *testing.T) {
	var roundTrip sharedRoundTrip
	for _, step := range []struct {
		name             string
		now              instant
		sample, expected time.Duration
	}{
		{name: "first handshake", now: time.Hour, sample: time.Millisecond, expected: stalledSuspicionDelay},
		{name: "no stall since", now: 2 * time.Hour, expected: minSuspicionDelay},
		{name: "short stall", now: 3 * time.Hour, sample: 10 * time.Millisecond, expected: minSuspicionDelay + 20*time.Millisecond},
		{name: "decay", now: 3*time.Hour + 3*time.Second, expected: minSuspicionDelay + 10*time.Millisecond},
		{name: "long stall", now: 4 * time.Hour, sample: time.Minute, expected: stalledSuspicionDelay},
	} {
		roundTrip.addSample(step.sample, step.now)
		if delay := roundTrip.getBaseDelay(step.now); delay != step.expected {
			t.Errorf("%s: base_delay=%v, expected %v", step.name, delay, step.expected)
		}
	}
}

func TestSuspicionDelayFollowsSlowPeersButNotRepeatedStalls(t *testing.T) {
	const slowRoundTrip, promptRoundTrip = 1500 * time.Millisecond, time.Millisecond
	for _, test := range []struct {
		name               string
		peerCount          int
		repeatedRoundTrip  time.Duration
		minDelay, maxDelay time.Duration
	}{
		{"one peer stalls", 1, promptRoundTrip, stalledSuspicionDelay, 400 * time.Millisecond},
		{"one link is slow", 1, slowRoundTrip, slowRoundTrip, maxSharedSuspicionDelay},
		{"all peers stall", 4, promptRoundTrip, slowRoundTrip, maxSharedSuspicionDelay},
	} {
		endpoint, now := &Endpoint{}, time.Hour
		peers := make([]remotePeer, test.peerCount)
		for index := range 40 {
			remote, l := &peers[index%len(peers)], liveness{pingSentAt: now}
			remote.endpoint = endpoint
			now += slowRoundTrip
			if !l.recordPong(remote, now) {
				t.Fatalf("%s: a ping of round_trip=%v is not repeated", test.name, slowRoundTrip)
			}
			now += test.repeatedRoundTrip
			if l.recordPong(remote, now) {
				t.Fatalf("%s: a repetition is repeated", test.name)
			}
		}
		delay := max(peers[0].getSuspicionDelay(now), endpoint.roundTrip.getSuspicionDelay(now))
		if delay < test.minDelay || delay > test.maxDelay {
			t.Errorf("%s: suspicion_delay=%v, expected %v to %v", test.name, delay, test.minDelay, test.maxDelay)
		}
	}
}
