package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"ringstore/internal/blob"
	"ringstore/internal/catalog"
	"ringstore/internal/config"
	"ringstore/internal/control"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
	"ringstore/internal/storage"
)

// incarnationKey holds the big-endian incarnation of the device's latest start.
var incarnationKey = []byte{storage.PrefixNode, 'i'}

type device struct {
	register.Disk
	store     *storage.Device
	directory string
}

type deviceSet []*device

func (d *device) loadIncarnation() error {
	encoded, err := d.store.Get(incarnationKey)
	if err == nil && encoded != nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &d.Incarnation)
	}
	return err
}

func (d *device) storeIncarnation(started control.StartedDevice) error {
	d.Incarnation, d.IsNew, d.Blobs = started.Incarnation, started.IsFirst, blob.NewDevice(d.ID, started.Incarnation, d.store)
	batch := &storage.Batch{UsesReserve: true}
	batch.Set(incarnationKey, binary.BigEndian.AppendUint32(nil, uint32(d.Incarnation)))
	return storage.CommitAndWait(sched.System{}, d.store, batch)
}

// start obtains a new incarnation for each device. It waits for the controllers until ctx ends.
func (s deviceSet) start(ctx context.Context, connection *config.Connection) error {
	for {
		if err := s.startOnce(ctx, connection); rpc.GetCode(err) != rpc.CodeUnavailable || ctx.Err() != nil {
			return err
		}
		slog.Warn("waiting for the controllers")
	}
}

// startOnce lets the controller compare each log position with the last one that it has recorded.
// A device votes only after the controller knows that its disk holds the new incarnation, so that
// any earlier image of the disk is recognized as old.
func (s deviceSet) startOnce(ctx context.Context, connection *config.Connection) error {
	for _, d := range s {
		if err := d.loadIncarnation(); err != nil {
			return fmt.Errorf("read incarnation: device=%d: %w", d.ID, err)
		}
	}
	reply, err := connection.Client.StartDevices(connection.Follower.Current(), s.listPositions())
	if err != nil {
		return fmt.Errorf("start devices: %w", err)
	}
	if _, err := connection.Follower.WaitUntil(ctx, func(m *catalog.Map) bool { return m.Revision >= reply.Revision }); err != nil {
		return err
	}
	for index, d := range s {
		if reply.Devices[index].HasLostData {
			slog.Warn("the disk is empty or old, and will be repaired from other nodes", "device", d.ID)
		}
		if err := d.storeIncarnation(reply.Devices[index]); err != nil {
			return fmt.Errorf("store incarnation: device=%d: %w", d.ID, err)
		}
	}
	return connection.Client.ConfirmDevices(s.listPositions())
}

func mapDevices[T any](devices deviceSet, convert func(*device) T) []T {
	values := make([]T, len(devices))
	for index, d := range devices {
		values[index] = convert(d)
	}
	return values
}

func (s deviceSet) listDisks() []register.Disk {
	return mapDevices(s, func(d *device) register.Disk { return d.Disk })
}

func (s deviceSet) listPositions() []control.DevicePosition {
	return mapDevices(s, func(d *device) control.DevicePosition {
		return control.DevicePosition{Device: d.ID, Position: d.makeHeartbeat().Position}
	})
}

func (s deviceSet) listHeartbeats() []control.DeviceHeartbeat {
	return mapDevices(s, (*device).makeHeartbeat)
}

func (d *device) makeHeartbeat() control.DeviceHeartbeat {
	status := d.store.Status()
	return control.DeviceHeartbeat{
		Device: d.ID, Position: control.Position{Incarnation: d.Incarnation, Sequence: status.Sequence},
		UsedBytes: int64(status.UsedBytes), CapacityBytes: int64(status.UsedBytes + status.FreeBytes), IsOffline: status.IsOffline,
	}
}

func (s deviceSet) close() error {
	return errors.Join(mapDevices(s, func(d *device) error { return d.store.Close() })...)
}
