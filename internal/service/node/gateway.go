package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/metering"
	"ringstore/internal/cluster/ratelimit"
	"ringstore/internal/cluster/trace"
	"ringstore/internal/cluster/vault"
	"ringstore/internal/domain/client"
	"ringstore/internal/domain/importer"
	"ringstore/internal/replication/blob"
	"ringstore/internal/service/s3"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/transport/rpc"
)

// firstRequestDelay is the time in which the last connections of a stopping gateway can begin their request.
const firstRequestDelay = 500 * time.Millisecond

// backlogTimeout follows shutdown_timeout, and bounds the time without progress on the uploads that ffmpeg has sent and cannot repeat.
const backlogTimeout = 10 * time.Minute

// clients is the client side of a node or gateway.
type clients struct {
	*client.Stack
	connection *member.Connection
	keys       *keyring.Cache
}

func newClients(connection *member.Connection, settings config.S3) (*clients, error) {
	c := &clients{Stack: client.NewStack(connection.Environment), connection: connection}
	c.Blobs.EnableReadCache(cmp.Or(settings.ReadCacheBytes, blob.DefaultReadCacheBytes))
	c.keys = keyring.NewCache(connection.Environment, connection.Client)
	// A node without a gateway encrypts what it imports.
	c.Objects.SetKeyring(c.keys)
	if settings.VaultURL != "" {
		transit, err := vault.NewTransit(settings)
		if err != nil {
			return nil, err
		}
		c.Objects.SetKeyService(transit)
	}
	return c, nil
}

func (c *clients) collectCacheMetrics(samples telemetry.Samples) {
	statistics := c.Blobs.CacheStatistics()
	samples.AddCounter("read_cache_hits_total", "Chunks of large objects that were read from the cache.", uint64(statistics.HitCount))
	samples.AddCounter("read_cache_misses_total", "Chunks of large objects that the cache lacked.", uint64(statistics.MissCount))
	samples.AddGauge("read_cache_bytes", "Memory that the cached chunks occupy.", float64(statistics.Size))
}

// RunGateway serves S3 without any device until ctx ends.
func RunGateway(ctx context.Context, settings config.Gateway) error {
	applyMemoryLimit().fitGateway(&settings.S3)
	return member.RunStateless(ctx, settings.Cluster, rpc.RoleGateway, func(ctx context.Context, connection *member.Connection) error {
		return runConnectedGateway(ctx, connection, settings)
	})
}

func runConnectedGateway(ctx context.Context, connection *member.Connection, settings config.Gateway) error {
	defer telemetry.RegisterSource(connection.CollectMetrics)()
	c, err := newClients(connection, settings.S3)
	if err != nil {
		return err
	}
	checkReadiness := func() error { return cmp.Or(connection.CheckAccepted(), c.keys.CheckCurrentKey()) }
	telemetry.SetReadinessCheck(ctx, checkReadiness)
	go activity.ForwardTraffic(ctx, connection.Environment, s3.SumTraffic)
	hostName, _ := os.Hostname() // The address alone also names the gateway.
	go trace.Process.ForwardBatches(ctx, connection.Environment, fmt.Sprintf("gateway %s %s", hostName, settings.S3Address))
	return c.serveS3(ctx, settings.S3, func() bool { return checkReadiness() == nil })
}

func (c *clients) serveS3(ctx context.Context, settings config.S3, isReady func() bool) error {
	trustedProxies, err := settings.ParseTrustedProxies()
	if err != nil {
		return err
	}
	var accessLog *accesslog.Log
	if settings.AccessLogPath != "" {
		if accessLog, err = accesslog.Open(settings.AccessLogPath); err != nil {
			return err
		}
		defer accessLog.Close()
	}
	// The checks fetch each key while the controllers are likely to be up. Requests and the readiness report a missing one.
	c.connection.Follower.Subscribe(func(_, _ *catalog.Map) { _ = c.keys.CheckCurrentKey() })
	if err := c.keys.WaitForCurrentKey(); err != nil {
		slog.Error("the gateway has no master key", "error", err)
	}
	meter := metering.NewMeter(c.connection.Follower, c.connection.Client.WithTimeout(metering.CallTimeout).ReportTraffic)
	defer meter.Start()()
	load := c.connection.Environment.Load
	handler := s3.NewHandler(s3.Dependencies{
		Catalog: c.connection.Follower, Controller: c.connection.Client, Objects: c.Objects, Listings: c.Listings,
		IsReady: func() bool { return ctx.Err() == nil && isReady() && !load.ShedsGateway() }, Load: load, Keys: c.keys, TrustedProxies: trustedProxies,
		Domains: settings.Domains, AccessLog: accessLog,
		Limits:      admission.Limits{MaxBufferedBytes: int64(settings.MaxBufferedBytes), IsShedding: load.ShedsGateway},
		RateLimiter: ratelimit.NewLimiter(c.connection.Environment), Meter: meter,
		ApplyChanges: func(bucket *catalog.Bucket, accessKeyID string, message []byte) ([]byte, error) {
			return importer.ApplyChanges(c.connection.Environment, bucket, accessKeyID, message)
		},
	})
	defer handler.Close()
	defer telemetry.RegisterSource(handler.CollectMetrics)()
	defer telemetry.RegisterSource(c.collectCacheMetrics)()
	server, err := s3.NewServer(handler, s3.ServerOptions{CertificateFile: settings.TLSCertificatePath, KeyFile: settings.TLSKeyPath})
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", settings.S3Address)
	if err != nil {
		return fmt.Errorf("listen on s3_address: %w", err)
	}
	slog.Info("gateway started", "s3_address", settings.S3Address)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	if errors.Is(context.Cause(ctx), member.ErrCatalogDiscarded) {
		return server.Close()
	}
	// Readiness has ended with ctx. Requests keep arriving until load balancers notice that.
	server.DisableKeepAlives()
	time.Sleep(settings.GetShutdownDelay())
	// A load balancer without readiness checks still connects, and must not repeat a write that it has sent.
	server.RefuseConnections()
	time.Sleep(min(settings.GetShutdownDelay(), firstRequestDelay))
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), settings.GetShutdownTimeout())
	defer cancel()
	if err := server.Shutdown(shutdownContext); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	backlogContext, cancelBacklogs := makeBacklogContext(context.WithoutCancel(ctx), server.CountStoredBacklog, extendStopTimeout)
	defer cancelBacklogs()
	return server.FinishBacklogs(backlogContext)
}
