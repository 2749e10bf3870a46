package node

import (
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/repair"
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
}

// NewServices adds all handlers to mux. It sets d.Replicas and d.IsSubstitute. The caller starts
// Records once mux is served, and must Close the result.
func NewServices(
	d removal.Dependencies, machine register.Machine, shardOptions listing.ServerOptions, mux *rpc.Mux,
) (_ *Services, err error) {
	s := &Services{Feeder: listing.NewFeeder(d.Environment, d.Records, d.Records)}
	if s.Records, err = register.NewServer(d.Records, d.Disks, machine, s.Feeder); err != nil {
		return nil, err
	}
	d.Replicas = s.Records
	if s.Repairs, err = repair.NewServer(repair.NewInspector(d.Environment, d.Records, d.Blobs, d.Objects), s.Records,
		d.Disks, d.Controller); err != nil {
		return nil, err
	}
	d.IsSubstitute = s.Repairs.IsSubstitute
	removals, err := removal.NewServer(d)
	if err != nil {
		return nil, err
	}
	var blobDevices []*blob.Device
	for _, disk := range d.Disks {
		blobDevices = append(blobDevices, disk.Blobs)
	}
	blob.NewServer(d.Environment, blobDevices).Register(mux)
	s.Records.Register(mux)
	s.Repairs.Register(mux)
	removals.Register(mux)
	s.shards = listing.NewServer(d.Environment, s.Records, d.Records, mux, shardOptions)
	return s, nil
}

// MakeHeartbeat returns the node's heartbeat. The caller repeats it every controlapi.HeartbeatInterval.
func (s *Services) MakeHeartbeat(disks *DiskSet) controlapi.Heartbeat {
	heartbeat := disks.makeHeartbeat()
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
