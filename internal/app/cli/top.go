package cli

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/mattn/go-isatty"
	"github.com/spf13/cobra"

	"ringstore/internal/cluster/trace"
	"ringstore/internal/tools/tracer"
)

const clearScreenSequence = "\x1b[H\x1b[2J"

var (
	topDimensions = map[string]trace.Dimension{
		"node": trace.ByNode, "device": trace.ByDevice, "tenant": trace.ByTenant, "bucket": trace.ByBucket, "key": trace.ByKey,
	}
	topSortKeys = map[string]func(*tracer.TopRow) float64{
		"rate":   func(row *tracer.TopRow) float64 { return row.Rate },
		"errors": func(row *tracer.TopRow) float64 { return row.ErrorRate },
		"bytes":  func(row *tracer.TopRow) float64 { return row.ByteRate },
		"p50":    func(row *tracer.TopRow) float64 { return float64(row.MedianLatency) },
		"p99":    func(row *tracer.TopRow) float64 { return float64(row.TailLatency) },
	}
)

func joinKeys[Value any](values map[string]Value) string {
	return strings.Join(slices.Sorted(maps.Keys(values)), ", ")
}

func newTopCommand() *cobra.Command {
	var options tracer.TopOptions
	var dimensionName, sortKeyName string
	validate := func() error {
		options.GroupBy, options.GetSortKey = topDimensions[dimensionName], topSortKeys[sortKeyName]
		switch {
		case options.GroupBy == 0:
			return newUsageError("--by=%q is not one of %s", dimensionName, joinKeys(topDimensions))
		case options.GetSortKey == nil:
			return newUsageError("--sort=%q is not one of %s", sortKeyName, joinKeys(topSortKeys))
		case options.Interval < time.Second:
			return newUsageError("--interval=%v is below 1s", options.Interval)
		case options.RowLimit < 1:
			return newUsageError("--limit=%d is not positive", options.RowLimit)
		}
		return nil
	}
	command := newLiveCommand("top", "Show live rates and latencies by node, device, tenant, bucket or key", validate, func(run *liveRun) error {
		if isJSONRequested(run.Command) {
			stream := jsonStream{writer: run.OutOrStdout(), arrayName: "intervals"}
			err := tracer.FollowTop(run.ctx, run.environment, options, run.startTimer,
				func(table *tracer.TopTable) error { return stream.writeElement(table) })
			if err != nil {
				return err
			}
			return stream.finish("", nil)
		}
		return tracer.FollowTop(run.ctx, run.environment, options, run.startTimer, func(table *tracer.TopTable) error {
			if isatty.IsTerminal(os.Stdout.Fd()) {
				fmt.Fprint(run.OutOrStdout(), clearScreenSequence)
			}
			return printResult(run.Command, nil, func(writer io.Writer) { writeTopTable(writer, table, dimensionName) })
		})
	})
	command.Example = "  ringstore top --by tenant\n  ringstore top --by device --sort p99"
	flags := command.Flags()
	flags.StringVar(&dimensionName, "by", "node", "what each row counts: "+joinKeys(topDimensions))
	flags.StringVar(&sortKeyName, "sort", "rate", "the column that orders the rows: "+joinKeys(topSortKeys))
	flags.DurationVar(&options.Interval, "interval", 2*time.Second, "time that each table covers")
	flags.IntVar(&options.RowLimit, "limit", 20, "number of rows")
	return command
}

func writeTopTable(writer io.Writer, table *tracer.TopTable, dimensionName string) {
	countsCalls := topDimensions[dimensionName] == trace.ByDevice
	fmt.Fprintln(writer, table.EndedAt.Format(time.TimeOnly))
	writeRow(writer, selectText(countsCalls, "CALLS/S", "REQUESTS/S"), "ERRORS/S", "BYTES/S", "P50 MS", "P99 MS", strings.ToUpper(dimensionName))
	for _, row := range append([]tracer.TopRow{table.Total}, table.Rows...) {
		writeRow(writer, fmt.Sprintf("%.1f", row.Rate), fmt.Sprintf("%.1f", row.ErrorRate),
			selectText(countsCalls, "", formatBytes(int64(row.ByteRate))), row.MedianLatency, row.TailLatency, quoteUnprintable(row.Name))
	}
	writeIncompleteNodes(writer, table.IncompleteNodes)
	fmt.Fprintln(writer)
}
