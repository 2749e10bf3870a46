package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/cluster/config"
	"ringstore/internal/service/controller"
	"ringstore/internal/service/daemon"
	"ringstore/internal/service/node"
)

func addAllowEmptyFlag(command *cobra.Command, allowEmpty *bool) {
	command.Flags().BoolVar(allowEmpty, "allow-empty", false,
		"format an empty or missing data directory; without it, that is taken for a missing mount")
}

func newControllerCommand() *cobra.Command {
	var file config.Controller
	var allowEmpty bool
	command := newProcessCommand("controller", "Run a controller, or list, change, back up and restore the controllers",
		&file, &file.Process, func(ctx context.Context) error {
			credentials, authority, err := file.LoadIdentity()
			if err != nil {
				return err
			}
			return controller.Run(ctx, controller.Options{
				Credentials: credentials, Authority: authority, ControllerAddresses: file.Controllers, ListenAddress: file.RPCAddress,
				DataDirectory: file.DataDirectory, AllowEmpty: config.ConsumeEmptyMarker(file.DataDirectory) || allowEmpty, Logger: slog.Default(),
				MasterKeyPath: file.GetMasterKeyPath(),
			})
		})
	addAllowEmptyFlag(command, &allowEmpty)
	command.AddCommand(listControllerSubcommands()...)
	return command
}

func newNodeCommand() *cobra.Command {
	var file config.Node
	var allowEmpty bool
	var command *cobra.Command
	signals := make(chan os.Signal, 1)
	command = newProcessCommand("node", "Run a storage node, or list, add and remove nodes", &file, &file.Process,
		func(ctx context.Context) error {
			signal.Notify(signals, syscall.SIGHUP)
			if err := resolveDeviceDirectories(file.Devices); err != nil {
				return err
			}
			go cpuload.RunGovernor(ctx)
			go node.RunHugePageAdvisor(ctx)
			return node.Run(ctx, file, allowEmpty, node.Reloads{Signals: signals, LoadSettings: func() (config.Node, error) {
				if err := checkConfigIsCurrent(getConfigPath(command)); err != nil {
					return config.Node{}, err
				}
				return loadNodeConfig(command)
			}})
		})
	addAllowEmptyFlag(command, &allowEmpty)
	command.AddCommand(append(listNodeSubcommands(), newNodeReloadCommand(), newRecoverIndexCommand())...)
	return command
}

func newGatewayCommand() *cobra.Command {
	var file config.Gateway
	return newProcessCommand("gateway", "Run a stateless S3 front end", &file, &file.Process, func(ctx context.Context) error {
		go cpuload.RunGovernor(ctx)
		go node.RunHugePageAdvisor(ctx)
		return node.RunGateway(ctx, file)
	})
}

func newDaemonCommand() *cobra.Command {
	var file config.Daemon
	command := newProcessCommand("daemon", "Run the background roles of one node", &file, &file.Process, func(ctx context.Context) error {
		return daemon.Run(ctx, file)
	})
	command.AddCommand(newDaemonListCommand(), newRebuildIndexCommand())
	return command
}
