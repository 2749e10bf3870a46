package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
)

func listNodeSubcommands() []*cobra.Command {
	return []*cobra.Command{
		newAdminCommand("list", "List the nodes with their state and usage", listNodes),
		addDryRunFlag(addNodeSpecFlags(newAdminCommand("add "+nodeArgumentSyntax+"...",
			"Add nodes and write their credentials and configuration", func(in *invocation) error {
				return in.addNodes("", in.arguments)
			}))),
		addDryRunFlag(addNodeSpecFlags(newAdminCommand("replace OLD_NAME "+nodeArgumentSyntax,
			"Add a node with the zone and devices of another, and remove that one", func(in *invocation) error {
				return in.addNodes(in.arguments[0], in.arguments[1:])
			}))),
		newMembershipCommand("remove NAME...", "Start moving all partitions away from nodes",
			func(names []string, change *controlapi.MembershipChange) error {
				for _, name := range names {
					change.Remove = append(change.Remove, controlapi.DeviceSelector{Node: name})
				}
				return nil
			}),
		addConfirmationFlags(newAdminCommand("revoke NAME", "Remove a lost or compromised node, and refuse its credentials at once", revokeNode)),
		newNodeReweightCommand(),
		newAdminCommand("set-address NAME HOST:PORT", "Change the address at which other processes reach a node", func(in *invocation) error {
			if err := config.CheckAddress(in.arguments[1]); err != nil {
				return usageError{err}
			}
			change := controlapi.MembershipChange{Readdress: []controlapi.NodeAddress{{Node: in.arguments[0], Address: in.arguments[1]}}}
			return in.applyChange(controlapi.AdminChange{ChangeMembership: &change}, "The address of "+in.arguments[0]+" is "+in.arguments[1]+".")
		}),
		newMembershipCommand("set-zone NAME... ZONE", "Set the zone of nodes, as NAME or SITE/RACK",
			func(arguments []string, change *controlapi.MembershipChange) error {
				for _, name := range arguments[:len(arguments)-1] {
					change.Rezone = append(change.Rezone, controlapi.NodeZone{Node: name, Zone: arguments[len(arguments)-1]})
				}
				return nil
			}),
		newMembershipCommand("approve NAME...", "Let nodes that await approval receive partitions",
			func(names []string, change *controlapi.MembershipChange) error {
				change.Approve = names
				return nil
			}),
		newCanStopCommand(),
		newProgressCommand("progress NAME", "Show how far a node is drained and whether it is safe to switch off"),
	}
}

func revokeNode(in *invocation) error {
	change := controlapi.MembershipChange{Revoke: in.arguments}
	preview, err := in.client.PreviewMembership(change)
	if err != nil {
		return err
	}
	m, err := in.client.FetchUnconfirmedMap(in.Context())
	if err != nil {
		return err
	}
	writePlan := func(writer io.Writer) {
		for node := range m.AllNodes() {
			if node.Name == in.arguments[0] && !node.IsRevoked {
				fmt.Fprintf(writer, "%s at %s will be disconnected like a failed node. Its copies must be rebuilt from the other nodes.\n\n",
					node.Name, node.Address)
			}
		}
		writePreview(writer, preview)
	}
	result, err := in.commitConfirmedChange(controlapi.AdminChange{ChangeMembership: &change}, in.arguments[0], writePlan)
	if err != nil {
		return err
	}
	return in.printOutcome(result, preview, writePlan, "Revoked. If the host is compromised, replace every secret that it held: see \"A stolen host\" in the runbooks.")
}

func addReweight(change *controlapi.MembershipChange, selector controlapi.DeviceSelector, weightText string) error {
	weight, err := parseWeight(weightText)
	change.Reweight = append(change.Reweight, controlapi.DeviceWeight{Selector: selector, Weight: weight})
	return err
}

func listNodes(in *invocation) error {
	status, err := in.client.GetStatus()
	if err == nil {
		status, err = in.client.ConfirmDrainVerdicts(in.Context(), status)
	}
	if err != nil {
		return err
	}
	return printList(in.Command, "nodes", append(status.Nodes, status.PendingNodes...),
		"NODE\tID\tZONE\tADDRESS\tSTATE\tWEIGHT\tPARTITIONS\tSPACE", func(node controlapi.NodeStatus) []any {
			total := sumDevices(node.Devices)
			return []any{
				node.Name, node.ID, node.Zone, node.Address, selectText(status.Revision == 0, "joined", describeNodeState(node)),
				total.Weight, total.PartitionCount, formatUsage(total),
			}
		})
}

func describeNodeState(node controlapi.NodeStatus) string {
	state := selectText(node.IsDown, "down", "up")
	switch {
	case node.IsDrained() && !node.IsSafeToSwitchOff && !node.AwaitsApproval && !node.IsUnreachable:
		return selectText(node.IsRevoked, "revoked", state) + ", drained, keep its disks"
	case node.IsRevoked:
		return "revoked" + selectText(node.IsSafeToSwitchOff, ", safe to switch off", ", not drained")
	case node.AwaitsApproval:
		return state + ", awaits approval"
	case node.IsUnreachable:
		return "down, unreachable from its peers"
	case node.IsSafeToSwitchOff:
		return state + ", safe to switch off"
	case !slices.ContainsFunc(node.Devices, func(device controlapi.DeviceStatus) bool { return !device.IsRemoved }):
		return state + ", removed, not drained"
	case node.Statistics.RecoveringPartitionCount > 0:
		return state + ", recovering"
	}
	return state
}

func newNodeReweightCommand() *cobra.Command {
	var replacesCredentials bool
	command := newMembershipCommand("reweight NAME WEIGHT", "Set the weight of every device of a node; this also cancels its removal",
		func(arguments []string, change *controlapi.MembershipChange) error {
			if replacesCredentials {
				change.ReplaceNonces = arguments[:1]
			}
			return addReweight(change, controlapi.DeviceSelector{Node: arguments[0]}, arguments[1])
		})
	command.Flags().BoolVar(&replacesCredentials, "new-credentials", false, "refuse the node's earlier certificates, as after a theft")
	return command
}
