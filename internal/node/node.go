// Package node assembles the node and gateway processes from the layers below.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"ringstore/internal/blob"
	"ringstore/internal/config"
	"ringstore/internal/control"
	"ringstore/internal/listing"
	"ringstore/internal/object"
	"ringstore/internal/redundancy"
	"ringstore/internal/register"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

// Run serves the devices of settings, and S3 if settings.HasGateway, until ctx ends. allowEmpty
// permits formatting an empty device directory.
func Run(ctx context.Context, settings config.Node, allowEmpty bool) (err error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.RPCAddress)
	if err != nil {
		return fmt.Errorf("listen on rpc_address: %w", err)
	}
	defer listener.Close()
	connection, err := settings.Connect(ctx, rpc.RoleNode, settings.StateDirectory)
	if err != nil {
		return err
	}
	defer connection.Close()
	devices, err := openDevices(connection, settings.Devices, allowEmpty)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, devices.close()) }()
	if err := devices.start(ctx, connection); err != nil {
		return err
	}

	c, mux := newClients(connection), rpc.NewMux()
	c.blobs.LocalNode = ring.NodeID(connection.Credentials.Peer().ID)
	feeder := listing.NewFeeder(connection.Environment, c.records, c.records)
	defer feeder.Close()
	records, err := register.NewServer(c.records, devices.listDisks(), &object.Machine{}, feeder)
	if err != nil {
		return err
	}
	records.Register(mux)
	connection.Follower.RegisterHandlers(mux)
	blob.NewServer(connection.Environment, devices.listBlobDevices()).Register(mux)
	shards := listing.NewServer(connection.Environment, records, c.records, mux, listing.ServerOptions{})
	defer shards.Close()
	repairs, err := redundancy.NewServer(redundancy.NewInspector(connection.Environment, c.records, c.blobs, c.objects), records, devices.listDisks(), connection.Client)
	if err != nil {
		return err
	}
	repairs.Register(mux)

	connection.Endpoint.Serve(listener, mux)
	records.Start()
	defer records.Resign()
	go connection.Follower.RunHeartbeat(func() control.Heartbeat {
		statistics := repairs.Statistics()
		statistics.RecoveringPartitionCount = int64(records.Statistics().RecoveringCount)
		return control.Heartbeat{Devices: devices.listHeartbeats(), Statistics: statistics}
	})
	slog.Info("node started", "rpc_address", settings.RPCAddress, "device_count", len(devices))
	if !settings.HasGateway {
		<-ctx.Done()
		return nil
	}
	return c.serveS3(ctx, settings.S3, func() bool { return records.Statistics().RecoveringCount == 0 })
}
