package loadsignal

import (
	"slices"
	"time"
)

const (
	// minReferenceCount is the number of recent statements without which nothing is slow.
	minReferenceCount = 2
	// A statement is recent up to an age of recentAge ticks, which is below the number of ticks that the first level needs.
	// A node with a high delay requests the statements of its neighbors at that interval.
	recentAge = 2
)

// peerDelays collects one kind of delay of the peers. The zero value is empty.
type peerDelays struct {
	all, recent []time.Duration
}

// statedDelay holds the statements of one peer about one kind of delay. Each field is 0 if it is unknown.
type statedDelay struct {
	average, latest time.Duration
}

// recordStatement takes a delay of 0 as unknown.
func (s *statedDelay) recordStatement(delay time.Duration) {
	s.latest = delay
	if s.average == 0 {
		s.average = delay
	} else if delay > 0 {
		s.average += (delay - s.average) / replyWindow
	}
}

// addPeer takes the age of the peer's last statement, in ticks.
func (d *peerDelays) addPeer(delay statedDelay, isShedding bool, age int64) {
	if isShedding {
		d.all = append(d.all, unbounded)
		return
	}
	d.all = append(d.all, delay.average)
	if delay.latest > 0 && age <= recentAge {
		d.recent = append(d.recent, delay.latest)
	}
}

// computeReference returns the delay that three quarters of the peers do not exceed. A peer that sheds counts as unbounded,
// so about a quarter of the nodes shed at most, and none in a general overload. The averages and the older statements
// predate a sudden one, and an unknown delay counts as 0, so the result is at least the median of the recent known delays.
func (d *peerDelays) computeReference() time.Duration {
	if len(d.recent) < minReferenceCount {
		return unbounded
	}
	slices.Sort(d.all)
	slices.Sort(d.recent)
	return max(d.all[len(d.all)*3/4], d.recent[len(d.recent)/2])
}
