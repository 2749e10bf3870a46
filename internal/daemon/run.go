package daemon

import (
	"context"
	"log/slog"

	"ringstore/internal/config"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

// Run runs the roles of settings until ctx ends.
func Run(ctx context.Context, settings config.Daemon) error {
	connection, err := settings.Connect(ctx, rpc.RoleDaemon, "")
	if err != nil {
		return err
	}
	defer connection.Close()
	d := Start(connection.Environment, Options{
		Node: ring.NodeID(connection.Credentials.Peer().ID), Roles: settings.Roles,
		BytesPerSecond: settings.BytesPerSecond, Controller: connection.Client,
	})
	defer d.Stop()
	slog.Info("daemon started", "roles", settings.Roles)
	<-ctx.Done()
	return nil
}
