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
	// reportedMap is that of the last ReportInspection, or nil.
	reportedMap *catalog.Map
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
	// inspectedMap is the Map from before the last inspection, or nil.
	inspectedMap *catalog.Map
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
	if m.Rings[j.policy] == nil || len(j.partitions) == 0 && now.Before(j.pollAt) && m == j.reportedMap {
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
	var due, affected []*changedPartition
	previous := j.partitions
	j.partitions = make(map[ring.PartitionID]*changedPartition, len(work))
	for _, w := range work {
		state := previous[w.Partition]
		if state == nil {
			// The jitter spreads the checkpoints of partitions that changed together.
			state = &changedPartition{dueAt: now.Add(sched.Jitter(runtime, interval*2/3)), sparseDueAt: now.Add(sched.Jitter(runtime, sparseInterval*2/3))}
		}
		state.work, j.partitions[w.Partition] = w, state
		isAffected := j.hasStaleSkips(state) || w.Latest != state.inspectedLatest && j.hasDeviceEvent(m, state)
		if isAffected {
			affected = append(affected, state)
		}
		if isAffected || state.isDue(now) && (w.CanCheckpoint || w.Latest != state.inspectedLatest) {
			due = append(due, state)
		}
	}
	_, err = processEach(j.Daemon, due, changesConcurrency, func(state *changedPartition) error {
		if err := j.processChanges(m, state); err != nil {
			return fmt.Errorf("partition=%v: %w", state.work.Partition, err)
		}
		state.dueAt, state.sparseDueAt = runtime.Now().Add(interval), runtime.Now().Add(sparseInterval)
		return nil
	})
	if m != j.reportedMap && !slices.ContainsFunc(affected, func(state *changedPartition) bool { return state.inspectedMap != m }) {
		reportErr := j.node.ReportInspection(j.policy, m.Revision)
		if err = cmp.Or(err, reportErr); reportErr == nil {
			j.reportedMap = m
		}
	}
	return false, err
}

// hasDeviceEvent reports whether a device of the partition has failed, returned or restarted since the last report and the
// last inspection. The writes from around that time may lack copies, so they do not wait for the checkpoint interval.
func (j *changesJob) hasDeviceEvent(m *catalog.Map, state *changedPartition) bool {
	placement, found := m.FindPlacement(state.work.Partition)
	// Every change replaces the entry, so the pointers also differ after an outage that has ended.
	differsFrom := func(previous *catalog.Map) bool {
		return previous == nil || slices.ContainsFunc(placement.Devices(), func(id ring.DeviceID) bool {
			device := m.FindDevice(id)
			return device != previous.FindDevice(id) || m.FindNode(device.Node) != previous.FindNode(device.Node)
		})
	}
	return found && differsFrom(j.reportedMap) && differsFrom(state.inspectedMap)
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

func (j *changesJob) processChanges(m *catalog.Map, state *changedPartition) error {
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
		if err := j.inspector.InspectKeys(placement, page.Keys, repair.ReadIndexes, j.makeFilteringRepairer(placement, true, j.throttle.WaitForBudget, isRecorded)); err != nil {
			return err
		}
		state.cursor, hasMore = page.Through, page.HasMore
	}
	if err := j.backlog.save(); err != nil {
		return err
	}
	if state.inspectedLatest, state.inspectedMap = state.work.Latest, m; !state.work.CanCheckpoint || state.skippedAvailability != 0 {
		return nil
	}
	return j.records.Checkpoint(partition, state.cursor)
}
