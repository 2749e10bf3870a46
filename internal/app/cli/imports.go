package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/base/sched"
	"ringstore/internal/base/textfile"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/admin"
	"ringstore/internal/service/s3source"
)

const (
	importHeader            = "BUCKET\tSOURCE\tSTATE\tPROGRESS\tERROR"
	importPollInterval      = 100 * time.Millisecond
	sourceInspectionTimeout = time.Minute
)

const acceptDifferencesFlag = "accept-differences"

const (
	weakerEncryptionFlag = "allow-weaker-encryption"
	weakerEncryptionHelp = "store a version under the receiving bucket's default encryption, even if that is weaker than at its source"
)

// importFlags holds the flags of `import`.
type importFlags struct {
	address       s3source.Address
	run           catalog.Import
	authorityPath string
}

func newImportCommand() *cobra.Command {
	var f importFlags
	command := newAdminCommand("import BUCKET", "Copy a bucket of any S3 store with its history, or repeat that copy", f.startRun)
	command.Example = "  AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... \\\n" +
		"    ringstore import footage --source-endpoint https://minio.example --source-bucket footage --wait"
	flags := command.Flags()
	flags.StringVar(&f.address.Endpoint, "source-endpoint", "", "`URL` of the source, which every node must reach")
	flags.StringVar(&f.address.Bucket, "source-bucket", "", "`name` of the bucket at the source")
	flags.StringVar(&f.authorityPath, "ca-file", "", "PEM `file` with the source's certificate authority (default: the system's)")
	flags.BoolVar(&f.address.IsVirtualHosted, "virtual-hosted", false, "put the source's bucket in the host name, not in the path")
	flags.IntVar(&f.run.Concurrency, "concurrency", 256, "most `keys` in transfer in the whole cluster")
	flags.BoolVar(&f.run.IsDryRun, "verify", false, "only compare the buckets, and change nothing")
	flags.BoolVar(&f.address.AllowsWeakerEncryption, weakerEncryptionFlag, false, weakerEncryptionHelp)
	flags.Bool("wait", false, "show the progress, and fail unless every version has arrived")
	return addAcceptanceFlag(command)
}

func addAcceptanceFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(acceptDifferencesFlag, false, "succeed although the result lists differences from the source")
	return command
}

func newImportsCommand() *cobra.Command {
	setPaused := func(isPaused bool, message string) func(*invocation) error {
		return func(in *invocation) error {
			if err := in.client.ChangeImport(in.Context(), in.arguments[0], controlapi.ImportChange{IsPaused: isPaused}); err != nil {
				return err
			}
			return printMessage(in.Command, changeResult{IsApplied: true}, message)
		}
	}
	return newGroupCommand("imports", "Follow, pause and finish imports",
		newAdminCommand("list", "List the imports and the progress of their latest runs", func(in *invocation) error {
			imports, err := in.client.ListImports(in.Context())
			if err != nil {
				return err
			}
			return printList(in.Command, "imports", imports, importHeader, listImportCells)
		}),
		addAcceptanceFlag(newAdminCommand("wait BUCKET", "Show the progress of the latest run, and then its result", waitForImport)),
		newAdminCommand("pause BUCKET", "Stop the current run; none of its writes takes effect afterwards", setPaused(true, "Paused.")),
		newAdminCommand("resume BUCKET", "Continue a paused run", setPaused(false, "Resumed.")),
		addAcceptanceFlag(addConfirmationFlags(
			newAdminCommand("finish BUCKET", "End an import for good, which puts the lifecycle rules in force", finishImport))),
	)
}

// readEnvironment takes the variables of the AWS tools, but none of their files or instance roles.
func (f *importFlags) readEnvironment() error {
	address := &f.address
	address.AccessKey, address.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	address.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
	address.Region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1")
	switch {
	case address.Endpoint == "" || address.Bucket == "":
		return newUsageError("pass --source-endpoint and --source-bucket")
	case address.AccessKey == "" || address.SecretKey == "":
		return newUsageError("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the credentials of the source")
	case f.run.Concurrency < 1:
		return newUsageError("--concurrency=%d is not positive", f.run.Concurrency)
	}
	return readAuthority(f.authorityPath, address)
}

// readAuthority does nothing for an empty path.
func readAuthority(path string, address *s3source.Address) error {
	if path == "" {
		return nil
	}
	authority, err := textfile.Read(path)
	if err == nil && len(authority) == 0 {
		return newUsageError("--ca-file=%s is empty", path)
	}
	address.AuthorityPEM = string(authority)
	return err
}

func (f *importFlags) startRun(in *invocation) error {
	if err := f.readEnvironment(); err != nil {
		return err
	}
	source, err := s3source.Open(f.address)
	if err != nil {
		return newUsageError("%w", err)
	}
	ctx, cancel := context.WithTimeout(in.Context(), sourceInspectionTimeout)
	defer cancel()
	properties, err := source.Inspect(ctx)
	if err != nil {
		return fmt.Errorf("inspect source_bucket=%q: %w", f.address.Bucket, err)
	}
	f.address.IsUnversioned, f.address.LacksLock = properties.IsUnversioned, !properties.HasLock
	f.run.Endpoint, f.run.SourceBucket, f.run.Credential = f.address.Endpoint, f.address.Bucket, f.address.MakeCredential()
	change := controlapi.ImportChange{Start: &f.run}
	if !f.run.IsDryRun {
		change.MissingDocuments = listRequiredDocuments(properties)
	}
	if err := in.client.ChangeImport(in.Context(), in.arguments[0], change); err != nil {
		return err
	}
	if in.isFlagTrue("wait") {
		return waitForImport(in)
	}
	return printMessage(in.Command, changeResult{IsApplied: true}, "Started. `ringstore imports wait "+in.arguments[0]+"` shows the progress.")
}

// listRequiredDocuments returns the configuration without which a bucket cannot hold the versions of a source.
func listRequiredDocuments(source s3source.Properties) map[string][]byte {
	documents, versioning := map[string][]byte{}, object.VersioningEnabled
	if source.IsSuspended {
		versioning = object.VersioningSuspended
	}
	if !source.IsUnversioned {
		// A bucket without Object Lock accepts both states.
		documents[object.VersioningDocument], _ = new(object.Configuration).EncodeVersioning(versioning)
	}
	if source.HasLock {
		documents[object.LockDocument] = object.EncodeInitialLock()
	}
	return documents
}

func formatImportProgress(imported admin.Import) string {
	counts := &imported.Report.Counts
	line := fmt.Sprintf("%d keys, %d versions imported, %s", counts.KeyCount, counts.Imported, formatBytes(counts.ByteCount))
	if seconds := float64(imported.UpdatedAt-imported.StartedAt) / 1000; seconds > 0 {
		line += fmt.Sprintf(", %.0f keys/s, %s/s", float64(counts.KeyCount)/seconds, formatBytes(int64(float64(counts.ByteCount)/seconds)))
	}
	if count := counts.CountProblems(); count > 0 {
		line += fmt.Sprintf(", %d problems", count)
	}
	return line
}

func listImportCells(imported admin.Import) []any {
	source := imported.Endpoint + " " + imported.SourceBucket
	return []any{imported.Bucket, source, imported.State, formatImportProgress(imported), cmp.Or(imported.LastError, "-")}
}

func writeImportReport(writer io.Writer, imported admin.Import) {
	counts := &imported.Report.Counts
	writeRow(writer, "state", imported.State)
	writeRow(writer, "progress", formatImportProgress(imported))
	for _, row := range []struct {
		name  string
		count int64
	}{
		{"imported", counts.Imported}, {"imported_without_digest", counts.Unverified}, {"unchanged", counts.Unchanged},
		{"updated", counts.Updated}, {"deleted_here", counts.Deleted}, {"failed", counts.Failed}, {"conflicting", counts.Conflicting},
		{"missing", counts.Missing}, {"different", counts.Different}, {"changed_during_run", counts.Vanished},
		{"absent_at_source", counts.Extra},
	} {
		if row.count > 0 {
			writeRow(writer, row.name, row.count)
		}
	}
	if len(imported.Report.Findings) > 0 {
		fmt.Fprintln(writer, "\nFINDING\tKEY\tVERSION\tCAUSE")
	}
	for _, finding := range imported.Report.Findings {
		writeRow(writer, finding.Kind, fmt.Sprintf("%q", finding.Name), fmt.Sprintf("%q", finding.VersionID), fmt.Sprintf("%q", finding.Message))
	}
}

func waitForImport(in *invocation) error {
	describe, err := in.client.WatchImport(in.Context(), in.arguments[0])
	if err != nil {
		return err
	}
	bar, imported := newProgressBar(), describe()
	for ; imported.State == admin.ImportRunning && !imported.IsBlocked && sched.SleepContext(in.Context(), importPollInterval); imported = describe() {
		bar.showLine(formatImportProgress(imported) + selectText(imported.LastError == "", "", "; retrying after: "+imported.LastError))
	}
	bar.close()
	err = printResult(in.Command, imported, func(writer io.Writer) {
		writeImportReport(writer, imported)
		if imported.State == admin.ImportDone {
			fmt.Fprintf(writer, "\nLifecycle rules stay suspended until `ringstore imports finish %s`.\n", imported.Bucket)
		}
	})
	switch {
	case err != nil:
		return err
	case imported.State == admin.ImportRunning && imported.IsBlocked:
		return fmt.Errorf("the run is blocked, and keeps retrying: %s", imported.LastError)
	case !imported.IsDone:
		return fmt.Errorf("the run is incomplete, and has state=%s", imported.State)
	}
	return in.checkDifferences(&imported.Report.Counts)
}

func (in *invocation) checkDifferences(counts *importer.Counts) error {
	count := counts.CountProblems() + counts.Extra + counts.Vanished
	if count == 0 || in.isFlagTrue(acceptDifferencesFlag) {
		return nil
	}
	return fmt.Errorf("version_count=%d differ from the source or have changed there; the nodes log each as an \"import finding\". "+
		"Run the import again, delete what the source has deleted, or pass --%s", count, acceptDifferencesFlag)
}

// checkImportIsComplete requires that the latest run has covered the whole source, and has found no difference.
func (in *invocation) checkImportIsComplete(imported admin.Import) error {
	if imported.State == admin.ImportFinished || in.isFlagTrue(acceptDifferencesFlag) {
		return nil
	}
	if !imported.IsDone {
		return fmt.Errorf("the latest run is incomplete, and has state=%s last_error=%q: let it end, or pass --%s",
			imported.State, imported.LastError, acceptDifferencesFlag)
	}
	return in.checkDifferences(&imported.Report.Counts)
}

func finishImport(in *invocation) error {
	site, err := in.client.OpenSite(in.Context(), in.arguments[0])
	if err != nil {
		return err
	}
	if site.Role() != "" {
		// The controllers take the same change for `replication unlink`.
		return fmt.Errorf("bucket=%q is replicated: use `ringstore replication`", site.Bucket.Name)
	}
	describe, err := in.client.WatchImport(in.Context(), in.arguments[0])
	if err != nil {
		return err
	}
	imported := describe()
	writePlan := func(writer io.Writer) {
		writeImportReport(writer, imported)
		fmt.Fprintln(writer, "\nThe bucket takes no further import, and its lifecycle rules apply to the imported dates.")
	}
	if err := in.checkImportIsComplete(imported); err != nil {
		return fmt.Errorf("%w; `ringstore imports wait %s` lists the result", err, imported.Bucket)
	}
	if err := in.requireConfirmation(imported.Bucket, writePlan); err != nil {
		return err
	}
	result := changeResult{IsApplied: !in.isFlagTrue("dry-run")}
	if result.IsApplied {
		if err := in.client.ChangeImport(in.Context(), imported.Bucket, controlapi.ImportChange{Finishes: true}); err != nil {
			return err
		}
	}
	return in.printOutcome(result, imported, writePlan, "Finished the import of "+imported.Bucket+".")
}
