package register

import (
	"cmp"
	"errors"
	"sync"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// This file validates the requests to an acceptor and passes them to its replica.

func (s *Server) registerAcceptor(mux *rpc.Mux) {
	statusMethod.Handle(mux, s.handleStatus)
	prepareMethod.Handle(mux, s.handlePrepare)
	acceptMethod.HandleAsync(mux, func(caller rpc.Peer, request *acceptRequest, respond func(*rpc.Empty, error)) {
		if err := s.queueAccept(caller, request, func(err error) { respond(&rpc.Empty{}, err) }); err != nil {
			respond(nil, err)
		}
	})
	probeMethod.HandleAsync(mux, func(caller rpc.Peer, request *readRequest, respond func(*readReply, error)) {
		if !request.Header.Ballot.IsZero() {
			respond(nil, rpc.Errorf(rpc.CodeInvalid, "a probe cannot carry ballot=%v", request.Header.Ballot))
			return
		}
		respond(s.handleFetch(caller, request))
	})
	fetchMethod.Handle(mux, s.handleFetch)
	scanMethod.Handle(mux, s.handleScan)
	discardedScanMethod.Handle(mux, s.handleScanDiscarded)
	changesMethod.Handle(mux, s.handleChanges)
	copyMethod.Handle(mux, s.handleCopy)
	sealMethod.Handle(mux, s.handleSeal)
	repairedMethod.Handle(mux, s.makeCheckpointHandler((*replica).markRepaired))
	commitMethod.Handle(mux, s.makeCheckpointHandler((*replica).commitCheckpoint))
	adoptMethod.Handle(mux, s.makeCheckpointHandler((*replica).adoptCheckpoint))
	stageMethod.Handle(mux, s.handleStage)
	switchMethod.Handle(mux, s.handleSwitch)
	activateMethod.Handle(mux, s.handleActivate)
	floorMethod.Handle(mux, s.handleRaiseFloor)
	storeSettlementMethod.Handle(mux, s.handleStoreSettlement)
	predecessorMethod.Handle(mux, s.handleFetchPredecessor)
	undecidedMethod.Handle(mux, s.handleListUndecided)
	settleMethod.Handle(mux, s.handleSettle)
	BarrierMethod.Handle(mux, s.handleBarrier)
}

// checkReadHeader validates h and makes the replica promise its ballot.
func (s *Server) checkReadHeader(caller rpc.Peer, h header) (destination, error) {
	if caller.Role != rpc.RoleNode && (h != header{Route: h.Route}) {
		return destination{}, rpc.Errorf(rpc.CodeForbidden, "role=%v may not name a ballot or an incarnation", caller.Role)
	}
	d, err := s.checkRoute(caller, h.Route)
	if err == nil && h.Ballot.IsZero() {
		// A ballot knows the incarnations of its voters, but a reader has only its Map.
		err = cmp.Or(d.m.CheckKnowsIncarnations(h.Route, d.placement.Voters()), checkEpochNotDiscarded(d))
	}
	if err != nil {
		return d, err
	}
	return d, d.promise(h)
}

func (s *Server) handleStatus(caller rpc.Peer, request *header) (*statusReply, error) {
	if request.Ballot.IsZero() {
		d, err := s.checkRoute(caller, request.Route)
		return d.replyWithStatus(err)
	}
	d, err := s.checkReadHeader(caller, *request)
	return d.replyWithStatus(err)
}

func (d destination) replyWithStatus(err error) (*statusReply, error) {
	if err != nil {
		return nil, err
	}
	return d.getStatus(d.m)
}

func (s *Server) handlePrepare(caller rpc.Peer, request *prepareRequest) (*statusReply, error) {
	d, err := s.checkRoute(caller, request.Header.Route)
	if err == nil {
		err = checkRevision(d.m, request.Revision)
	}
	if err == nil {
		err = checkEpochNotDiscarded(d)
	}
	if err == nil {
		// No Barrier asks a superseded process about its proposals, so it must win no further ballot.
		err = d.m.CheckKnowsIncarnations(request.Header.Route, ring.List{request.Header.Ballot.Device})
	}
	if err == nil {
		err = d.prepare(request, d.placement)
	}
	reply, err := d.replyWithStatus(err)
	if err == nil {
		// A settlement may have been stored since d.m was read.
		reply.Revision = s.environment.Maps.Current().Revision
	}
	return reply, err
}

func checkEntry(m *catalog.Map, route catalog.Route, entry Entry) error {
	if entry.Record == nil || entry.Record.History == nil {
		return rpc.Errorf(rpc.CodeInvalid, "key=%v has no record or no history", entry.Key)
	}
	return m.CheckStoredKey(route, entry.Key, catalog.Access{})
}

// queueAccept follows the contract of storage.Store.Commit.
func (s *Server) queueAccept(caller rpc.Peer, request *acceptRequest, done func(error)) error {
	route := request.Header.Route
	d, err := s.checkRoute(caller, route)
	if err != nil {
		return err
	}
	for _, p := range request.Proposals {
		if err := checkEntry(d.m, route, Entry{Key: p.Key, Record: p.Record}); err != nil {
			return err
		}
		if p.Record.Version.Ballot != request.Header.Ballot || len(p.Blobs) != len(p.Record.Attached) {
			return rpc.Errorf(rpc.CodeInvalid, "proposal for key=%v does not match its ballot or its blobs", p.Key)
		}
		if err := s.checkExecutionAge(request, p); err != nil {
			return err
		}
	}
	acceptCount := d.device.acceptCount.Add(1)
	defer d.device.acceptCount.Add(-1)
	if err := d.device.checkAcceptCount(acceptCount); err != nil {
		return err
	}
	return d.accept(request, d.isPrimary(), func() error { return checkAccesses(s.environment.Maps.Current(), route, request) }, done)
}

// checkAccesses refuses proposals that predate a restricting change of the catalog.
func checkAccesses(m *catalog.Map, route catalog.Route, request *acceptRequest) error {
	if _, err := m.CheckRoute(route); err != nil {
		return err
	}
	for _, p := range request.Proposals {
		for _, access := range request.Accesses {
			if err := checkAccess(m, route, p.Key, access); err != nil {
				return err
			}
		}
		// A coordinator must know that a bucket is being deleted before it completes an old proposal.
		if bucket := m.FindBucket(p.Key.Bucket()); bucket != nil && bucket.State != catalog.BucketActive {
			if err := checkAccess(m, route, p.Key, catalog.Access{Revision: route.Revision, LineageID: m.Lineage.ID}); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkAccess is Map.CheckStoredKey for a key that has already passed it under an earlier Map.
func checkAccess(m *catalog.Map, route catalog.Route, key catalog.Key, access catalog.Access) error {
	if access.Revision >= m.Revision {
		return m.CheckLineage(access)
	}
	return m.CheckStoredKey(route, key, access)
}

func checkBatchSize(keyCount int) error {
	if keyCount < 1 || keyCount > MaxBatchSize {
		return rpc.Errorf(rpc.CodeInvalid, "key_count=%d is outside [1, %d]", keyCount, MaxBatchSize)
	}
	return nil
}

func (s *Server) handleFetch(caller rpc.Peer, request *readRequest) (*readReply, error) {
	if target := s.devices.FindValue(request.Header.Route.Device); target != nil {
		defer target.fetchCount.Add(-1)
		if err := target.checkFetchCount(target.fetchCount.Add(1)); err != nil {
			return nil, err
		}
	}
	if err := checkBatchSize(len(request.Keys)); err != nil {
		return nil, err
	}
	d, err := s.checkReadHeader(caller, request.Header)
	if err != nil {
		return nil, err
	}
	for _, key := range request.Keys {
		if err := d.m.CheckStoredKey(request.Header.Route, key, request.Access); err != nil {
			return nil, err
		}
	}
	// A coordinator confirms an internal update with an Access that has no tenant. Background work must not yield to that.
	if caller.Role != rpc.RoleNode || request.Access.Tenant != 0 {
		s.recordAccess(request.Access)
	}
	reply, err := d.readKeys(request)
	if err == nil {
		reply.Sequence = s.sequence.Load()
	}
	return reply, err
}

func (s *Server) handleScan(caller rpc.Peer, request *scanRequest) (*readReply, error) {
	if err := checkBatchSize(request.Limit); err != nil {
		return nil, err
	}
	d, err := s.checkReadHeader(caller, request.Header)
	if err == nil && request.Drain {
		err = errors.Join(checkRevision(d.m, request.Header.Route.Revision), d.drainPending())
	}
	if err != nil {
		return nil, err
	}
	if caller.Role == rpc.RoleDaemon {
		d.recordScan(request.Header.Route.Revision)
	}
	return d.scanRecords(request)
}

func (s *Server) handleChanges(caller rpc.Peer, request *changesRequest) (*changesReply, error) {
	d, err := s.checkReadHeader(caller, request.Header)
	if err != nil {
		return nil, err
	}
	return d.listRequestedChanges(request, maxChangeCount)
}

func (s *Server) checkEntries(caller rpc.Peer, route catalog.Route, entries []Entry) (destination, error) {
	d, err := s.checkRoute(caller, route)
	for index := 0; err == nil && index < len(entries); index++ {
		err = checkEntry(d.m, route, entries[index])
		if err == nil && index > 0 && entries[index].Key <= entries[index-1].Key {
			err = rpc.Errorf(rpc.CodeInvalid, "key=%v is out of order", entries[index].Key)
		}
	}
	return d, err
}

func (s *Server) handleCopy(caller rpc.Peer, request *copyRequest) (*rpc.Empty, error) {
	d, err := s.checkEntries(caller, request.Header.Route, request.Entries)
	if err == nil {
		err = d.device.runCopy(d.device.copyPermits, func() error { return d.storeCopiesWithCredit(request.Entries, d.isPrimary()) })
	}
	return &rpc.Empty{}, err
}

func (s *Server) handleSeal(caller rpc.Peer, request *sealRequest) (*statusReply, error) {
	d, err := s.checkPrimaryRoute(caller, request.Header.Route)
	if err == nil {
		err = d.checkGeneration(request.Generation)
	}
	if err == nil {
		err = d.seal(&checkpointRequest{Header: request.Header, Through: request.Through})
	}
	return d.replyWithStatus(err)
}

func (s *Server) makeCheckpointHandler(
	apply func(*replica, *checkpointRequest) error,
) func(rpc.Peer, *checkpointRequest) (*rpc.Empty, error) {
	return func(caller rpc.Peer, request *checkpointRequest) (*rpc.Empty, error) {
		d, err := s.checkPrimaryRoute(caller, request.Header.Route)
		if err == nil {
			err = apply(d.replica, request)
		}
		return &rpc.Empty{}, err
	}
}

func (s *Server) handleStage(caller rpc.Peer, request *stageRequest) (*rpc.Empty, error) {
	d, err := s.checkEntries(caller, request.Header.Route, request.Entries)
	if err == nil {
		err = d.device.runCopy(d.device.copyPermits, func() error { return d.stagePage(request) })
	}
	return &rpc.Empty{}, err
}

func (s *Server) handleSwitch(caller rpc.Peer, request *switchRequest) (*rpc.Empty, error) {
	d, err := s.checkPrimaryRoute(caller, request.Header.Route)
	if err == nil {
		err = d.switchInstall(request)
	}
	return &rpc.Empty{}, err
}

func (s *Server) handleActivate(caller rpc.Peer, request *prepareRequest) (*rpc.Empty, error) {
	d, err := s.checkRoute(caller, request.Header.Route)
	if err == nil {
		err = d.activate(request, d.placement)
	}
	return &rpc.Empty{}, err
}

// This file lets the usual Accept, which has one proposal and at most one blob, make few allocations.

// operationsPerProposal covers a blob, a record, and the old and the new entry of the change index.
const operationsPerProposal = 4

// newAcceptRequest returns an empty request whose slices and pointers offer memory to UnmarshalMsg.
func newAcceptRequest() rpc.Message {
	a := &struct {
		request   acceptRequest
		proposals [1]proposal
		accesses  [1]catalog.Access
		spans     [1]versionSpan
		record    Record
		probeBlob blob.ID
		attached  [1]blob.ID
		blobs     [1]*blob.Copy
	}{}
	a.record = Record{State: State{ProbeBlob: &a.probeBlob}, Attached: a.attached[:0]}
	a.proposals[0] = proposal{Record: &a.record, Blobs: a.blobs[:0]}
	a.request = acceptRequest{Proposals: a.proposals[:0], Accesses: a.accesses[:0], Spans: a.spans[:0]}
	return &a.request
}

func newAcceptMethod(id rpc.MethodID, name string) *rpc.Method[*acceptRequest, *rpc.Empty] {
	method := rpc.NewMethod[acceptRequest, rpc.Empty](id, name, rpc.RoleNode)
	method.NewRequest = newAcceptRequest
	return method.WithDiskAccess(loadsignal.DiskWrite)
}

// acceptBatchPool holds empty batches.
var acceptBatchPool = sync.Pool{New: func() any {
	return &replicaBatch{Batch: storage.Batch{Operations: make([]storage.Operation, 0, operationsPerProposal)}, isPooled: true}
}}

func newAcceptBatch(request *acceptRequest) *replicaBatch {
	batch := acceptBatchPool.Get().(*replicaBatch)
	batch.UsesReserve, batch.blobBuffer, batch.acceptedSpans = request.UsesReserve, request.Owner, request.Spans
	return batch
}

// recycle takes the only reference to b and to its entries.
func (b *replicaBatch) recycle() {
	b.Reset()
	clear(b.entries)
	*b = replicaBatch{Batch: b.Batch, entries: b.entries[:0], tableChanges: b.tableChanges[:0], finish: b.finish, isPooled: true}
	acceptBatchPool.Put(b)
}
