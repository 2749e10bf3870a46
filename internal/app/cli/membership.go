package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

const (
	defaultDeviceWeight   = "100"
	maxPreviewDeviceCount = 20
	nodeArgumentSyntax    = "NAME=HOST:PORT[@ZONE]"
)

// newMembershipCommand returns a command that previews and applies the change that build derives from
// its arguments.
func newMembershipCommand(use, summary string, build func(arguments []string, change *controlapi.MembershipChange) error) *cobra.Command {
	return addDryRunFlag(newAdminCommand(use, summary, func(in *invocation) error {
		var change controlapi.MembershipChange
		if err := build(in.arguments, &change); err != nil {
			return err
		}
		return in.changeMembership(change)
	}))
}

// changeMembership also writes the files of the nodes that change adds, to --output-directory.
func (in *invocation) changeMembership(change controlapi.MembershipChange) error {
	preview, err := in.client.PreviewMembership(change)
	if err == nil && len(change.Reclassify)+len(change.LimitPolicies) > 0 {
		err = in.client.CheckRingSpace(in.Context(), preview)
	}
	if err != nil {
		return err
	}
	result, err := in.commitNewNodes(controlapi.AdminChange{ChangeMembership: &change}, change.AddNodes)
	if err != nil {
		return err
	}
	message := "Applied. Follow the moves with `ringstore ring progress --wait`."
	if len(change.Remove) > 0 {
		message = fmt.Sprintf("Applied. Keep the node running until `ringstore node progress %s --wait` says that it is safe.",
			change.Remove[0].Node)
	}
	if len(change.AddNodes) > 0 && !in.isFlagTrue("dry-run") && in.awaitsApproval(change.AddNodes[0].Name) {
		message = "Added, but the change awaits approval: its zones make it move far more than its share. " +
			"Run `ringstore node set-zone` or `ringstore node approve`."
	}
	if len(change.AddDevices) > 0 {
		message += "\nAdd a [[device]] table to the node's configuration file, create the file allow-empty on the new disk, and reload the node."
	}
	return in.printOutcome(result, preview, func(writer io.Writer) { writePreview(writer, preview) }, message+describeNodeFiles(result.Files))
}

// awaitsApproval reports false if the controllers do not answer, because `status` repeats the message.
func (in *invocation) awaitsApproval(nodeName string) bool {
	status, err := in.client.GetStatus()
	return err == nil && slices.ContainsFunc(status.Nodes, func(node controlapi.NodeStatus) bool {
		return node.Name == nodeName && node.AwaitsApproval
	})
}

// commitNewNodes commits change, which adds specs, and writes the configuration files of those nodes.
func (in *invocation) commitNewNodes(change controlapi.AdminChange, specs []controlapi.NodeSpec) (changeResult, error) {
	if len(specs) == 0 || in.isFlagTrue("dry-run") {
		return in.commitChange(change)
	}
	issuer, err := in.openIssuer()
	if err != nil {
		return changeResult{}, err
	}
	result, err := in.commitChange(change)
	if err == nil {
		err = in.client.FetchNonces(in.Context(), specs)
	} else if !errors.Is(err, controlapi.ErrNotInForce) {
		return result, err
	}
	if err == nil {
		result.Files, err = issuer.WriteNodeFiles(specs...)
	}
	if err != nil {
		err = fmt.Errorf("the nodes were added; run `ringstore credentials node` to write their files: %w", err)
	}
	return result, err
}

func describeNodeFiles(paths []string) string {
	if len(paths) == 0 {
		return ""
	}
	return "\n" + describeFiles(paths) + "\nCopy each directory to its host, check the device directories in node.toml, and run there:\n" +
		"  ringstore node --config node.toml --allow-empty   # omit --allow-empty after the first start\n" +
		"  ringstore daemon --config daemon.toml"
}

func writePreview(writer io.Writer, preview *controlapi.Preview) {
	fmt.Fprintln(writer, "RING\tPARTITIONS\tPARTITIONS TO MOVE\tPOSITIONS TO MOVE")
	for _, policy := range preview.Policies {
		writeRow(writer, policy.Policy+selectText(policy.IsNew, " (new)", ""), policy.PartitionCount, policy.MovingPartitionCount,
			policy.MovingPositionCount)
	}
	getDifference := func(device controlapi.DevicePreview) int {
		return max(device.CountAfter-device.CountBefore, device.CountBefore-device.CountAfter)
	}
	devices := slices.DeleteFunc(slices.Clone(preview.Devices), func(device controlapi.DevicePreview) bool {
		return getDifference(device) == 0
	})
	slices.SortStableFunc(devices, func(a, b controlapi.DevicePreview) int { return cmp.Compare(getDifference(b), getDifference(a)) })
	if len(devices) > 0 {
		fmt.Fprintln(writer, "\nNODE\tDEVICE\tPOSITIONS BEFORE\tAFTER")
	}
	for _, device := range devices[:min(len(devices), maxPreviewDeviceCount)] {
		writeRow(writer, device.Node, device.Device, device.CountBefore, device.CountAfter)
	}
	if omittedCount := len(devices) - maxPreviewDeviceCount; omittedCount > 0 {
		fmt.Fprintf(writer, "and %d more devices, which --json lists\n", omittedCount)
	}
}

func parseWeight(text string) (uint32, error) {
	weight, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, newUsageError("weight=%q is not an unsigned 32-bit integer", text)
	}
	return uint32(weight), nil
}

// parseDeviceSpecs parses arguments of the form NAME[=WEIGHT][@CLASS].
func parseDeviceSpecs(arguments []string) ([]controlapi.DeviceSpec, error) {
	var specs []controlapi.DeviceSpec
	for _, argument := range arguments {
		weightedName, class, _ := strings.Cut(argument, "@")
		name, weightText, hasWeight := strings.Cut(weightedName, "=")
		weight, err := parseWeight(selectText(hasWeight, weightText, defaultDeviceWeight))
		if err != nil {
			return nil, err
		}
		specs = append(specs, controlapi.DeviceSpec{Name: name, Weight: weight, Class: class})
	}
	return specs, nil
}

// addNodeSpecFlags defines the flags that parseNodeSpecs and commitNewNodes read.
func addNodeSpecFlags(command *cobra.Command) *cobra.Command {
	command.Flags().StringSlice("device", []string{"disk0=" + defaultDeviceWeight},
		"`NAME[=WEIGHT][@CLASS]` of a device of each new node, weighted by capacity; repeatable")
	return addOutputDirectoryFlag(command)
}

// parseNodeSpecs parses arguments of the form nodeArgumentSyntax. The IDs are left for admin.AssignNodeIDs.
func (in *invocation) parseNodeSpecs(arguments []string) ([]controlapi.NodeSpec, error) {
	deviceArguments, err := in.Flags().GetStringSlice("device")
	if err != nil {
		return nil, err
	}
	devices, err := parseDeviceSpecs(deviceArguments)
	if err != nil {
		return nil, err
	}
	var specs []controlapi.NodeSpec
	for _, argument := range arguments {
		name, location, _ := strings.Cut(argument, "=")
		address, zone, _ := strings.Cut(location, "@")
		if err := config.CheckAddress(address); err != nil {
			return nil, newUsageError("node %q is not %s: %w", argument, nodeArgumentSyntax, err)
		}
		specs = append(specs, controlapi.NodeSpec{Name: name, Zone: zone, Address: address, Devices: devices})
	}
	return specs, nil
}

// addNodes adds the nodes that arguments describe. They replace the node replacedName, unless it is
// empty, and inherit its zone and devices by default.
func (in *invocation) addNodes(replacedName string, arguments []string) error {
	specs, err := in.parseNodeSpecs(arguments)
	if err != nil {
		return err
	}
	m, err := in.client.FetchUnconfirmedMap(in.Context())
	if err != nil {
		return err
	}
	admin.AssignNodeIDs(m, specs)
	change := controlapi.MembershipChange{AddNodes: specs}
	if replacedName != "" {
		replaced, err := admin.DescribeNode(m, replacedName)
		if err != nil {
			return err
		}
		change.Remove, specs[0].Zone = []controlapi.DeviceSelector{{Node: replacedName}}, cmp.Or(specs[0].Zone, replaced.Zone)
		if !in.Flags().Changed("device") && len(replaced.Devices) > 0 {
			specs[0].Devices = replaced.Devices
		}
	}
	return in.changeMembership(change)
}
