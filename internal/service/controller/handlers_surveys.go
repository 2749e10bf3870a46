package controller

import (
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

func (l *leader) exchangeSurveys(caller rpc.Peer, exchange *controlapi.SurveyExchange) (*controlapi.SurveyList, error) {
	if err := l.waitUntilConfirmed(queryConfirmationTimeout); err != nil {
		return nil, err
	}
	if len(exchange.Reports) > 0 {
		if _, err := l.propose(state.MakeSurveyCommand(caller, exchange.Reports)); err != nil {
			return nil, err
		}
	}
	return accessState(l, func(s *state.State) *controlapi.SurveyList { return s.ListSurveys(exchange.Queries) }), nil
}
