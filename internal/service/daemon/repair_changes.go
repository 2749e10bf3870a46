package daemon

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

const changesConcurrency = 12

// changesPassDuration is the time after which a pass inspects only the first page of changes of each partition. So the backlog
// of an outage does not delay the repair and the checkpoints of other partitions.
const changesPassDuration = 5 * time.Second

// checkpointsPerInterval is the number of changed partitions above which a role lengthens its interval.
const checkpointsPerInterval = 96

// changesBackoff paces the attempts on a partition that fail, or that repeat an inspection. checkpoint-interval bounds it too.
var changesBackoff = sched.Backoff{Initial: 500 * time.Millisecond, Max: 30 * time.Second}

// changesJob repairs the blobs of changed keys and then takes checkpoints.
//
// Invariant: a checkpoint covers a change only if its object is complete or the node has stored that
// the partition has incomplete objects.
type changesJob struct {
	*repairRole
	partitions map[ring.PartitionID]*changedPartition
	// isQuiet means that every changed partition could defer its checkpoint, so that the next pass waits for pollAt.
	isQuiet bool
	pollAt  time.Time
	events  deviceEvents
	moves   recentMoves
}

// changedPartition exists while the partition is in the node's work list.
type changedPartition struct {
	work register.Work
	// epoch is the placement epoch to which the state belongs.
	epoch ring.Epoch
	// dueAt ends the current checkpoint interval, and sparseDueAt replaces it while work.IsSparse.
	dueAt, sparseDueAt time.Time
	// deferredAt ends the deferral of the checkpoint. Until then, dueAt and sparseDueAt schedule only surveys.
	deferredAt time.Time
	// moveExpectedBy, unless it is zero, ends the wait for a move of the partition.
	moveExpectedBy time.Time
	cursor         version.Version
	// pageCount is 0 unless a pass has interrupted the inspection. It is then the number of pages inspected so far.
	pageCount int
	// generation is that of the confirmed changes that cursor has passed without a survey, or 0.
	generation register.Generation
	// hasFailed means that the last checkpoint has failed, perhaps because receipts were void.
	hasFailed bool
	// inspectedLatest is the Work.Latest that cursor covers.
	inspectedLatest version.Version
	// skippedAvailability is 0 unless cursor has passed objects that the backlog lacks, and that are misplaced or were inspected
	// during a move. It is then the digest of the availability at their inspection.
	skippedAvailability uint64
	// No attempt starts before retryAt.
	retryAt    time.Time
	retryCount int
}

func (p *changedPartition) isDue(now time.Time) bool {
	// While a primary is unreachable, the changed objects lack a copy.
	if p.work.IsSparse && p.work.CanCheckpoint {
		return !now.Before(p.sparseDueAt)
	}
	return p.work.IsUrgent || !now.Before(p.dueAt)
}

// awaitsMove holds for up to one checkpoint interval before a move, which inspects all objects and needs a checkpoint afterwards.
func (p *changedPartition) awaitsMove(m *catalog.Map, now time.Time) bool {
	placement, _ := m.FindPlacement(p.work.Partition)
	if placement.IsJoint() || !isMoveExpected(m, placement) {
		return false
	}
	if p.moveExpectedBy.IsZero() {
		p.moveExpectedBy = now.Add(m.Settings.CheckpointInterval)
	}
	return now.Before(p.moveExpectedBy) && !p.work.IsUrgent
}

// canDefer reports whether the checkpoint may wait for more changes, among which it shares its requests.
func (j *changesJob) canDefer(p *changedPartition) bool {
	return p.work.CanDefer && p.work.CanCheckpoint && !p.hasFailed && p.skippedAvailability == 0 &&
		j.environment.Runtime.Now().Before(p.deferredAt) && !j.hasIncompleteObjects(p)
}

func (j *changesJob) hasIncompleteObjects(state *changedPartition) bool {
	return j.backlog.getProgress(state.work.Partition).Incomplete != repair.Counts{}
}

func (p *changedPartition) rewindCursor() {
	p.cursor, p.inspectedLatest, p.skippedAvailability, p.generation = version.Version{}, version.Version{}, 0, 0
}

// selectGeneration returns the generation whose confirmed changes need no survey, or 0 if all changes need one: to find the
// copies that an unreachable device hides, or to take replaced objects out of the backlog. It makes the cursor revisit
// the changes whose receipts are void.
func (j *changesJob) selectGeneration(state *changedPartition) register.Generation {
	m := j.environment.Maps.Current()
	placement, _ := m.FindPlacement(state.work.Partition)
	generation := register.ComputeGeneration(m, placement)
	if state.generation != 0 && (state.generation != generation || state.hasFailed) {
		state.rewindCursor()
	}
	isUnreachable := func(device ring.DeviceID) bool { return !j.environment.IsReachable(m, device) }
	if state.hasFailed || slices.ContainsFunc(placement.BlobPrimaries(), isUnreachable) || j.hasIncompleteObjects(state) {
		return 0
	}
	return generation
}

// skipConfirmed advances the cursor without a request, and reports whether no change needs a survey.
func (j *changesJob) skipConfirmed(state *changedPartition) bool {
	generation, confirmed := j.selectGeneration(state), state.work.Confirmed
	if generation != 0 && generation == confirmed.Generation && !state.cursor.Less(confirmed.After) {
		state.cursor, state.generation = version.Max(state.cursor, confirmed.Through), generation
		return true
	}
	// Without a generation, the ballot has written only index records.
	return state.inspectedLatest == state.work.Latest || confirmed.Generation == 0
}

func (j *changesJob) runPass() (hasMore bool, err error) {
	runtime, m := j.environment.Runtime, j.environment.Maps.Current()
	now, interval := runtime.Now(), m.Settings.CheckpointInterval
	hasRecentEvent := j.events.observeMap(m, now)
	haveMovesEnded := j.moves.observeMap(m, now)
	if m.Rings[j.policy] == nil || j.isQuiet && now.Before(j.pollAt) && !hasRecentEvent && !haveMovesEnded {
		return false, nil
	}
	j.pollAt, j.isQuiet = now.Add(min(interval/4, idlePollInterval)), false
	if err := j.backlog.load(); err != nil {
		return false, err
	}
	work, err := j.listWork(false)
	if err != nil {
		return false, err
	}
	j.isQuiet = !slices.ContainsFunc(work, func(w register.Work) bool { return !w.CanDefer || !w.CanCheckpoint })
	sparseInterval := m.Settings.ScaleCheckpointInterval(len(work), checkpointsPerInterval)
	var due []*changedPartition
	previous := j.partitions
	j.partitions = make(map[ring.PartitionID]*changedPartition, len(work))
	for _, w := range work {
		state := previous[w.Partition]
		if placement, _ := m.FindPlacement(w.Partition); state == nil || state.epoch != placement.Epoch {
			// The jitter spreads the checkpoints of partitions that changed together.
			state = &changedPartition{
				epoch: placement.Epoch,
				dueAt: now.Add(sched.Jitter(runtime, interval*2/3)), sparseDueAt: now.Add(sched.Jitter(runtime, sparseInterval*2/3)),
			}
		}
		state.work, j.partitions[w.Partition] = w, state
		if state.deferredAt.IsZero() {
			state.deferredAt = now.Add(sched.Jitter(runtime, m.Settings.GetCheckpointDeferral()*2/3))
		}
		isAffected := hasRecentEvent && w.CanCheckpoint && j.events.needsCheckpoint(m, w.Partition, now)
		// Without a confirmed range, the partition has changes from before its ballot.
		isAffected = isAffected || haveMovesEnded && w.CanCheckpoint && w.Confirmed.Through.IsZero() && !state.hasFailed
		if isAffected {
			state.deferredAt = now
		}
		switch {
		case state.awaitsMove(m, now), now.Before(state.retryAt):
		case isAffected || state.pageCount > 0 || j.hasStaleSkips(state):
			due = append(due, state)
		case !state.isDue(now):
		case j.canDefer(state) && j.skipConfirmed(state):
			state.dueAt, state.sparseDueAt = now.Add(interval), now.Add(sparseInterval)
		case w.CanCheckpoint || w.Latest != state.inspectedLatest:
			due = append(due, state)
		}
	}
	slices.SortStableFunc(due, func(a, b *changedPartition) int { return cmp.Compare(a.pageCount, b.pageCount) })
	deadline := runtime.Now().Add(changesPassDuration)
	_, err = processEach(j.Daemon, due, changesConcurrency, func(state *changedPartition) error {
		isRepetition := state.pageCount == 0 && j.hasStaleSkips(state)
		err := j.processChanges(state, deadline)
		if err == nil && state.skippedAvailability == 0 {
			state.retryAt, state.retryCount = time.Time{}, 0
		} else if err != nil || isRepetition {
			state.retryAt = runtime.Now().Add(min(changesBackoff.DrawDelay(runtime, state.retryCount), interval))
			state.retryCount++
		}
		if err != nil {
			return fmt.Errorf("partition=%v: %w", state.work.Partition, err)
		}
		if hasRecentEvent && state.deferredAt.IsZero() {
			j.events.recordCheckpoint(m, state.work.Partition)
		}
		state.dueAt, state.sparseDueAt = runtime.Now().Add(interval), runtime.Now().Add(sparseInterval)
		return nil
	})
	hasMore = slices.ContainsFunc(due, func(state *changedPartition) bool { return state.pageCount > 0 })
	j.isQuiet = j.isQuiet && !hasMore
	return hasMore && err == nil, err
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
		state.skippedAvailability = cmp.Or(state.skippedAvailability, availability)
		return false
	}
}

func (j *changesJob) processChanges(state *changedPartition, deadline time.Time) error {
	partition := state.work.Partition
	if state.pageCount == 0 && (state.skippedAvailability != 0 && state.work.CanCheckpoint || j.hasStaleSkips(state)) {
		state.rewindCursor()
	}
	isRecorded, generation := j.makeBacklogFilter(state), j.selectGeneration(state)
	state.generation = max(state.generation, generation)
	for hasMore := true; hasMore; state.pageCount++ {
		if state.pageCount > 0 && j.environment.Runtime.Now().After(deadline) {
			return nil
		}
		page, err := j.records.ListUnconfirmedChanges(partition, state.cursor, generation)
		if err != nil {
			return err
		}
		m := j.environment.Maps.Current()
		placement, _ := m.FindPlacement(partition)
		if placement.IsJoint() {
			// The inspection covers the next list. No scan follows an outage of that list, and the move may be aborted.
			state.skippedAvailability = cmp.Or(state.skippedAvailability, j.digestAvailability(m, placement))
		}
		if err := j.inspector.InspectKeys(placement, page.Keys, repair.ReadIndexes,
			j.makeFilteringRepairer(placement, true, repairMeans{inspector: j.inspector, limiter: j.changesThrottle}, isRecorded)); err != nil {
			return err
		}
		state.cursor, hasMore = page.Through, page.HasMore
	}
	state.pageCount = 0
	if err := j.backlog.saveBeforeCheckpoint(partition); err != nil {
		return err
	}
	state.inspectedLatest = state.work.Latest
	if !state.work.CanCheckpoint || state.skippedAvailability != 0 || j.canDefer(state) {
		return nil
	}
	err := j.records.CheckpointConfirmed(partition, state.cursor, state.generation)
	state.hasFailed = err != nil
	if err == nil {
		state.deferredAt, state.generation = time.Time{}, 0
	}
	return err
}
