package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/service/node"
)

func newDeviceStartCommand() *cobra.Command {
	return newAdminCommand("start NODE DEVICE...", "Open replaced or returned disks on a running node", func(in *invocation) error {
		return in.controlDevices(false)
	})
}

func newDeviceStopCommand() *cobra.Command {
	command := newAdminCommand("stop NODE DEVICE...", "Close disks of a running node, so that they can be unmounted",
		func(in *invocation) error {
			if in.isFlagTrue("force") {
				return in.controlDevices(true)
			}
			result, err := in.client.StopDevicesSafely(in.Context(), in.arguments[0], in.arguments[1:])
			if err != nil {
				return err
			}
			return errors.Join(printResult(in.Command, result, func(writer io.Writer) { writeDeviceStop(writer, result) }), result.JoinErrors())
		})
	command.Flags().Bool("force", false, "stop the devices even if objects may become unavailable")
	return command
}

func (in *invocation) controlDevices(isStop bool) error {
	outcomes, err := in.client.ControlDevices(in.Context(), in.arguments[0], controlapi.DeviceControl{Names: in.arguments[1:], IsStop: isStop})
	if err != nil {
		return err
	}
	return printDeviceOutcomes(in.Command, outcomes)
}

func newNodeReloadCommand() *cobra.Command {
	command := newCommand("reload", "Make the node on this host load the [[device]] tables of --config and start its devices")
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := loadNodeConfig(command)
		if err != nil {
			return err
		}
		if file.ReloadSocketPath == "" {
			return errors.New("reload_socket is not set; run `systemctl reload ringstore-node`, or send the node SIGHUP and read its log")
		}
		outcomes, err := node.RequestReload(command.Context(), file)
		if err != nil {
			return err
		}
		return printDeviceOutcomes(command, outcomes)
	}
	return command
}

func loadNodeConfig(command *cobra.Command) (file config.Node, err error) {
	if err := loadConfig(command, &file); err != nil {
		return file, err
	}
	return file, resolveDeviceDirectories(file.Devices)
}

// resolveDeviceDirectories makes the tables of a file equal in every working directory.
func resolveDeviceDirectories(devices []config.Device) (err error) {
	for index := range devices {
		for _, directory := range []*string{&devices[index].Directory, &devices[index].IndexDirectory} {
			if *directory != "" && err == nil {
				*directory, err = filepath.Abs(*directory)
			}
		}
	}
	return err
}

// checkConfigIsCurrent detects a bind mount of a file that has since been replaced.
func checkConfigIsCurrent(path string) error {
	if info, err := os.Stat(path); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return fmt.Errorf("path=%q has been replaced outside the mount namespace of the node; run `systemctl reload ringstore-node`", path)
	}
	return nil
}

func printDeviceOutcomes(command *cobra.Command, outcomes *controlapi.DeviceOutcomes) error {
	return errors.Join(printResult(command, outcomes, func(writer io.Writer) { writeDeviceOutcomes(writer, outcomes) }), outcomes.JoinErrors())
}

func writeDeviceOutcomes(writer io.Writer, outcomes *controlapi.DeviceOutcomes) {
	for _, outcome := range outcomes.Devices {
		detail := selectText(outcome.HasLostData, "; it is empty or old, and repair refills it", "")
		if outcome.Result == controlapi.DeviceStopped {
			detail = "; it can be unmounted"
		}
		fmt.Fprintf(writer, "%s\t%s%s\n", outcome.Name, outcome.Result, detail)
	}
}

func writeDeviceStop(writer io.Writer, result *admin.DeviceStopResult) {
	writeDeviceOutcomes(writer, result.DeviceOutcomes)
	if result.SinglePrimaryCount > 0 {
		fmt.Fprintf(writer, "While these devices are stopped, conditional writes get 503 in %d partitions, which keep only one primary.\n",
			result.SinglePrimaryCount)
	}
}
