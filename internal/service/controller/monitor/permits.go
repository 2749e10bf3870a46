package monitor

import (
	"maps"
	"time"

	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	// PermitLapseDuration exceeds the life of a permit even if the leader's monotonic clock runs 10%
	// faster than the node's.
	PermitLapseDuration = controlapi.PermitDuration + controlapi.PermitDuration/10
	maxPermitCount      = 1 << 14
)

// Permits tracks the removal permits that a node may still use.
type Permits struct {
	// inheritedLapseAt is the time by which every permit of an earlier leader has lapsed.
	inheritedLapseAt time.Time
	outstanding      map[controlapi.RequestID]outstandingPermit
	stopCount        int
}

type outstandingPermit struct {
	lapseAt time.Time
	// attemptCount is the number of attempts under one request ID that have not been refused.
	attemptCount int
}

func newPermits(now time.Time) Permits {
	return Permits{inheritedLapseAt: now.Add(PermitLapseDuration), outstanding: map[controlapi.RequestID]outstandingPermit{}}
}

// Reserve must succeed before a permit request is proposed.
func (p *Permits) Reserve(id controlapi.RequestID, now time.Time) error {
	if guard.ChecksRemovals && p.stopCount > 0 {
		return rpc.Errorf(rpc.CodeOverloaded, "permits are stopped while a change waits for the outstanding ones")
	}
	if len(p.outstanding) >= maxPermitCount {
		p.removeLapsed(now)
		if len(p.outstanding) >= maxPermitCount {
			return rpc.Errorf(rpc.CodeOverloaded, "outstanding permit_count=%d is at its limit", len(p.outstanding))
		}
	}
	p.outstanding[id] = outstandingPermit{now.Add(PermitLapseDuration), p.outstanding[id].attemptCount + 1}
	return nil
}

// Cancel undoes the Reserve of an attempt that was refused.
func (p *Permits) Cancel(id controlapi.RequestID) {
	if permit := p.outstanding[id]; permit.attemptCount > 1 {
		p.outstanding[id] = outstandingPermit{permit.lapseAt, permit.attemptCount - 1}
	} else {
		p.Return(id)
	}
}

// Return notes that the holder will not use the permit again.
func (p *Permits) Return(id controlapi.RequestID) { delete(p.outstanding, id) }

// Stop makes Reserve fail until the matching Resume. Calls nest.
func (p *Permits) Stop() { p.stopCount++ }

// Resume undoes one Stop.
func (p *Permits) Resume() { p.stopCount-- }

// AreSettled reports whether every permit has been returned or has lapsed.
func (p *Permits) AreSettled(now time.Time) bool {
	p.removeLapsed(now)
	return len(p.outstanding) == 0 && !now.Before(p.inheritedLapseAt)
}

func (p *Permits) removeLapsed(now time.Time) {
	maps.DeleteFunc(p.outstanding, func(_ controlapi.RequestID, permit outstandingPermit) bool { return !now.Before(permit.lapseAt) })
}
