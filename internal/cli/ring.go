package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ringstore/internal/admin"
	"ringstore/internal/control"
)

func newRingCommand() *cobra.Command {
	abort := newAdminCommand("abort [PARTITION]...", "Return moving partitions to their old devices and hold their moves back", abortMoves)
	abort.Flags().Bool("all", false, "abort every move, in place of naming partitions such as hot/12")
	return newGroupCommand("ring", "Follow, abort and resume partition moves",
		newAdminCommand("preview", "Show the moves that have not started, by ring and by device", func(in *invocation) error {
			preview, err := in.client.PreviewMembership(control.MembershipChange{})
			if err != nil {
				return err
			}
			return printResult(in.Command, preview, func(writer io.Writer) { writePreview(writer, preview) })
		}),
		newProgressCommand("progress", "Show how many partitions have yet to move"),
		abort,
		newAdminCommand("resume", "Continue the moves that an abort holds back", func(in *invocation) error {
			return in.applyChange(control.AdminChange{ResumeMoves: true}, "Moves are running.")
		}),
	)
}

func abortMoves(in *invocation) error {
	abort := control.MoveAbort{IsAll: in.isFlagTrue("all")}
	if abort.IsAll == (len(in.arguments) > 0) {
		return newUsageError("pass either --all or the names of partitions")
	}
	for _, name := range in.arguments {
		partition, err := admin.ParsePartition(name)
		if err != nil {
			return usageError{err}
		}
		abort.Partitions = append(abort.Partitions, partition)
	}
	return in.applyChange(control.AdminChange{AbortMoves: &abort}, "Aborted. The moves wait for `ringstore ring resume` or the next membership change.")
}

func newPartitionCommand() *cobra.Command {
	rebuild := addConfirmationFlags(newAdminCommand("rebuild PARTITION", "Rebuild a partition that has lost its quorum from the voters that remain", orderRebuild))
	rebuild.Flags().String("reason", "", "justification, kept in the catalog as an audit record (required)")
	return newGroupCommand("partition", "Show a partition, or rebuild one that has lost its quorum",
		newAdminCommand("show PARTITION", "Show the devices of a partition such as hot/12", func(in *invocation) error {
			partition, err := in.client.DescribePartition(in.Context(), in.arguments[0])
			if err != nil {
				return err
			}
			return printResult(in.Command, partition, func(writer io.Writer) { writePartition(writer, partition) })
		}),
		rebuild,
	)
}

func writePartition(writer io.Writer, partition admin.Partition) {
	fmt.Fprintf(writer, "%s at placement epoch %d: %s\n\n", partition.Name, partition.Epoch, selectText(partition.HasQuorum, "a quorum is up", "NO quorum is up"))
	fmt.Fprintln(writer, "LIST\tPOSITION\tNODE\tDEVICE\tVOTER\tSTATE")
	writePositions := func(listName string, positions []admin.Position) {
		for index, position := range positions {
			writeRow(writer, listName, index, position.Node, position.Device, selectText(position.IsVoter, "yes", "no"), selectText(position.IsDown, "down", "up"))
		}
	}
	writePositions("current", partition.Current)
	writePositions("next", partition.Next)
}

func orderRebuild(in *invocation) error {
	reason := in.Flag("reason").Value.String()
	if reason == "" {
		return newUsageError("--reason is required")
	}
	partition, err := in.client.DescribePartition(in.Context(), in.arguments[0])
	if err != nil {
		return err
	}
	writePlan := func(writer io.Writer) {
		writePartition(writer, partition)
		fmt.Fprintln(writer, "\nA rebuild LOSES the writes and deletes that only the missing voters hold.")
	}
	request := control.RebuildRequest{Partition: partition.ID, Epoch: partition.Epoch, Reason: reason}
	result, err := in.commitConfirmedChange(control.AdminChange{OrderRebuild: &request}, partition.Name, writePlan)
	if err != nil {
		return err
	}
	return in.printOutcome(result, partition, writePlan, "The rebuild is ordered. Run `ringstore verify` afterwards.")
}
