package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

// maxConfirmedBucketCount bounds one revision of the catalog.
const maxConfirmedBucketCount = 1024

func newConfirmCommand() *cobra.Command {
	command := addConfirmationFlags(newAdminCommand("confirm [BUCKET...]",
		"After a restore, let the suspended lifecycle rules, imports and links of buckets act again", confirmBuckets))
	command.Flags().Bool("all", false, "confirm every bucket")
	return command
}

func confirmBuckets(in *invocation) error {
	if in.isFlagTrue("all") == (len(in.arguments) > 0) {
		return newUsageError("pass either buckets or --all")
	}
	buckets, err := in.client.ListUnconfirmedBuckets(in.Context(), in.arguments...)
	if err != nil {
		return err
	}
	if len(buckets) == 0 {
		return printMessage(in.Command, changeResult{}, "No such bucket awaits a confirmation.")
	}
	writePlan := func(writer io.Writer) { writeConfirmationPlan(writer, buckets) }
	if err := in.requireConfirmation("confirm", writePlan); err != nil {
		return err
	}
	var result changeResult
	for batch := range slices.Chunk(buckets, maxConfirmedBucketCount) {
		var change controlapi.AdminChange
		for _, bucket := range batch {
			change.ConfirmBuckets = append(change.ConfirmBuckets, bucket.ID)
		}
		if result, err = in.commitChange(change); err != nil {
			return err
		}
	}
	return in.printOutcome(result, buckets, writePlan, "Confirmed.")
}

func writeUnconfirmedBuckets(writer io.Writer, buckets []admin.UnconfirmedBucket) {
	fmt.Fprintln(writer, "BUCKET\tTENANT\tSUSPENDED")
	for _, bucket := range buckets {
		writeRow(writer, bucket.Name, bucket.Tenant, strings.Join(append(slices.Clip(bucket.Suspended), "trash"), ", "))
	}
}

func writeConfirmationPlan(writer io.Writer, buckets []admin.UnconfirmedBucket) {
	writeUnconfirmedBuckets(writer, buckets)
	fmt.Fprintln(writer, "\nThe backup lacks all later changes. After the confirmation:")
	fmt.Fprintln(writer, "- The trash is emptied after the restored trash-retention. Check `ringstore settings` first.")
	for _, effect := range []struct{ order, text string }{
		{admin.SuspendedLifecycle, "The lifecycle rules expire objects. If a tenant has changed them since, it must set or delete them first."},
		{admin.SuspendedImport, "An import continues, because no started disk shows that it had ended. If it had, it REVIVES deleted " +
			"objects: run `ringstore imports finish BUCKET --accept-differences` first."},
		{admin.SuspendedLink, "A link continues in its restored role. If it had been ended or failed over, it applies UNWANTED changes: " +
			"repeat `ringstore replication unlink` or `failover` first."},
		{admin.SuspendedPurge, "A purge stays canceled. If it is still intended, run `ringstore purge order`."},
	} {
		if slices.ContainsFunc(buckets, func(bucket admin.UnconfirmedBucket) bool { return slices.Contains(bucket.Suspended, effect.order) }) {
			fmt.Fprintln(writer, "- "+effect.text)
		}
	}
}

// resumeRemovals also lists what stays suspended.
func resumeRemovals(in *invocation) error {
	buckets, err := in.client.ListUnconfirmedBuckets(in.Context())
	if err != nil {
		return err
	}
	result, err := in.commitChange(controlapi.AdminChange{ResumeRemovals: true})
	if err != nil {
		return err
	}
	document := struct {
		changeResult
		Unconfirmed []admin.UnconfirmedBucket `json:"unconfirmed_buckets,omitempty"`
	}{result, buckets}
	return printResult(in.Command, document, func(writer io.Writer) {
		fmt.Fprintln(writer, "Removals are running.")
		if len(buckets) > 0 {
			fmt.Fprintln(writer, "The restored catalog may be outdated, so this stays suspended until `ringstore controller confirm`:")
			writeUnconfirmedBuckets(writer, buckets)
		}
	})
}
