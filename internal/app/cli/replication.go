package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

const linkHeader = "BUCKET\tROLE\tOTHER SITE\tBACKLOG\tLAG\tLAST RUN\tERROR"

func newReplicationCommand() *cobra.Command {
	failback := addPeerFlag(addConfirmationFlags(newAdminCommand("failback BUCKET",
		"Exchange the changes of both sites, and make this one the primary", runFailback)))
	failback.Flags().Bool("stay-replica", false, "leave the other site the primary")
	failback.Flags().Bool(acceptDifferencesFlag, false, "continue although some versions, locks or deletes remain different between the sites")
	return newGroupCommand("replication", "Replicate a versioned bucket to a second cluster",
		newLinkCommand(),
		newAdminCommand("list", "List the replicated buckets with their roles and lags", func(in *invocation) error {
			links, err := in.client.ListLinks(in.Context())
			if err != nil {
				return err
			}
			return printList(in.Command, "links", links, linkHeader, listLinkCells)
		}),
		newAdminCommand("compare BUCKET", "At the replica, report its differences from the primary, and change nothing",
			func(in *invocation) error { return runAtReplica(in, true) }),
		newAdminCommand("backfill BUCKET", "At the replica, fetch whatever it lacks",
			func(in *invocation) error { return runAtReplica(in, false) }),
		addConfirmationFlags(newAdminCommand("failover BUCKET", "Make this replica writable, and refuse the other site's changes", runFailover)),
		failback,
		addConfirmationFlags(newAdminCommand("unlink BUCKET", "End the replication at this site, and discard its backlog", runUnlink)),
	)
}

func addPeerFlag(command *cobra.Command) *cobra.Command {
	command.Flags().String("peer-config", "", "administrator's configuration `file` of the other cluster")
	return command
}

// openPeer returns the client of --peer-config, which the caller closes.
func (in *invocation) openPeer() (*admin.Client, error) {
	path := in.Flag("peer-config").Value.String()
	if path == "" {
		return nil, newUsageError("pass --peer-config")
	}
	var file config.Admin
	timeout, err := in.Flags().GetDuration("timeout")
	if err = cmp.Or(err, config.Load(path, &file, nil)); err != nil {
		return nil, err
	}
	return admin.Open(file, timeout)
}

// openSite requires one of roles.
func (in *invocation) openSite(roles ...string) (*admin.Site, error) {
	site, err := in.client.OpenSite(in.Context(), in.arguments[0])
	if err == nil && !slices.Contains(roles, site.Role()) {
		err = fmt.Errorf("bucket=%q has role=%s, expected one of %v", site.Bucket.Name, cmp.Or(site.Role(), "unreplicated"), roles)
	}
	return site, err
}

// showProgress returns the function that ends the display.
func showProgress(sites ...*admin.Site) (closeBar func()) {
	bar := newProgressBar()
	for _, site := range sites {
		site.ReportProgress = func(link admin.Link) {
			cells := listLinkCells(link)
			bar.showLine(fmt.Sprintf("%s: backlog %v; last run %v; error %v", link.Role, cells[3], cells[5], cells[6]))
		}
	}
	return bar.close
}

func listLinkCells(link admin.Link) []any {
	run := selectText(link.IsVerification, "comparison ", "backfill ") + link.State + ": " + formatImportProgress(link.Import)
	cells := []any{link.Bucket, link.Role, link.Endpoint + " " + link.SourceBucket}
	run = selectText(link.State == admin.ImportPaused, "-", run)
	if link.Queue == nil {
		return append(cells, "?", "?", run, link.QueueError)
	}
	lag := (time.Duration(link.Queue.DelayMilliseconds) * time.Millisecond).Round(time.Second)
	blockedRunError := selectText(link.IsBlocked, link.LastError, "")
	return append(cells, link.Queue.EventCount, lag, run, cmp.Or(blockedRunError, link.Queue.LastError, link.LastError, "-"))
}

func runAtReplica(in *invocation, isComparison bool) error {
	site, err := in.openSite(admin.RoleReplica)
	if err != nil {
		return err
	}
	closeBar := showProgress(site)
	if isComparison && !site.Bucket.Import.IsDryRun {
		// A comparison replaces the run, and must not cut a backfill short.
		_, err = site.WaitForRun(in.Context())
	}
	var link admin.Link
	if err == nil {
		err = site.SetMode(in.Context(), controlapi.LinkMode{IsDryRun: isComparison})
	}
	if err == nil {
		link, err = site.WaitForRun(in.Context())
	}
	closeBar()
	if err != nil {
		return err
	}
	err = printResult(in.Command, link, func(writer io.Writer) { writeImportReport(writer, link.Import) })
	counts := &link.Report.Counts
	if count := counts.CountDifferences() + counts.Deleted; err == nil && count > 0 {
		err = fmt.Errorf("version_count=%d differ between the sites", count)
	}
	return err
}

// changeSite applies change after the operator has confirmed the state of site and consequence.
func changeSite(in *invocation, site *admin.Site, consequence, message string, change func() error) error {
	link, err := site.Inspect(in.Context())
	if err != nil {
		return err
	}
	writePlan := func(writer io.Writer) {
		fmt.Fprintln(writer, linkHeader)
		writeRow(writer, listLinkCells(link)...)
		fmt.Fprintln(writer, "\n"+consequence)
	}
	if err := in.requireConfirmation(link.Bucket, writePlan); err != nil {
		return err
	}
	result := changeResult{IsApplied: !in.isFlagTrue("dry-run")}
	if result.IsApplied {
		if err := change(); err != nil {
			return err
		}
	}
	return in.printOutcome(result, link, writePlan, message)
}

func runFailover(in *invocation) error {
	// A primary is accepted, so that the command can be repeated after an unknown outcome.
	site, err := in.openSite(admin.RoleReplica, admin.RoleFenced, admin.RolePrimary)
	if err != nil {
		return err
	}
	return changeSite(in, site, "What has not arrived stays at the other site until a failback. Keep clients away from that site.",
		"This site is the primary.", func() error {
			return site.SetMode(in.Context(), controlapi.LinkMode{IsPrimary: true, IsPaused: true, IsFailover: true})
		})
}

func runUnlink(in *invocation) error {
	site, err := in.openSite(admin.RoleReplica, admin.RoleFenced, admin.RolePrimary, admin.RoleAborted)
	if err != nil {
		return err
	}
	return changeSite(in, site, "The bucket becomes an ordinary one, with its lifecycle rules. A new link needs an empty replica.",
		"Unlinked. Do the same at the other site.", func() error {
			return site.ApplyChange(in.Context(), controlapi.ImportChange{Finishes: true})
		})
}
