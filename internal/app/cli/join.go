package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/enrollment"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

const tokenVariable = "RINGSTORE_JOIN_TOKEN"

func newJoinCommand() *cobra.Command {
	return newGroupCommand("join", "Make this host a member with a token, and write its credentials and configuration",
		newJoinNodeCommand(),
		newJoinControllerCommand(),
		newJoinRoleCommand(rpc.RoleGateway, "", "Join as a gateway without disks", nil),
		newJoinRoleCommand(rpc.RoleAdmin, "", "Join as an administrator", nil),
		newJoinRoleCommand(rpc.RoleObserver, "", "Join as a read-only administrator", nil),
	)
}

func newJoinControllerCommand() *cobra.Command {
	var address string
	command := newJoinRoleCommand(rpc.RoleController, " [ID]", "Join as the controller at position ID, from 1, of the list, or at --address",
		func(host *admin.Host, arguments []string) error {
			if (len(arguments) == 0) == (address == "") {
				return newUsageError("pass either ID or --address")
			}
			if address != "" {
				host.ControllerAddress = address
				if err := config.CheckAddress(address); err != nil {
					return newUsageError("--address: %w", err)
				}
				return nil
			}
			id, err := strconv.ParseUint(arguments[0], 10, 32)
			host.ControllerID = uint32(id)
			if err != nil {
				return newUsageError("controller_id=%.8q is not an integer", arguments[0])
			}
			return nil
		})
	command.Flags().StringVar(&address, "address", "", "`HOST:PORT` that other processes dial; if no controller has it, the join adds one")
	return command
}

func newJoinNodeCommand() *cobra.Command {
	var spec controlapi.NodeSpec
	var devices, indexArguments, classArguments []string
	command := newJoinRoleCommand(rpc.RoleNode, "", "Join as a storage node with its daemon", func(host *admin.Host, _ []string) error {
		// Without a host name, the controller asks for a name.
		hostName, _ := os.Hostname()
		host.Node, host.Node.Name = spec, cmp.Or(spec.Name, hostName)
		if len(devices) == 0 {
			return newUsageError("--device is required")
		}
		if err := config.CheckAddress(spec.Address); spec.Address != "" && err != nil {
			return newUsageError("--address: %w", err)
		}
		indexDirectories, indexErr := parseDeviceValues("--index-directory", indexArguments)
		classes, classErr := parseDeviceValues("--class", classArguments)
		if err := cmp.Or(indexErr, classErr); err != nil {
			return err
		}
		for index, argument := range devices {
			name, location, hasName := strings.Cut(argument, "=")
			if !hasName {
				name, location = fmt.Sprint("disk", index), argument
			}
			directory, weightText, hasWeight := strings.Cut(location, ":")
			weight, err := parseWeight(selectText(hasWeight, weightText, defaultDeviceWeight))
			if err != nil {
				return err
			}
			indexDirectory := indexDirectories[name]
			if parent := indexDirectories[""]; indexDirectory == "" && parent != "" {
				indexDirectory = filepath.Join(parent, name)
			}
			host.AddDevice(controlapi.DeviceSpec{Name: name, Weight: weight, Class: cmp.Or(classes[name], classes[""])}, directory, indexDirectory)
		}
		return cmp.Or(checkDeviceNames("--index-directory", indexDirectories, host.Node), checkDeviceNames("--class", classes, host.Node))
	})
	command.Example = "  ringstore join node --token-file node.token --zone rack1 --device /srv/disk0,/srv/disk1 -o /etc/ringstore"
	flags := command.Flags()
	flags.StringVar(&spec.Name, "name", "", "name of the node (default the host name)")
	flags.StringVar(&spec.Zone, "zone", "", "failure domain, such as a rack")
	flags.StringVar(&spec.Address, "address", "",
		"`HOST:PORT` that other processes dial (default the IP address that reaches the controller, with the port of --rpc-address or 7001)")
	flags.StringSliceVar(&devices, "device", nil,
		"`[NAME=]DIRECTORY[:WEIGHT]` of each disk; names default to disk0, disk1 and so on, and weights to 100 (required)")
	flags.StringSliceVar(&indexArguments, "index-directory", nil,
		"`[NAME=]DIRECTORY` for the index of one device; without NAME, every other device uses DIRECTORY/NAME (default on each disk)")
	flags.StringSliceVar(&classArguments, "class", nil, "`[NAME=]CLASS` of one device, such as ssd; without NAME, of every other device")
	return command
}

// parseDeviceValues parses arguments of the form [NAME=]VALUE. It returns the values by device name, with "" for all other devices.
func parseDeviceValues(flagName string, arguments []string) (map[string]string, error) {
	values := map[string]string{}
	for _, argument := range arguments {
		name, value, hasName := strings.Cut(argument, "=")
		if !hasName {
			name, value = "", argument
		}
		if value == "" || values[name] != "" {
			return nil, newUsageError("%s: %q is empty, or applies to the same devices as an earlier value", flagName, argument)
		}
		values[name] = value
	}
	return values, nil
}

func checkDeviceNames(flagName string, values map[string]string, node controlapi.NodeSpec) error {
	for name := range values {
		if name != "" && !slices.ContainsFunc(node.Devices, func(device controlapi.DeviceSpec) bool { return device.Name == name }) {
			return newUsageError("%s: no --device has the name %q", flagName, name)
		}
	}
	return nil
}

// newJoinRoleCommand has a flag for each key of the role's file. describeHost may be nil.
func newJoinRoleCommand(
	role rpc.Role, parameters, summary string, describeHost func(host *admin.Host, arguments []string) error,
) *cobra.Command {
	command, host := addOutputDirectoryFlag(newCommand(role.String()+parameters, summary)), admin.NewHost(role)
	tokenPath := command.Flags().String("token-file", "",
		"`file` with the token, or - for standard input (default the value of $"+tokenVariable+")")
	timeout := command.Flags().Duration("timeout", time.Minute, "timeout of the join")
	if !role.IsOperator() {
		config.AddTemplateFlags(command.Flags(), host.File)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if describeHost != nil {
			if err := describeHost(host, arguments); err != nil {
				return err
			}
		}
		token, err := loadToken(*tokenPath)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		host.Directory, host.Flags = command.Flag(outputDirectoryFlag).Value.String(), command.Flags()
		result, err := host.Join(ctx, token)
		if err != nil {
			return err
		}
		message := "Joined cluster " + result.ClusterID
		if role == rpc.RoleNode {
			message += " as " + result.Name + " with the address " + result.Address
		} else {
			message += " as " + result.Identity
		}
		return printMessage(command, result, message+". Run on this host:"+describeStartCommands(result.Files...))
	}
	return command
}

// describeStartCommands returns a line for each configuration file, whose name is that of its role.
func describeStartCommands(paths ...string) (lines string) {
	for _, path := range paths {
		role := strings.TrimSuffix(filepath.Base(path), ".toml")
		if role == rpc.RoleAdmin.String() || role == rpc.RoleObserver.String() {
			lines += "\n  ringstore status --config " + quoteShellWord(path)
		} else {
			lines += fmt.Sprintf("\n  ringstore %s --config %s\t# or: systemctl enable --now ringstore-%[1]s", role, quoteShellWord(path))
		}
	}
	return lines
}

func loadToken(path string) (token enrollment.Token, err error) {
	switch text := os.Getenv(tokenVariable); {
	case path == "" && text == "":
		return token, newUsageError("pass --token-file FILE, --token-file - for standard input, or set %s", tokenVariable)
	case path == "":
		token, err = enrollment.ReadToken(strings.NewReader(text))
	case path == "-":
		token, err = enrollment.ReadToken(os.Stdin)
	default:
		var file *os.File
		if file, err = os.Open(path); err != nil {
			return token, err
		}
		defer file.Close()
		token, err = enrollment.ReadToken(file)
	}
	if err != nil {
		return token, fmt.Errorf("read the token from %s: %w", cmp.Or(path, tokenVariable), err)
	}
	return token, nil
}
