package daemon

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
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

// scheduleComparison makes the comparison of partition due if its weekly slot lies between the recorded survey and clusterTime.
// The controllers store that survey, so a slot is not lost if no daemon runs during it.
func (j *surveysJob) scheduleComparison(m *catalog.Map, partition ring.PartitionID, clusterTime time.Time) {
	survey := j.recorded[partition]
	if survey.SurveyedAt != 0 && survey.SurveyedAt != j.scheduledAfter[partition] && isSurveyOld(m, partition, survey, clusterTime) {
		j.scheduledAfter[partition] = survey.SurveyedAt
		j.backlog.setComparisonDue(partition, true)
	}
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
		j.throttle.WaitForBudget(repair.PageLength * inspectionCost)
		keys, next, err := j.records.FindDivergentKeys(placement, cursor)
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
