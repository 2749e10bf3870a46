package quorum

import (
	"time"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
)

// A request is replaced without budget after overdueFactor hedge delays, but not before minOverdueTime.
const (
	overdueFactor  = 4
	minOverdueTime = time.Second
)

func (f *Fanout[Request, Reply]) readsBlob(device ring.DeviceID) bool {
	return f.ReplacementCount > 0 && (f.BlobSource == 0 || f.BlobSource == device)
}

// computeHedgeCost returns the load that the replacement of the request to device adds.
func (f *Fanout[Request, Reply]) computeHedgeCost(device ring.DeviceID) int {
	switch {
	case device == f.BlobSource:
		return fanoutCost * f.ReplacementCount
	case f.readsBlob(device):
		return fanoutCost * f.ReplacementCount / f.sentCount
	}
	return fanoutCost / f.sentCount
}

// chargeBudget measures the smallest burst in reads if every request is one, and otherwise in operations.
func (f *Fanout[Request, Reply]) chargeBudget(cost int, limit int64) bool {
	unitCost := fanoutCost
	if f.ReplacementCount > 0 && f.BlobSource == 0 {
		unitCost /= f.sentCount
	}
	return f.Hedge.budget.tryCharge(cost, f.Hedge.budget.scaleLimit(limit, unitCost))
}

// isLateAtOnce reports whether device is slow. Congestion also makes devices appear slow, so the blob reads of one that still
// replies are replaced only while half of the budget is left.
func (f *Fanout[Request, Reply]) isLateAtOnce(device ring.DeviceID) bool {
	if f.Hedge != nil && f.Hedge.IsSlow(device) {
		return !f.readsBlob(device) || f.Hedge.isSilent(device) || f.chargeBudget(0, maxDebt/2)
	}
	return f.WriteHedge != nil && f.WriteHedge.IsSlow(device)
}

func (f *Fanout[Request, Reply]) startHedgeTimerLocked(now time.Time) {
	f.lastSentAt, f.hedgeDelay = now, f.Hedge.Delay()+f.getTransferTime()
	f.hedgeDeadline = now.Add(f.hedgeDelay)
	// The replies to a busy or slow process are late because of its load, which hedges would raise.
	if f.HedgesEarly && !cpuload.IsBusy() && !f.Environment.Load.IsShedding() {
		f.hedgeDeadline = now.Add(f.Hedge.computeEarlyDelay() + f.getTransferTime())
	}
}

// expireHedgeDeadlineLocked makes the Pending requests Late, unless they are large transfers that deserve more time, or
// exceed the budget.
func (f *Fanout[Request, Reply]) expireHedgeDeadlineLocked() {
	now := f.Environment.Runtime.Now()
	if f.TransferSize >= MinLargeSize {
		switch peerDeadline := f.lastSentAt.Add(peerLatencyFactor * f.lastLatency); {
		case peerDeadline.After(now):
			f.hedgeDeadline = peerDeadline
			return
		case f.lastLatency == 0 && f.countSilentLocked() > f.FaultTolerance:
			// So many silent devices indicate congestion, which duplicates would increase.
			f.hedgeDeadline = now.Add(f.getTransferTime())
			return
		}
	}
	f.hedgeDeadline = now.Add(checkInterval)
	for index := range f.requests {
		request := &f.requests[index]
		if request.state != Pending || request.isAnswered {
			continue
		}
		if age := now.Sub(request.sentAt); f.admitHedge(request.device, age) {
			request.state, f.needsAlternative = Late, true
			f.unreplacedCount++
			f.pendingCount--
		} else if age < f.hedgeDelay {
			f.hedgeDeadline = sched.Earliest(f.hedgeDeadline, request.sentAt.Add(f.hedgeDelay))
		}
	}
}

// admitHedge reports whether a request of age may be replaced, and charges the budget unless device appears to have failed.
func (f *Fanout[Request, Reply]) admitHedge(device ring.DeviceID, age time.Duration) bool {
	// A new process would take an ordinary seek for a late reply, and its replacements would congest the disks.
	readCount := f.ReplacementCount
	if f.BlobSource == 0 {
		readCount += f.sentCount - 1
	}
	if f.readsBlob(device) && !f.Hedge.hasEnoughSamples() && age < time.Duration(min(readCount, ring.DataFragmentCount))*minHedgeDelay {
		return false
	}
	if age < f.hedgeDelay {
		return !f.readsBlob(device) && f.chargeBudget(earlyCostFactor*f.computeHedgeCost(device), maxEarlyDebt)
	}
	return age >= max(overdueFactor*f.hedgeDelay, minOverdueTime) || f.Hedge.isSilent(device) ||
		!f.Environment.IsReachable(f.Environment.Maps.Current(), device) || f.chargeBudget(f.computeHedgeCost(device), maxDebt)
}

// countSilentLocked omits the devices that are known to be slow.
func (f *Fanout[Request, Reply]) countSilentLocked() (count int) {
	for index := range f.requests {
		if request := &f.requests[index]; f.IsUnanswered(index) && !request.isAnswered && !request.isSlow {
			count++
		}
	}
	return count
}
