package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

func newDeviceClassCommand() *cobra.Command {
	return newMembershipCommand("set-class CLASS NODE[/DEVICE]...", "Set the class of devices, such as ssd or hdd, or of all devices of nodes",
		func(arguments []string, change *controlapi.MembershipChange) error {
			for _, argument := range arguments[1:] {
				node, device, _ := strings.Cut(argument, "/")
				change.Reclassify = append(change.Reclassify,
					controlapi.DeviceClass{Selector: controlapi.DeviceSelector{Node: node, Device: device}, Class: arguments[0]})
			}
			return nil
		})
}

func newRingClassCommand() *cobra.Command {
	command := newMembershipCommand("set-class POLICY=CLASS...", "Limit hot or cold data to the devices of a class; any removes the limit",
		func(arguments []string, change *controlapi.MembershipChange) error {
			policies := map[string]ring.Policy{ring.Hot.String(): ring.Hot, ring.Cold.String(): ring.Cold}
			for _, argument := range arguments {
				name, class, _ := strings.Cut(argument, "=")
				policy, found := policies[name]
				if !found || class == "" {
					return newUsageError("%q is not hot=CLASS or cold=CLASS", argument)
				}
				change.LimitPolicies = append(change.LimitPolicies,
					controlapi.PolicyClass{Policy: policy, Class: selectText(class == controlapi.AnyClass, "", class)})
			}
			return nil
		})
	command.Example = "  ringstore ring set-class hot=ssd cold=hdd --dry-run"
	return command
}
