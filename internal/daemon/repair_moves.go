package daemon

import (
	"cmp"
	"fmt"
	"slices"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/redundancy"
	"ringstore/internal/ring"
)

// movesJob copies the blobs of joint partitions to their new lists. It then asks its node to verify and
// report the moves, and the drains that they permit.
type movesJob struct {
	*repairRole
	// cursors holds an empty cursor for a move whose blobs are copied. After a restart the job
	// surveys the partition again, and copies only what is missing.
	cursors map[control.PartitionEpoch]*catalog.Key
}

func makeMoveID(placement ring.Placement) control.PartitionEpoch {
	return control.PartitionEpoch{Partition: placement.Partition, Epoch: placement.Epoch}
}

func (j *movesJob) runPass() (hasMore bool, err error) {
	m := j.environment.Maps.Current()
	if policyRing := m.Rings[j.policy]; policyRing != nil && policyRing.JointCount() > 0 {
		hasMore, err = j.advanceMoves(m)
	}
	if !hasMore && slices.ContainsFunc(m.ListNodeDevices(j.options.Node), redundancy.IsDraining) {
		err = cmp.Or(err, j.node.FinishDrains())
	}
	return hasMore, err
}

func (j *movesJob) advanceMoves(m *catalog.Map) (hasMore bool, err error) {
	work, err := j.listWork(true)
	if err = cmp.Or(err, j.backlog.load()); err != nil {
		return false, err
	}
	var joint []ring.Placement
	previous := j.cursors
	j.cursors = make(map[control.PartitionEpoch]*catalog.Key, len(work))
	for _, w := range work {
		if placement, _ := m.FindPlacement(w.Partition); placement.IsJoint() {
			joint = append(joint, placement)
			j.cursors[makeMoveID(placement)] = cmp.Or(previous[makeMoveID(placement)], new(redundancy.FirstCursor))
		}
	}
	sortByMargin(m, joint)
	isCopied := func(placement ring.Placement) bool { return *j.cursors[makeMoveID(placement)] == "" }
	successCount, err := processEach(j.Daemon, slices.DeleteFunc(slices.Clone(joint), isCopied), j.copyPage)
	var copied []control.PartitionEpoch
	for _, placement := range joint {
		if isCopied(placement) {
			copied = append(copied, makeMoveID(placement))
		}
	}
	return successCount > 0 && len(copied) < len(joint), cmp.Or(err, j.backlog.save(), j.node.FinishMoves(copied))
}

func (j *movesJob) copyPage(placement ring.Placement) (err error) {
	cursor := j.cursors[makeMoveID(placement)]
	if *cursor, err = j.inspector.InspectPage(placement, *cursor, redundancy.ReadIndexes, j.makeRepairer(placement, true)); err != nil {
		return fmt.Errorf("partition=%v: %w", placement.Partition, err)
	}
	return nil
}
