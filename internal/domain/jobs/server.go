// Package jobs is a node's side of the background jobs that daemons drive.
//
// The node holds the progress of each job and does its work, one bounded step for each request. The daemon
// polls for the jobs that are due, charges their steps to the node's budget, and publishes its own status. Packages scrub, usage,
// candidates and removal implement the jobs.
package jobs

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// maxJobStatusCount bounds what a node keeps of its daemons' reports.
const maxJobStatusCount = 64

// Worker does the work of a job that removes no object data, for one device or for the node.
type Worker interface {
	Schedule
	// RunStep does a bounded amount of work, and returns its StepResult.Cost.
	RunStep(m *catalog.Map) (cost int, err error)
}

// Server answers the polls of a node's daemon. It starts no task. Each job gets its first schedule or worker before
// the Server answers requests. The workers of a device may be added and removed later.
type Server struct {
	catalog.Environment
	// Node is the node that runs the Server.
	Node ring.NodeID
	// Budget, unless it is nil, learns the backlogs at each poll.
	Budget *budget.Budget
	// OnPoll is called at each poll, and must not block.
	OnPoll func()
	// CountActions returns NodeStatus.Counts.
	CountActions func() map[string]uint64

	isSubstitute func(daemon rpc.Peer) bool
	jobs         []scheduledJob
	workers      map[Name]*Rotation[Worker]

	mutex  sync.Mutex
	status NodeStatus
}

type scheduledJob struct {
	name     Name
	schedule Schedule
}

// NewServer returns a Server without jobs. isSubstitute is repair.Server.IsSubstitute.
func NewServer(environment catalog.Environment, node ring.NodeID, isSubstitute func(daemon rpc.Peer) bool) *Server {
	return &Server{Environment: environment, Node: node, isSubstitute: isSubstitute, workers: map[Name]*Rotation[Worker]{}}
}

// AddSchedule makes polls name the job whenever schedule is due.
func (s *Server) AddSchedule(name Name, schedule Schedule) {
	s.jobs = append(s.jobs, scheduledJob{name: name, schedule: schedule})
}

// AddWorker adds worker to the job that Client.RunStep advances. disk is nil for a worker of the whole node.
func (s *Server) AddWorker(name Name, disk *Disk, worker Worker) {
	if s.workers[name] == nil {
		s.workers[name] = NewRotation[Worker](s.Runtime, name)
		s.AddSchedule(name, s.workers[name])
	}
	s.workers[name].AddMember(disk, worker)
}

// RemoveWorkers removes the workers of a device. It does not wait for a step in progress.
func (s *Server) RemoveWorkers(id ring.DeviceID) {
	for _, workers := range s.workers {
		workers.RemoveMembers(id)
	}
}

// Register adds the handlers of s to mux.
func (s *Server) Register(mux *rpc.Mux) {
	pollMethod.Handle(mux, s.handlePoll)
	stepMethod.Handle(mux, s.handleStep)
	statusMethod.Handle(mux, s.handleStatus)
}

// CheckCaller admits only the daemon of the node, and its substitute.
func (s *Server) CheckCaller(caller rpc.Peer) error {
	if ring.NodeID(caller.ID) != s.Node && !s.isSubstitute(caller) {
		return rpc.Errorf(rpc.CodeForbidden, "%v is not the daemon of node_id=%d", caller, s.Node)
	}
	return nil
}

func (s *Server) handlePoll(caller rpc.Peer, status *DaemonStatus) (*jobList, error) {
	if err := s.CheckCaller(caller); err != nil {
		return nil, err
	}
	if ring.NodeID(caller.ID) == s.Node {
		s.recordDaemonStatus(status)
	}
	s.OnPoll()
	m, reply := s.Maps.Current(), &jobList{}
	for _, job := range s.jobs {
		if meter, hasBacklog := job.schedule.(BacklogMeter); hasBacklog && s.Budget != nil {
			s.Budget.RecordUrgency(job.name.SelectClass(), meter.MeasureBacklog(m))
		}
		if job.schedule.IsDue(m) {
			reply.Jobs = append(reply.Jobs, job.name)
		}
	}
	return reply, nil
}

func (s *Server) handleStep(caller rpc.Peer, request *stepRequest) (*StepResult, error) {
	if err := s.CheckCaller(caller); err != nil {
		return nil, err
	}
	workers := s.workers[request.Job]
	if workers == nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "unknown job=%.64q", request.Job)
	}
	if err := workers.Lock(); err != nil {
		return nil, err
	}
	defer workers.Unlock()
	m := s.Maps.Current()
	worker, isDue := workers.SelectDueMember(m)
	if !isDue {
		return &StepResult{IsIdle: true}, nil
	}
	cost, err := worker.RunStep(m)
	return &StepResult{Cost: cost}, err
}

// recordDaemonStatus keeps the jobs of other roles, because each role may run in a process of its own.
func (s *Server) recordDaemonStatus(status *DaemonStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	jobs := slices.Clone(status.Jobs)
	for _, known := range s.status.Daemon.Jobs {
		if !slices.ContainsFunc(status.Jobs, func(reported JobStatus) bool { return reported.Role == known.Role }) {
			jobs = append(jobs, known)
		}
	}
	s.status.Daemon = DaemonStatus{Epoch: status.Epoch, LeaseToken: status.LeaseToken, Jobs: jobs[:min(len(jobs), maxJobStatusCount)]}
	s.status.DaemonSeenAt = s.Maps.ReferenceTime().UnixMilli()
}

func (s *Server) handleStatus(rpc.Peer, *rpc.Empty) (*NodeStatus, error) {
	s.mutex.Lock()
	status := s.status
	s.mutex.Unlock()
	status.Counts = s.CountActions()
	return &status, nil
}

// GetRetryDelay returns the time after which a job attempts failed work again.
func GetRetryDelay(m *catalog.Map) time.Duration {
	return max(m.Settings.CheckpointInterval, time.Second)
}
