package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"ringstore/internal/cluster/member"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

type device struct {
	register.Disk
	store     *storage.Device
	directory string
}

type deviceSet []*device

// start is StartDisks. It waits for the controllers until ctx ends, and removes from s the devices that do not start.
func (s *deviceSet) start(ctx context.Context, connection *member.Connection) (*DiskSet, error) {
	opened := mapDevices(*s, func(d *device) register.Disk { return d.Disk })
	disks, err := StartDisks(connection.Environment, connection.Client, opened)
	for rpc.GetCode(err) == rpc.CodeUnavailable && ctx.Err() == nil {
		slog.Warn("waiting for the controllers")
		disks, err = StartDisks(connection.Environment, connection.Client, opened)
	}
	if err != nil {
		return nil, err
	}
	*s = slices.DeleteFunc(*s, func(d *device) bool {
		isStarted := slices.ContainsFunc(disks.Disks, func(disk register.Disk) bool { return disk.ID == d.ID })
		if !isStarted {
			slog.Error("a device did not start", "device", d.ID, "directory", d.directory)
			// Closing a hung disk blocks, and its error adds nothing.
			go func() { _ = d.store.Close() }()
		}
		return !isStarted
	})
	// The controllers have recorded each loss. A device that fails here is offline, and reports its loss again.
	for _, d := range *s {
		if err := d.store.AcknowledgeLoss(); err != nil {
			slog.Error("cannot acknowledge the loss of data", "directory", d.directory, "error", err)
		}
	}
	return disks, nil
}

func mapDevices[T any](devices deviceSet, convert func(*device) T) []T {
	values := make([]T, len(devices))
	for index, d := range devices {
		values[index] = convert(d)
	}
	return values
}

func (s deviceSet) close() error {
	return errors.Join(mapDevices(s, func(d *device) error { return d.store.Close() })...)
}
