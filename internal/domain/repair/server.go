package repair

import (
	"sync/atomic"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// Reporter delivers a node's reports to the controller. *controlapi.Client implements it.
type Reporter interface {
	Report(report controlapi.Report) error
	ExchangeSurveys(exchange *controlapi.SurveyExchange) (*controlapi.SurveyList, error)
}

// Server is the part of repair that has the authority of a node. It finishes moves and drains only on a daemon's
// requests, and takes no fact about them from it.
type Server struct {
	// FlushListings, unless it is nil, is listing.Server.FlushDepartingPrimaries. It is set before the first request.
	FlushListings func(joint ring.Placement) error
	// Budget is that of the node. The Server lets the node's daemon wait for it.
	Budget *budget.Budget

	environment  catalog.Environment
	inspector    *Inspector
	replicas     *register.Server
	node         ring.NodeID
	reporter     Reporter
	steps        *StepRunner
	progress     *progressStore
	substitutes  *substitutes
	stopped      sched.Event
	recentWrites recentWrites
	// addedCopyCounts holds, by policy, the copies that verifications have added since the last movesReply.
	addedCopyCounts [ring.PolicyCount]atomic.Int64
	// lateSynchronizations bounds the attempts of synchronizeRecords that run on their own tasks.
	lateSynchronizations *sched.Semaphore

	// drains belongs to an exclusive handler.
	drains map[replicaKey]*drainState
}

// NewServer loads the repair progress from disks, which must not be empty.
func NewServer(
	inspector *Inspector, replicas *register.Server, disks []register.Disk, reporter Reporter, nodeBudget *budget.Budget,
) (*Server, error) {
	environment := inspector.environment
	progress, err := loadProgressStore(environment.Runtime, disks)
	if err != nil {
		return nil, err
	}
	node := environment.Maps.Current().FindDevice(disks[0].ID).Node
	return &Server{
		environment: environment, inspector: inspector, replicas: replicas, node: node, reporter: reporter,
		Budget: nodeBudget, steps: NewStepRunner(environment.Runtime, nodeBudget, nil),
		progress: progress, drains: map[replicaKey]*drainState{},
		substitutes: newSubstitutes(environment, node), lateSynchronizations: sched.NewSemaphore(environment.Runtime, StepConcurrency),
	}, nil
}

// AddDisk merges the repair progress on disk, as a start of the node does.
func (s *Server) AddDisk(disk register.Disk) error { return s.progress.addDisk(disk) }

// RemoveDisk stops the use of a device.
func (s *Server) RemoveDisk(id ring.DeviceID) { s.progress.disks.RemoveValue(id) }

// Register adds the handlers of s to mux, and starts to watch the node's daemon until Close.
func (s *Server) Register(mux *rpc.Mux) {
	handleDaemon(s, mux, loadProgressMethod, s.progress.listEntries)
	handleDaemon(s, mux, saveProgressMethod, s.handleSaveProgress)
	handleDaemon(s, mux, finishMovesMethod, s.makeMovesHandler())
	handleDaemon(s, mux, countRequestsMethod, func(*rpc.Empty) (*requestCountReply, error) {
		return &requestCountReply{s.replicas.CountClientRequests()}, nil
	})
	handleDaemon(s, mux, budget.WaitMethod, s.Budget.HandleWait)
	handleDaemon(s, mux, finishDrainsMethod, makeExclusive(s.finishDrains))
	handleDaemon(s, mux, surveysMethod, s.handleExchangeSurveys)
	degradedMethod.Handle(mux, s.handleListDegraded)
	assignmentsMethod.Handle(mux, s.substitutes.handlePoll)
	substituteMethod.Handle(mux, s.substitutes.handleRequest)
	s.environment.Runtime.Go(func() { s.substitutes.searchUntil(&s.stopped) })
}

// Close ends the search for substitutes.
func (s *Server) Close() { s.stopped.Set() }

// IsSubstitute reports whether daemon, which belongs to another node, has taken over from the node's silent daemon.
func (s *Server) IsSubstitute(daemon rpc.Peer) bool { return s.substitutes.isSubstitute(daemon) }

// Statistics returns the gauges of repair for the node's heartbeat.
func (s *Server) Statistics() controlapi.Statistics { return s.progress.getStatistics() }

// handleDaemon registers a handler that only the node's own daemon or its substitute may call.
func handleDaemon[Request, Reply rpc.Message](
	s *Server, mux *rpc.Mux, method *rpc.Method[Request, Reply], handle func(Request) (Reply, error),
) {
	node := rpc.NodePeer(s.node)
	method.Handle(mux, func(caller rpc.Peer, request Request) (reply Reply, err error) {
		if caller.ID != node.ID && !s.IsSubstitute(caller) {
			return reply, rpc.Errorf(rpc.CodeForbidden, "%v may not call %s on %v", caller, method.Name, node)
		}
		return handle(request)
	})
}

// makeExclusive returns a handler that refuses a request while an earlier one runs.
func makeExclusive[Request any](handle func(Request) error) func(Request) (*rpc.Empty, error) {
	var isRunning atomic.Bool
	return func(request Request) (*rpc.Empty, error) {
		if isRunning.Swap(true) {
			return nil, rpc.Errorf(rpc.CodeConflict, "an earlier request is in progress")
		}
		defer isRunning.Store(false)
		return &rpc.Empty{}, handle(request)
	}
}

func (s *Server) handleSaveProgress(request *progressList) (*rpc.Empty, error) {
	m := s.environment.Maps.Current()
	for _, entry := range request.Entries {
		if policy := entry.Partition.Policy(); policy < ring.PolicyCount && !m.HasRing(policy) {
			// A daemon may receive a new ring before its node.
			return nil, rpc.Errorf(rpc.CodeStaleMap, "partition=%v is unknown at revision=%d", entry.Partition, m.Revision)
		}
		if _, found := m.FindPlacement(entry.Partition); !found || len(entry.Cursor) > 2*catalog.MaxNameLength {
			return nil, rpc.Errorf(rpc.CodeInvalid, "invalid progress: partition=%v cursor_length=%d", entry.Partition, len(entry.Cursor))
		}
	}
	return &rpc.Empty{}, s.progress.saveEntries(request.Entries, request.Token, request.Sequence)
}

// evidenceScope identifies the conditions under which a partial verification stays valid: the same
// placement, and no restart or data loss of a device of the target list. Incarnations only grow.
type evidenceScope struct {
	epoch          ring.Epoch
	incarnationSum uint64
}

func makeEvidenceScope(m *catalog.Map, partition ring.PartitionID) evidenceScope {
	placement, _ := m.FindPlacement(partition)
	scope := evidenceScope{epoch: placement.Epoch}
	for _, device := range placement.Target() {
		scope.incarnationSum += uint64(m.FindDevice(device).Incarnation) + uint64(m.FindDevice(device).LostIncarnation)
	}
	return scope
}
