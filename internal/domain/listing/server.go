package listing

import (
	"bytes"
	"container/list"
	"sync"
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	defaultSplitThreshold = 1 << 18
	// Above maxOpenShardCount sessions or maxMemoryBytes, a Server closes the least recently used idle ones.
	maxOpenShardCount = 1 << 14
	maxMemoryBytes    = 192 << 20
	// memoryPressureBytes is the memory of all sessions from which they compact their logs early.
	memoryPressureBytes = 128 << 20
	// maxEvictionCount bounds the sessions that one request examines for eviction.
	maxEvictionCount = 8
)

// ServerOptions configures a Server. The zero value selects the defaults.
type ServerOptions struct {
	// SplitThreshold is the number of entries, tombstones excluded, at which a shard splits.
	SplitThreshold int
}

// Server serves the shards in the partitions that its node coordinates. An idle shard has no task
// and no timer.
//
// Lock order: Server.mutex, then shard.mutex.
type Server struct {
	caller
	recordReader
	coordinators register.LocalCoordinators
	// client finds the predecessors of shards.
	client         *Client
	splitThreshold int
	// memoryBytes is the estimated memory of all sessions.
	memoryBytes atomic.Int64
	// isDraining means that the sessions acknowledge no further update.
	isDraining atomic.Bool
	// The rebuilds for which pages wait do not queue behind those that the usage counts of all buckets start.
	pageRebuilds, usageRebuilds *rebuildQueue
	silences                    silenceTable

	mutex  sync.Mutex
	shards map[shardKey]*list.Element
	// recentShards holds each *shard of shards, the most recently used first.
	recentShards list.List
	// lockedShards holds the shards that are being dropped or repaired. They start no session.
	lockedShards map[shardKey]bool
	isClosed     bool
}

// Records finds the coordinators of shards and reads the records of objects. register.Client implements it.
type Records interface {
	register.Router
	register.Records
}

// NewServer returns a Server and registers its handlers with mux.
func NewServer(
	environment catalog.Environment, coordinators register.LocalCoordinators, records Records, mux *rpc.Mux, options ServerOptions,
) *Server {
	s := &Server{
		caller: caller{environment, records}, recordReader: recordReader{records: records, summarize: object.Summarize},
		coordinators: coordinators, client: NewClient(environment, records, nil),
		splitThreshold: defaultSplitThreshold,
		pageRebuilds:   newRebuildQueue(environment.Runtime), usageRebuilds: newRebuildQueue(environment.Runtime),
		shards: map[shardKey]*list.Element{}, lockedShards: map[shardKey]bool{},
		silences: silenceTable{entries: map[silenceKey]*silence{}},
	}
	if options.SplitThreshold > 0 {
		s.splitThreshold = max(options.SplitThreshold, 2)
	}
	feedMethod.HandleAsync(mux, s.handleFeed)
	scanMethod.Handle(mux, s.handleScan)
	usageMethod.Handle(mux, s.handleUsage)
	createMethod.Handle(mux, s.handleCreate)
	dropMethod.Handle(mux, s.handleDrop)
	putBoundaryMethod.Handle(mux, s.handlePutBoundary)
	getBoundariesMethod.Handle(mux, s.handleGetBoundaries)
	removeBoundaryMethod.Handle(mux, s.handleRemoveBoundary)
	handoverMethod.Handle(mux, s.handleHandover)
	relayHandoverMethod.Handle(mux, s.handleRelayHandover)
	commitMethod.Handle(mux, s.handleCommit)
	flushMethod.Handle(mux, s.handleFlush)
	transferMethod.Handle(mux, s.handleTransfer)
	absorbMethod.Handle(mux, s.handleAbsorb)
	repairMethod.Handle(mux, s.handleRepair)
	listShardsMethod.Handle(mux, s.handleListShards)
	refreshMethod.Handle(mux, s.handleRefresh)
	checkRebuiltMethod.Handle(mux, s.handleCheckRebuilt)
	markRebuiltMethod.Handle(mux, s.handleMarkRebuilt)
	return s
}

// Close refuses further requests. The Feeders resend the updates that were not committed.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for s.recentShards.Len() > 0 {
		s.removeSessionLocked(s.recentShards.Back(), false)
	}
}

// removeSessionLocked forgets a session if shard.release succeeds, and returns the results of that.
func (s *Server) removeSessionLocked(element *list.Element, requiresIdle bool) (unapplied []update, isRemoved bool) {
	session := element.Value.(*shard)
	unapplied, isRemoved = session.release(requiresIdle)
	if isRemoved {
		s.recentShards.Remove(element)
		delete(s.shards, session.key)
	}
	return unapplied, isRemoved
}

// evictSessionsLocked never examines the most recently used session.
func (s *Server) evictSessionsLocked() {
	for range min(maxEvictionCount, len(s.shards)-1) {
		if len(s.shards) < maxOpenShardCount && s.memoryBytes.Load() <= maxMemoryBytes {
			return
		}
		if oldest := s.recentShards.Back(); oldest.Value.(*shard).closeForEviction() {
			s.removeSessionLocked(oldest, false)
		} else {
			s.recentShards.MoveToFront(oldest)
		}
	}
}

// findSession returns the latest session of a shard, which may have ended, or nil.
func (s *Server) findSession(key shardKey) *shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.shards[key]; element != nil {
		return element.Value.(*shard)
	}
	return nil
}

func makeBusyError(key shardKey) error {
	return rpc.Errorf(rpc.CodeOverloaded, "%v is between two sessions", key)
}

// findStore validates a request to the shard at address.
func (s *Server) findStore(peer rpc.Peer, address shardAddress, access catalog.Access) (shardStore, error) {
	m, key := s.LearnFromRoute(peer, address.Route), address.shardKey()
	if err := m.CheckKey(address.Route, key.makeHeaderKey(), access); err != nil {
		return shardStore{}, err
	}
	if isFinished(m.FindBucket(key.bucket)) {
		return shardStore{}, rpc.Errorf(rpc.CodeNotFound, "bucket_id=%d has been deleted", key.bucket)
	}
	coordinator, err := s.coordinators.FindLocalCoordinator(peer, address.Route)
	return shardStore{s.Runtime, coordinator, key, address.Route.Partition}, err
}

// openShard returns the session of the shard at address, and starts one if necessary.
func (s *Server) openShard(peer rpc.Peer, address shardAddress, access catalog.Access) (*shard, error) {
	store, err := s.findStore(peer, address, access)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "listing server is closed")
	}
	if s.lockedShards[store.key] {
		return nil, makeBusyError(store.key)
	}
	defer s.evictSessionsLocked()
	var unapplied []update
	if element := s.shards[store.key]; element != nil {
		open, ballot, isRemoved := element.Value.(*shard), store.observeVersion().Ballot, false
		if !open.ballot.Less(ballot) && open.getFailure() == nil {
			s.recentShards.MoveToFront(element)
			return open, nil
		}
		unapplied, isRemoved = s.removeSessionLocked(element, !open.ballot.Less(ballot))
		if !isRemoved {
			return nil, makeBusyError(store.key)
		}
	}
	opened := startShard(s, store, unapplied)
	s.shards[store.key] = s.recentShards.PushFront(opened)
	return opened, nil
}

func (s *Server) handleFeed(peer rpc.Peer, request *feedRequest, respond func(*feedReply, error)) {
	target, err := s.openShard(peer, request.Address, catalog.Access{})
	if err == nil {
		err = validateUpdates(request.Updates)
	}
	if err != nil {
		respond(nil, err)
		return
	}
	target.acceptUpdates(feedCall{request, respond})
}

func (s *Server) handleScan(peer rpc.Peer, request *scanRequest) (*scanReply, error) {
	if request.View >= table.ViewCount || request.Limit < 1 || request.Limit > maxListLength {
		return nil, rpc.Errorf(rpc.CodeInvalid, "view=%d or limit=%d is out of range", request.View, request.Limit)
	}
	target, err := s.openShard(peer, request.Address, request.Access)
	if err == nil {
		err = target.coordinator.WaitForFeeds(s.makeDeadline(attemptTimeout / 2))
	}
	if err != nil {
		return nil, err
	}
	return target.scanView(request)
}

func (s *Server) handleUsage(peer rpc.Peer, request *shardRequest) (*usageReply, error) {
	target, err := s.openShard(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	s.scheduleRebuild(s.usageRebuilds, target.shardStore)
	return target.readUsage()
}

func (s *Server) handleCreate(peer rpc.Peer, request *createRequest) (*createReply, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	reply := &createReply{Observed: store.observeVersion()}
	return reply, store.modifyKeys([]catalog.Key{store.key.makeHeaderKey()}, func(_ int, current *register.Record) *register.State {
		isNew := current.Version.IsZero() && !request.Observed.Less(current.History.DiscardedThrough)
		reply.HasHeader = isNew || current.IsLive()
		if !isNew {
			return nil
		}
		return encodeState(&request.Header)
	})
}

// modifyBoundary applies modify to the record of the shard map that has the name of request.Boundary.
func (s *Server) modifyBoundary(peer rpc.Peer, request *boundaryRequest, modify func(isStored bool) *register.State) (*rpc.Empty, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err == nil {
		err = table.ValidateName(request.Boundary.Name)
	}
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, store.modifyKeys([]catalog.Key{store.key.makeKey(boundaryTag, request.Boundary.Name)},
		func(_ int, current *register.Record) *register.State {
			return modify(bytes.Equal(current.State.Value, encodeState(&request.Boundary).Value))
		})
}

func (s *Server) handlePutBoundary(peer rpc.Peer, request *boundaryRequest) (*rpc.Empty, error) {
	return s.modifyBoundary(peer, request, func(isStored bool) *register.State {
		if isStored {
			return nil
		}
		return encodeState(&request.Boundary)
	})
}

func (s *Server) handleRemoveBoundary(peer rpc.Peer, request *boundaryRequest) (*rpc.Empty, error) {
	return s.modifyBoundary(peer, request, func(isStored bool) *register.State {
		if !isStored {
			return nil
		}
		return &register.State{IsTombstone: true}
	})
}

// handleGetBoundaries needs no Confirm: a boundary is proposed only after its shard is published,
// and a shard map may lack any boundary.
func (s *Server) handleGetBoundaries(peer rpc.Peer, request *boundaryRequest) (*boundaryReply, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	boundaries, err := store.readBoundaries(request.Boundary.Name)
	return &boundaryReply{boundaries}, err
}
