// Package removal is the only path by which a node removes data that no client has asked to delete.
//
// A removal starts with a daemon's Request, from which the node takes no fact, and has three steps:
//
//  1. Evidence: the node reads chosen records, checkpoints, the catalog and the other holders itself.
//  2. Permit: a quorum of the controllers confirms the ring epoch, the daemon's lease and the budget.
//  3. Commit: atomically with a check that the permit is live and no newer epoch is known.
//
// A blob passes all three twice: into the trash, and out of it. The planners only find candidates, so
// their mistakes cost space or time, never data. checks.go holds the safety checks.
package removal

import (
	"fmt"
	"sync"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// Controller is a node's access to the controllers. *controlapi.Client implements it.
type Controller interface {
	RequestPermit(request controlapi.PermitRequest) (controlapi.Permit, error)
	ReturnPermit(permit controlapi.Permit)
	repair.Reporter
}

// Dependencies holds the parts of a node that a Server uses.
type Dependencies struct {
	catalog.Environment
	Controller Controller
	Blobs      *blob.Client
	Records    *register.Client
	Objects    *object.Service
	Replicas   *register.Server
	// IsSubstitute is repair.Server.IsSubstitute.
	IsSubstitute func(daemon rpc.Peer) bool
	// Disks must not be empty.
	Disks []register.Disk
	// GetUsage is listing.Client.GetUsage.
	GetUsage func(bucket catalog.BucketID) (listing.Usage, error)
}

// Server plans, checks and executes the removals of one node. It starts no task while it is idle.
type Server struct {
	Dependencies
	node    ring.NodeID
	devices []*device
	jobs    []*job
	// These queues hold what the local coordinators have retired.
	retirements, abandonments, closedUploads nameQueue
	refusals                                 refusalCounter

	statusMutex sync.Mutex
	status      NodeStatus
}

// planner finds the candidates of a job. Calls to one planner and to its plans never overlap.
type planner interface {
	// isDue makes no request.
	isDue(m *catalog.Map) bool
	// fillPlan does a bounded amount of work.
	fillPlan(m *catalog.Map, plan *pendingPlan) error
}

// pendingPlan is a Plan that no Request has finished yet.
type pendingPlan struct {
	Plan
	// retired holds blobs that a coordinator has reported as retired by a chosen update.
	retired map[blob.ID]struct{}
	// abandoned holds trashed blobs that a chosen record has shown as abandoned.
	abandoned map[blob.ID]bool
	// finish, if set, receives the removal that served the Plan.
	finish func(served *removal) error
}

type job struct {
	name Job
	// execute is nil for a job that removes nothing.
	execute  func(*removal) error
	planners []planner

	// lock guards the planners and the fields below.
	lock         *sched.Semaphore
	plannerIndex int
	pending      *pendingPlan
}

// NewServer must be called before dependencies.Replicas and the disks serve requests.
func NewServer(dependencies Dependencies) (*Server, error) {
	s := &Server{Dependencies: dependencies, status: NodeStatus{Counts: map[string]uint64{}}}
	s.node = s.Maps.Current().FindDevice(s.Disks[0].ID).Node
	for _, disk := range s.Disks {
		d, err := s.openDevice(disk)
		if err != nil {
			return nil, fmt.Errorf("load the removal log: device=%d: %w", disk.ID, err)
		}
		s.devices = append(s.devices, d)
	}
	s.Replicas.OnRetirement = s.recordRetirement
	blobs, records, versions := (*removal).removeBlobs, (*removal).removeRecords, (*removal).removeVersions
	s.jobs = []*job{
		{name: JobRetirements, planners: []planner{newForwarder(s)}},
		{name: JobObjectCounts, planners: []planner{&objectCounter{Server: s}}},
		{name: JobParts, execute: versions, planners: []planner{&partsPlanner{Server: s}}},
		s.newDeviceJob(JobGarbage, blobs, newGarbagePlanner),
		s.newDeviceJob(JobSurplusReplicas, blobs, func(d *device) planner { return d.marks[ring.Hot] }),
		s.newDeviceJob(JobSurplusFragments, blobs, func(d *device) planner { return d.marks[ring.Cold] }),
		s.newDeviceJob(JobSweep, blobs, newSweepPlanner),
		s.newDeviceJob(JobTrash, blobs, abandonedQueue.newPlanner, retiredQueue.newPlanner, retainedQueue.newPlanner),
		s.newDeviceJob(JobRecords, records, newRecordsPlanner),
		s.newDeviceJob(JobFinishedBuckets, records, newFinishedBucketsPlanner),
		s.newDeviceJob(JobCleanup, versions, cleanupRules.newPlanner),
		s.newDeviceJob(JobExpiry, versions, expiryRules.newPlanner),
		s.newDeviceJob(JobPurge, versions, purgeRules.newPlanner),
		s.newDeviceJob(JobLog, nil, newLogTrimmer),
		s.newDeviceJob(JobAudit, nil, newQuarantine, newAuditor),
	}
	for _, j := range s.jobs {
		j.lock = sched.NewSemaphore(s.Runtime, 1)
	}
	return s, nil
}

func (s *Server) newDeviceJob(name Job, execute func(*removal) error, constructors ...func(*device) planner) *job {
	j := &job{name: name, execute: execute}
	for _, d := range s.devices {
		for _, newPlanner := range constructors {
			j.planners = append(j.planners, devicePlanner{newPlanner(d), d})
		}
	}
	return j
}

// devicePlanner is never due while its device is offline.
type devicePlanner struct {
	planner
	device *device
}

func (p devicePlanner) isDue(m *catalog.Map) bool {
	return p.planner.isDue(m) && !p.device.store.Status().IsOffline
}

// Register adds the handlers of s to mux.
func (s *Server) Register(mux *rpc.Mux) {
	s.Replicas.RegisterAbandonment(mux, s.recordAbandonment)
	pollMethod.Handle(mux, s.handlePoll)
	planMethod.Handle(mux, s.handlePlan)
	removeMethod.Handle(mux, s.handleRemove)
	retirementsMethod.Handle(mux, s.handleRetirements)
	statusMethod.Handle(mux, s.handleStatus)
	logMethod.Handle(mux, s.handleQueryLog)
	restoreMethod.Handle(mux, s.handleRestore)
}

// lockJob acquires the lock of the job, which the caller must release.
func (s *Server) lockJob(name Job) (*job, error) {
	for _, j := range s.jobs {
		if j.name != name {
			continue
		}
		if !j.lock.Acquire(1, s.Runtime.Now().Add(queryTimeout)) {
			return nil, rpc.Errorf(rpc.CodeConflict, "an earlier request of job=%s is in progress", name)
		}
		return j, nil
	}
	return nil, rpc.Errorf(rpc.CodeInvalid, "unknown job=%.64q", name)
}

func (s *Server) handlePoll(caller rpc.Peer, status *DaemonStatus) (*jobList, error) {
	if err := checkCaller(caller, s.node, s.IsSubstitute(caller)); err != nil {
		return nil, err
	}
	if ring.NodeID(caller.ID) == s.node {
		s.recordDaemonStatus(status)
	}
	s.reportRefusals(0)
	m, reply := s.Maps.Current(), &jobList{}
	for _, j := range s.jobs {
		if !j.isPaused(m) && j.lock.Acquire(1, s.Runtime.Now()) {
			if j.pending != nil || j.findDuePlanner(m) >= 0 {
				reply.Jobs = append(reply.Jobs, j.name)
			}
			j.lock.Release(1)
		}
	}
	return reply, nil
}

func (j *job) isPaused(m *catalog.Map) bool { return m.AreRemovalsPaused && j.execute != nil }

// findDuePlanner returns the index of the next due planner in round-robin order, or -1.
func (j *job) findDuePlanner(m *catalog.Map) int {
	for offset := range j.planners {
		if index := (j.plannerIndex + 1 + offset) % len(j.planners); j.planners[index].isDue(m) {
			return index
		}
	}
	return -1
}

func (s *Server) handlePlan(caller rpc.Peer, request *planRequest) (*Plan, error) {
	if err := checkCaller(caller, s.node, s.IsSubstitute(caller)); err != nil {
		return nil, err
	}
	j, err := s.lockJob(request.Job)
	if err != nil {
		return nil, err
	}
	defer j.lock.Release(1)
	m, idle := s.Maps.Current(), &Plan{Job: j.name, IsIdle: true}
	if j.isPaused(m) {
		return idle, nil
	}
	if j.pending != nil {
		return new(j.pending.Plan), nil
	}
	index := j.findDuePlanner(m)
	if index < 0 {
		return idle, nil
	}
	j.plannerIndex = index
	plan := &pendingPlan{Plan: Plan{Job: j.name, ID: s.Runtime.Uint64()}}
	err = j.planners[index].fillPlan(m, plan)
	if plan.CountCandidates() > 0 {
		// The planner has advanced past these candidates, and meets a lasting error again at the next call.
		j.pending, err = plan, nil
	}
	return new(plan.Plan), err
}
