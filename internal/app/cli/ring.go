package cli

import (
	"io"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

func newRingCommand() *cobra.Command {
	abort := newAdminCommand("abort [PARTITION]...", "Return moving partitions to their old devices and hold their moves back", abortMoves)
	abort.Flags().Bool("all", false, "abort every move, in place of naming partitions such as hot/12")
	return newGroupCommand("ring", "Follow, abort and resume partition moves",
		newAdminCommand("preview", "Show the moves that have not started, by ring and by device", func(in *invocation) error {
			preview, err := in.client.PreviewMembership(controlapi.MembershipChange{})
			if err != nil {
				return err
			}
			return printResult(in.Command, preview, func(writer io.Writer) { writePreview(writer, preview) })
		}),
		newProgressCommand("progress", "Show how many partitions have yet to move"),
		abort,
		newRingClassCommand(),
		newAdminCommand("resume", "Continue the moves that an abort holds back", func(in *invocation) error {
			return in.applyChange(controlapi.AdminChange{ResumeMoves: true}, "Moves are running.")
		}),
	)
}

func abortMoves(in *invocation) error {
	abort := controlapi.MoveAbort{IsAll: in.isFlagTrue("all")}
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
	return in.applyChange(controlapi.AdminChange{AbortMoves: &abort},
		"Aborted. The moves wait for `ringstore ring resume` or the next membership change.\n"+
			"A move from before a restore of the controllers ends only once a quorum of its new voters is active.")
}
