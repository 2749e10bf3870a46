// Package removal is the only path by which a node removes data that no client has asked to delete.
//
// A removal starts with a daemon's Request, from which the node takes no fact, and has three steps:
//
//  1. Evidence: the node reads chosen records, checkpoints, the catalog and the other holders itself.
//  2. Permit: a quorum of the controllers confirms the ring epoch, the daemon's lease and the budget.
//  3. Commit: atomically with a check that the permit is live and no newer epoch is known.
//
// A blob passes all three twice: into the trash, and out of it. Package candidates proposes
// what to remove. checks.go holds the safety checks.
package removal

import (
	"fmt"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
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
	Jobs       *jobs.Server
	// Disks must not be empty.
	Disks []register.Disk
}

// Server checks and executes the removals of one node. It starts no task while it is idle.
type Server struct {
	Dependencies
	// OnRestoredCopy is called when a copy on Disks[diskIndex] leaves the trash. It must not block.
	OnRestoredCopy func(diskIndex int, partition ring.PartitionID)

	devices    []*device
	jobsByName map[jobs.Name]*job
	refusals   refusalCounter

	countsMutex  sync.Mutex
	actionCounts map[string]uint64
}

// device is the state of the removals on one disk.
type device struct {
	*Server
	*jobs.Disk
	log removalLog
	// pressureEndsAt belongs to JobTrash.
	pressureEndsAt time.Time
}

// NewServer adds JobLog and JobTrash to dependencies.Jobs. AddPlanner adds the other jobs.
func NewServer(dependencies Dependencies) (*Server, error) {
	s := &Server{Dependencies: dependencies, jobsByName: map[jobs.Name]*job{}, actionCounts: map[string]uint64{}}
	s.Jobs.CountActions, s.Jobs.OnPoll = s.copyActionCounts, func() { s.reportRefusals(0) }
	for _, disk := range s.Disks {
		d := &device{Server: s, Disk: &jobs.Disk{Disk: disk}}
		if err := d.loadLog(); err != nil {
			return nil, fmt.Errorf("load the removal log: device=%d: %w", disk.ID, err)
		}
		s.devices = append(s.devices, d)
		s.Jobs.AddWorker(JobLog, d.Disk, &logTrimmer{device: d})
		for _, queue := range []trashQueue{abandonedQueue, retiredQueue, retainedQueue} {
			s.AddPlanner(JobTrash, d.Disk, &trashPlanner{device: d, queue: queue})
		}
	}
	return s, nil
}

// Register adds the handlers of s to mux.
func (s *Server) Register(mux *rpc.Mux) {
	planMethod.Handle(mux, s.handlePlan)
	removeMethod.Handle(mux, s.handleRemove)
	logMethod.Handle(mux, s.handleQueryLog)
	restoreMethod.Handle(mux, s.handleRestore)
}
