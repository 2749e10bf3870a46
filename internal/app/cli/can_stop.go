package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/service/admin"
)

func newCanStopCommand() *cobra.Command {
	var zone string
	var waitTimeout time.Duration
	command := newAdminCommand("can-stop [NAME]...", "Check that every object stays readable and writable while nodes are stopped",
		func(in *invocation) error {
			if (zone == "") == (len(in.arguments) == 0) {
				return usageError{errors.New("expected either names of nodes or --zone")}
			}
			var verdict *admin.StopVerdict
			startedAt := time.Now()
			err := admin.PollUntil(in.Context(), statusPollInterval, func() (isDone bool, err error) {
				verdict, err = in.client.CheckStop(in.Context(), admin.StopSelector{Names: in.arguments, Zone: zone}, time.Now())
				return err != nil || verdict.CanStop || time.Since(startedAt) >= waitTimeout, err
			})
			if err == nil {
				err = printResult(in.Command, verdict, func(writer io.Writer) { writeStopVerdict(writer, verdict) })
			}
			if err == nil && !verdict.CanStop {
				return errors.New("can_stop=false")
			}
			return err
		})
	command.Flags().StringVar(&zone, "zone", "", "check all nodes of this `zone` or site")
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "wait up to this `timeout` until the nodes can stop")
	return command
}

func writeStopVerdict(writer io.Writer, verdict *admin.StopVerdict) {
	names := strings.Join(verdict.Nodes, ", ")
	if verdict.CanStop && verdict.SinglePrimaryCount > 0 {
		fmt.Fprintf(writer, "%s can stop, but conditional writes then get 503 in %d of the %d affected partitions, which keep only one primary.\n"+
			"All other requests are served. To avoid that, stop fewer nodes at once. Keep the disks.\n",
			names, verdict.SinglePrimaryCount, verdict.PartitionCount)
		return
	}
	if verdict.CanStop {
		fmt.Fprintf(writer, "%s can stop: all %d affected partitions stay available. Keep the disks.\n", names, verdict.PartitionCount)
		return
	}
	fmt.Fprintf(writer, "Do NOT stop %s.\n", names)
	for _, obstacle := range verdict.Obstacles {
		fmt.Fprintf(writer, "\n%s\n  next: %s\n", obstacle.Message, obstacle.Action)
	}
}
