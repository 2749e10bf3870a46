package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"ringstore/internal/service/admin"
)

func newLocateCommand() *cobra.Command {
	return newAdminCommand("locate BUCKET KEY", "Read and list the replicas or fragments of an object", func(in *invocation) error {
		location, err := in.client.LocateObject(in.Context(), in.Flags().Arg(0), in.Flags().Arg(1))
		if err != nil {
			return err
		}
		return printResult(in.Command, location, func(writer io.Writer) { writeLocation(writer, location) })
	})
}

func writeLocation(writer io.Writer, location *admin.ObjectLocation) {
	writeRow(writer, "Partition", fmt.Sprintf("%s/%d%s", location.Policy, location.Partition, selectText(location.IsMoving, " (moving)", "")))
	if location.ColdPartition != nil {
		writeRow(writer, "Fragments", fmt.Sprintf("cold/%d", *location.ColdPartition))
	}
	if location.StorageClass != "" {
		writeRow(writer, "Storage class", location.StorageClass)
	}
	writeRow(writer, "GET answers", fmt.Sprintf("%d %s", location.GetStatus, location.GetAnswer))
	writeRow(writer, "Also stored", fmt.Sprintf("%d noncurrent versions and delete markers, %d open uploads",
		location.NoncurrentCount, location.UploadCount))
	writeRow(writer, "Health",
		fmt.Sprintf("%v, %d of %d copies verified", location.Health, location.VerifiedCopyCount, location.ExpectedCopyCount))
	writeRow(writer, "Record nodes", strings.Join(location.RecordNodes, ", "))
	writeRow(writer, "Silent nodes", strings.Join(location.SilentNodes, ", "))
	if location.ExtentCount == 0 {
		fmt.Fprintln(writer, "\nThe record references no bytes.")
		return
	}
	fmt.Fprintln(writer, "\nNODE\tDEVICE\tROLE\tFRAGMENT\tEXTENTS\tSTATE")
	for _, stored := range slices.Concat(location.MissingCopies, location.Copies) {
		fragment := ""
		if stored.FragmentIndex != nil {
			fragment = strconv.Itoa(*stored.FragmentIndex)
		}
		writeRow(writer, stored.Node, stored.Device, stored.Role, fragment,
			fmt.Sprintf("%d/%d", stored.ExtentCount, stored.ExpectedExtentCount), stored.State)
	}
}
