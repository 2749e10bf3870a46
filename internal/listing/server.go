package listing

import (
	"container/list"
	"sync"

	"ringstore/internal/catalog"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
)

const (
	defaultSplitThreshold = 1 << 18
	// maxOpenShardCount is the number of shards above which a Server closes the least recently used.
	maxOpenShardCount = 1 << 14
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
	leaders        register.Leaders
	splitThreshold int
	// dropping holds the shardKey of each drop in progress.
	dropping sync.Map

	mutex  sync.Mutex
	shards map[shardKey]*list.Element
	// recentShards holds each *shard of shards, the most recently used first.
	recentShards list.List
	isClosed     bool
}

// NewServer returns a Server and registers its handlers with mux.
func NewServer(environment catalog.Environment, leaders register.Leaders, router register.Router, mux *rpc.Mux, options ServerOptions) *Server {
	s := &Server{caller: caller{environment, router}, leaders: leaders, splitThreshold: defaultSplitThreshold, shards: map[shardKey]*list.Element{}}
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
	return s
}

// Close refuses further requests. The Feeders resend the updates that were not committed.
func (s *Server) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for s.recentShards.Len() > 0 {
		s.closeShardLocked(s.recentShards.Back())
	}
}

func (s *Server) closeShardLocked(element *list.Element) {
	closed := s.recentShards.Remove(element).(*shard)
	delete(s.shards, closed.key)
	closed.closeWithError(rpc.Errorf(rpc.CodeUnavailable, "%v was closed", closed.key))
}

// findStore validates a request to the shard at address.
func (s *Server) findStore(peer rpc.Peer, address shardAddress, access catalog.Access) (shardStore, error) {
	m, key := s.LearnFromRoute(peer, address.Route), address.shardKey()
	prefix := key.makeEntryPrefix()
	if err := m.CheckKey(address.Route, prefix, access); err != nil {
		return shardStore{}, err
	}
	if isFinished(m.FindBucket(key.bucket)) {
		return shardStore{}, rpc.Errorf(rpc.CodeNotFound, "bucket_id=%d has been deleted", key.bucket)
	}
	leader, err := s.leaders.FindLeader(peer, address.Route)
	return shardStore{s.Runtime, leader, key, prefix}, err
}

// openShard returns the session of the shard at address, and starts one if necessary.
func (s *Server) openShard(peer rpc.Peer, address shardAddress, access catalog.Access) (*shard, error) {
	store, err := s.findStore(peer, address, access)
	if err != nil {
		return nil, err
	}
	observed, _ := store.leader.Observe()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, rpc.Errorf(rpc.CodeUnavailable, "listing server is closed")
	}
	if element := s.shards[store.key]; element != nil {
		if open := element.Value.(*shard); open.ballot == observed.Ballot && open.getFailure() == nil {
			s.recentShards.MoveToFront(element)
			return open, nil
		}
		s.closeShardLocked(element)
	}
	if len(s.shards) >= maxOpenShardCount {
		s.closeShardLocked(s.recentShards.Back())
	}
	opened := newShard(s, store, observed.Ballot)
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
	if request.View >= viewCount || request.Limit < 1 || request.Limit > maxListLength {
		return nil, rpc.Errorf(rpc.CodeInvalid, "view=%d or limit=%d is out of range", request.View, request.Limit)
	}
	target, err := s.openShard(peer, request.Address, request.Access)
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
	return target.readUsage()
}

func (s *Server) handleCreate(peer rpc.Peer, request *createRequest) (*createReply, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	observed, _ := store.leader.Observe()
	return &createReply{observed}, store.putIfAbsent(store.key.makeHeaderKey(), &request.Header)
}

func (s *Server) handleDrop(peer rpc.Peer, request *shardRequest) (*rpc.Empty, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	if store.key.id == rootShard {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v is a root shard and cannot be dropped", store.key)
	}
	// A large drop outlasts its request. The retries would compete with it for the locks of the same keys.
	if _, isRunning := s.dropping.LoadOrStore(store.key, nil); isRunning {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "%v is being dropped", store.key)
	}
	defer s.dropping.Delete(store.key)
	// Without a header no session loads, so no commit follows the end of the current session.
	headerKey := store.key.makeHeaderKey()
	if err := store.eraseRange(headerKey, headerKey.Next()); err != nil {
		return nil, err
	}
	dropped, err := s.openShard(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	// An error means that the session has already ended.
	_ = dropped.runAfterCommit(func() error {
		dropped.closeWithError(rpc.Errorf(rpc.CodeNotFound, "%v was dropped", store.key))
		return nil
	})
	owner := store.prefix.Owner()
	return &rpc.Empty{}, store.eraseRange(owner, owner.PrefixEnd())
}

func (s *Server) handlePutBoundary(peer rpc.Peer, request *boundaryRequest) (*rpc.Empty, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err == nil {
		err = validateName(request.Boundary.Name)
	}
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, store.putIfAbsent(store.key.makeBoundaryKey(request.Boundary.Name), &request.Boundary)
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
