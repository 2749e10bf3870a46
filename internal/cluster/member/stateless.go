package member

import (
	"context"
	"errors"
	"log/slog"

	"ringstore/internal/cluster/config"
	"ringstore/internal/transport/rpc"
)

// ErrCatalogDiscarded is the cause with which RunStateless ends the context of a connection.
var ErrCatalogDiscarded = errors.New("a restore or rollback of the controllers has discarded the catalog of this process")

// RunStateless connects a process that persists no catalog, and calls run, which must return when its context ends. It repeats both
// whenever the controllers have discarded the catalog of the connection.
func RunStateless(ctx context.Context, settings config.Cluster, role rpc.Role, run func(context.Context, *Connection) error) error {
	for {
		connection, err := Connect(ctx, settings, role, "")
		if err != nil {
			return err
		}
		connected, cancel := context.WithCancelCause(ctx)
		go func() {
			select {
			case <-connection.Follower.Discarded():
				cancel(ErrCatalogDiscarded)
			case <-connected.Done():
			}
		}()
		err = run(connected, connection)
		cancel(nil)
		connection.Close()
		if ctx.Err() != nil || !errors.Is(context.Cause(connected), ErrCatalogDiscarded) {
			return err
		}
		slog.Warn("starting again", "reason", ErrCatalogDiscarded, "revision", connection.Follower.Current().Revision, "error", err)
	}
}
