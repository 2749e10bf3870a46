package importer

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// callTimeout bounds a request of this package, and one operation of a register.Coordinator.
	callTimeout = 5 * time.Second
	// supervisionInterval is the time between two checks of a primary that a run has a driver.
	supervisionInterval = 2 * time.Second
)

var (
	getProgressMethod  = rpc.NewMethod[progressRequest, Progress](rpc.ImportMethods+0, "import.get_progress", rpc.RoleNode|rpc.OperatorRoles)
	runBatchMethod     = rpc.NewMethod[batchRequest, batchReply](rpc.ImportMethods+1, "import.run_batch", rpc.RoleNode)
	applyChangesMethod = rpc.NewMethod[changesRequest, batchReply](rpc.ImportMethods+2, "import.apply_changes", rpc.RoleNode|rpc.RoleGateway)

	retryBackoff = sched.Backoff{Initial: 50 * time.Millisecond, Max: 5 * time.Second}
)

// Controller is a node's access to the controllers. *controlapi.Client implements it.
type Controller interface {
	RequestPermit(request controlapi.PermitRequest) (controlapi.Permit, error)
	ReturnPermit(permit controlapi.Permit)
	Report(report controlapi.Report) error
}

// Dependencies holds what only imports need of a node.
type Dependencies struct {
	// Objects must have the encryption keys.
	Objects    *object.Service
	Listings   *listing.Client
	OpenSource SourceOpener
	// SelectEncryption returns the default of a bucket.
	SelectEncryption func(*catalog.Bucket) object.Encryption
	Controller       Controller
	// MaxBatchKeyCount, unless it is 0, lets a simulation reach many batches with few keys.
	MaxBatchKeyCount int
}

// Server drives the runs whose progress records its node coordinates, and executes the batches of any driver.
type Server struct {
	Dependencies
	environment  catalog.Environment
	node         ring.NodeID
	coordinators register.LocalCoordinators
	records      *register.Client
	closed       sched.Event
	// transferBytes bounds the memory for the versions that the other site's messages name.
	transferBytes *sched.Semaphore

	mutex   sync.Mutex
	drivers map[driverID]bool
	workers map[uint64]*worker
	sources map[catalog.BucketID]openedSource
	// doneRuns holds the runs that a supervision has found done.
	doneRuns map[catalog.Revision]bool
	// idleRevision is that of a catalog in which no run needs this node's supervision.
	idleRevision  catalog.Revision
	supervisedAt  time.Time
	isSupervising bool
}

// driverID gives each ballot at most one driver of a run.
type driverID struct {
	run         catalog.Revision
	coordinator register.Coordinator
}

type openedSource struct {
	Source
	run   catalog.Revision
	clock *sourceClock
}

// NewServer adds the handlers to mux. The caller calls Supervise periodically, and must Close the result.
func NewServer(
	environment catalog.Environment, node ring.NodeID, coordinators register.LocalCoordinators, records *register.Client, d Dependencies,
	mux *rpc.Mux,
) *Server {
	s := &Server{
		Dependencies: d, environment: environment, node: node, coordinators: coordinators, records: records,
		drivers: map[driverID]bool{}, workers: map[uint64]*worker{}, sources: map[catalog.BucketID]openedSource{},
		doneRuns: map[catalog.Revision]bool{}, transferBytes: sched.NewSemaphore(environment.Runtime, maxTransferByteCount),
	}
	getProgressMethod.Handle(mux, s.handleGetProgress)
	runBatchMethod.Handle(mux, s.handleRunBatch)
	applyChangesMethod.Handle(mux, s.handleApplyChanges)
	return s
}

// Close ends the drivers and the batches after their calls in progress.
func (s *Server) Close() { s.closed.Set() }

// findRunningBucket returns nil unless run may proceed.
func (s *Server) findRunningBucket(id catalog.BucketID, run catalog.Revision) *catalog.Bucket {
	if bucket := s.environment.Maps.Current().FindBucket(id); bucket != nil && bucket.Import.PermitsRun(run) && !s.closed.IsSet() {
		return bucket
	}
	return nil
}

// getSource shares the connections of a run.
func (s *Server) getSource(bucket *catalog.Bucket) (openedSource, error) {
	s.mutex.Lock()
	opened := s.sources[bucket.ID]
	s.mutex.Unlock()
	if opened.run == bucket.Import.Run {
		return opened, nil
	}
	source, err := s.OpenSource(bucket.Import)
	opened = openedSource{source, bucket.Import.Run, &sourceClock{lock: sched.NewSemaphore(s.environment.Runtime, 1)}}
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.sources[bucket.ID] = opened
	}
	return opened, err
}

// FetchProgress returns the progress of the current run of the import of bucket. The request also starts its driver.
func FetchProgress(environment catalog.Environment, router register.Router, bucket *catalog.Bucket) (*Progress, error) {
	placement, err := environment.Maps.Current().Locate(makeProgressKey(bucket.Import))
	if err != nil {
		return nil, err
	}
	call := register.CoordinatorCall{
		Environment: environment, Router: router, Partition: placement.Partition, Deadline: environment.Runtime.Now().Add(callTimeout),
		AttemptTimeout: callTimeout, Retry: rpc.RetryAll, RetriesLookup: true, Backoff: retryBackoff,
	}
	progress, err := register.CallCoordinator(call, getProgressMethod, func(route catalog.Route) (*progressRequest, error) {
		return &progressRequest{Route: route, Bucket: bucket.ID}, nil
	})
	if err == nil && progress.Run != bucket.Import.Run {
		progress = &Progress{Run: bucket.Import.Run}
	}
	return progress, err
}

func (s *Server) handleGetProgress(caller rpc.Peer, request *progressRequest) (*Progress, error) {
	coordinator, err := s.coordinators.FindLocalCoordinator(caller, request.Route)
	if err != nil {
		return nil, err
	}
	m := s.environment.LearnFromRoute(caller, request.Route)
	bucket := m.FindBucket(request.Bucket)
	if bucket == nil || bucket.Import == nil || m.Revision < request.Route.Revision {
		return nil, rpc.Errorf(rpc.CodeStaleMap, "revision=%d lacks the import of bucket_id=%d", m.Revision, request.Bucket)
	}
	store := progressStore{s.environment.Runtime, coordinator, makeProgressKey(bucket.Import)}
	progress, err := store.readProgress()
	id := driverID{bucket.Import.Run, coordinator}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && bucket.Import.PermitsRun(id.run) && !s.drivers[id] && (progress.Run != id.run || !progress.IsDone) {
		s.drivers[id] = true
		s.environment.Runtime.Go(func() {
			newDriver(s, store, bucket).run()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.drivers, id)
		})
	}
	return &progress, err
}

// Supervise makes sure that each run of whose progress record the node is a primary has a driver. It never blocks, and starts
// no task in a cluster without a run.
func (s *Server) Supervise() {
	m, runtime := s.environment.Maps.Current(), s.environment.Runtime
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleRevision == m.Revision || s.isSupervising || runtime.Now().Sub(s.supervisedAt).Abs() < supervisionInterval {
		return
	}
	buckets := s.listSupervisedBucketsLocked(m)
	if len(buckets) == 0 {
		s.idleRevision = m.Revision
		return
	}
	s.isSupervising, s.supervisedAt = true, runtime.Now()
	runtime.Go(func() {
		sched.ForEach(runtime, len(buckets), len(buckets), func(index int) {
			// The next supervision repeats a request that fails.
			progress, err := FetchProgress(s.environment, s.records, buckets[index])
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.doneRuns[buckets[index].Import.Run] = err == nil && progress.IsDone
		})
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isSupervising = false
	})
}

func (s *Server) listSupervisedBucketsLocked(m *catalog.Map) (buckets []*catalog.Bucket) {
	isLocal := func(device ring.DeviceID) bool { return m.FindDevice(device).Node == s.node }
	for bucket := range m.AllBuckets() {
		if imported := bucket.Import; !imported.IsOpen() || imported.IsPaused || s.doneRuns[imported.Run] {
			continue
		}
		if placement, err := m.Locate(makeProgressKey(bucket.Import)); err == nil && slices.ContainsFunc(placement.Primaries(), isLocal) {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}
