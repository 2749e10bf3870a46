package repair

import (
	"slices"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// handleExchangeSurveys passes on the reports of only the daemon that has loaded the progress last, because another
// daemon may have found objects since.
func (s *Server) handleExchangeSurveys(request *surveyRequest) (*controlapi.SurveyList, error) {
	if err := s.progress.checkToken(request.Policy, request.Token); err != nil {
		return nil, err
	}
	if len(request.Exchange.Reports)+len(request.Exchange.Queries) == 0 {
		return &controlapi.SurveyList{}, nil
	}
	return s.reporter.ExchangeSurveys(&request.Exchange)
}

// handleInspection refuses while a replica recovers, because the work list omits its partition until then. It also refuses
// unless this process serves the devices at the revision, because the daemon reports each revision only once.
func (s *Server) handleInspection(report *inspectionReport) (*rpc.Empty, error) {
	if report.Policy >= ring.PolicyCount {
		return nil, rpc.Errorf(rpc.CodeInvalid, "unknown policy=%d", report.Policy)
	}
	m := s.environment.Maps.Current()
	isSuperseded := slices.ContainsFunc(s.disks, func(disk register.Disk) bool { return m.FindDevice(disk.ID).Incarnation > disk.Incarnation })
	if isSuperseded || report.Revision > m.Revision {
		return nil, rpc.Errorf(rpc.CodeConflict, "report_revision=%d revision=%d is_superseded=%v", report.Revision, m.Revision, isSuperseded)
	}
	if count := s.replicas.Statistics().RecoveringCount; count > 0 {
		return nil, rpc.Errorf(rpc.CodeConflict, "recovering_partitions=%d", count)
	}
	s.inspectionMutex.Lock()
	defer s.inspectionMutex.Unlock()
	// The report of a daemon with an older catalog may arrive last, and the other daemon does not repeat its own.
	s.inspectedRevisions[report.Policy] = max(s.inspectedRevisions[report.Policy], report.Revision)
	return &rpc.Empty{}, nil
}

// DescribeRepair returns the state of repair for the node's heartbeat.
func (s *Server) DescribeRepair() (state controlapi.RepairState) {
	state.SilentRoles, state.UnservedRoles = s.substitutes.listSilentRoles()
	state.MisplacedObjectCount = s.progress.getMisplacedCount()
	m := s.environment.Maps.Current()
	state.InspectedRevision = m.Revision
	s.inspectionMutex.Lock()
	defer s.inspectionMutex.Unlock()
	for policy := range ring.Policy(ring.PolicyCount) {
		if m.HasRing(policy) {
			state.InspectedRevision = min(state.InspectedRevision, s.inspectedRevisions[policy])
		}
	}
	return state
}
