package state

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// SurveyTable holds the evidence on every partition, by policy and index. A partition beyond its end was never surveyed.
type SurveyTable [ring.PolicyCount][]controlapi.Survey

func (t *SurveyTable) getSurvey(partition ring.PartitionID) controlapi.Survey {
	if partition.Policy() >= ring.PolicyCount || partition.Index() >= len(t[partition.Policy()]) {
		return controlapi.Survey{}
	}
	return t[partition.Policy()][partition.Index()]
}

// ListSurveys returns the surveys of partitions in order.
func (t *SurveyTable) ListSurveys(partitions []ring.PartitionID) *controlapi.SurveyList {
	list := &controlapi.SurveyList{Surveys: make([]controlapi.Survey, len(partitions))}
	for index, partition := range partitions {
		list.Surveys[index] = t.getSurvey(partition)
	}
	return list
}

// RetainComparisonTimes returns a table for the rings of m without any evidence, in which a comparison that is due in t is still due.
// A partition that t has no survey of counts from clusterTime, at which t was current.
func (t *SurveyTable) RetainComparisonTimes(m *catalog.Map, clusterTime int64) (retained SurveyTable) {
	for placement := range m.AllPlacements() {
		survey, policy := t.getSurvey(placement.Partition), placement.Partition.Policy()
		retained[policy] = append(retained[policy], controlapi.Survey{ComparedAt: cmp.Or(survey.GetComparedAt(), clusterTime)})
	}
	return retained
}

// ApplyReports applies the valid reports of node, which is 0 for an administrator.
func (t *SurveyTable) ApplyReports(m *catalog.Map, node ring.NodeID, reports []controlapi.SurveyReport, clusterTime int64) {
	for _, report := range reports {
		placement, found := m.FindPlacement(report.Partition)
		if !found {
			continue
		}
		policy := report.Partition.Policy()
		if t[policy] == nil {
			t[policy] = make([]controlapi.Survey, m.Rings[policy].PartitionCount())
		}
		survey := &t[policy][report.Partition.Index()]
		if node == 0 {
			applySurveyRequest(survey, report.Kind)
			continue
		}
		_, isPrimary := FindReportedPlacement(m, node, controlapi.PartitionEpoch{Partition: report.Partition, Epoch: report.Survey.Epoch})
		if isPrimary && report.Survey.IsCurrent(m, placement) {
			comparedAt := survey.GetComparedAt()
			if report.Kind == controlapi.SurveyRecordsCompared {
				comparedAt = clusterTime
			}
			applySurveyResult(survey, report, clusterTime)
			if m.ClusterVersion >= rpc.ClusterVersion3 {
				survey.ComparedAt = comparedAt
			}
		}
	}
}

func applySurveyRequest(survey *controlapi.Survey, kind controlapi.SurveyReportKind) {
	if kind == controlapi.SurveyRefuted {
		survey.Epoch = 0
	}
	if kind == controlapi.SurveyRefuted || kind == controlapi.SurveyRequested {
		survey.IsRequested, survey.Sequence = true, survey.Sequence+1
	}
}

func applySurveyResult(survey *controlapi.Survey, report controlapi.SurveyReport, clusterTime int64) {
	isOfNextList, reported := report.Kind == controlapi.SurveyOfNextListFinished, report.Survey
	if reported.Sequence != survey.Sequence && !isOfNextList {
		return
	}
	// The verification of a move names no Sequence, so it may have passed the copy that an administrator has found missing.
	if isRefuted := survey.IsRequested && survey.Epoch == 0; isOfNextList && isRefuted {
		return
	}
	if report.Kind == controlapi.SurveyCountsChanged {
		survey.Incomplete, survey.Writer = reported.Incomplete, reported.Writer
	} else if report.Kind == controlapi.SurveyFinished || isOfNextList {
		*survey = controlapi.Survey{
			Epoch: reported.Epoch, LossSum: reported.LossSum, Sequence: survey.Sequence + 1, SurveyedAt: clusterTime,
			Incomplete: reported.Incomplete, Writer: reported.Writer, IsOfNextList: isOfNextList,
			IsRequested: isOfNextList && survey.IsRequested,
		}
	}
}

// carryOver keeps current evidence across the changes of placements that cost no copy.
func (t *SurveyTable) carryOver(previous, current *catalog.Map) {
	for policy, surveys := range t {
		if surveys == nil {
			continue
		}
		for placement := range current.Rings[policy].PlacementsChangedSince(previous.Rings[policy]) {
			former, _ := previous.FindPlacement(placement.Partition)
			if survey := &surveys[placement.Partition.Index()]; survey.IsCurrent(previous, former) && keepsCopies(former, placement, survey) {
				survey.Epoch, survey.LossSum, survey.IsOfNextList = placement.Epoch, controlapi.ComputeLossSum(current, placement), false
			}
		}
	}
}

// keepsCopies holds for the start of a move, and for its commit if survey covers the new primaries. It does not hold
// for an abort, because the writes since the start went to the next list.
func keepsCopies(former, placement ring.Placement, survey *controlapi.Survey) bool {
	if !former.IsJoint() {
		return placement.IsJoint() && slices.Equal(placement.Current, former.Current)
	}
	hasSamePrimaries := slices.Equal(placement.BlobPrimaries(), former.BlobPrimaries())
	return slices.Equal(placement.Current, former.Next) && (survey.IsOfNextList || hasSamePrimaries)
}

// AddToStatus adds the evidence to status, which holds the gauges of the nodes. A node counts an object before the table
// does, and the table keeps the count after the node has gone, so the higher count applies.
func (t *SurveyTable) AddToStatus(m *catalog.Map, status *controlapi.Status) {
	var sum controlapi.IncompleteCounts
	redundancy, statistics := &status.Redundancy, &status.Statistics
	for placement := range m.AllPlacements() {
		survey := t.getSurvey(placement.Partition)
		sum.Misplaced += survey.Incomplete.Misplaced
		sum.Degraded += survey.Incomplete.Degraded
		sum.Lost += survey.Incomplete.Lost
		if !survey.IsCurrent(m, placement) {
			redundancy.UnsurveyedPartitionCount++
		} else if status.ClusterTime-survey.SurveyedAt > 2*controlapi.SurveyInterval.Milliseconds() {
			redundancy.OverduePartitionCount++
		}
	}
	redundancy.MisplacedObjectCount = max(redundancy.MisplacedObjectCount, sum.Misplaced)
	statistics.DegradedObjectCount = max(statistics.DegradedObjectCount, sum.Degraded)
	statistics.LostObjectCount = max(statistics.LostObjectCount, sum.Lost)
	statistics.ScanningPartitionCount = max(statistics.ScanningPartitionCount, redundancy.UnsurveyedPartitionCount)
}

// ListSurveys returns the surveys of partitions in order.
func (s *State) ListSurveys(partitions []ring.PartitionID) *controlapi.SurveyList {
	return s.persistent.Surveys.ListSurveys(partitions)
}

// MakeSurveyCommand returns the Command for the reports of a node or an administrator.
func MakeSurveyCommand(caller rpc.Peer, reports []controlapi.SurveyReport) Command {
	if caller.Role == rpc.RoleNode {
		return Command{Node: ring.NodeID(caller.ID), Surveys: reports}
	}
	return Command{Surveys: reports}
}

// AddEvidence completes status, which holds the gauges of the nodes.
func (s *State) AddEvidence(status *controlapi.Status) {
	s.persistent.Surveys.AddToStatus(s.current, status)
	s.addDegradedEstimate(status)
	status.Redundancy.DeviceRevision = cmp.Or(s.deviceRevision, s.current.Revision)
	status.UpdateDrainVerdicts()
}

// updateEvidence follows the commit of delta to previous.
func (s *State) updateEvidence(previous *catalog.Map, delta *catalog.Delta) {
	if len(delta.Nodes)+len(delta.Devices) > 0 || s.deviceRevision == 0 {
		s.deviceRevision = delta.Revision
	}
	if delta.Epoch != 0 {
		s.persistent.Surveys.carryOver(previous, s.current)
	}
	if s.current.ClusterVersion.Permits(rpc.GateAnchorSurvey) && slices.ContainsFunc(delta.RebuildOrders, isOpenColdRebuild) {
		s.persistent.Surveys.refuteSurveys(ring.Hot)
	}
}

// isOpenColdRebuild reports whether order may lose an anchor. If the blob has no fragment either, only a survey of the hot ring finds it.
func isOpenColdRebuild(order *catalog.RebuildOrder) bool {
	return order.Partition.Policy() == ring.Cold && !order.IsFinished
}

func (t *SurveyTable) refuteSurveys(policy ring.Policy) {
	for index := range t[policy] {
		applySurveyRequest(&t[policy][index], controlapi.SurveyRefuted)
	}
}
