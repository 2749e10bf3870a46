package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/service/admin"
)

func newRemovalLogCommand() *cobra.Command {
	var query admin.RemovalQuery
	command := newAdminCommand("log", "Show why data was removed and why requests were refused", func(in *invocation) error {
		log, err := in.client.QueryRemovalLog(in.Context(), query)
		if err != nil {
			return err
		}
		return printResult(in.Command, log, func(writer io.Writer) { writeRemovalLog(writer, log) })
	})
	command.Flags().StringVar(&query.Bucket, "bucket", "", "`name` of a bucket, which may be deleted")
	command.Flags().StringVar(&query.Key, "key", "", "`name` of an object in --bucket")
	command.Flags().StringVar(&query.Node, "node", "", "`name` of the node that has logged the entries")
	command.Flags().StringVar((*string)(&query.Action), "action", "",
		"one `action` of trashed, removed, restored, refused, quarantined, rebuilt and unknown")
	command.Flags().StringVar((*string)(&query.Reason), "reason", "", "one `reason`, as the log prints it")
	command.Flags().IntVar(&query.Limit, "limit", 100, "`count` of newest entries to print")
	return command
}

func writeRemovalLog(writer io.Writer, log *admin.RemovalLog) {
	fmt.Fprintln(writer, "TIME\tNODE\tACTION\tREASON\tBUCKET\tKEY\tEPOCH\tLEASE\tEVIDENCE")
	for _, entry := range log.Entries {
		evidence := selectText(entry.Version == "", "", "version="+entry.Version+" ") + entry.Detail
		writeRow(writer, entry.Time.Format(time.RFC3339), entry.Node, entry.Action, entry.Reason, entry.Bucket,
			selectText(entry.Key == "", "", strconv.Quote(entry.Key)), entry.Epoch, entry.LeaseToken, strings.TrimSpace(evidence))
	}
	var reaches []string
	for _, class := range removal.LogClasses {
		since, hasDropped := log.ClassCompleteSince[class]
		reaches = append(reaches, class+" "+selectText(hasDropped, "since "+since.Format(time.RFC3339), "complete"))
	}
	fmt.Fprintf(writer, "\nHow far back the log reaches%s: %s.\n",
		selectText(len(log.SilentNodes) > 0, " on the nodes that answered", ""), strings.Join(reaches, ", "))
	if log.UnsearchedBucketCount > 0 {
		fmt.Fprintf(writer, "The %d oldest buckets of this name were not searched.\n", log.UnsearchedBucketCount)
	}
	if len(log.SilentNodes) > 0 {
		fmt.Fprintln(writer, "These nodes did not answer:", strings.Join(log.SilentNodes, ", "))
	}
}

func newDaemonListCommand() *cobra.Command {
	return newAdminCommand("list [NODE]", "Show the ring epoch of each daemon, or the last pass of each job of one",
		func(in *invocation) error {
			daemons, err := in.client.ListDaemons(in.Context())
			if err != nil {
				return err
			}
			if in.Flags().NArg() == 0 {
				return printList(in.Command, "daemons", daemons, "NODE\tEPOCH\tLAST SEEN\tTRASHED\tREMOVED\tREFUSED\tERROR", listDaemonCells)
			}
			for _, daemon := range daemons {
				if daemon.Node == in.Flags().Arg(0) && daemon.Error == "" {
					return printList(in.Command, "jobs", daemon.Daemon.Jobs, "ROLE\tJOB\tLAST PASS\tPASSES\tREMOVED\tERROR",
						func(job jobs.JobStatus) []any {
							return []any{job.Role, job.Job, formatUnixMilliseconds(job.LastPassAt), job.PassCount, job.RemovedCount, job.LastError}
						})
				}
			}
			return fmt.Errorf("node=%q does not exist or does not answer", in.Flags().Arg(0))
		})
}

func listDaemonCells(daemon admin.Daemon) []any {
	message := daemon.Error
	for _, job := range daemon.Daemon.Jobs {
		if job.LastError != "" {
			message = cmp.Or(message, job.Job+": "+job.LastError)
		}
	}
	getCount := func(action removal.Action) uint64 { return daemon.Counts[string(action)] }
	return []any{
		daemon.Node, daemon.Daemon.Epoch, formatUnixMilliseconds(daemon.DaemonSeenAt),
		getCount(removal.ActionTrashed), getCount(removal.ActionRemoved), getCount(removal.ActionRefused), message,
	}
}

func formatUnixMilliseconds(milliseconds int64) string {
	return selectText(milliseconds == 0, "never", time.UnixMilli(milliseconds).UTC().Format(time.RFC3339))
}
