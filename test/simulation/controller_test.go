package simulation

import (
	"sort"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const controllerCount = 3

// controllers replaces Raft by one State, to which only the leader of the latest term appends.
type controllers struct {
	*cluster
	state *state.State
	// revisions holds every Map in the order of their revisions, so that followers need not decode deltas.
	revisions []*catalog.Map
	// enforcedRevision is that of the latest restricting change that has returned.
	enforcedRevision catalog.Revision
	// hasStoppedLeaseClocks means that no catalog lease lapses.
	hasStoppedLeaseClocks bool
	// settledRevisions holds, for each bucket, the revision of its latest change that a returned one has settled.
	settledRevisions map[catalog.BucketID]catalog.Revision
	// masterKey is on every controller, and outlasts the loss of their state.
	masterKey keyring.MasterKey
	// leader is nil during an election.
	leader *leader
	// wallClockError is that of the median of the controllers' clocks.
	wallClockError time.Duration
}

// listRevisions returns the Maps from revision on. A restore leaves a gap between two revisions.
func (c *controllers) listRevisions(revision catalog.Revision) []*catalog.Map {
	return c.revisions[sort.Search(len(c.revisions), func(index int) bool { return c.revisions[index].Revision >= revision }):]
}

func (c *controllers) getReferenceTime() int64 {
	return c.world.Now().Add(c.wallClockError).UnixMilli()
}

func (c *controllers) applyCommand(command state.Command) (state.Result, error) {
	command.ReferenceTime = c.getReferenceTime()
	previous := c.state.Map()
	result, delta, err := c.state.Apply(&command)
	if delta != nil {
		c.revisions = append(c.revisions, c.state.Map())
		c.observeDelta(previous, delta)
		if l := c.leader; l != nil {
			l.changed.Set()
			l.changed = new(sched.Event)
		}
	}
	return result, err
}

// leader is one term. Its handlers follow those of package controller.
type leader struct {
	controllers *controllers
	id          uint32
	process     *sim.Process
	// state is a frozen copy once the leader is deposed.
	state   *state.State
	monitor *monitor.Monitor
	barrier *register.Barrier
	changed *sched.Event
	// movingCount is that of the scheduler's latest plan.
	movingCount int
}

func (c *controllers) startLeader(id uint32) {
	process, mux := c.world.NewProcess(), rpc.NewMux()
	l := &leader{controllers: c, id: id, process: process, state: c.state, monitor: monitor.New(process.Now()), changed: new(sched.Event)}
	controlapi.PollMethod.Handle(mux, l.answerPoll)
	controlapi.AdministerMethod.Handle(mux, l.administer)
	controlapi.GetStatusMethod.Handle(mux, l.getStatus)
	controlapi.FetchMasterKeyMethod.Handle(mux, l.fetchMasterKey)
	controlapi.ChangeBucketMethod.Handle(mux, func(_ rpc.Peer, change *controlapi.BucketChange) (*controlapi.ChangeReply, error) {
		result, err := l.propose(state.Command{ID: change.ID, ChangeBucket: change})
		if err != nil || change.Create != nil {
			return l.waitForNodes(result, err)
		}
		return l.waitForChange(result, result.Bucket)
	})
	handleNode(mux, controlapi.StartDevicesMethod, l.startDevices)
	handleNode(mux, controlapi.ReportMethod, l.recordReport)
	controlapi.ExchangeSurveysMethod.Handle(mux, l.exchangeSurveys)
	handleNode(mux, controlapi.RequestPermitMethod, l.grantPermit)
	handleNode(mux, controlapi.ConfirmDevicesMethod, func(node ring.NodeID, request *controlapi.ConfirmRequest) (*rpc.Empty, error) {
		_, err := l.propose(state.Command{Node: node, Confirm: request})
		return &rpc.Empty{}, err
	})
	handleNode(mux, controlapi.HeartbeatMethod, func(node ring.NodeID, heartbeat *controlapi.Heartbeat) (*controlapi.HeartbeatReply, error) {
		return l.monitor.RecordHeartbeat(l.state, node, heartbeat, process.Now())
	})
	handleNode(mux, controlapi.AcquireLeaseMethod, func(node ring.NodeID, request *controlapi.LeaseRequest) (*controlapi.Lease, error) {
		result, err := l.propose(state.Command{ID: request.ID, Node: node, AcquireLease: request})
		return &controlapi.Lease{Node: node, Name: request.Name, Token: result.LeaseToken}, err
	})
	handleNode(mux, controlapi.RenewLeaseMethod, func(_ ring.NodeID, lease *controlapi.Lease) (*rpc.Empty, error) {
		return &rpc.Empty{}, l.monitor.RenewLease(l.state, *lease, process.Now())
	})
	handleNode(mux, controlapi.ReturnPermitMethod, func(_ ring.NodeID, request *controlapi.PermitReturn) (*rpc.Empty, error) {
		l.monitor.Permits.Return(request.ID)
		return &rpc.Empty{}, nil
	})
	endpoint := c.network.NewEndpoint(process, controlapi.ControllerPeer(id), mux)
	l.barrier = &register.Barrier{Runtime: process, Transport: endpoint, GetMap: func() *catalog.Map { return l.state.Map() }}
	process.Go(l.runTicks)
	process.Go(l.runRebalancer)
	c.leader = l
}

func handleNode[Request, Reply rpc.Message](
	mux *rpc.Mux, method *rpc.Method[Request, Reply], handle func(ring.NodeID, Request) (Reply, error),
) {
	method.Handle(mux, func(caller rpc.Peer, request Request) (Reply, error) { return handle(ring.NodeID(caller.ID), request) })
}

// deposeLeader leaves the old leader answering from its last state for a while. The next one starts
// from a decoded snapshot.
func (c *controllers) deposeLeader() bool {
	deposed := c.leader
	if deposed == nil {
		return false
	}
	c.leader, c.state = nil, testutil.MustSucceed(state.Decode(c.state.Snapshot().Encode()))
	c.world.Schedule(c.world.DrawDuration(time.Second), deposed.process.Kill)
	c.ScheduleUndo(func() { c.startLeader(deposed.id%controllerCount + 1) })
	return true
}

// confirmTerm takes the time of one round to a quorum.
func (l *leader) confirmTerm() error {
	l.process.Sleep(sched.Jitter(l.process, time.Millisecond))
	if l.controllers.leader != l {
		return controlapi.MakeRedirect(l.id, 0)
	}
	return nil
}

// propose may fail after its command has been committed.
func (l *leader) propose(command state.Command) (state.Result, error) {
	if err := l.confirmTerm(); err != nil {
		return state.Result{}, err
	}
	result, applyErr := l.controllers.applyCommand(command)
	if err := l.confirmTerm(); err != nil {
		return state.Result{}, err
	}
	return result, applyErr
}

func (l *leader) proposeWithoutPermits(command state.Command) (state.Result, error) {
	l.monitor.Permits.Stop()
	defer l.monitor.Permits.Resume()
	areSettled := func() bool { return l.state.Map().Epoch == 0 || l.monitor.Permits.AreSettled(l.process.Now()) }
	if !waitUntil(l.process, 2*monitor.PermitLapseDuration, areSettled) {
		return state.Result{}, controlapi.MakeRedirect(l.id, 0)
	}
	return l.propose(command)
}

func (l *leader) runTicks() {
	for {
		l.process.Sleep(monitor.PlanInterval)
		if tick := l.monitor.PlanTick(l.state, l.process.Now(), l.controllers.getReferenceTime()); tick != nil {
			// A tick fails only at the end of the term.
			if _, err := l.propose(state.Command{Tick: tick}); err == nil {
				l.monitor.ConfirmTick()
			}
		}
	}
}

func (l *leader) runRebalancer() {
	for planner := new(scheduler.Scheduler); ; l.process.Sleep(sched.Jitter(l.process, 200*time.Millisecond)) {
		m := l.state.Map()
		input := scheduler.Input{
			Map: m, PartitionCount: l.state.PartitionCount(), Holds: l.state.Holds(), FinishedMoves: l.monitor.ListFinishedMoves(m),
			DiscardedPartitions: l.monitor.ListDiscardedPartitions(), ConfirmedMoves: l.monitor.ListConfirmedMoves(m),
			UnreportedDevices: l.monitor.ListUnreportedDevices(m), EmptiedMoves: l.monitor.ListEmptiedMoves(),
			HasRinglessReplicas: l.monitor.HasRinglessReplicas(),
		}
		l.movingCount = testutil.MustSucceed(planner.UpdatePlan(input)).MovingCount
		if change := testutil.MustSucceed(planner.SelectChanges(input)); change != nil {
			// The next iteration plans a refused epoch again.
			_, _ = l.proposeWithoutPermits(state.Command{Epoch: change})
		}
	}
}

func (l *leader) answerPoll(caller rpc.Peer, request *controlapi.PollRequest) (*controlapi.PollReply, error) {
	receivedAt, revision := l.process.Now(), l.state.Map().Revision
	if caller.Role == rpc.RoleNode && request.Revision <= revision {
		l.monitor.RecordRevision(ring.NodeID(caller.ID), request.Revision)
	}
	if request.IsLinearizable || request.Revision > revision {
		if err := l.confirmTerm(); err != nil {
			return nil, err
		}
	} else if request.Revision == revision {
		l.changed.Wait(l.process, receivedAt.Add(controlapi.MaxPollWait))
	}
	return &controlapi.PollReply{
		Revision: l.state.Map().Revision, ClusterTime: l.state.ClusterTime(),
		ReferenceTime: l.controllers.getReferenceTime(), WaitDuration: l.process.Now().Sub(receivedAt),
	}, nil
}

func (l *leader) administer(_ rpc.Peer, change *controlapi.AdminChange) (*controlapi.ChangeReply, error) {
	propose := l.propose
	if change.PauseRemovals || change.CancelPurge != nil || change.OrderRebuild != nil {
		propose = l.proposeWithoutPermits
	}
	result, err := propose(state.Command{ID: change.ID, Administer: change})
	if err != nil {
		return nil, err
	}
	return l.waitForChange(result, 0)
}

func (l *leader) getStatus(rpc.Peer, *rpc.Empty) (*controlapi.Status, error) {
	if err := l.confirmTerm(); err != nil {
		return nil, err
	}
	status := l.monitor.Describe(l.state, l.process.Now())
	status.LeaderID, status.ReferenceTime = l.id, l.controllers.getReferenceTime()
	status.MovingPartitionCount = max(status.JointPartitionCount, l.movingCount)
	return status, nil
}

func (l *leader) waitForNodes(result state.Result, err error) (*controlapi.ChangeReply, error) {
	committedAt, isRestricting := l.process.Now(), err == nil && result.IsRestricting
	isPending := isRestricting && !waitUntil(l.process, monitor.EnforcementTimeout, func() bool {
		m := l.state.Map()
		staleDevices := l.monitor.ListStaleDevices(m, result.Revision)
		return l.monitor.HaveCatalogLeasesLapsed(m, staleDevices, committedAt, l.process.Now()) &&
			!new(monitor.QuorumFinder).ContainsQuorum(m, staleDevices)
	})
	if isRestricting && !isPending {
		l.controllers.enforcedRevision = max(l.controllers.enforcedRevision, result.Revision)
	}
	return &controlapi.ChangeReply{Revision: result.Revision, Tenant: result.Tenant, Bucket: result.Bucket, IsPending: isPending}, err
}

func (l *leader) waitForChange(result state.Result, id catalog.BucketID) (*controlapi.ChangeReply, error) {
	if !result.IsRestricting || l.state.Map().ClusterVersion < rpc.MinClusterVersion {
		return l.waitForNodes(result, nil)
	}
	c, finished, isSettled := l.controllers, new(sched.Event), false
	l.process.Go(func() {
		isSettled = waitUntil(l.process, monitor.EnforcementTimeout, func() bool { return l.barrier.PollSettled(result.Revision, id) })
		finished.Set()
	})
	reply, err := l.waitForNodes(result, nil)
	finished.Wait(l.process, time.Time{})
	if err != nil {
		return reply, err
	}
	reply.IsPending = reply.IsPending || !isSettled
	if reply.IsPending {
		c.Counts["barrier.pending"]++
		return reply, nil
	}
	c.Counts["barrier.passed"]++
	if c.settledRevisions == nil {
		c.settledRevisions = map[catalog.BucketID]catalog.Revision{}
	}
	for bucket := range c.listRevisions(result.Revision)[0].AllBuckets() {
		if id == 0 || id == bucket.ID {
			c.settledRevisions[bucket.ID] = max(c.settledRevisions[bucket.ID], bucket.Revision)
		}
	}
	return reply, nil
}

func (l *leader) startDevices(node ring.NodeID, request *controlapi.StartRequest) (*controlapi.StartReply, error) {
	l.monitor.RecordWitnessed(node, request.Witnessed)
	waitUntil(l.process, 2*monitor.WitnessTimeout, func() bool { return l.monitor.MayStart(l.state.Map(), request, l.process.Now()) })
	start := l.monitor.PlanStart(l.state, node, request)
	result, err := l.propose(state.Command{ID: request.ID, Node: node, Start: start})
	if err == nil {
		l.monitor.RecordStart(node, l.process.Now())
	}
	return &controlapi.StartReply{Revision: result.Revision, Devices: result.Started}, err
}

func (l *leader) recordReport(node ring.NodeID, report *controlapi.Report) (_ *controlapi.ChangeReply, err error) {
	l.monitor.RecordFinishedMoves(l.state.Map(), node, report.FinishedMoves)
	if reduced := l.state.ReduceReport(node, report); reduced != nil {
		_, err = l.propose(state.Command{Node: node, Report: reduced})
	}
	return &controlapi.ChangeReply{Revision: l.state.Map().Revision}, err
}

func (l *leader) grantPermit(node ring.NodeID, request *controlapi.PermitRequest) (*rpc.Empty, error) {
	err := l.monitor.Permits.Reserve(request.ID, l.process.Now())
	if err == nil {
		if _, err = l.propose(state.Command{Node: node, Permit: request}); err != nil {
			l.monitor.Permits.Cancel(request.ID)
			l.controllers.Counts["permit.refused"]++
		}
	}
	return &rpc.Empty{}, err
}

func (l *leader) exchangeSurveys(caller rpc.Peer, exchange *controlapi.SurveyExchange) (*controlapi.SurveyList, error) {
	if len(exchange.Reports) > 0 {
		if _, err := l.propose(state.MakeSurveyCommand(caller, exchange.Reports)); err != nil {
			return nil, err
		}
	}
	return l.state.ListSurveys(exchange.Queries), nil
}
