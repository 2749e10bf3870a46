package daemon

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

// The job fetches all of its surveys again after a third of checkpoint-interval, within these bounds.
const minSurveyRefreshInterval, maxSurveyRefreshInterval = time.Second, 10 * time.Second

// surveysJob compares the controllers' evidence with the catalog. It orders a scan of each partition whose evidence
// is obsolete or old, and reports the result. It follows states, not events, so a lost message only delays it.
type surveysJob struct {
	*repairRole
	// owned holds the placements for which the node is responsible at revision.
	revision catalog.Revision
	owned    []ring.Placement
	// recorded holds the controllers' surveys of owned.
	recorded  map[ring.PartitionID]controlapi.Survey
	refreshAt time.Time
	// scheduledAfter holds the Survey.GetComparedAt whose age has last made a comparison due.
	scheduledAfter map[ring.PartitionID]int64
}

func (j *surveysJob) runPass() (hasMore bool, err error) {
	m, now := j.environment.Maps.Current(), j.environment.Runtime.Now()
	if !m.HasRing(j.policy) || m.FindNode(j.options.Node) == nil || m.FindNode(j.options.Node).IsDown {
		return false, nil
	}
	if err := j.backlog.load(); err != nil {
		return false, err
	}
	isNewRevision := m.Revision != j.revision
	if isNewRevision {
		j.updateOwned(m)
	}
	isRefreshDue := !now.Before(j.refreshAt)
	if isRefreshDue {
		j.refreshAt = now.Add(min(max(m.Settings.CheckpointInterval/3, minSurveyRefreshInterval), maxSurveyRefreshInterval))
	}
	if isRefreshDue && len(j.owned) == 0 {
		// An empty exchange still shows whether a substitute has stored progress, which this daemon must load.
		return false, j.exchangeSurveys(m, controlapi.SurveyExchange{})
	}
	// After a failure the job continues with the surveys that it knows, so that repair does not wait for the controllers.
	for batch := range slices.Chunk(j.owned, controlapi.MaxSurveyListLength) {
		var exchange controlapi.SurveyExchange
		for _, placement := range batch {
			survey, isKnown := j.recorded[placement.Partition]
			report := j.makeReport(m, placement)
			if report.Kind != 0 {
				exchange.Reports = append(exchange.Reports, report)
			}
			if report.Kind != 0 || !isKnown || isRefreshDue || isNewRevision && !survey.IsCurrent(m, placement) {
				exchange.Queries = append(exchange.Queries, placement.Partition)
			}
		}
		if err == nil && len(exchange.Queries) > 0 {
			err = j.exchangeSurveys(m, exchange)
		}
	}
	j.orderScans(m)
	return false, err
}

func (j *surveysJob) updateOwned(m *catalog.Map) {
	previous := j.recorded
	j.revision, j.owned = m.Revision, j.listOwnedPlacements(m)
	j.recorded = make(map[ring.PartitionID]controlapi.Survey, len(j.owned))
	isOwned := make(map[ring.PartitionID]bool, len(j.owned))
	for _, placement := range j.owned {
		isOwned[placement.Partition] = true
		if survey, isKnown := previous[placement.Partition]; isKnown {
			j.recorded[placement.Partition] = survey
		}
	}
	j.backlog.retainSurveys(isOwned)
}

func (j *surveysJob) exchangeSurveys(m *catalog.Map, exchange controlapi.SurveyExchange) error {
	surveys, err := j.backlog.exchangeSurveys(exchange)
	for index, survey := range surveys {
		// A survey with another cause may have ended after the slot, before orderScans saw that slot.
		j.scheduleComparison(m, exchange.Queries[index], time.UnixMilli(survey.SurveyedAt))
		j.recorded[exchange.Queries[index]] = survey
	}
	return err
}

func (j *surveysJob) orderScans(m *catalog.Map) {
	for _, placement := range j.owned {
		if survey, isKnown := j.recorded[placement.Partition]; isKnown {
			j.scheduleComparison(m, placement.Partition, j.environment.Maps.ClusterTime())
			j.backlog.setSurveyDigest(placement.Partition, j.digestMissingSurvey(m, placement, survey))
		}
	}
}

// digestMissingSurvey identifies the survey that placement needs, or returns 0 if it needs none.
func (j *surveysJob) digestMissingSurvey(m *catalog.Map, placement ring.Placement, survey controlapi.Survey) uint64 {
	// Only the process that has found incomplete objects knows their keys. What a node has stored proves no repair.
	hasForeignCounts := survey.Incomplete != (controlapi.IncompleteCounts{}) && survey.Writer != j.backlog.writer
	isPeriodicDue := isSurveyOld(m, placement.Partition, survey, j.environment.Maps.ClusterTime()) &&
		!slices.ContainsFunc(placement.BlobPrimaries(), m.IsDeviceDown)
	isNeeded := !survey.IsCurrent(m, placement) || survey.IsRequested || hasForeignCounts || isPeriodicDue
	// A survey at a later epoch shows that m is stale.
	if !isNeeded || survey.Epoch > placement.Epoch {
		return 0
	}
	return extendDigest(uint64(placement.Epoch)<<32|uint64(survey.Sequence), 0, controlapi.ComputeLossSum(m, placement)) | 1
}

// isSurveyOld reports whether the slot of partition has passed since survey. The slots divide controlapi.SurveyInterval evenly.
func isSurveyOld(m *catalog.Map, partition ring.PartitionID, survey controlapi.Survey, clusterTime time.Time) bool {
	interval := controlapi.SurveyInterval.Milliseconds()
	offset := interval * int64(partition.Index()) / int64(m.Rings[partition.Policy()].PartitionCount())
	return (clusterTime.UnixMilli()+offset)/interval > (survey.SurveyedAt+offset)/interval
}

// makeReport returns a report without a Kind if the controllers know all that the backlog does.
func (j *surveysJob) makeReport(m *catalog.Map, placement ring.Placement) controlapi.SurveyReport {
	survey, isKnown := j.recorded[placement.Partition]
	progress := j.backlog.getProgress(placement.Partition)
	isCompared := j.hasUnreportedComparison(survey, progress)
	if !isKnown || progress.SurveyDigest == 0 && progress.Incomplete == repair.Counts(survey.Incomplete) && !isCompared {
		return controlapi.SurveyReport{}
	}
	counts := controlapi.IncompleteCounts(progress.Incomplete)
	report := controlapi.SurveyReport{Partition: placement.Partition, Survey: controlapi.Survey{
		Epoch: placement.Epoch, LossSum: controlapi.ComputeLossSum(m, placement), Sequence: survey.Sequence,
		Incomplete: counts, Writer: j.backlog.writer,
	}}
	hasCounts := survey.Incomplete != (controlapi.IncompleteCounts{})
	switch digest := j.digestMissingSurvey(m, placement, survey); {
	case progress.UnconfirmedCount > 0 && counts.Lost <= survey.Incomplete.Lost:
		// The counts are not final until a retry has confirmed these objects.
	case digest != 0 && digest == progress.SurveyDigest && progress.Cursor == "":
		report.Kind = controlapi.SurveyFinished
	case isCompared:
		report.Kind = controlapi.SurveyRecordsCompared
	case hasCounts && survey.Writer != j.backlog.writer:
	case hasCounts && counts != survey.Incomplete || counts.Lost > survey.Incomplete.Lost:
		report.Kind = controlapi.SurveyCountsChanged
	}
	return report
}
