package quorum

import (
	"sync/atomic"
	"time"
)

const (
	// fanoutCost is the cost of the first requests of one Fanout together.
	fanoutCost = 1200
	// Each successful Fanout earns hedgeCredit, so hedges add at most a tenth to the load.
	hedgeCredit = fanoutCost / 10
	// An early hedge is charged earlyCostFactor times its cost. Callers avoid slow nodes before they send, so it only replaces a
	// request that is late by chance (journal/performance/load-signals.md).
	earlyCostFactor = 3
	// maxDebt bounds a burst of hedges. Early hedges stop at maxEarlyDebt, which leaves enough to find a silent device.
	maxDebt      = 64 * fanoutCost
	maxEarlyDebt = 16 * fanoutCost
	// Both limits shrink until a burst is at most the load of burstTime, because a process with few requests may have few disks
	// to serve them. minBurstCount hedges remain, which suffice to find a slow device.
	burstTime     = 250 * time.Millisecond
	minBurstCount = 16
)

// hedgeBudget is a token bucket. Its zero value is full. Concurrent calls may exceed its limits by one cost each.
type hedgeBudget struct {
	debt atomic.Int64
	// meanInterval is a moving average of the time between two Fanouts, and lastStart the Unix time of the latest, in nanoseconds.
	meanInterval, lastStart atomic.Int64
}

func (b *hedgeBudget) addCredit(startedAt time.Time) {
	// Fanouts end out of order, and their negative intervals keep the mean right.
	interval := min(max(startedAt.UnixNano()-b.lastStart.Swap(startedAt.UnixNano()), -int64(burstTime)), int64(burstTime))
	b.meanInterval.Add((interval - b.meanInterval.Load()) / sampleWindow)
	if b.debt.Load() > 0 {
		b.debt.Add(-hedgeCredit)
	}
}

// scaleLimit reduces limit, a part of maxDebt, at a low rate of requests. unitCost is that of one hedge.
func (b *hedgeBudget) scaleLimit(limit int64, unitCost int) int64 {
	burst := fanoutCost * int64(burstTime) / max(b.meanInterval.Load(), 1)
	return limit * min(max(burst, minBurstCount*int64(unitCost)), maxDebt) / maxDebt
}

// tryCharge adds cost unless the debt has reached limit.
func (b *hedgeBudget) tryCharge(cost int, limit int64) bool {
	if b.debt.Load() >= limit {
		return false
	}
	b.debt.Add(int64(cost))
	return true
}
