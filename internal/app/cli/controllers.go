package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
)

func listControllerSubcommands() []*cobra.Command {
	return []*cobra.Command{
		newAdminCommand("list", "List the controllers", listControllers),
		newAdminCommand("add HOST:PORT", "Add a controller without a token; `join controller --address` does this itself", addController),
		addConfirmationFlags(newAdminCommand("remove HOST:PORT", "Remove a controller permanently", removeController)),
		newAdminCommand("set-address HOST:PORT NEW-HOST:PORT", "Change the address of a controller that keeps its files", moveController),
		newBackupCommand(), newRestoreCommand(), newConfirmCommand(),
	}
}

func listControllers(in *invocation) error {
	status, err := in.client.GetStatus()
	if err != nil {
		return err
	}
	result := struct {
		LeaderID    uint32                        `json:"leader_id"`
		Controllers []controlapi.ControllerStatus `json:"controllers"`
	}{status.LeaderID, status.Controllers}
	return printResult(in.Command, result, func(writer io.Writer) {
		writeRow(writer, "ID", "ADDRESS", "STATE")
		for _, controller := range status.Controllers {
			state := "catching up"
			switch {
			case controller.ID == status.LeaderID:
				state = "leader"
			case controller.IsVoter:
				state = "voting"
			case !controller.IsReachable:
				state = "down"
			}
			writeRow(writer, controller.ID, controller.Address, state)
		}
	})
}

func checkAddressArguments(in *invocation) error {
	for _, address := range in.arguments {
		if err := config.CheckAddress(address); err != nil {
			return newUsageError("%w", err)
		}
	}
	return nil
}

func addController(in *invocation) error {
	if err := checkAddressArguments(in); err != nil {
		return err
	}
	set, err := in.client.ChangeControllers(controlapi.ControllerChange{NewAddress: in.arguments[0]})
	if err != nil {
		return err
	}
	return printMessage(in.Command, set, fmt.Sprintf("Added %s. Write its files with `ringstore credentials controller %d`, and start it.",
		in.arguments[0], set.FindID(in.arguments[0])))
}

func removeController(in *invocation) error {
	if err := checkAddressArguments(in); err != nil {
		return err
	}
	status, err := in.client.GetStatus()
	if err != nil {
		return err
	}
	if in.client.Directory().Current().FindID(in.arguments[0]) == 0 {
		return fmt.Errorf("no controller has address=%q; see `ringstore controller list`", in.arguments[0])
	}
	writePlan := func(writer io.Writer) {
		fmt.Fprintf(writer, "The controller %s loses its vote and exits. %d controllers remain.\n", in.arguments[0], len(status.Controllers)-1)
	}
	if in.isFlagTrue("dry-run") {
		return in.printOutcome(changeResult{}, map[string]string{"removed_address": in.arguments[0]}, writePlan, "")
	}
	if err := in.requireConfirmation("remove", writePlan); err != nil {
		return err
	}
	set, err := in.client.ChangeControllers(controlapi.ControllerChange{OldAddress: in.arguments[0]})
	if err != nil {
		return err
	}
	return printMessage(in.Command, set, fmt.Sprintf("Removed %s. Disable its service, and delete its files: they hold the cluster's keys.",
		in.arguments[0]))
}

func moveController(in *invocation) error {
	if err := checkAddressArguments(in); err != nil {
		return err
	}
	set, err := in.client.ChangeControllers(controlapi.ControllerChange{OldAddress: in.arguments[0], NewAddress: in.arguments[1]})
	if err != nil {
		return err
	}
	return printMessage(in.Command, set, fmt.Sprintf("The controller %s now has the address %s.", in.arguments[0], in.arguments[1]))
}
