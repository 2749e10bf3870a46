package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// pingSpacing is the inverse of the rate of pings that a process sustains, across all peers.
	pingSpacing = time.Second / 8
	// pingBurstTolerance is the level up to which a burst of pings causes no longer delay.
	pingBurstTolerance = 2 * time.Second
	// busyPingDelay replaces minPingDelay from half of that level.
	busyPingDelay = 50 * time.Millisecond
	// maxPingDoublingCount limits the first delay to 1.6 s.
	maxPingDoublingCount = 5
)

// pingBudget lengthens the silence that precedes a ping while a process sends many. With hundreds of
// peers no other call's reply interrupts that silence, so under load each slow call would add two messages.
type pingBudget struct {
	// emptyAt is the instant at which a leaky bucket is empty whose level each ping raises by pingSpacing.
	// A lost concurrent update is harmless.
	emptyAt atomic.Int64
}

func (b *pingBudget) recordPing(now instant) {
	level := max(instant(b.emptyAt.Load())-now, 0) + pingSpacing
	b.emptyAt.Store(int64(now + min(level, pingBurstTolerance+(maxPingDoublingCount+1)*time.Second)))
}

// getDelay doubles busyPingDelay for each second of the level above pingBurstTolerance.
func (b *pingBudget) getDelay(now instant) time.Duration {
	level := instant(b.emptyAt.Load()) - now
	if level < pingBurstTolerance/2 {
		return minPingDelay
	}
	return busyPingDelay << min(max(level-pingBurstTolerance, 0)/time.Second, maxPingDoublingCount)
}
