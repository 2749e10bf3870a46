package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// pingSpacing is the inverse of the rate of pings that a process sustains, across all peers.
	pingSpacing = time.Second / 8
	// freePingDebt lets a burst of pings pass without a longer delay.
	freePingDebt = 2 * time.Second
	// maxPingDoublingCount limits the first delay to 1.6 s.
	maxPingDoublingCount = 5
)

// pingBudget lengthens the silence that precedes a ping while a process sends many. With hundreds of
// peers no other call's reply interrupts that silence, so under load each slow call would add two messages.
type pingBudget struct {
	// repaidAt is the instant at which the past pings average one per pingSpacing. A lost concurrent
	// update is harmless.
	repaidAt atomic.Int64
}

func (b *pingBudget) recordPing(now instant) {
	debt := max(instant(b.repaidAt.Load())-now, 0) + pingSpacing
	b.repaidAt.Store(int64(now + min(debt, freePingDebt+(maxPingDoublingCount+1)*time.Second)))
}

// getDelay doubles minPingDelay for each second of debt above freePingDebt.
func (b *pingBudget) getDelay(now instant) time.Duration {
	excess := max(instant(b.repaidAt.Load())-now-freePingDebt, 0)
	return minPingDelay << min(excess/time.Second, maxPingDoublingCount)
}
