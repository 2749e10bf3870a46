package removal

import (
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// A Planner adds nothing to a Plan that has reached PlanSize candidates or PlanTargetCount targets.
const (
	PlanSize        = 4096
	PlanTargetCount = 256
)

// executors holds the function that serves the requests of each job.
var executors = map[jobs.Name]func(*removal) error{
	JobGarbage:          (*removal).removeBlobs,
	JobSurplusReplicas:  (*removal).removeBlobs,
	JobSurplusFragments: (*removal).removeBlobs,
	JobSweep:            (*removal).removeBlobs,
	JobTrash:            (*removal).removeBlobs,
	JobRecords:          (*removal).removeRecords,
	JobFinishedBuckets:  (*removal).removeRecords,
	JobParts:            (*removal).removeVersions,
	JobCleanup:          (*removal).removeVersions,
	JobExpiry:           (*removal).removeVersions,
	JobAnchors:          (*removal).releaseAnchors,
	JobAnchorSweep:      (*removal).releaseAnchors,
	JobTransition:       (*removal).commitTransitions,
	JobPurge:            (*removal).removeVersions,
}

// IsRemovalJob reports whether the job advances by Client.Plan and Client.Remove.
func IsRemovalJob(name jobs.Name) bool { return executors[name] != nil }

// Planner finds the candidates of a job. Calls to one Planner and to its plans never overlap.
type Planner interface {
	jobs.Schedule
	// FillPlan does a bounded amount of work.
	FillPlan(m *catalog.Map, plan *PendingPlan) error
}

// PendingPlan is a Plan that no Request has finished yet.
type PendingPlan struct {
	Plan
	// Retired holds blobs and multipart uploads that a coordinator has reported as retired by a chosen update.
	Retired map[blob.ID]struct{}
	// Transitions holds the prepared transition of each of Versions, for JobTransition.
	Transitions []*Transition
	// Finish, if set, receives the outcome of the Request that served the Plan.
	Finish func(served *Outcome) error
	// abandoned holds trashed blobs that a chosen record has shown as abandoned.
	abandoned map[blob.ID]bool
	// evidence holds that of the trash entries, for JobTrash.
	evidence map[blob.Name]storedEvidence
	// disk is that of the Planner, or nil.
	disk *jobs.Disk
}

// Outcome tells a Planner what remains of its Plan.
type Outcome struct {
	RemovedCount int
	// Unsettled holds the partitions whose candidates need another attempt.
	Unsettled map[ring.PartitionID]bool
	// FailedBuckets holds the buckets whose versions need another attempt, with true after a refused permit.
	FailedBuckets map[catalog.BucketID]bool
	// AbandonedAnchors holds the anchors of failed streamed writes whose release was attempted.
	AbandonedAnchors []catalog.Key
}

type diskPlanner struct {
	Planner
	disk *jobs.Disk
}

func (p diskPlanner) MeasureBacklog(m *catalog.Map) float64 {
	if meter, hasBacklog := p.Planner.(jobs.BacklogMeter); hasBacklog {
		return meter.MeasureBacklog(m)
	}
	return 0
}

type job struct {
	planners *jobs.Rotation[diskPlanner]
	// pending changes only under the lock of planners.
	pending atomic.Pointer[PendingPlan]
}

func (j *job) IsDue(m *catalog.Map) bool {
	return !m.AreRemovalsPaused && (j.pending.Load() != nil || j.planners.IsDue(m))
}

func (j *job) MeasureBacklog(m *catalog.Map) float64 { return j.planners.MeasureBacklog(m) }

// AddPlanner must add the first planner of a job before s serves requests. disk is nil for a planner of the whole node.
func (s *Server) AddPlanner(name jobs.Name, disk *jobs.Disk, planner Planner) {
	if s.jobsByName[name] == nil {
		s.jobsByName[name] = &job{planners: jobs.NewRotation[diskPlanner](s.Runtime, name)}
		s.Jobs.AddSchedule(name, s.jobsByName[name])
	}
	s.jobsByName[name].planners.AddMember(disk, diskPlanner{Planner: planner, disk: disk})
}

// lockJob acquires the lock of the job's planners, which the caller must release.
func (s *Server) lockJob(name jobs.Name) (*job, error) {
	j := s.jobsByName[name]
	if j == nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "unknown job=%.64q", name)
	}
	return j, j.planners.Lock()
}

func (s *Server) handlePlan(caller rpc.Peer, request *planRequest) (*Plan, error) {
	if err := s.Jobs.CheckCaller(caller); err != nil {
		return nil, err
	}
	j, err := s.lockJob(request.Job)
	if err != nil {
		return nil, err
	}
	defer j.planners.Unlock()
	m, idle := s.Maps.Current(), &Plan{Job: request.Job, IsIdle: true}
	if m.AreRemovalsPaused {
		return idle, nil
	}
	if pending := j.pending.Load(); pending != nil && (pending.disk == nil || s.findDevice(pending.disk) != nil) {
		return new(pending.Plan), nil
	}
	j.pending.Store(nil)
	planner, isDue := j.planners.SelectDueMember(m)
	if !isDue {
		return idle, nil
	}
	plan := &PendingPlan{Plan: Plan{Job: request.Job, ID: s.Runtime.Uint64()}, disk: planner.disk}
	err = planner.FillPlan(m, plan)
	if plan.CountCandidates() == 0 {
		return new(plan.Plan), err
	}
	// The planner has advanced past these candidates, and meets a lasting error again at the next call.
	j.pending.Store(plan)
	return new(plan.Plan), nil
}
