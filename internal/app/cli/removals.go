package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

func newRemovalsCommand() *cobra.Command {
	return newGroupCommand("removals", "Show, pause and resume the removals by daemons",
		newRemovalLogCommand(),
		newDropLostPagesCommand(),
		newAdminCommand("pause", "Stop every removal by daemons; client requests and repair continue", func(in *invocation) error {
			return in.applyChange(controlapi.AdminChange{PauseRemovals: true},
				"Removals are paused. No space is freed until `ringstore removals resume`.")
		}),
		newAdminCommand("resume", "Let daemons remove data again", resumeRemovals),
	)
}

func newBreakerCommand() *cobra.Command {
	var allowance int64
	reset := newAdminCommand("reset [TENANT]", "Close the breaker of a tenant, or every breaker", func(in *invocation) error {
		if err := in.client.ResetBreaker(in.Context(), in.Flags().Arg(0), allowance); err != nil {
			return err
		}
		return showBreakers(in)
	})
	reset.Flags().Int64Var(&allowance, "allow", 0, "`count` of further removals of any size that trip no breaker")
	return newGroupCommand("breaker", "Show and reset the circuit breakers that stop mass removals",
		newAdminCommand("show", "Show the state of the breakers", showBreakers), reset)
}

func showBreakers(in *invocation) error {
	removals, err := in.client.GetRemovals(in.Context())
	if err != nil {
		return err
	}
	return printResult(in.Command, removals, func(writer io.Writer) {
		writeRow(writer, "Cluster breaker", selectText(removals.IsClusterBreakerTripped, "TRIPPED", "not tripped"))
		writeRow(writer, "Tripped tenants", cmp.Or(strings.Join(removals.TrippedTenants, ", "), "none"))
		writeRow(writer, "Removals", selectText(removals.ArePaused, "paused", "not paused"))
		writeRow(writer, "Refused removals", removals.RefusedCount)
	})
}

func newPurgeCommand() *cobra.Command {
	return newGroupCommand("purge", "Destroy a bucket or all buckets of a tenant, after a grace period",
		newPurgeOrderCommand(),
		newSelectorCommand("cancel", "Make purging buckets active again", cancelPurge),
		newAdminCommand("list", "List the buckets under a purge order", func(in *invocation) error {
			buckets, err := in.client.ListBuckets(in.Context(), "")
			if err != nil {
				return err
			}
			buckets = slices.DeleteFunc(buckets, func(bucket admin.Bucket) bool { return bucket.PurgeAfter.IsZero() })
			return printList(in.Command, "buckets", buckets, bucketHeader, listBucketCells)
		}),
	)
}

// newSelectorCommand returns a command that takes exactly one of --bucket and --tenant.
func newSelectorCommand(use, summary string, run func(in *invocation, bucketName, tenantName string) error) *cobra.Command {
	var bucketName, tenantName string
	command := newAdminCommand(use, summary, func(in *invocation) error {
		// An unset shell variable in --bucket must not widen the selection to the tenant.
		if in.Flags().Changed("bucket") == in.Flags().Changed("tenant") {
			return newUsageError("pass exactly one of --bucket and --tenant")
		}
		return run(in, bucketName, tenantName)
	})
	command.Flags().StringVar(&bucketName, "bucket", "", "`name` of one bucket")
	command.Flags().StringVar(&tenantName, "tenant", "", "`name` of a tenant, for all of its buckets together")
	return command
}

func cancelPurge(in *invocation, bucketName, tenantName string) error {
	selector, hasOrder, err := in.client.SelectPurge(in.Context(), bucketName, tenantName)
	if err != nil {
		return err
	}
	message := "Canceled the purge of " + cmp.Or(bucketName, tenantName) + ". Objects that were already removed are in the trash."
	if !hasOrder {
		message = cmp.Or(bucketName, tenantName) + " has no purge order, and any earlier cancellation is in force. `ringstore purge list` shows all orders."
	}
	return in.applyChange(controlapi.AdminChange{CancelPurge: &selector}, message)
}

func newPurgeOrderCommand() *cobra.Command {
	var isAllowed bool
	const summary = "Refuse clients now, and remove every object after the grace period"
	command := newSelectorCommand("order", summary, func(in *invocation, bucketName, tenantName string) error {
		plan, err := in.client.PlanPurge(in.Context(), bucketName, tenantName)
		if err != nil {
			return err
		}
		plan.Selector.IsAllowed = isAllowed
		writePlan := func(writer io.Writer) { writePurgePlan(writer, plan) }
		result, err := in.commitConfirmedChange(controlapi.AdminChange{OrderPurge: &plan.Selector}, cmp.Or(bucketName, tenantName), writePlan)
		if err != nil {
			return err
		}
		message := selectText(isPurgeRepeated(plan) && !isAllowed, "The earlier order is in force.", "The purge is ordered.")
		return in.printOutcome(result, plan, writePlan, message+" `ringstore purge cancel` stops it.")
	})
	command.Flags().BoolVar(&isAllowed, "allow", false, "let this purge finish without counting against the breakers")
	return addConfirmationFlags(command)
}

// isPurgeRepeated reports whether every bucket of plan already has an order.
func isPurgeRepeated(plan admin.PurgePlan) bool {
	return len(plan.Buckets) > 0 && !slices.ContainsFunc(plan.Buckets, func(bucket admin.BucketUsage) bool { return bucket.PurgeAfter.IsZero() })
}

func writePurgePlan(writer io.Writer, plan admin.PurgePlan) {
	isRepeated := isPurgeRepeated(plan)
	fmt.Fprintln(writer, selectText(isRepeated, "An earlier order has closed these buckets to clients, and destroys ALL their objects:",
		"The purge closes these buckets to clients at once, and destroys ALL their objects after "+plan.GracePeriod+":"))
	for _, bucket := range plan.Buckets {
		size := fmt.Sprintf("%d objects\t%s", bucket.SumObjects(), formatBytes(bucket.SumBytes()))
		size = selectText(bucket.Error == "", size, "size unknown, not in the total: "+bucket.Error)
		fmt.Fprintf(writer, "  %s\tbucket ID %d\ttenant %s\t%s\n", bucket.Name, bucket.ID, bucket.TenantName, size)
	}
	fmt.Fprintf(writer, "In total: %d objects, %s, with noncurrent versions and open uploads.\n", plan.ObjectCount,
		formatBytes(plan.ByteCount))
	if plan.Selector.IsAllowed {
		fmt.Fprintln(writer, "NO circuit breaker counts this purge.")
	} else if !isRepeated {
		fmt.Fprintln(writer, "The circuit breakers count this purge, and stop it at their limit. Pass --allow to let it finish.")
	}
	for _, bucket := range plan.Buckets {
		if !bucket.PurgeAfter.IsZero() && plan.Selector.IsAllowed {
			fmt.Fprintf(writer, "%s keeps the date of its earlier order: removals from %s. This order adds --allow.\n",
				bucket.Name, bucket.PurgeAfter.Format(time.RFC3339))
		} else if !bucket.PurgeAfter.IsZero() {
			fmt.Fprintf(writer, "%s keeps the terms of its earlier order: removals from %s, and no breaker if that had --allow. "+
				"To change them, cancel it first.\n", bucket.Name, bucket.PurgeAfter.Format(time.RFC3339))
		}
	}
}
