package cli

import (
	"context"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/member"
	"ringstore/internal/domain/client"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

// newRebuildIndexCommand takes a daemon's file, because only nodes and daemons may write the index.
func newRebuildIndexCommand() *cobra.Command {
	command := newCommand("rebuild-index BUCKET", "Make a bucket's listing index agree with its records; --config names a daemon's file")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var file config.Daemon
		if err := loadConfig(command, &file); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), admin.DefaultTimeout)
		defer cancel()
		connection, err := member.Connect(ctx, file.Cluster, rpc.RoleDaemon, "")
		if err != nil {
			return err
		}
		defer connection.Close()
		bucket, err := admin.FindBucket(connection.Follower.Current(), arguments[0])
		if err != nil {
			return err
		}
		stack := client.NewStack(connection.Environment)
		if err := runInterruptibly(command.Context(), func() error { return stack.Listings.Rebuild(stack.Records, bucket.ID) }); err != nil {
			return err
		}
		return printMessage(command, changeResult{IsApplied: true}, "Rebuilt the listing index of "+bucket.Name+".")
	}
	return command
}
