package daemon

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

const (
	// movesInterval is short, because a pass sends no request unless the ring moves or a local device drains.
	movesInterval     = 250 * time.Millisecond
	drainInterval     = time.Second
	epochPollInterval = 25 * time.Millisecond
	epochPollCount    = 30
	// copyPassDuration is the time after which the margins are evaluated again.
	copyPassDuration = 2 * time.Second
)

// movesJob copies the blobs of joint partitions to their new lists. It passes the copied moves to
// verifications, and asks its node to report the drains that they permit.
type movesJob struct {
	*repairRole
	verifications *verificationsJob
	// cursors holds an empty cursor for a move whose blobs are copied. After a restart the job
	// surveys the partition again, and copies only what is missing.
	cursors map[controlapi.PartitionEpoch]*catalog.Key
	drainAt time.Time
}

func makeMoveID(placement ring.Placement) controlapi.PartitionEpoch {
	return controlapi.PartitionEpoch{Partition: placement.Partition, Epoch: placement.Epoch}
}

// selectFirstCursor skips the copying of a move that changes only handoffs. The node's verification adds any missing copy.
func selectFirstCursor(placement ring.Placement) catalog.Key {
	if copyCount := placement.Partition.Policy().CopyCount(); slices.Equal(placement.Current[:copyCount], placement.Next[:copyCount]) {
		return ""
	}
	return repair.FirstCursor
}

func (j *movesJob) runPass() (hasMore bool, err error) {
	m := j.environment.Maps.Current()
	isMoving := m.Rings[j.policy] != nil && m.Rings[j.policy].JointCount() > 0
	if isMoving {
		hasMore, err = j.advanceMoves(m)
	}
	runtime := j.environment.Runtime
	if !hasMore && runtime.Now().After(j.drainAt) && slices.ContainsFunc(m.ListNodeDevices(j.options.Node), (*catalog.Device).IsDraining) {
		err = cmp.Or(err, j.node.FinishDrains())
		j.drainAt = runtime.Now().Add(drainInterval)
	}
	return hasMore || isMoving && j.waitForNextEpoch(m.Epoch), err
}

// waitForNextEpoch lets the next moves begin as soon as the controller has committed the finished ones.
func (j *movesJob) waitForNextEpoch(epoch ring.Epoch) bool {
	for range epochPollCount {
		if j.environment.Maps.Current().Epoch != epoch {
			return true
		}
		j.environment.Runtime.Sleep(epochPollInterval)
	}
	return false
}

func (j *movesJob) advanceMoves(m *catalog.Map) (hasMore bool, err error) {
	work, err := j.listWork(true)
	if err = cmp.Or(err, j.backlog.load()); err != nil {
		return false, err
	}
	var joint, uncopied []ring.Placement
	previous := j.cursors
	j.cursors = make(map[controlapi.PartitionEpoch]*catalog.Key, len(work))
	for _, w := range work {
		if placement, _ := m.FindPlacement(w.Partition); placement.IsJoint() {
			joint = append(joint, placement)
			j.cursors[makeMoveID(placement)] = cmp.Or(previous[makeMoveID(placement)], new(selectFirstCursor(placement)))
		}
	}
	if m.Settings.GetRepairSharePercent() == 0 {
		joint = slices.DeleteFunc(joint, func(placement ring.Placement) bool { return !j.isUrgent(placement) })
	}
	sortByMargin(m, joint)
	var copied []controlapi.PartitionEpoch
	for _, placement := range joint {
		if *j.cursors[makeMoveID(placement)] == "" {
			copied = append(copied, makeMoveID(placement))
		} else {
			uncopied = append(uncopied, placement)
		}
	}
	j.verifications.replaceMoves(copied)
	hasProgress, err := j.copyPartitions(m, uncopied)
	return hasProgress, cmp.Or(err, j.backlog.save())
}

// copyPartitions copies placements in order for up to copyPassDuration. It finishes some before it begins others, so that
// their verification overlaps the copying.
func (j *movesJob) copyPartitions(m *catalog.Map, placements []ring.Placement) (hasProgress bool, err error) {
	return j.runPartitions(m, placements, copyPassDuration, func(placement ring.Placement, means repairMeans) (hasMore bool, err error) {
		cursor := j.cursors[makeMoveID(placement)]
		next, err := j.copyPage(placement, *cursor, means)
		if means.isPreempted() {
			return false, err
		}
		*cursor = next
		if err == nil && *cursor == "" {
			j.verifications.addMove(makeMoveID(placement))
		}
		return *cursor != "", err
	})
}

// copyPage surveys all primaries only if the current list lacks copies, or a transfer fails.
func (j *movesJob) copyPage(placement ring.Placement, cursor catalog.Key, means repairMeans) (next catalog.Key, err error) {
	// The node knows no byte limit, and may defer the requests of its verification.
	skipsSmall := !repair.LacksMargin(j.environment.Maps.Current(), placement) && j.options.BytesPerSecond == 0
	next, copyCount, isCopied := means.inspector.CopyPage(placement, cursor, means.limiter, skipsSmall)
	repairedCopyCounter.WithLabelValues(j.policy.String()).Add(float64(copyCount))
	if isCopied {
		return next, nil
	}
	return means.inspector.InspectPage(placement, cursor, repair.ReadIndexes, j.makeRepairer(placement, true, means))
}
