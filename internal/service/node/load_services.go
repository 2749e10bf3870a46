package node

import (
	"log/slog"
	"slices"

	"ringstore/internal/domain/listing"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// loadServices is NewServices for the disks of s. It removes from s each disk that fails to load, unless that is the last one.
func (s *DiskSet) loadServices(d Dependencies, machine register.Machine, mux *rpc.Mux) (*Services, error) {
	for {
		d.Disks = s.ListDisks()
		// After an error, NewServices has neither started a task nor added a handler to mux.
		services, err := NewServices(d, machine, listing.ServerOptions{}, mux)
		if err == nil || len(d.Disks) == 1 {
			return services, err
		}
		index := slices.IndexFunc(d.Disks, func(disk register.Disk) bool {
			// A disk that is full, or has an undecodable state, is not offline.
			_, err := register.NewServer(d.Records, []register.Disk{disk}, machine, nil)
			return err != nil || disk.Store.Status().IsOffline
		})
		if index < 0 {
			return nil, err
		}
		slog.Error("continuing without a device", "device", d.Disks[index].ID, "error", err)
		s.removeDisk(d.Disks[index].ID)
	}
}
