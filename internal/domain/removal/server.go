// Package removal is the only path by which a node removes data that no client has asked to delete.
//
// A removal starts with a daemon's Request, from which the node takes no fact, and has three steps:
//
//  1. Evidence: the node reads chosen records, checkpoints, the catalog and the other holders itself.
//  2. Permit: a quorum of the controllers confirms the ring epoch, the daemon's lease and the budget.
//  3. Commit: atomically with a check that the permit is live and no newer epoch is known.
//
// A blob passes all three twice: into the trash, and out of it. For garbage, the second evidence is the stored first one.
// Package candidates proposes what to remove. checks.go holds the safety checks.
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
}

// Server checks and executes the removals of one node. It starts no task while it is idle.
type Server struct {
	Dependencies
	// OnRestoredCopy is called when a copy leaves the trash. It must not block.
	OnRestoredCopy func(id ring.DeviceID, partition ring.PartitionID)

	devices    ring.DeviceTable[*device]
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

// NewServer adds JobLog and JobTrash to dependencies.Jobs. AddPlanner adds the other jobs. disks must not be empty.
func NewServer(dependencies Dependencies, disks []register.Disk) (*Server, error) {
	s := &Server{Dependencies: dependencies, jobsByName: map[jobs.Name]*job{}, actionCounts: map[string]uint64{}}
	s.Jobs.CountActions, s.Jobs.OnPoll = s.copyActionCounts, func() { s.reportRefusals(0) }
	for _, disk := range disks {
		if err := s.AddDisk(disk); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// AddDisk loads the removal log of disk, and begins to execute removals on it.
func (s *Server) AddDisk(disk register.Disk) error {
	d := &device{Server: s, Disk: &jobs.Disk{Disk: disk}}
	if err := d.loadLog(); err != nil {
		return fmt.Errorf("load the removal log: device=%d: %w", disk.ID, err)
	}
	s.devices.SetValue(d.ID, d)
	s.Jobs.AddWorker(JobLog, d.Disk, &logTrimmer{device: d})
	s.Jobs.AddWorker(JobLog, d.Disk, &logSender{device: d})
	for _, queue := range []trashQueue{abandonedQueue, retiredQueue, retainedQueue} {
		s.AddPlanner(JobTrash, d.Disk, &trashPlanner{device: d, queue: queue})
	}
	return nil
}

// RemoveDisk removes a device with its planners. A removal in progress fails once the caller has closed its Store.
func (s *Server) RemoveDisk(id ring.DeviceID) {
	for _, j := range s.jobsByName {
		j.planners.RemoveMembers(id)
	}
	s.devices.RemoveValue(id)
}

// findDevice returns nil unless s serves disk in its incarnation and with its Store, which a resumed incarnation replaces.
func (s *Server) findDevice(disk *jobs.Disk) *device {
	if d := s.devices.FindValue(disk.ID); d != nil && d.Incarnation == disk.Incarnation && d.Store == disk.Store {
		return d
	}
	return nil
}

// errNoDevice is the result of an attempt on each device while all of them are stopped.
var errNoDevice = rpc.Errorf(rpc.CodeUnreachable, "all devices of the node are stopped")

// Register adds the handlers of s to mux.
func (s *Server) Register(mux *rpc.Mux) {
	planMethod.Handle(mux, s.handlePlan)
	removeMethod.Handle(mux, s.handleRemove)
	logMethod.Handle(mux, s.handleQueryLog)
	adoptMethod.Handle(mux, s.handleAdoptLog)
	lostPagesMethod.Handle(mux, s.handleLostPages)
	restoreMethod.Handle(mux, s.handleRestore)
	digestMethod.Handle(mux, s.handleReadRestoreDigest)
}
