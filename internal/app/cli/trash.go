package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/admin"
)

const defaultTrashLimit = 1000

func newTrashCommand() *cobra.Command {
	var prefix, versionID string
	var since time.Time
	var limit int
	list := newAdminCommand("list BUCKET", "List the versions that expiry or purge has removed", func(in *invocation) error {
		return listTrash(in, admin.TrashSelector{Bucket: in.Flags().Arg(0), Prefix: prefix}, limit)
	})
	list.Flags().StringVar(&prefix, "prefix", "", "list only the keys that start with this `text`")
	list.Flags().IntVar(&limit, "limit", defaultTrashLimit, "`count` of versions to print; the totals cover all")

	restore := newAdminCommand("restore BUCKET [KEY]", "Undo expiries and purges of a key, prefix or bucket", func(in *invocation) error {
		selector := admin.TrashSelector{Bucket: in.Flags().Arg(0), Key: in.Flags().Arg(1), Prefix: prefix}
		selector.Scope.CurrentID = object.VersionID(versionID)
		if in.Flags().Changed("since") {
			selector.Scope.Since = max(since.UnixMilli(), 1)
		}
		return restoreTrash(in, selector)
	})
	restore.Flags().Bool("all", false, "restore every key of the bucket")
	restore.Flags().StringVar(&prefix, "prefix", "", "restore the keys that start with this `text`")
	restore.Flags().Bool("undelete", false, "also restore what clients have deleted since the removal, or at the other site")
	restore.Flags().TimeVar(&since, "since", time.Time{}, []string{time.RFC3339},
		"undelete only what entered the trash from this RFC 3339 `time` on; required for a replicated bucket")
	restore.Flags().StringVar(&versionID, "version-id", "", "let the version of KEY with this `ID` become current, although it was replaced")
	return newGroupCommand("trash", "List and restore the objects that expiry or purge has removed", list, addConfirmationFlags(restore))
}

func listTrash(in *invocation, selector admin.TrashSelector, limit int) error {
	bar := newProgressBar()
	listing, err := in.client.ListTrash(in.Context(), selector, limit, bar.update)
	bar.close()
	if err != nil {
		return err
	}
	return printResult(in.Command, listing, func(writer io.Writer) {
		fmt.Fprintln(writer, "KEY\tVERSION\tSIZE\tREASON\tKEPT UNTIL\tTRASHED AT")
		for _, v := range listing.Versions {
			size := selectText(v.IsDeleteMarker, selectText(v.WasAdded, "added delete marker", "delete marker"), formatBytes(v.Size))
			keptUntil := selectText(v.IsFrozen, "frozen by a breaker or an unconfirmed restore", v.KeptUntil.Format(time.RFC3339))
			writeRow(writer, strconv.Quote(v.Key), v.VersionID, size, v.TrashedBy, keptUntil, v.TrashedAt.Format(time.RFC3339))
		}
		fmt.Fprintf(writer, "\nListed %d of %d versions, which hold %s.\n", len(listing.Versions), listing.VersionCount,
			formatBytes(listing.ByteCount))
	})
}

// describeUnverified returns nil unless the restore has left something of an earlier release for lack of evidence.
func describeUnverified(result *admin.Restoration) (err error) {
	if result.UnverifiedCount > 0 {
		err = fmt.Errorf("%d versions stay in the trash, because release 20e8039 did not record whether a client deleted them after "+
			"their removal; pass --undelete to restore them", result.UnverifiedCount)
	}
	if result.UnverifiedMarkerCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys keep their delete marker, because an earlier release did not record whether an expiry "+
			"or a client added it; delete a marker by its version ID to bring its key back", result.UnverifiedMarkerCount))
	}
	if err != nil {
		err = fmt.Errorf("%w\nthe first such keys are %q", err, result.UnverifiedKeys)
	}
	return err
}

func restoreTrash(in *invocation, selector admin.TrashSelector) error {
	// An unset shell variable must not widen the selection to the bucket.
	if hasKey, hasPrefix := selector.Key != "", selector.Prefix != ""; hasKey && hasPrefix || (hasKey || hasPrefix) == in.isFlagTrue("all") {
		return newUsageError("pass exactly one of KEY, --prefix and --all")
	}
	if selector.Scope != (object.UndeleteScope{}) && !in.isFlagTrue("undelete") || selector.Scope.CurrentID != "" && selector.Key == "" {
		return newUsageError("--since and --version-id need --undelete, and --version-id needs KEY")
	}
	if in.isFlagTrue("dry-run") {
		return listTrash(in, selector, defaultTrashLimit)
	}
	if in.isFlagTrue("undelete") {
		writePlan := func(writer io.Writer) {
			fmt.Fprintln(writer, "--undelete REVIVES objects that clients have deleted since the removal.")
		}
		if err := in.requireConfirmation(selector.Bucket, writePlan); err != nil {
			return err
		}
	}
	bar := newProgressBar()
	result, err := in.client.RestoreTrash(in.Context(), selector, in.isFlagTrue("undelete"), bar.update)
	bar.close()
	if result == nil {
		return err
	}
	err = errors.Join(err, describeUnverified(result))
	if result.MayLeaveUnintendedDeletes {
		err = errors.Join(err, fmt.Errorf("%d versions stay in the trash, and the failover has followed a tripped breaker; if the deletes "+
			"at the other site were unintended, pass --undelete and --since before you reset the breaker", result.SkippedCount))
	}
	switch {
	case result.FailedKeyCount > 0:
		err = errors.Join(err, fmt.Errorf("failed_keys=%d; run the command again to continue", result.FailedKeyCount))
	case result.DueCount > 0:
		err = errors.Join(err, fmt.Errorf("%d versions stay in the trash, because lifecycle rules such as rule_id=%q would expire them "+
			"again at once; change or delete the rules, and run the command again", result.DueCount, result.DueRuleID))
	case err == nil && selector.Key != "" && result.RestoredCount == 0:
		err = fmt.Errorf("restored no version of key=%q: its trash holds %d", selector.Key, result.SkippedCount)
	}
	return errors.Join(err, printResult(in.Command, result, func(writer io.Writer) {
		fmt.Fprintf(writer, "Restored %d versions.\n", result.RestoredCount)
		if result.SkippedCount > 0 {
			fmt.Fprintf(writer, "%d versions stay in the trash, because of writes or deletes by clients; see %s.\n", result.SkippedCount,
				selectText(in.isFlagTrue("undelete"), "--since and --version-id", "--undelete"))
		}
		for _, message := range result.Errors {
			fmt.Fprintln(writer, message)
		}
	}))
}
