package controller

import (
	"ringstore/internal/control"
	"ringstore/internal/controller/state"
	"ringstore/internal/rpc"
)

func (l *leader) exchangeSurveys(caller rpc.Peer, exchange *control.SurveyExchange) (*control.SurveyList, error) {
	if len(exchange.Reports) > 0 {
		if _, err := l.propose(state.MakeSurveyCommand(caller, exchange.Reports)); err != nil {
			return nil, err
		}
	}
	return accessState(l, func(s *state.State) *control.SurveyList { return s.ListSurveys(exchange.Queries) }), nil
}
