package quorum

import "sync/atomic"

const (
	// fanoutCost is the cost of the first requests of one Fanout together.
	fanoutCost = 1200
	// Each successful Fanout earns hedgeCredit, so hedges add at most a tenth to the load.
	hedgeCredit = fanoutCost / 10
	// maxDebt bounds a burst of hedges. Early hedges stop at maxEarlyDebt, which leaves enough to find a silent device.
	maxDebt      = 64 * fanoutCost
	maxEarlyDebt = 16 * fanoutCost
)

// hedgeBudget is a token bucket. Its zero value is full. Concurrent calls may exceed its limits by one cost each.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) addCredit() {
	if b.debt.Load() > 0 {
		b.debt.Add(-hedgeCredit)
	}
}

// tryCharge adds cost unless the debt has reached limit.
func (b *hedgeBudget) tryCharge(cost int, limit int64) bool {
	if b.debt.Load() >= limit {
		return false
	}
	b.debt.Add(int64(cost))
	return true
}
