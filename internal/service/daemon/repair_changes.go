package daemon

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

const changesConcurrency = 12

// checkpointsPerInterval is the number of changed partitions above which a role lengthens its interval.
const checkpointsPerInterval = 96

// changesJob repairs the blobs of changed keys and then takes checkpoints.
//
// Invariant: a checkpoint covers a change only if its object is complete or the node has stored that
// the partition has incomplete objects.
type changesJob struct {
	*repairRole
	partitions map[ring.PartitionID]*changedPartition
	pollAt     time.Time
	events     deviceEvents
}

// changedPartition exists while the partition is in the node's work list.
type changedPartition struct {
	work register.Work
	// dueAt ends the current checkpoint interval, and sparseDueAt replaces it while work.IsSparse.
	dueAt, sparseDueAt time.Time
	cursor             version.Version
	// inspectedLatest is the Work.Latest that cursor covers.
	inspectedLatest version.Version
	// skippedAvailability is 0 unless cursor has passed misplaced objects that the backlog lacks. It is then the
	// digest of the availability at their inspection.
	skippedAvailability uint64
}

func (p *changedPartition) isDue(now time.Time) bool {
	// While a primary is unreachable, the changed objects lack a copy.
	if p.work.IsSparse && p.work.CanCheckpoint {
		return !now.Before(p.sparseDueAt)
	}
	return p.work.IsUrgent || !now.Before(p.dueAt)
}

func (j *changesJob) runPass() (hasMore bool, err error) {
	runtime, m := j.environment.Runtime, j.environment.Maps.Current()
	now, interval := runtime.Now(), m.Settings.CheckpointInterval
	hasRecentEvent := j.events.observeMap(m, now)
	if m.Rings[j.policy] == nil || len(j.partitions) == 0 && now.Before(j.pollAt) && !hasRecentEvent {
		return false, nil
	}
	j.pollAt = now.Add(min(interval/4, idlePollInterval))
	if err := j.backlog.load(); err != nil {
		return false, err
	}
	work, err := j.listWork(false)
	if err != nil {
		return false, err
	}
	sparseInterval := m.Settings.ScaleCheckpointInterval(len(work), checkpointsPerInterval)
	var due []*changedPartition
	previous := j.partitions
	j.partitions = make(map[ring.PartitionID]*changedPartition, len(work))
	for _, w := range work {
		state := previous[w.Partition]
		if state == nil {
			// The jitter spreads the checkpoints of partitions that changed together.
			state = &changedPartition{
				dueAt: now.Add(sched.Jitter(runtime, interval*2/3)), sparseDueAt: now.Add(sched.Jitter(runtime, sparseInterval*2/3)),
			}
		}
		state.work, j.partitions[w.Partition] = w, state
		isAffected := hasRecentEvent && w.CanCheckpoint && j.events.needsCheckpoint(m, w.Partition, now)
		if isAffected || state.isDue(now) && (w.CanCheckpoint || w.Latest != state.inspectedLatest) || j.hasStaleSkips(state) {
			due = append(due, state)
		}
	}
	_, err = processEach(j.Daemon, due, changesConcurrency, func(state *changedPartition) error {
		if err := j.processChanges(state); err != nil {
			return fmt.Errorf("partition=%v: %w", state.work.Partition, err)
		}
		if hasRecentEvent && state.work.CanCheckpoint && state.skippedAvailability == 0 {
			j.events.recordCheckpoint(m, state.work.Partition)
		}
		state.dueAt, state.sparseDueAt = runtime.Now().Add(interval), runtime.Now().Add(sparseInterval)
		return nil
	})
	return false, err
}

// hasStaleSkips reports whether a device has returned, restarted or failed since misplaced objects were skipped.
func (j *changesJob) hasStaleSkips(state *changedPartition) bool {
	m := j.environment.Maps.Current()
	placement, _ := m.FindPlacement(state.work.Partition)
	return state.skippedAvailability != 0 && state.skippedAvailability != j.digestAvailability(m, placement)
}

// makeBacklogFilter skips misplaced objects while a record primary is unreachable, because the change index
// keeps their keys. In the backlog, an overflow or a restart would cause a scan of all objects of the partition.
func (j *changesJob) makeBacklogFilter(state *changedPartition) func(repair.Health) bool {
	m := j.environment.Maps.Current()
	placement, _ := m.FindPlacement(state.work.Partition)
	availability := j.digestAvailability(m, placement)
	isUnreachable := func(device ring.DeviceID) bool {
		return !j.environment.IsReachable(j.environment.Maps.Current(), device)
	}
	return func(health repair.Health) (isRecorded bool) {
		if health != repair.Misplaced || !slices.ContainsFunc(placement.Primaries(), isUnreachable) {
			return true
		}
		state.skippedAvailability = availability
		return false
	}
}

func (j *changesJob) processChanges(state *changedPartition) error {
	partition := state.work.Partition
	if state.skippedAvailability != 0 && state.work.CanCheckpoint || j.hasStaleSkips(state) {
		state.cursor, state.inspectedLatest, state.skippedAvailability = version.Version{}, version.Version{}, 0
	}
	isRecorded := j.makeBacklogFilter(state)
	for hasMore := true; hasMore; {
		page, err := j.records.ListChanges(partition, state.cursor)
		if err != nil {
			return err
		}
		placement, _ := j.environment.Maps.Current().FindPlacement(partition)
		if placement.IsJoint() {
			return nil
		}
		if err := j.inspector.InspectKeys(placement, page.Keys, repair.ReadIndexes,
			j.makeFilteringRepairer(placement, true, j.throttle, isRecorded)); err != nil {
			return err
		}
		state.cursor, hasMore = page.Through, page.HasMore
	}
	if err := j.backlog.saveBeforeCheckpoint(partition); err != nil {
		return err
	}
	state.inspectedLatest = state.work.Latest
	if !state.work.CanCheckpoint || state.skippedAvailability != 0 {
		return nil
	}
	return j.records.Checkpoint(partition, state.cursor)
}
