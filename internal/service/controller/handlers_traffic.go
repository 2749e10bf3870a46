package controller

import (
	"cmp"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

func (l *leader) recordTraffic(_ rpc.Peer, report *controlapi.TrafficReport) (*rpc.Empty, error) {
	if err := state.CheckTrafficGate(l.machine.getMap()); err != nil {
		return nil, err
	}
	reduced := accessState(l, func(s *state.State) *controlapi.TrafficReport {
		return s.ReduceTrafficReport(report, time.Now().Unix())
	})
	if reduced == nil {
		return &rpc.Empty{}, nil
	}
	_, err := l.propose(state.Command{Traffic: reduced})
	return &rpc.Empty{}, err
}

// checkTrafficIsCurrent returns nil once the state contains every report that was acknowledged before the call.
func (l *leader) checkTrafficIsCurrent() error {
	return cmp.Or(l.reads.Run(), state.CheckTrafficGate(l.machine.getMap()))
}

func (l *leader) getTraffic(_ rpc.Peer, query *controlapi.TrafficQuery) (*controlapi.TrafficTotals, error) {
	if err := l.checkTrafficIsCurrent(); err != nil {
		return nil, err
	}
	return accessState(l, (*state.State).CopyTrafficDays).SumTraffic(*query), nil
}

func (l *leader) listKeyUses(_ rpc.Peer, query *controlapi.KeyUseQuery) (*controlapi.KeyUseList, error) {
	if err := l.checkTrafficIsCurrent(); err != nil {
		return nil, err
	}
	return accessState(l, func(s *state.State) *controlapi.KeyUseList { return s.ListKeyUses(query.Tenant) }), nil
}
