package repair

import "ringstore/internal/cluster/controlapi"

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

// DescribeRepair returns the state of repair for the node's heartbeat.
func (s *Server) DescribeRepair() (state controlapi.RepairState) {
	state.InspectedRevision = s.recentWrites.computeRevision(s.environment.Maps, s.replicas)
	state.SilentRoles, state.UnservedRoles = s.substitutes.listSilentRoles()
	state.MisplacedObjectCount = s.progress.getMisplacedCount()
	return state
}
