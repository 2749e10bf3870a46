package daemon

import (
	"context"

	"ringstore/internal/config"
	"ringstore/internal/rpc"
)

// Run connects to the cluster and returns when ctx ends.
func Run(ctx context.Context, configuration config.Daemon) error {
	connection, err := configuration.Connect(ctx, rpc.RoleDaemon, "")
	if err != nil {
		return err
	}
	defer connection.Close()
	<-ctx.Done()
	return nil
}
