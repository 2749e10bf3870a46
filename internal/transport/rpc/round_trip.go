package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// roundTripHalfLife applies while there are no samples, as in a cluster that answers before any ping.
	roundTripHalfLife = 5 * time.Second
	// maxSharedSuspicionDelay is below the silence timeout.
	maxSharedSuspicionDelay = 10 * time.Second
	// A stall adds stallFactor times its duration to the base delay, which then falls by 1 ms in each stallDecayRatio ms.
	stallFactor     = 2
	stallDecayRatio = 300
	maxStallMargin  = stalledSuspicionDelay - minSuspicionDelay
)

// sharedRoundTrip is the mean round trip of pings and handshakes, across all peers. A large cluster has
// no recent sample for most peers, so under overload it would suspect them all and repeat their calls.
type sharedRoundTrip struct {
	// A lost concurrent update is harmless.
	mean, sampledAt atomic.Int64
	// marginEndsAt is the instant at which the margin for recent stalls has decayed, or 0 before the first sample.
	marginEndsAt atomic.Int64
	// lastSlowPeer is the last peer whose ping took over maxUnconfirmedRoundTrip.
	lastSlowPeer atomic.Pointer[remotePeer]
}

// recordStall notes that this process or a peer has not run for duration.
func (s *sharedRoundTrip) recordStall(duration time.Duration, now instant) {
	margin := max(min(stallFactor*duration, maxStallMargin), s.getBaseDelay(now)-minSuspicionDelay)
	s.marginEndsAt.Store(int64(now + margin*stallDecayRatio))
}

// getBaseDelay is short only after the process has seen no stall for a while, so a contended cluster has no more false suspicions.
func (s *sharedRoundTrip) getBaseDelay(now instant) time.Duration {
	endsAt := instant(s.marginEndsAt.Load())
	if endsAt == 0 {
		return stalledSuspicionDelay
	}
	return minSuspicionDelay + max(endsAt-now, 0)/stallDecayRatio
}

func (s *sharedRoundTrip) getMean(now instant) time.Duration {
	return time.Duration(s.mean.Load()) >> (max(now-instant(s.sampledAt.Load()), 0) / roundTripHalfLife)
}

func (s *sharedRoundTrip) addSample(sample time.Duration, now instant) {
	// The cap keeps one long pause of a peer from delaying the detection of the next.
	mean, sample := s.getMean(now), min(sample, 2*s.getSuspicionDelay(now))
	s.mean.Store(int64(mean + (sample-mean)/8))
	s.sampledAt.Store(int64(now))
	s.recordStall(sample, now)
}

// getSuspicionDelay returns the least time for which any peer may leave a ping unanswered.
func (s *sharedRoundTrip) getSuspicionDelay(now instant) time.Duration {
	return min(s.getBaseDelay(now)+4*s.getMean(now), maxSharedSuspicionDelay)
}
