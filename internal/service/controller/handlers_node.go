package controller

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

func (l *leader) startDevices(caller rpc.Peer, request *controlapi.StartRequest) (*controlapi.StartReply, error) {
	if err := l.checkMinClusterVersion(l.machine.getMap()); err != nil {
		return nil, err
	}
	if err := l.adoptMasterKeyID(catalog.MasterKeyID(request.MasterKey)); err != nil {
		return nil, err
	}
	node := ring.NodeID(caller.ID)
	l.updateMonitor(func(*state.State) { l.monitor.RecordWitnessed(node, request.Witnessed) })
	// The wait fails only at the end of the term, and then so does the proposal.
	l.waitUntil(2*monitor.WitnessTimeout, func() bool {
		return accessState(l, func(s *state.State) bool { return l.monitor.MayStart(s.Map(), request, time.Now()) })
	})
	start := accessState(l, func(s *state.State) *state.Start { return l.monitor.PlanStart(s, node, request) })
	result, err := l.propose(state.Command{ID: request.ID, Node: node, Start: start})
	if err != nil {
		return nil, err
	}
	l.updateMonitor(func(*state.State) { l.monitor.RecordStart(node, time.Now()) })
	return &controlapi.StartReply{Revision: result.Revision, Devices: result.Started, MasterKeys: l.masterKey.Key().ListIDs()}, nil
}

func (l *leader) confirmDevices(caller rpc.Peer, request *controlapi.ConfirmRequest) (*rpc.Empty, error) {
	_, err := l.propose(state.Command{Node: ring.NodeID(caller.ID), Confirm: request})
	return &rpc.Empty{}, err
}

func (l *leader) recordHeartbeat(caller rpc.Peer, heartbeat *controlapi.Heartbeat) (reply *controlapi.HeartbeatReply, err error) {
	l.updateMonitor(func(s *state.State) {
		reply, err = l.monitor.RecordHeartbeat(s, ring.NodeID(caller.ID), heartbeat, time.Now())
		if err == nil {
			reply.CatalogLeaseDuration = min(reply.CatalogLeaseDuration, max(0, l.leaseLimit.Sub(l.options.readBootClock())))
		}
	})
	return reply, err
}

func (l *leader) recordReport(caller rpc.Peer, report *controlapi.Report) (*controlapi.ChangeReply, error) {
	command := state.Command{Node: ring.NodeID(caller.ID)}
	l.updateMonitor(func(s *state.State) {
		l.monitor.RecordFinishedMoves(s.Map(), command.Node, report.FinishedMoves)
		command.Report = s.ReduceReport(command.Node, report)
	})
	if command.Report == nil {
		return &controlapi.ChangeReply{Revision: l.machine.getMap().Revision}, nil
	}
	// All other fields are idempotent.
	if report.RefusedRemovalCount > 0 {
		command.ID = report.ID
	}
	result, err := l.propose(command)
	return &controlapi.ChangeReply{Revision: result.Revision}, err
}

func (l *leader) acquireLease(caller rpc.Peer, request *controlapi.LeaseRequest) (*controlapi.Lease, error) {
	if err := l.waitUntilConfirmed(queryConfirmationTimeout); err != nil {
		return nil, err
	}
	node := ring.NodeID(caller.ID)
	result, err := l.propose(state.Command{ID: request.ID, Node: node, AcquireLease: request})
	return &controlapi.Lease{Node: node, Name: request.Name, Token: result.LeaseToken}, err
}

// renewLease needs no quorum: a renewal by a deposed leader permits nothing.
func (l *leader) renewLease(caller rpc.Peer, lease *controlapi.Lease) (*rpc.Empty, error) {
	if lease.Node != ring.NodeID(caller.ID) {
		return nil, rpc.Errorf(rpc.CodeForbidden, "%v cannot renew a lease of node_id=%d", caller, lease.Node)
	}
	if l.isUnconfirmed() {
		return nil, controlapi.ErrUnconfirmed
	}
	return &rpc.Empty{}, accessState(l, func(s *state.State) error { return l.monitor.RenewLease(s, *lease, time.Now()) })
}

// grantPermit gives its command no ID, so that a repeated request is judged by the current state.
func (l *leader) grantPermit(caller rpc.Peer, request *controlapi.PermitRequest) (*rpc.Empty, error) {
	if err := l.waitUntilConfirmed(queryConfirmationTimeout); err != nil {
		return nil, err
	}
	if err := accessState(l, func(*state.State) error { return l.monitor.Permits.Reserve(request.ID, time.Now()) }); err != nil {
		return nil, err
	}
	err := l.proposePermit(state.Command{Node: ring.NodeID(caller.ID), Permit: request})
	if err != nil {
		l.updateMonitor(func(*state.State) { l.monitor.Permits.Cancel(request.ID) })
		l.logger.Info("refused a removal permit", "node_id", caller.ID, "lease_token", request.Lease.Token, "reason", err)
	}
	return &rpc.Empty{}, err
}

// proposePermit returns once the revision that bounds the breakers' counts is witnessed. The first wait keeps the
// permits that the second would refuse from being charged.
func (l *leader) proposePermit(command state.Command) error {
	if err := l.waitForWitnesses(l.machine.getMap().Revision, permitWitnessTimeout); err != nil {
		return err
	}
	result, err := l.propose(command)
	if err != nil {
		return err
	}
	return l.waitForWitnesses(result.Revision, permitWitnessTimeout)
}

func (l *leader) returnPermit(_ rpc.Peer, request *controlapi.PermitReturn) (*rpc.Empty, error) {
	l.updateMonitor(func(*state.State) { l.monitor.Permits.Return(request.ID) })
	return &rpc.Empty{}, nil
}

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
