package node

import (
	"ringstore/internal/blob"
	"ringstore/internal/control"
	"ringstore/internal/fence"
	"ringstore/internal/listing"
	"ringstore/internal/redundancy"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
)

// Services holds the servers of a node that follow the rules of package sched. Run and the seeded
// simulation share it.
type Services struct {
	Records *register.Server
	Feeder  *listing.Feeder
	Repairs *redundancy.Server
	shards  *listing.Server
}

// NewServices adds all handlers to mux. It sets d.Replicas and d.IsSubstitute. The caller starts
// Records once mux is served, and must Close the result.
func NewServices(d fence.Dependencies, machine register.Machine, shardOptions listing.ServerOptions, mux *rpc.Mux) (_ *Services, err error) {
	s := &Services{Feeder: listing.NewFeeder(d.Environment, d.Records, d.Records)}
	if s.Records, err = register.NewServer(d.Records, d.Disks, machine, s.Feeder); err != nil {
		return nil, err
	}
	d.Replicas = s.Records
	if s.Repairs, err = redundancy.NewServer(redundancy.NewInspector(d.Environment, d.Records, d.Blobs, d.Objects), s.Records, d.Disks, d.Controller); err != nil {
		return nil, err
	}
	d.IsSubstitute = s.Repairs.IsSubstitute
	removals, err := fence.NewServer(d)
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

// MakeHeartbeat returns the node's heartbeat. The caller repeats it every control.HeartbeatInterval.
func (s *Services) MakeHeartbeat(disks *DiskSet) control.Heartbeat {
	heartbeat := disks.makeHeartbeat()
	heartbeat.Statistics, heartbeat.Repair = s.Repairs.Statistics(), s.Repairs.DescribeRepair()
	heartbeat.Statistics.RecoveringPartitionCount = int64(s.Records.Statistics().RecoveringCount)
	return heartbeat
}

// Close stops the search for substitute daemons, the listing shards and the feed.
func (s *Services) Close() {
	s.Repairs.Close()
	s.shards.Close()
	s.Feeder.Close()
}
