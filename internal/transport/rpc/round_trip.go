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
)

// sharedRoundTrip is the mean round trip of pings and handshakes, across all peers. A large cluster has
// no recent sample for most peers, so under overload it would suspect them all and repeat their calls.
type sharedRoundTrip struct {
	// A lost concurrent update is harmless.
	mean, sampledAt atomic.Int64
}

func (s *sharedRoundTrip) getMean(now instant) time.Duration {
	return time.Duration(s.mean.Load()) >> (max(now-instant(s.sampledAt.Load()), 0) / roundTripHalfLife)
}

func (s *sharedRoundTrip) addSample(sample time.Duration, now instant) {
	// The cap keeps one long pause of a peer from delaying the detection of the next.
	mean, sample := s.getMean(now), min(sample, 2*s.getSuspicionDelay(now))
	s.mean.Store(int64(mean + (sample-mean)/8))
	s.sampledAt.Store(int64(now))
}

// getSuspicionDelay returns the least time for which any peer may leave a ping unanswered.
func (s *sharedRoundTrip) getSuspicionDelay(now instant) time.Duration {
	return min(minSuspicionDelay+4*s.getMean(now), maxSharedSuspicionDelay)
}
