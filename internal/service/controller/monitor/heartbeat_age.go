package monitor

import (
	"math"
	"time"

	"ringstore/internal/cluster/controlapi"
)

// unknownAge is that of a heartbeat which precedes the node's first reply from this leader.
const unknownAge = time.Duration(math.MaxInt64)

func (m *Monitor) readClock(now time.Time) controlapi.LeaderTime {
	return controlapi.LeaderTime{ElectedAt: m.electedAt.UnixNano(), Elapsed: now.Sub(m.electedAt)}
}

// computeAge returns an upper bound of the time since collectedAt.
func (m *Monitor) computeAge(collectedAt controlapi.LeaderTime, now time.Time) time.Duration {
	current := m.readClock(now)
	if collectedAt.ElectedAt != current.ElectedAt {
		return unknownAge
	}
	return current.Elapsed - collectedAt.Elapsed
}

// clampCollectionTime keeps a node whose clock has jumped ahead from dating heartbeat after its arrival at now.
func (m *Monitor) clampCollectionTime(heartbeat *controlapi.Heartbeat, now time.Time) {
	heartbeat.CollectedAt.Elapsed = min(heartbeat.CollectedAt.Elapsed, m.readClock(now).Elapsed)
}
