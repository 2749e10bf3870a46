package stream

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// supervisionInterval is the time between two checks of a primary that its queues are being served.
	supervisionInterval    = 2 * time.Second
	supervisionConcurrency = 16
)

// Server serves the queues whose partitions its node coordinates.
type Server struct {
	environment  catalog.Environment
	node         ring.NodeID
	coordinators register.LocalCoordinators
	records      *register.Client
	openConsumer ConsumerOpener
	closed       sched.Event

	mutex  sync.Mutex
	queues map[queueID]*queue
	// supervisedAt is the start of the latest supervision.
	supervisedAt  time.Time
	isSupervising bool
	// erasedTargets holds the removed targets whose queues a supervision has found empty.
	erasedTargets sync.Map
}

// queueID gives each ballot at most one queue of a target.
type queueID struct {
	target      catalog.TargetID
	coordinator register.Coordinator
}

// NewServer adds the handlers to mux. The caller calls Supervise periodically, and must Close the result.
func NewServer(
	environment catalog.Environment, node ring.NodeID, coordinators register.LocalCoordinators, records *register.Client,
	openConsumer ConsumerOpener, mux *rpc.Mux,
) *Server {
	s := &Server{
		environment: environment, node: node, coordinators: coordinators, records: records, openConsumer: openConsumer,
		queues: map[queueID]*queue{},
	}
	appendMethod.HandleAsync(mux, s.handleAppend)
	getStatusMethod.Handle(mux, s.handleGetStatus)
	return s
}

// Close ends the deliveries after their calls in progress.
func (s *Server) Close() { s.closed.Set() }

// ListStatuses describes the queues that s serves.
func (s *Server) ListStatuses() map[catalog.TargetID]*Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statuses := map[catalog.TargetID]*Status{}
	for id, q := range s.queues {
		if q.loaded.IsSet() && q.isActive() {
			statuses[id.target] = q.getStatus()
		}
	}
	return statuses
}

// openQueue starts the delivery of the queue unless it runs.
func (s *Server) openQueue(caller rpc.Peer, route catalog.Route, target catalog.TargetID) (*queue, error) {
	coordinator, err := s.coordinators.FindLocalCoordinator(caller, route)
	if err != nil {
		return nil, err
	}
	m := s.environment.LearnFromRoute(caller, route)
	if required := max(route.Revision, catalog.Revision(target)); m.Revision < required {
		return nil, rpc.Errorf(rpc.CodeStaleMap, "revision=%d precedes required_revision=%d", m.Revision, required)
	}
	if err := m.CheckKey(route, makeHeaderKey(target), catalog.Access{}); err != nil {
		return nil, err
	}
	id, runtime := queueID{target, coordinator}, s.environment.Runtime
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if q := s.queues[id]; q != nil {
		return q, nil
	}
	store := queueStore{runtime: runtime, coordinator: coordinator, records: s.records, partition: route.Partition, target: target}
	q := newQueue(store, s.environment.Maps, &s.closed)
	s.queues[id] = q
	runtime.Go(func() {
		(&delivery{queue: q, openConsumer: s.openConsumer}).run()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.queues, id)
	})
	return q, nil
}

func (s *Server) handleAppend(caller rpc.Peer, request *appendRequest, respond func(*rpc.Empty, error)) {
	q, err := s.openQueue(caller, request.Route, request.Target)
	if err == nil {
		err = q.enqueueAppend(pendingAppend{request.Segments, respond})
	}
	if err != nil {
		respond(nil, err)
	}
}

func (s *Server) handleGetStatus(caller rpc.Peer, request *statusRequest) (*Status, error) {
	q, err := s.openQueue(caller, request.Route, request.Target)
	if err == nil {
		err = q.waitUntilLoaded()
	}
	if err != nil {
		return nil, err
	}
	// An idle coordinator may not know that a successor has queued events.
	return q.getStatus(), q.coordinator.Modify(nil, false, q.runtime.Now().Add(callTimeout), nil)
}

// Supervise makes sure that each queue of which the node is a primary has a coordinator that delivers it. So a backlog does not
// wait for the next event after a crash. It never blocks, and starts no task in a cluster without targets.
func (s *Server) Supervise() {
	m, runtime := s.environment.Maps.Current(), s.environment.Runtime
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(m.Targets) == 0 || s.isSupervising || runtime.Now().Sub(s.supervisedAt).Abs() < supervisionInterval {
		return
	}
	s.isSupervising, s.supervisedAt = true, runtime.Now()
	runtime.Go(func() {
		sched.ForEach(runtime, len(m.Targets), supervisionConcurrency, func(index int) { s.superviseQueue(m, m.Targets[index]) })
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isSupervising = false
	})
}

func (s *Server) superviseQueue(m *catalog.Map, target *catalog.Target) {
	placement, err := m.Locate(makeHeaderKey(target.ID))
	_, isErased := s.erasedTargets.Load(target.ID)
	isLocal := func(device ring.DeviceID) bool { return m.FindDevice(device).Node == s.node }
	if err != nil || isErased || !slices.ContainsFunc(placement.Primaries(), isLocal) {
		return
	}
	// The next supervision repeats a request that fails.
	status, err := FetchStatus(s.environment, s.records, target.ID)
	if err == nil && target.IsRemoved && status.IsErased {
		s.erasedTargets.Store(target.ID, true)
	}
}
