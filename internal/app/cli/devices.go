package cli

import (
	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
)

func newDeviceCommand() *cobra.Command {
	return newGroupCommand("device", "List, start, stop, add, remove, replace and reweight the disks of nodes",
		newAdminCommand("list", "List the devices with their state and usage", listDevices),
		newDeviceStartCommand(),
		newDeviceStopCommand(),
		newDeclareLostCommand(),
		newDeviceClassCommand(),
		newMembershipCommand("add NODE DEVICE[=WEIGHT][@CLASS]...", "Add devices to a node",
			func(arguments []string, change *controlapi.MembershipChange) error {
				return addDevices(change, arguments[0], arguments[1:])
			}),
		newMembershipCommand("remove NODE DEVICE...", "Start moving all partitions away from devices",
			func(arguments []string, change *controlapi.MembershipChange) error {
				for _, name := range arguments[1:] {
					change.Remove = append(change.Remove, controlapi.DeviceSelector{Node: arguments[0], Device: name})
				}
				return nil
			}),
		newMembershipCommand("replace NODE OLD_DEVICE DEVICE[=WEIGHT][@CLASS]", "Add a device and remove another in one change",
			func(arguments []string, change *controlapi.MembershipChange) error {
				change.Remove = []controlapi.DeviceSelector{{Node: arguments[0], Device: arguments[1]}}
				return addDevices(change, arguments[0], arguments[2:])
			}),
		newMembershipCommand("reweight NODE DEVICE WEIGHT", "Set the weight of a device; this also cancels its removal",
			func(arguments []string, change *controlapi.MembershipChange) error {
				return addReweight(change, controlapi.DeviceSelector{Node: arguments[0], Device: arguments[1]}, arguments[2])
			}),
	)
}

func addDevices(change *controlapi.MembershipChange, nodeName string, arguments []string) error {
	specs, err := parseDeviceSpecs(arguments)
	for _, spec := range specs {
		change.AddDevices = append(change.AddDevices, controlapi.DeviceWeight{
			Selector: controlapi.DeviceSelector{Node: nodeName, Device: spec.Name}, Weight: spec.Weight, Class: spec.Class,
		})
	}
	return err
}

type deviceRow struct {
	Node       string `json:"node"`
	IsNodeDown bool   `json:"node_down"`
	controlapi.DeviceStatus
}

func listDevices(in *invocation) error {
	status, err := in.client.GetStatus()
	if err != nil {
		return err
	}
	var rows []deviceRow
	for _, node := range status.Nodes {
		for _, device := range node.Devices {
			rows = append(rows, deviceRow{node.Name, node.IsDown, device})
		}
	}
	return printList(in.Command, "devices", rows, "NODE\tDEVICE\tID\tSTATE\tWEIGHT\tPARTITIONS\tSPACE\tCLASS", func(row deviceRow) []any {
		return []any{row.Node, row.Name, row.ID, row.describeState(), row.Weight, row.PartitionCount, formatUsage(row.DeviceStatus), row.Class}
	})
}

func (r deviceRow) describeState() string {
	state := selectText(r.IsNodeDown, "node down", selectText(r.IsOffline, "offline", "up"))
	if r.IsDeclaredLost {
		state += ", declared lost"
	}
	switch {
	case r.IsDrained:
		return state + ", drained"
	case r.IsRemoved:
		return state + ", removed, not drained"
	case r.IsOut:
		return state + ", out"
	}
	return state
}
