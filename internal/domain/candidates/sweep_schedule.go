package candidates

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
)

const (
	// idleTimePerItem separates two periodic passes in proportion to their size.
	idleTimePerItem = 5 * time.Millisecond
	// maxRestartItemCount bounds the pass after a restart, which then takes about a minute on an idle node.
	maxRestartItemCount = 1 << 18
)

// getSweepInterval returns the time between two passes over itemCount blobs or records.
func getSweepInterval(m *catalog.Map, itemCount int) time.Duration {
	return max(min(m.Settings.OrphanAge, m.Settings.TrashRetention), 10*jobs.GetRetryDelay(m), time.Duration(itemCount)*idleTimePerItem)
}

// sweepSchedule times the passes over all items of a device. Its times are cluster times.
//
// A restart loses the queues of candidates, and so causes a pass. That one is bounded, unless the device needs the space,
// and leaves the other items to the periodic pass. A restart neither advances nor delays the periodic pass.
type sweepSchedule struct {
	// finishedAt and itemCount describe the latest complete pass.
	finishedAt time.Time
	itemCount  int
	// idleSince is the start of the device, or the end of the latest step.
	idleSince time.Time
	// needsRestartPass holds until the first pass starts. wasTruncated means that the latest pass has ended at its bound.
	needsRestartPass, wasTruncated bool
	// isBounded and passItemCount describe the current pass.
	isBounded     bool
	passItemCount int
}

func newSweepSchedule(stored jobs.Progress, now time.Time, isNew bool) sweepSchedule {
	s := sweepSchedule{finishedAt: now, itemCount: int(stored.ReadSize), idleSince: now, needsRestartPass: !isNew}
	if stored.FinishedAt != 0 && stored.FinishedAt < now.UnixMilli() {
		s.finishedAt = time.UnixMilli(stored.FinishedAt)
	}
	return s
}

func (s *sweepSchedule) makeProgress(next ring.PartitionID) jobs.Progress {
	return jobs.Progress{Partition: next, FinishedAt: s.finishedAt.UnixMilli(), ReadSize: int64(s.itemCount)}
}

func (s *sweepSchedule) isPeriodicPassDue(m *catalog.Map, now time.Time) bool {
	return now.Sub(s.finishedAt) >= getSweepInterval(m, s.itemCount)
}

// isPassDue waits for restartDelay after a restart.
func (s *sweepSchedule) isPassDue(m *catalog.Map, now time.Time, restartDelay time.Duration, isUnderPressure func() bool) bool {
	if s.needsRestartPass {
		return now.Sub(s.idleSince) >= min(restartDelay, getSweepInterval(m, 0))
	}
	return s.isPeriodicPassDue(m, now) || s.wasTruncated && isUnderPressure()
}

func (s *sweepSchedule) startPass(m *catalog.Map, now time.Time) {
	s.isBounded = s.needsRestartPass && !s.isPeriodicPassDue(m, now)
	s.needsRestartPass, s.wasTruncated, s.passItemCount = false, false, 0
}

// recordStep returns the partitions that the pass has still to visit, which are remaining or none, and the progress to store.
func (s *sweepSchedule) recordStep(
	now time.Time, itemCount int, remaining []ring.PartitionID, isUnderPressure bool,
) ([]ring.PartitionID, jobs.Progress) {
	s.idleSince, s.passItemCount = now, s.passItemCount+itemCount
	if len(remaining) == 0 {
		s.finishedAt, s.itemCount = now, s.passItemCount
		return nil, s.makeProgress(0)
	}
	s.wasTruncated = s.isBounded && s.passItemCount >= maxRestartItemCount && !isUnderPressure
	if s.wasTruncated {
		return nil, s.makeProgress(remaining[0])
	}
	return remaining, s.makeProgress(remaining[0])
}
