package daemon

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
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
	// earlyReportInterval separates the reports of moves during a pass.
	earlyReportInterval = 200 * time.Millisecond
)

// movesJob copies the blobs of joint partitions to their new lists. It then asks its node to verify and
// report the moves, and the drains that they permit.
type movesJob struct {
	*repairRole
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
	var joint []ring.Placement
	previous := j.cursors
	j.cursors = make(map[controlapi.PartitionEpoch]*catalog.Key, len(work))
	for _, w := range work {
		if placement, _ := m.FindPlacement(w.Partition); placement.IsJoint() {
			joint = append(joint, placement)
			j.cursors[makeMoveID(placement)] = cmp.Or(previous[makeMoveID(placement)], new(selectFirstCursor(placement)))
		}
	}
	sortByMargin(m, joint)
	isCopied := func(placement ring.Placement) bool { return *j.cursors[makeMoveID(placement)] == "" }
	successCount, err := j.copyPages(m, slices.DeleteFunc(slices.Clone(joint), isCopied))
	var copied []controlapi.PartitionEpoch
	for _, placement := range joint {
		if isCopied(placement) {
			copied = append(copied, makeMoveID(placement))
		}
	}
	return successCount > 0 && len(copied) < len(joint), cmp.Or(err, j.backlog.save(), j.finishMoves(copied))
}

func (j *movesJob) finishMoves(moves []controlapi.PartitionEpoch) error {
	copyCount, err := j.node.FinishMoves(moves)
	repairedCopyCounter.WithLabelValues(j.policy.String()).Add(float64(copyCount))
	return err
}

// copyPages copies one page of each of placements. While no client is active, the node meanwhile finishes the moves whose last
// page is copied, so that their successors have started when the pass ends. The caller repeats those requests.
func (j *movesJob) copyPages(m *catalog.Map, placements []ring.Placement) (successCount int, err error) {
	var mutex sync.Mutex
	var copied []controlapi.PartitionEpoch
	var passEnded, reportsEnded sched.Event
	runtime := j.environment.Runtime
	runtime.Go(func() {
		defer reportsEnded.Set()
		for !passEnded.Wait(runtime, runtime.Now().Add(earlyReportInterval)) {
			mutex.Lock()
			batch := copied
			copied = nil
			mutex.Unlock()
			if len(batch) > 0 && j.pacer.IsIdle() && j.backlog.save() == nil {
				_ = j.finishMoves(batch)
			}
		}
	})
	defer reportsEnded.Wait(runtime, time.Time{})
	defer passEnded.Set()
	return j.advancePartitions(m, placements, func(placement ring.Placement) (err error) {
		cursor := j.cursors[makeMoveID(placement)]
		*cursor, err = j.copyPage(placement, *cursor)
		if *cursor == "" {
			mutex.Lock()
			defer mutex.Unlock()
			copied = append(copied, makeMoveID(placement))
		}
		return err
	})
}

// copyPage surveys all primaries only if the current list lacks copies, or a transfer fails.
func (j *movesJob) copyPage(placement ring.Placement, cursor catalog.Key) (next catalog.Key, err error) {
	lacksMargin := isUrgent(j.environment.Maps.Current(), placement)
	limiter := j.pacer.SelectLimiter(lacksMargin)
	// The node paces all of its steps, and knows no byte limit.
	next, copyCount, isCopied := j.inspector.CopyPage(placement, cursor, limiter, !lacksMargin && j.options.BytesPerSecond == 0)
	repairedCopyCounter.WithLabelValues(j.policy.String()).Add(float64(copyCount))
	if isCopied {
		return next, nil
	}
	return j.inspector.InspectPage(placement, cursor, repair.ReadIndexes, j.makeRepairer(placement, true, limiter))
}
