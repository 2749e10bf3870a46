package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// runMarkerSuffix names a file that exists while a run may have writes that its state file lacks.
const runMarkerSuffix = ".running"

// NewCommand returns `bench` with its subcommands `verify`, `verify-listing` and `merge`.
func NewCommand() *cobra.Command {
	f := &commandFlags{options: DefaultOptions()}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load on any S3 endpoint and verify every answer",
		Example: `  ringstore bench --cluster data/cluster.json --cold-share 0.3 --size 4KiB-64KiB
  ringstore bench --endpoint 127.0.0.1:9000 --workload mix --rate 20000 --connections 512
  ringstore bench --cluster data/cluster.json --state bench.state
  ringstore bench verify --cluster data/cluster.json --state bench.state`,
		Args: cobra.NoArgs,
		RunE: f.wrapAction(f.runBenchmark),
	}
	verify := &cobra.Command{
		Use: "verify --state FILE", Short: "Read and verify every key of a saved state, without writing",
		Args: cobra.NoArgs, RunE: f.wrapAction(f.verifyState),
	}
	merge := &cobra.Command{
		Use: "merge REPORT.json...", Short: "Combine the JSON reports of concurrent generators",
		Args: cobra.MinimumNArgs(1), RunE: f.wrapAction(mergeReportFiles),
	}
	f.addConnectionFlags(command.Flags())
	f.addConnectionFlags(verify.Flags())
	f.addWorkloadFlags(command.Flags())
	command.PersistentFlags().BoolVar(&f.printsJSON, "json", false, "print one JSON document, also on failure")
	command.PersistentFlags().BoolVar(&f.printsTimeline, "timeline", false, "also print one row per second")
	command.AddCommand(verify, f.newVerifyListingCommand(), merge)
	return command
}

// wrapAction adds signal handling and output to an action, which may return both a report and an error.
func (f *commandFlags) wrapAction(runAction func(context.Context, *cobra.Command) (*Report, error)) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		command.SilenceUsage = true
		ctx, stopSignals := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
		defer stopSignals()
		report, err := runAction(ctx, command)
		return cmp.Or(err, f.printResult(command.OutOrStdout(), report, err))
	}
}

func (f *commandFlags) printResult(output io.Writer, report *Report, failure error) error {
	if f.printsJSON {
		document := struct {
			Error string `json:"error,omitempty"`
			*Report
		}{Report: report}
		if failure != nil {
			document.Error = failure.Error()
		}
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(document)
	}
	if report == nil {
		return nil
	}
	text := report.String()
	if f.printsTimeline {
		text = report.FormatTimeline() + "\n" + text
	}
	_, err := io.WriteString(output, text)
	return err
}

// openGenerator loads the state file, or creates an empty Generator if none exists and none is required.
func (f *commandFlags) openGenerator(requiresState bool) (*Generator, error) {
	options, err := f.resolveOptions()
	if err != nil {
		return nil, err
	}
	if f.statePath == "" {
		return New(options)
	}
	if _, err := os.Stat(f.statePath + runMarkerSuffix); err == nil {
		return nil, fmt.Errorf("state=%s lacks the writes of a run that is in progress or was killed: %s exists",
			f.statePath, f.statePath+runMarkerSuffix)
	}
	g, err := LoadState(options, f.statePath)
	if errors.Is(err, fs.ErrNotExist) && !requiresState {
		return New(options)
	}
	return g, err
}

func (f *commandFlags) runBenchmark(ctx context.Context, command *cobra.Command) (*Report, error) {
	if f.options.OperationCount > 0 && !command.Flags().Changed("duration") {
		f.options.Duration = 0
	}
	g, err := f.openGenerator(false)
	if err != nil {
		return nil, err
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cmp.Or(f.threadCount, g.chooseThreadCount())))
	if f.statePath == "" {
		return f.runPhases(ctx, g, command.ErrOrStderr())
	}
	if err := os.WriteFile(f.statePath+runMarkerSuffix, nil, 0o600); err != nil {
		return nil, err
	}
	report, runErr := f.runPhases(ctx, g, command.ErrOrStderr())
	if err := g.SaveState(f.statePath); err != nil {
		return report, errors.Join(runErr, err)
	}
	return report, errors.Join(runErr, os.Remove(f.statePath+runMarkerSuffix))
}

// chooseThreadCount limits GOMAXPROCS for small objects, for which waking idle scheduler threads
// doubles the CPU time per operation.
func (g *Generator) chooseThreadCount() int {
	const minThreadCount, coresPerThread = 4, 6
	coreCount := runtime.GOMAXPROCS(0)
	isLarge := func(sizes sizeRange) bool { return sizes.maxBytes > maxSmallObjectBytes }
	if g.hasOperation(operationMultipart) || slices.ContainsFunc(g.sizes.values, isLarge) {
		return coreCount
	}
	return min(coreCount, max(minThreadCount, coreCount/coresPerThread))
}

func (f *commandFlags) runPhases(ctx context.Context, g *Generator, progress io.Writer) (*Report, error) {
	if err := g.Prepare(ctx); err != nil {
		return nil, err
	}
	if g.needsObjects() && !f.skipsPreload && !g.options.hasSeededKeys() {
		report, err := g.Preload(ctx)
		if err != nil {
			return report, fmt.Errorf("preload: %w", err)
		}
		fmt.Fprintf(progress, "preloaded %d objects under %s/ in %.1f s, with %d retries\n", report.Total.SuccessCount, g.keyPrefix,
			report.DurationSeconds, report.Total.LiveErrorCount+report.Total.DeadEndpointErrorCount)
	}
	sleepFor(ctx, time.Until(time.Unix(f.startUnixTime, 0)))
	report, err := g.Run(ctx)
	if threadCount := runtime.GOMAXPROCS(0); report.DurationSeconds >= 1 &&
		report.GeneratorCPU.Seconds > 0.9*float64(threadCount)*report.DurationSeconds {
		fmt.Fprintf(progress, "warning: the generator saturated its %d threads and may limit the result; raise --threads or add generators\n",
			threadCount)
	}
	if f.verifiesAfterRun {
		var verifyErr error
		report.Verification, verifyErr = g.Verify(ctx)
		err = cmp.Or(err, verifyErr)
	}
	if total := report.Total; err == nil && (total.SuccessCount == 0 || f.failsOnError && total.LiveErrorCount > 0) {
		err = fmt.Errorf("run failed: successes=%d live_errors=%d dead_endpoint_errors=%d", total.SuccessCount, total.LiveErrorCount,
			total.DeadEndpointErrorCount)
	}
	return report, err
}

func (f *commandFlags) verifyState(ctx context.Context, _ *cobra.Command) (*Report, error) {
	if f.statePath == "" {
		return nil, errors.New("verify requires --state")
	}
	g, err := f.openGenerator(true)
	if err != nil {
		return nil, err
	}
	return g.Verify(ctx)
}

func mergeReportFiles(_ context.Context, command *cobra.Command) (*Report, error) {
	var reports []*Report
	for _, path := range command.Flags().Args() {
		documents, err := readJSONDocuments[*Report](path)
		if err != nil {
			return nil, err
		}
		reports = append(reports, documents...)
	}
	merged, err := MergeReports(reports)
	if err != nil {
		return nil, err
	}
	return merged, merged.checkAnswers()
}
