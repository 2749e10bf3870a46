package node

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/candidates"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/repair"
	"ringstore/internal/domain/scrub"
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
	Repairs *repair.Server
	shards  *listing.Server
	audit   *scrub.Audit
}

// Dependencies holds the clients and disks from which a node builds its Services.
type Dependencies struct {
	catalog.Environment
	Controller removal.Controller
	Blobs      *blob.Client
	Records    *register.Client
	Objects    *object.Service
	// Disks must not be empty.
	Disks []register.Disk
	// PlainCopyBytes is the memory of all Disks for the contents of small cold blobs.
	PlainCopyBytes int

	// GetUsage is listing.Client.GetUsage.
	GetUsage func(bucket catalog.BucketID) (listing.Usage, error)
}

// NewServices adds all handlers to mux. The caller starts Records once mux is served, and must Close the result.
func NewServices(
	d Dependencies, machine register.Machine, shardOptions listing.ServerOptions, mux *rpc.Mux,
) (_ *Services, err error) {
	s := &Services{Feeder: listing.NewFeeder(d.Environment, d.Records, d.Records)}
	if s.Records, err = register.NewServer(d.Records, d.Disks, machine, s.Feeder); err != nil {
		return nil, err
	}
	if s.Repairs, err = repair.NewServer(repair.NewInspector(d.Environment, d.Records, d.Blobs, d.Objects), s.Records,
		d.Disks, d.Controller); err != nil {
		return nil, err
	}
	if s.audit, err = RegisterJobs(d, s.Records, s.Repairs, mux); err != nil {
		return nil, err
	}
	var blobDevices []*blob.Device
	for _, disk := range d.Disks {
		disk.Blobs.EnablePlainCopies(d.PlainCopyBytes / len(d.Disks))
		blobDevices = append(blobDevices, disk.Blobs)
	}
	blobs := blob.NewServer(d.Environment, blobDevices)
	blobs.IsNodeIdle = s.Repairs.IsIdle
	blobs.Register(mux)
	s.Records.Register(mux)
	s.Repairs.Register(mux)
	s.shards = listing.NewServer(d.Environment, s.Records, d.Records, mux, shardOptions)
	return s, nil
}

// RegisterJobs adds the handlers of the removals, the audit and the usage counts to mux.
func RegisterJobs(d Dependencies, replicas *register.Server, repairs *repair.Server, mux *rpc.Mux) (*scrub.Audit, error) {
	server := jobs.NewServer(d.Environment, d.Maps.Current().FindDevice(d.Disks[0].ID).Node, repairs.IsSubstitute)
	removals, err := removal.NewServer(removal.Dependencies{
		Environment: d.Environment, Controller: d.Controller, Blobs: d.Blobs, Records: d.Records, Objects: d.Objects,
		Replicas: replicas, Jobs: server, Disks: d.Disks,
	})
	if err != nil {
		return nil, err
	}
	candidates.NewServer(removals).Register(mux)
	audit := scrub.AddJob(removals)
	usage.AddJob(server, usage.Dependencies{Environment: d.Environment, Controller: d.Controller, Disks: d.Disks, GetUsage: d.GetUsage})
	removals.Register(mux)
	server.Register(mux)
	return audit, nil
}

// MakeHeartbeat returns the node's heartbeat. The caller repeats it every controlapi.HeartbeatInterval.
func (s *Services) MakeHeartbeat(disks *DiskSet) controlapi.Heartbeat {
	heartbeat := disks.makeHeartbeat()
	for index := range heartbeat.Devices {
		heartbeat.Devices[index].AuditedAt, heartbeat.Devices[index].IsAuditOverdue = s.audit.DescribeDisk(index)
	}
	// The counts are read last, so that they include those of every checkpoint that Repair reports.
	heartbeat.Repair = s.Repairs.DescribeRepair()
	heartbeat.Statistics = s.Repairs.Statistics()
	heartbeat.Statistics.RecoveringPartitionCount = int64(s.Records.Statistics().RecoveringCount)
	return heartbeat
}

// Close stops the search for substitute daemons, the listing shards and the feed.
func (s *Services) Close() {
	s.Repairs.Close()
	s.shards.Close()
	s.Feeder.Close()
}
