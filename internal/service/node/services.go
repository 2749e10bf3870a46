package node

import (
	"errors"
	"time"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/candidates"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/repair"
	"ringstore/internal/domain/scrub"
	"ringstore/internal/domain/stream"
	"ringstore/internal/domain/usage"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// Services holds the servers of a node that follow the rules of package sched. Run and the seeded
// simulation share it.
type Services struct {
	Records *register.Server
	Feeder  *listing.Feeder
	Events  *stream.Feeder
	Repairs *repair.Server
	queues  *stream.Server
	shards  *listing.Server
	blobs   *blob.Server
	jobs    *Jobs

	// plainCopyBytes is that of each disk.
	plainCopyBytes int
}

// Jobs holds the servers of the jobs that a daemon drives.
type Jobs struct {
	Audit      *scrub.Audit
	removals   *removal.Server
	candidates *candidates.Server
}

// Dependencies holds the clients and disks from which a node builds its Services.
type Dependencies struct {
	catalog.Environment
	Controller removal.Controller
	Blobs      *blob.Client
	Records    *register.Client
	Objects    *object.Service
	// Disks holds those at the start of the node, and must not be empty.
	Disks []register.Disk
	// PlainCopyBytes is the memory of all Disks for the contents of small cold blobs.
	PlainCopyBytes int
	// ConfiguredDiskCount includes the disks that open after the start, which share PlainCopyBytes too.
	ConfiguredDiskCount int

	// MeasureUsage is budget.NodeMeter.MeasureUsage.
	MeasureUsage func(interval time.Duration) cpuload.Usage
	// GetUsage is listing.Client.GetUsage.
	GetUsage func(bucket catalog.BucketID) (listing.Usage, error)
	// OpenConsumer is called only in a cluster with targets.
	OpenConsumer stream.ConsumerOpener
}

// NewServices adds all handlers to mux. The caller starts Records once mux is served, and must Close the result.
func NewServices(
	d Dependencies, machine register.Machine, shardOptions listing.ServerOptions, mux *rpc.Mux,
) (_ *Services, err error) {
	s := &Services{Events: stream.NewFeeder(d.Environment, d.Records)}
	feed := s.Events.WrapFeed(d.Records, func(records register.Records) register.Feed {
		s.Feeder = listing.NewFeeder(d.Environment, d.Records, records)
		return s.Feeder
	})
	s.plainCopyBytes = d.PlainCopyBytes / max(len(d.Disks), d.ConfiguredDiskCount)
	if s.Records, err = register.NewServer(d.Records, d.Disks, machine, feed); err != nil {
		return nil, err
	}
	s.Records.Outboxes = s.Events
	if s.Repairs, err = NewRepairServer(d, s.Records); err != nil {
		return nil, err
	}
	if s.jobs, err = RegisterJobs(d, s.Records, s.Repairs, mux); err != nil {
		return nil, err
	}
	var blobDevices []*blob.Device
	for _, disk := range d.Disks {
		disk.Blobs.EnablePlainCopies(s.plainCopyBytes)
		blobDevices = append(blobDevices, disk.Blobs)
	}
	s.blobs = blob.NewServer(d.Environment, blobDevices)
	s.blobs.IsNodeIdle = s.Repairs.Budget.IsIdle
	mux.SetBudget(s.Repairs.Budget)
	rpc.RegisterStatementHandler(mux)
	s.blobs.Register(mux)
	s.Records.Register(mux)
	s.Records.RegisterDroppedBuckets(mux)
	s.Repairs.Register(mux)
	s.shards = listing.NewServer(d.Environment, s.Records, d.Records, mux, shardOptions)
	s.queues = stream.NewServer(d.Environment, d.findNode(), s.Records, d.Records, d.OpenConsumer, mux)
	s.Repairs.FlushListings = s.shards.FlushDepartingPrimaries
	return s, nil
}

// RegisterJobs adds the handlers of the removals, the audit and the usage counts to mux.
func RegisterJobs(d Dependencies, replicas *register.Server, repairs *repair.Server, mux *rpc.Mux) (*Jobs, error) {
	server := jobs.NewServer(d.Environment, d.findNode(), repairs.IsSubstitute)
	server.Budget = repairs.Budget
	blobs, records := d.newBackgroundClients(budget.Collection)
	removals, err := removal.NewServer(removal.Dependencies{
		Environment: d.Environment, Controller: d.Controller, Blobs: blobs, Records: records, Objects: d.Objects,
		Replicas: replicas, Jobs: server,
	}, d.Disks)
	if err != nil {
		return nil, err
	}
	j := &Jobs{removals: removals, candidates: candidates.NewServer(removals, d.Disks), Audit: scrub.AddJob(removals, d.Disks)}
	j.candidates.Blobs, j.candidates.Records = d.newBackgroundClients(budget.Maintenance)
	j.candidates.Register(mux)
	usage.AddJob(server, usage.Dependencies{
		Environment: d.Environment, Controller: d.Controller, IsNew: d.Disks[0].IsNew, GetUsage: d.GetUsage,
	})
	removals.Register(mux)
	server.Register(mux)
	return j, nil
}

// AddDisk starts opened as StartDisks does, serves it, and adds it to disks. s must not serve the device, and no Store
// of an earlier incarnation may accept a commit.
func (s *Services) AddDisk(disks *DiskSet, controller *controlapi.Client, opened register.Disk) error {
	started, err := disks.startDisks(controller, []register.Disk{opened})
	if err != nil {
		return err
	}
	return s.addStartedDisk(disks, started[0])
}

func (s *Services) addStartedDisk(disks *DiskSet, disk register.Disk) error {
	if err := s.serveDisk(disk); err != nil {
		s.RemoveDisk(disks, disk.ID)
		return err
	}
	disks.addDisk(disk)
	return nil
}

// serveDisk admits requests last, when every job observes them.
func (s *Services) serveDisk(disk register.Disk) error {
	disk.Blobs.EnablePlainCopies(s.plainCopyBytes)
	serveRecords, err := s.Records.LoadDisk(disk)
	if err != nil {
		return err
	}
	s.jobs.Audit.AddDisk(disk)
	if err := errors.Join(s.jobs.removals.AddDisk(disk), s.Repairs.AddDisk(disk)); err != nil {
		return err
	}
	s.jobs.candidates.AddDisk(disk)
	s.blobs.AddDevice(disk.Blobs)
	serveRecords()
	return nil
}

// RemoveDisk stops serving a device, and removes it from disks. The caller then closes its Store, which ends the
// tasks that still use it.
func (s *Services) RemoveDisk(disks *DiskSet, id ring.DeviceID) {
	disks.removeDisk(id)
	s.jobs.removals.Jobs.RemoveWorkers(id)
	s.jobs.removals.RemoveDisk(id)
	s.jobs.candidates.RemoveDisk(id)
	s.jobs.Audit.RemoveDisk(id)
	s.Repairs.RemoveDisk(id)
	s.blobs.RemoveDevice(id)
	s.Records.RemoveDisk(id)
}

// MakeHeartbeat returns the node's heartbeat, supervises the queues, and samples the load for the budget. The caller repeats it
// every controlapi.HeartbeatInterval.
func (s *Services) MakeHeartbeat(disks *DiskSet) controlapi.Heartbeat {
	s.queues.Supervise()
	s.Repairs.Budget.SampleLoad()
	heartbeat := disks.makeHeartbeat()
	for index, entry := range heartbeat.Devices {
		heartbeat.Devices[index].AuditedAt, heartbeat.Devices[index].IsAuditOverdue = s.jobs.Audit.DescribeDisk(entry.Device)
	}
	// The counts are read last, so that they include those of every checkpoint that Repair reports.
	heartbeat.Repair = s.Repairs.DescribeRepair()
	heartbeat.Statistics = s.Repairs.Statistics()
	heartbeat.Statistics.Transitions = s.jobs.candidates.SummarizeTransitions()
	heartbeat.Statistics.PartialReplicaCount = int64(s.Records.CountPartialReplicas())
	heartbeat.Statistics.UndecidedKeyCount = int64(len(s.Records.ListUndecidedKeys()))
	heartbeat.Statistics.RecoveringPartitionCount = int64(s.Records.Statistics().RecoveringCount)
	discarded, emptied := s.Records.ListDiscardedPartitions(), s.Records.ListEmptiedMoves()
	confirmed, restoreEpoch := s.Records.ListConfirmedMoves()
	heartbeat.RestoreEpoch, heartbeat.PromisedEpoch = restoreEpoch, uint32(s.Records.FindUnknownEpoch())
	heartbeat.Statistics.RinglessReplicaCount = int64(s.Records.CountRinglessReplicas())
	for index, entry := range heartbeat.Devices {
		partitions := discarded[entry.Device]
		heartbeat.Statistics.DiscardedEpochCount += int64(len(partitions))
		heartbeat.Devices[index].DiscardedPartitions = partitions[:min(len(partitions), controlapi.MaxDiscardedPartitionCount)]
		heartbeat.Devices[index].ConfirmedMoves = confirmed[entry.Device]
		partitions = emptied[entry.Device]
		heartbeat.Devices[index].EmptiedMoves = partitions[:min(len(partitions), controlapi.MaxDiscardedPartitionCount)]
	}
	heartbeat.Slowness = describeSlowness(disks.environment)
	heartbeat.Devices = disks.appendStoppedDevices(heartbeat.Devices, confirmed)
	return heartbeat
}

// Close stops the search for substitute daemons, the listing shards, the queues and the feeds.
func (s *Services) Close() {
	s.Repairs.Close()
	s.shards.Close()
	s.Feeder.Close()
	s.queues.Close()
	s.Events.Close()
}
