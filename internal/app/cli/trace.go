package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/tools/tracer"
)

const (
	// The text sums the spans below minSpanShare of their request, and omits the shares of a summary after maxShareCount.
	minSpanShare  = 0.02
	maxShareCount = 12
)

func newTraceCommand() *cobra.Command {
	var slowerThan time.Duration
	var isSummaryOnly bool
	validate := func() error {
		if slowerThan < 0 {
			return newUsageError("--slower-than=%v is negative", slowerThan)
		}
		return nil
	}
	command := newLiveCommand("trace", "Follow the slow S3 requests of all gateways, and show where their time went", validate,
		func(run *liveRun) error {
			stream, isJSON := jsonStream{writer: run.OutOrStdout(), arrayName: "requests"}, isJSONRequested(run.Command)
			summary, err := tracer.FollowSlowRequests(run.ctx, run.environment, slowerThan, run.startTimer, func(request *tracer.Request) error {
				if isSummaryOnly {
					return nil
				}
				if isJSON {
					return stream.writeElement(request)
				}
				return printResult(run.Command, nil, func(writer io.Writer) { writeSlowRequest(writer, request) })
			})
			if err != nil {
				return err
			}
			if isJSON {
				return stream.finish("summary", summary)
			}
			return printResult(run.Command, nil, func(writer io.Writer) { writeTraceSummary(writer, summary, slowerThan) })
		})
	command.Example = "  ringstore trace --slower-than 200ms\n  ringstore trace --slower-than 50ms --duration 30s --summary-only"
	command.Flags().DurationVar(&slowerThan, "slower-than", 200*time.Millisecond, "show the requests that take longer than this")
	command.Flags().BoolVar(&isSummaryOnly, "summary-only", false, "omit the single requests")
	return command
}

func writeSlowRequest(writer io.Writer, request *tracer.Request) {
	resource := request.Bucket
	if request.Key != "" {
		resource += "/" + request.Key
	}
	fmt.Fprintf(writer, "%s %v ms %s %s %d %s, request %s of %s at %s%s\n", request.ArrivedAt.Format("15:04:05.000"), request.Duration,
		request.Operation, quoteUnprintable(resource), request.Status, request.Result, request.ID, request.Tenant, request.Gateway,
		describeSchedulingDelay(request.SchedulingDelay))
	writeSpans(writer, request.Spans, request.Duration*minSpanShare, "")
	fmt.Fprintln(writer)
}

func writeSpans(writer io.Writer, spans []tracer.Span, minDuration tracer.Milliseconds, indent string) {
	var omitted tracer.Milliseconds
	for _, span := range spans {
		if span.Duration < minDuration {
			omitted += span.Duration
			continue
		}
		if span.Call == nil {
			fmt.Fprintf(writer, "%10v ms\t%s\t%s\t\n", span.Duration, span.Phase, span.Node)
			continue
		}
		fmt.Fprintf(writer, "%10v ms\t%s%s\t%s\t%s\n", span.Duration, indent, span.Method,
			strings.TrimSuffix(span.Node+"/"+span.Device, "/"), describeCall(span.Call))
		writeSpans(writer, span.Spans, minDuration, indent+"  ")
	}
	if omitted >= minDuration && omitted > 0 {
		fmt.Fprintf(writer, "%10v ms\t%s(shorter spans)\t\t\n", omitted, indent)
	}
}

func describeCall(call *tracer.Call) string {
	var parts []string
	if call.CallCount > 1 {
		parts = append(parts, fmt.Sprintf("%d calls", call.CallCount))
	}
	if call.Outcome != tracer.OutcomeAnswered {
		parts = append(parts, call.Outcome)
	}
	if call.Outcome == tracer.OutcomeAnswered || call.Handler > 0 {
		parts = append(parts, fmt.Sprintf("queue %v, handler %v, transit %v", call.Queue, call.Handler, call.Transit))
	}
	return strings.Join(parts, "; ") + describeSchedulingDelay(call.SchedulingDelay)
}

func describeSchedulingDelay(delay tracer.Milliseconds) string {
	return selectText(delay >= 1, fmt.Sprintf("; scheduling delay %v ms", delay), "")
}

func writeTraceSummary(writer io.Writer, summary *tracer.Summary, slowerThan time.Duration) {
	fmt.Fprintf(writer, "%d of %d requests took longer than %v.\n", summary.SlowCount, summary.FinishedCount, slowerThan)
	if summary.DroppedCount > 0 {
		fmt.Fprintf(writer, "%d of them were dropped, and are missing below. Raise --slower-than to see all.\n", summary.DroppedCount)
	}
	writeIncompleteNodes(writer, summary.IncompleteNodes)
	writeShares(writer, "PHASE", "LARGEST IN", summary.Phases)
	writeShares(writer, "NODE", "LARGEST IN", summary.Nodes)
	writeShares(writer, "GATEWAY", "REQUESTS", summary.Gateways)
	writeShares(writer, "OPERATION", "REQUESTS", summary.Operations)
}

func writeShares(writer io.Writer, nameHeader, countHeader string, shares []tracer.Share) {
	if len(shares) == 0 {
		return
	}
	fmt.Fprintf(writer, "\n%s\tSHARE OF THEIR TIME\t%s\n", nameHeader, countHeader)
	for _, share := range shares[:min(len(shares), maxShareCount)] {
		writeRow(writer, share.Name, fmt.Sprintf("%.1f%%", share.Percent), share.RequestCount)
	}
}
