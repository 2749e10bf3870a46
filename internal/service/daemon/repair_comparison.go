package daemon

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

// comparisonRetryDelay follows a pass in which a comparison has failed.
const comparisonRetryDelay = 10 * time.Minute

// comparisonJob compares all records of the primaries of each partition whose comparison is due.
type comparisonJob struct {
	*repairRole
	retryAt time.Time
}

// scheduleComparison makes the comparison of partition due if its weekly slot lies between the last comparison and clusterTime.
// The controllers store the time of that, so a slot is not lost if no daemon runs during it, or with a node.
func (j *surveysJob) scheduleComparison(m *catalog.Map, partition ring.PartitionID, clusterTime time.Time) {
	survey := j.recorded[partition]
	comparedAt := survey.GetComparedAt()
	hasSlotPassed := isSurveyOld(m, partition, controlapi.Survey{SurveyedAt: comparedAt}, clusterTime)
	if comparedAt != 0 && comparedAt != j.scheduledAfter[partition] && hasSlotPassed {
		j.scheduledAfter[partition] = comparedAt
		j.backlog.setComparisonDue(partition, true)
	}
}

// hasUnreportedComparison reports whether the comparison that survey has made due has ended.
func (j *surveysJob) hasUnreportedComparison(survey controlapi.Survey, progress repair.Progress) bool {
	scheduledAfter, isScheduled := j.scheduledAfter[progress.Partition]
	return isScheduled && scheduledAfter == survey.GetComparedAt() && !progress.IsComparisonDue
}

func (j *comparisonJob) runPass() (hasMore bool, err error) {
	m := j.environment.Maps.Current()
	if len(j.backlog.listDueComparisons()) == 0 || j.environment.Runtime.Now().Before(j.retryAt) || m.Rings[j.policy] == nil {
		return false, nil
	}
	if err := j.backlog.load(); err != nil {
		return false, err
	}
	for _, partition := range j.backlog.listDueComparisons() {
		placement, _ := m.FindPlacement(partition)
		if placement.IsJoint() || slices.ContainsFunc(placement.Primaries(), m.IsDeviceDown) {
			continue
		}
		if compareErr := j.comparePartition(placement); compareErr != nil {
			err = cmp.Or(err, fmt.Errorf("partition=%v: %w", partition, compareErr))
			j.retryAt = j.environment.Runtime.Now().Add(comparisonRetryDelay)
		} else {
			j.backlog.setComparisonDue(partition, false)
		}
	}
	return false, cmp.Or(err, j.backlog.save())
}

func (b *backlog) setComparisonDue(partition ring.PartitionID, isDue bool) {
	b.editEntry(partition, func(entry *backlogEntry) { entry.IsComparisonDue = isDue })
}

func (b *backlog) listDueComparisons() []ring.PartitionID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.entries)), func(partition ring.PartitionID) bool {
		return !b.entries[partition].IsComparisonDue
	})
}

func (j *comparisonJob) comparePartition(placement ring.Placement) error {
	for cursor := catalog.Key(""); ; {
		j.steps.WaitForStep(0)
		j.throttle.WaitForBytes(repair.PageLength * inspectionCost)
		keys, next, err := j.background.records.FindDivergentKeys(placement, cursor)
		if len(keys) > 0 {
			j.options.Logger.Error("primaries differ below their checkpoint", "partition", placement.Partition, "keys", keys)
			divergentRecordCounter.WithLabelValues(j.policy.String()).Add(float64(len(keys)))
			err = j.records.RewriteKeys(placement, keys)
		}
		cursor = next
		if err != nil || next == "" {
			return err
		}
	}
}
