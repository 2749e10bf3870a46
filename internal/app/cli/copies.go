package cli

import (
	"fmt"
	"io"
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
	writeRow(writer, "Health", location.Health)
	writeRow(writer, "Record nodes", strings.Join(location.RecordNodes, ", "))
	writeRow(writer, "Silent nodes", strings.Join(location.SilentNodes, ", "))
	if location.ExtentCount == 0 {
		fmt.Fprintln(writer, "\nThe record references no bytes.")
		return
	}
	fmt.Fprintln(writer, "\nNODE\tDEVICE\tROLE\tFRAGMENT\tEXTENTS\tSTATE")
	for _, stored := range location.Copies {
		fragment := ""
		if stored.FragmentIndex != nil {
			fragment = strconv.Itoa(*stored.FragmentIndex)
		}
		writeRow(writer, stored.Node, stored.Device, stored.Role, fragment,
			fmt.Sprintf("%d/%d", stored.ExtentCount, location.ExtentCount), selectText(stored.IsVerified, "verified", "corrupt"))
	}
}

func newVerifyCommand() *cobra.Command {
	var findingLimit uint32
	command := newAdminCommand("verify", "Read every copy of every object, and fail if any object is unreadable", func(in *invocation) error {
		bar := newProgressBar()
		result, err := in.client.VerifyCluster(in.Context(), int(findingLimit), bar.update)
		bar.close()
		if err == nil {
			err = printResult(in.Command, result, func(writer io.Writer) { writeVerification(writer, result) })
		}
		if err == nil && (result.LostObjectCount > 0 || result.UnavailableObjectCount > 0 || result.UnreadablePartitionCount > 0) {
			return fmt.Errorf("lost_objects=%d unavailable_objects=%d unreadable_partitions=%d",
				result.LostObjectCount, result.UnavailableObjectCount, result.UnreadablePartitionCount)
		}
		return err
	})
	command.Flags().Uint32Var(&findingLimit, "limit", admin.DefaultFindingLimit, "`count` of impaired objects, and of unreadable partitions, to name")
	return command
}

func writeVerification(writer io.Writer, result *admin.Verification) {
	writeRow(writer, "Partitions", fmt.Sprintf("%d, %d unreadable", result.PartitionCount, result.UnreadablePartitionCount))
	writeRow(writer, "Objects", fmt.Sprintf("%d, %s", result.ObjectCount, formatBytes(result.ByteCount)))
	writeRow(writer, "Misplaced", result.MisplacedObjectCount)
	writeRow(writer, "Degraded", result.DegradedObjectCount)
	writeRow(writer, "Unavailable", result.UnavailableObjectCount)
	writeRow(writer, "Lost", result.LostObjectCount)
	writeRow(writer, "Corrupt copies", result.CorruptCopyCount)
	writeRow(writer, "Silent nodes", strings.Join(result.SilentNodes, ", "))
	if len(result.Impaired) > 0 {
		fmt.Fprintln(writer, "\nHEALTH\tBUCKET\tKEY")
	}
	for _, impaired := range result.Impaired {
		writeRow(writer, impaired.Health, impaired.Bucket, strconv.Quote(impaired.Key))
	}
	for _, message := range result.PartitionErrors {
		fmt.Fprintln(writer, message)
	}
}
