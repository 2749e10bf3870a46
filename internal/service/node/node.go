// Package node assembles the node and gateway processes from the layers below.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ratelimit"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/s3"
	"ringstore/internal/service/s3source"
	"ringstore/internal/transport/rpc"
)

// replyFlushDelay lets the replies to the last coordinated writes leave before the connections close.
const replyFlushDelay = 50 * time.Millisecond

// Run serves the devices of settings, and S3 if settings.HasGateway, until ctx ends. allowEmpty
// permits formatting an empty device directory at the start, but not at a reload.
func Run(ctx context.Context, settings config.Node, allowEmpty bool, reloads Reloads) (err error) {
	if err := checkNeverSuperseded(settings.StateDirectory); err != nil {
		return err
	}
	applyMemoryLimit().fitNode(&settings)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.RPCAddress)
	if err != nil {
		return fmt.Errorf("listen on rpc_address: %w", err)
	}
	defer listener.Close()
	var reloadListener net.Listener
	if settings.ReloadSocketPath != "" {
		if reloadListener, err = listenForReloads(ctx, settings.ReloadSocketPath); err != nil {
			return err
		}
		defer reloadListener.Close()
	}
	evidence, err := openEvidenceSet(settings)
	if err != nil {
		return err
	}
	var stopped []register.Disk
	defer func() { err = errors.Join(err, evidence.closeRecords(stopped)) }()
	connection, err := member.Connect(ctx, settings.Cluster, rpc.RoleNode, settings.StateDirectory)
	if err != nil {
		return err
	}
	closeConnection := sync.OnceFunc(connection.Close)
	defer closeConnection()
	devices, err := openDevices(ctx, connection, settings, evidence, allowEmpty)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, devices.close()) }()
	if err := devices.startInitialDisks(ctx); err != nil {
		return err
	}
	disks := devices.disks
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go stopWhenSuperseded(ctx, connection.Follower, disks, settings.StateDirectory, stop)
	defer func() {
		closeConnection()
		if cause := context.Cause(ctx); errors.Is(cause, ErrSuperseded) {
			err = errors.Join(err, cause)
		} else {
			stopped = disks.MarkStopped()
		}
	}()

	c, err := newClients(connection, settings.S3)
	if err != nil {
		return err
	}
	mux := rpc.NewMux()
	c.Blobs.LocalNode = ring.NodeID(connection.Credentials.Peer().ID)
	services, err := devices.loadInitialServices(ctx, func() (*Services, error) {
		return disks.loadServices(Dependencies{
			Environment: connection.Environment, Controller: connection.Client, Blobs: c.Blobs, Records: c.Records, Objects: c.Objects,
			GetUsage: c.Listings.GetUsage, PlainCopyBytes: cmp.Or(settings.ReadCacheBytes, blob.DefaultReadCacheBytes) / 2,
			ConfiguredDiskCount: len(settings.Devices), OpenConsumer: c.openConsumer, MeasureUsage: cpuload.NewUsageMeter().MeasureUsage,
		}, &object.Machine{ProjectClusterTime: connection.Follower.ProjectedClusterTime, HadVersioning: disks.hadVersioning}, mux)
	})
	if err != nil {
		return err
	}
	defer services.Close()
	imports := importer.NewServer(connection.Environment, c.Blobs.LocalNode, services.Records, c.Records, importer.Dependencies{
		Objects: c.Objects, Listings: c.Listings, OpenSource: s3source.NewOpener(c.keys.OpenSecret), SelectEncryption: s3.SelectDefaultEncryption,
		Controller: connection.Client,
	}, mux)
	defer imports.Close()
	devices.closeOmittedDevices()
	records := services.Records
	records.CheckCatalog = connection.Follower.CheckStateDirectory
	devices.services = services
	controlapi.ControlDevicesMethod.Handle(mux, devices.handleControl)
	controlapi.ReserveStopMethod.Handle(mux, devices.reservations.handleReserve)
	connection.Follower.RegisterHandlers(mux)
	c.keys.RegisterHandlers(mux)
	ratelimit.RegisterHandlers(mux, connection.Environment.Runtime)
	disks.Register(mux)
	prober := controlapi.NewProber(connection.Endpoint, connection.Follower)
	health := monitor{connection: connection, devices: devices, records: records, repairs: services.Repairs, feeder: services.Feeder}
	if settings.HasGateway {
		health.keys = c.keys
	}
	defer health.start(ctx, mux)()

	if err := startDelayProbe(connection.Environment); err != nil {
		return err
	}
	connection.Endpoint.Serve(listener, mux)
	records.Start()
	// Other primaries take over while the node still votes and finishes its S3 requests.
	resign := sync.OnceFunc(func() {
		services.Feeder.BeginStop()
		services.shards.Drain()
		records.Resign()
		services.shards.FinishDrain()
		services.Feeder.WaitUntilEmpty()
		time.Sleep(replyFlushDelay)
	})
	defer resign()
	defer context.AfterFunc(ctx, resign)()
	go reportFinishedRebuilds(ctx, connection)
	go disks.recordRotations(ctx, connection.Follower)
	go (&EvidenceRecorder{Disks: disks, Controller: connection.Client}).followCatalog(ctx, connection.Follower)
	go disks.reportUnknownBuckets(ctx, connection.Client)
	go limitHeapGrowth(ctx)
	go devices.closeFailedDevices(ctx)
	go devices.reloadOnSignals(ctx, reloads)
	if reloadListener != nil {
		go devices.serveReloads(reloadListener)
	}
	go connection.Follower.RunHeartbeat(func() controlapi.Heartbeat {
		imports.Supervise()
		heartbeat := services.MakeHeartbeat(disks)
		heartbeat.Probes = prober.Probe(ctx)
		return heartbeat
	})
	slog.Info("node started", "rpc_address", settings.RPCAddress, "device_count", len(disks.ListDisks()))
	if !settings.HasGateway {
		<-ctx.Done()
		return nil
	}
	return c.serveS3(ctx, settings.S3, func() bool { return health.checkReadiness() == nil })
}
