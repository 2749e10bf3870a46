package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newDropLostPagesCommand() *cobra.Command {
	return addConfirmationFlags(newAdminCommand("drop-lost-pages BUCKET KEY",
		"Give up the old versions or uploads of a key whose metadata is lost", dropLostPages))
}

func dropLostPages(in *invocation) error {
	lost, err := in.client.FindLostPages(in.Context(), in.arguments[0], in.arguments[1])
	if err != nil {
		return err
	}
	if len(lost.Pages) == 0 {
		return errors.New("no page of the key is proved to be lost; a page that a silent node may hold is kept until that node is removed")
	}
	writePlan := func(writer io.Writer) {
		fmt.Fprintln(writer, "LOST PAGE OF\tENTRIES\tBYTES")
		for _, page := range lost.Pages {
			writeRow(writer, page.Contents, page.EntryCount, page.ByteCount)
		}
		fmt.Fprintln(writer, "\nThese entries are DELETED permanently, also if they are locked or their own bytes are intact.")
	}
	if err := in.requireConfirmation("drop", writePlan); err != nil {
		return err
	}
	result := changeResult{IsApplied: !in.isFlagTrue("dry-run")}
	if result.IsApplied {
		if err := lost.AcceptLoss(); err != nil {
			return err
		}
	}
	return in.printOutcome(result, lost, writePlan, "Dropped.")
}
