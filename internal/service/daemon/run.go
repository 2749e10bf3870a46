package daemon

import (
	"context"
	"log/slog"
	"time"

	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/member"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// Run runs the roles of settings until ctx ends.
func Run(ctx context.Context, settings config.Daemon) error {
	return member.RunStateless(ctx, settings.Cluster, rpc.RoleDaemon, func(ctx context.Context, connection *member.Connection) error {
		return runConnected(ctx, connection, settings)
	})
}

func runConnected(ctx context.Context, connection *member.Connection, settings config.Daemon) error {
	d := Start(connection.Environment, Options{
		Node: ring.NodeID(connection.Credentials.Peer().ID), Roles: settings.Roles,
		BytesPerSecond: settings.BytesPerSecond, Controller: connection.Client,
		RemovalDelay: time.Duration(settings.RemovalDelayMilliseconds) * time.Millisecond,
	})
	defer d.Stop()
	defer telemetry.RegisterSource(connection.CollectMetrics)()
	telemetry.SetReadinessCheck(ctx, connection.CheckLeader)
	slog.Info("daemon started", "roles", settings.Roles)
	<-ctx.Done()
	return nil
}
