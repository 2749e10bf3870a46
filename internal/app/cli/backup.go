package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ringstore/internal/service/admin"
	"ringstore/internal/transport/pki"
)

type backupFile struct {
	Path      string `json:"path"`
	ByteCount int    `json:"bytes"`
}

func newBackupCommand() *cobra.Command {
	return newAdminCommand("backup FILE", "Write the controllers' state to a file, with the S3 access keys",
		func(in *invocation) error {
			backup, err := in.client.Backup()
			if err != nil {
				return err
			}
			file := backupFile{in.arguments[0], len(backup)}
			if err := pki.WriteSecretFile(file.Path, backup); err != nil {
				return err
			}
			return printMessage(in.Command, file, fmt.Sprintf("Wrote %s (%s). Keep it secret, with %s and the recovery key.",
				file.Path, formatBytes(int64(len(backup))), admin.AuthorityFileName))
		})
}

func newRestoreCommand() *cobra.Command {
	command := addConfirmationFlags(newAdminCommand("restore FILE",
		"Load a backup into controllers that were started with empty data directories", restoreControllers))
	command.Flags().Bool("force", false, "restore although nodes that may hold a newer catalog are unreachable")
	return command
}

func restoreControllers(in *invocation) error {
	backup, err := os.ReadFile(in.arguments[0])
	if err != nil {
		return err
	}
	status, err := in.client.GetStatus()
	if err != nil {
		return err
	}
	if status.Revision > 0 {
		return fmt.Errorf("the controllers hold revision=%d; a restore requires empty controllers", status.Revision)
	}
	file := backupFile{in.arguments[0], len(backup)}
	writePlan := func(writer io.Writer) {
		fmt.Fprintf(writer, "The controllers load %s, adopt the newest catalog of the nodes, and pause removals.\n", file.Path)
		fmt.Fprintln(writer, "Changes that neither the backup nor a reachable node holds are LOST.")
		fmt.Fprintln(writer, "Unless the nodes confirm the catalog, lifecycle rules, imports and links wait for `ringstore controller confirm`.")
	}
	if err := in.requireConfirmation("restore", writePlan); err != nil {
		return err
	}
	var result changeResult
	if !in.isFlagTrue("dry-run") {
		reply, err := in.client.WithTimeout(admin.InitializationTimeout).Restore(backup, in.isFlagTrue("force"))
		if err != nil {
			return err
		}
		result = changeResult{IsApplied: true, Revision: reply.Revision}
	}
	return in.printOutcome(result, file, writePlan, "Restored. Run `ringstore verify`, then `ringstore removals resume`.")
}
