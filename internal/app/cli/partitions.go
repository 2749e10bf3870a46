package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/admin"
)

const maxListedRebuildCount = 40

func newPartitionCommand() *cobra.Command {
	rebuild := addConfirmationFlags(newAdminCommand("rebuild [PARTITION]...",
		"Rebuild partitions that have lost their quorum from the voters that remain", orderRebuilds))
	rebuild.Flags().String("reason", "", "justification, kept in the catalog as an audit record (required without --dry-run)")
	rebuild.Flags().Bool("all", false, "select every partition that needs a rebuild")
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
	fmt.Fprintf(writer, "%s at placement epoch %d: %s\n\n", partition.Name, partition.Epoch, partition.DescribeQuorum())
	fmt.Fprintln(writer, "LIST\tPOSITION\tNODE\tDEVICE\tSTATE\tVOTER")
	writePositions := func(listName string, positions []admin.Position) {
		for index, position := range positions {
			writeRow(writer, listName, index, position.Node, position.Device, selectText(position.IsDown, "down", "up"), position.VoterState)
		}
	}
	writePositions("current", partition.Current)
	writePositions("next", partition.Next)
}

func (in *invocation) selectRebuilds() (partitions []admin.Partition, err error) {
	if in.isFlagTrue("all") == (len(in.arguments) > 0) {
		return nil, newUsageError("pass either --all or the names of partitions")
	}
	partitions, err = in.client.InspectQuorums(in.Context(), in.arguments)
	if err != nil {
		return nil, err
	}
	if in.isFlagTrue("all") {
		partitions = admin.KeepLostQuorums(partitions)
	}
	if len(partitions) == 0 {
		return nil, errors.New("no partition can be rebuilt: none has a running quorum of voters that has lost data")
	}
	connection, err := in.client.Connect(in.Context())
	if err != nil {
		return nil, err
	}
	for index, partition := range partitions {
		switch name := partition.Name; {
		case partition.PossibleLoss == register.LossNone && admin.HasUndecidableKey(connection.Environment, partition.ID):
			partitions[index].PossibleLoss = register.LossRecentChanges
		case partition.PossibleLoss == register.LossNone:
			return nil, fmt.Errorf("partition=%s has a quorum of intact voters, and needs no rebuild", name)
		case !partition.HasQuorum:
			return nil, fmt.Errorf("partition=%s has no running quorum of voters; start their nodes first, if necessary with empty disks", name)
		}
	}
	return partitions, admin.CheckRebuildHolders(partitions)
}

func writeRebuildPlan(writer io.Writer, partitions []admin.Partition) {
	fmt.Fprintln(writer, "PARTITION\tINTACT VOTERS\tLOST DATA\tSILENT\tPOSSIBLE LOSS")
	lossCounts := map[register.LossExtent]int{}
	for index, partition := range partitions {
		lossCounts[partition.PossibleLoss]++
		if index >= maxListedRebuildCount {
			continue
		}
		counts := map[register.VoterState]int{}
		for _, position := range partition.Current {
			counts[position.VoterState]++
		}
		writeRow(writer, partition.Name, counts[register.VoterActive]+counts[register.VoterRecovering], counts[register.VoterLostData],
			counts[register.VoterSilent], partition.PossibleLoss)
	}
	if omittedCount := len(partitions) - maxListedRebuildCount; omittedCount > 0 {
		fmt.Fprintf(writer, "and %d more partitions, which --json lists\n", omittedCount)
	}
	fmt.Fprintf(writer, `
A rebuild LOSES the acknowledged writes and deletes that only the other voters held. Objects can then be
missing, have older content, or exist again. A silent voter that returns afterwards discards its records.
  recent_changes (%d partitions): only changes since the last checkpoint that an intact voter saw
  any_record (%d partitions): any object, because no intact voter holds that checkpoint
`, lossCounts[register.LossRecentChanges], lossCounts[register.LossAnyRecord])
	if count := lossCounts[register.LossAfterMove]; count > 0 {
		fmt.Fprintf(writer, "  after_move (%d partitions): only records on nodes or disks that are newer than the backup, silent or lost\n", count)
	}
}

func orderRebuilds(in *invocation) error {
	reason := in.Flag("reason").Value.String()
	if reason == "" && !in.isFlagTrue("dry-run") {
		return newUsageError("--reason is required")
	}
	partitions, err := in.selectRebuilds()
	if err != nil {
		return err
	}
	writePlan := func(writer io.Writer) { writeRebuildPlan(writer, partitions) }
	if err := in.requireConfirmation("rebuild", writePlan); err != nil {
		return err
	}
	var result changeResult
	for start := 0; start < len(partitions); start += controlapi.MaxRebuildPartitionCount {
		request := controlapi.RebuildRequest{Reason: reason}
		for _, partition := range partitions[start:min(start+controlapi.MaxRebuildPartitionCount, len(partitions))] {
			request.Partitions = append(request.Partitions, controlapi.PartitionEpoch{Partition: partition.ID, Epoch: partition.Epoch})
			if partition.PossibleLoss == register.LossAfterMove {
				request.DiscardedPartitions = append(request.DiscardedPartitions, partition.ID)
			}
		}
		if result, err = in.commitChange(controlapi.AdminChange{OrderRebuild: &request}); err != nil {
			return fmt.Errorf("after ordered_count=%d of %d: %w", start, len(partitions), err)
		}
	}
	return in.printOutcome(result, partitions, writePlan, "Ordered. When `ringstore status` no longer names them, run `ringstore verify`.")
}
