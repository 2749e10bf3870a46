package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

const (
	maxListedAtRiskCount  = 100
	partitionNamesPerLine = 10
)

func newDeclareLostCommand() *cobra.Command {
	return addConfirmationFlags(newAdminCommand("declare-lost NODE [DEVICE]...",
		"End the wait of partitions for disks that cannot return, by default all of the node's", declareDevicesLost))
}

func declareDevicesLost(in *invocation) error {
	nodeName, deviceNames := in.arguments[0], in.arguments[1:]
	plan, err := in.client.PlanLossDeclaration(in.Context(), nodeName, deviceNames)
	if err != nil {
		return err
	}
	writePlan := func(writer io.Writer) { writeLossPlan(writer, plan) }
	if err := in.requireConfirmation(nodeName, writePlan); err != nil {
		return err
	}
	if in.needsConfirmation() {
		// A device may have begun to answer during the prompt.
		confirmed := plan.Devices
		plan, err = in.client.PlanLossDeclaration(in.Context(), nodeName, deviceNames)
		if err != nil {
			return err
		}
		if !slices.Equal(plan.Devices, confirmed) {
			return errors.New("the selected devices have changed during the confirmation; nothing was changed")
		}
	}
	result, err := in.commitChange(controlapi.AdminChange{DeclareLost: &plan.Declaration})
	if err != nil {
		return err
	}
	return in.printOutcome(result, plan, writePlan,
		"Declared lost. To restore redundancy, replace the disks, or run `ringstore node remove` or `ringstore device remove`.")
}

func writeLossPlan(writer io.Writer, plan *admin.LossPlan) {
	fmt.Fprintln(writer, "NODE\tDEVICE\tID")
	for _, device := range plan.Devices {
		writeRow(writer, plan.Node, device.Name, device.ID)
	}
	fmt.Fprintf(writer, "\nThese devices vote in %d partitions, each of which keeps a quorum of intact voters.\n", plan.PartitionCount)
	fmt.Fprintln(writer, "A declaration cannot be undone: a disk that returns afterwards counts as old, and is refilled.")
	fmt.Fprintln(writer, "A key that waits for these devices gets its last write, even one that failed before its access was revoked.")
	if len(plan.PartitionsAtRisk) == 0 {
		fmt.Fprintln(writer, "\nNo partition waits for these devices to recover. Conditional writes that wait for them as a second primary will proceed.")
		return
	}
	fmt.Fprintf(writer, "\n%d partitions are at risk. They wait for these devices, and will recover without them. That LOSES an\n"+
		"acknowledged write only if every other disk that held it has also been lost or replaced by an older copy.\n",
		len(plan.PartitionsAtRisk))
	for names := range slices.Chunk(plan.PartitionsAtRisk[:min(len(plan.PartitionsAtRisk), maxListedAtRiskCount)], partitionNamesPerLine) {
		fmt.Fprintln(writer, "  "+strings.Join(names, " "))
	}
	if omittedCount := len(plan.PartitionsAtRisk) - maxListedAtRiskCount; omittedCount > 0 {
		fmt.Fprintf(writer, "  and %d more partitions, which --json lists\n", omittedCount)
	}
	if len(plan.OtherAwaitedDevices) > 0 {
		fmt.Fprintf(writer, "Some of them also wait for %s.\n", strings.Join(plan.OtherAwaitedDevices, ", "))
	}
}
