package cli

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ringstore/internal/service/admin"
)

func newVerifyCommand() *cobra.Command {
	var options admin.VerifyOptions
	var findingLimit uint32
	var rateText string
	command := newAdminCommand("verify", "Read every copy of every object, and fail if any object is unreadable",
		func(in *invocation) (err error) {
			if options.BytesPerSecond, err = parseVerifyRate(rateText); err != nil {
				return err
			}
			if options.Bucket == "" && (in.Flags().Changed("bucket") || options.Prefix != "") {
				return newUsageError("--bucket is empty, expected the name of a bucket; --prefix requires it")
			}
			if err := in.client.RequireAdministrator("read the copies of objects"); err != nil {
				return err
			}
			bar := newProgressBar()
			options.FindingLimit, options.ReportProgress = int(findingLimit), bar.update
			result, err := in.client.VerifyObjects(in.Context(), options)
			bar.close()
			if err == nil {
				err = printResult(in.Command, result, func(writer io.Writer) { writeVerification(writer, result) })
			}
			if err == nil && (result.LostObjectCount > 0 || result.UnavailableObjectCount > 0 || result.UnreadablePartitionCount > 0) {
				return fmt.Errorf("lost_objects=%d unavailable_objects=%d unreadable_partitions=%d",
					result.LostObjectCount, result.UnavailableObjectCount, result.UnreadablePartitionCount)
			}
			return err
		})
	flags := command.Flags()
	flags.Uint32Var(&findingLimit, "limit", admin.DefaultFindingLimit, "`count` of impaired objects, and of unreadable partitions, to name")
	flags.StringVar(&options.Bucket, "bucket", "", "verify only the bucket with this `name`")
	flags.StringVar(&options.Prefix, "prefix", "", "verify only the keys of --bucket that start with this `text`")
	flags.StringVar(&rateText, "rate", "", "`size` of the objects to verify per second, such as 200MiB, or unlimited (default "+
		formatBytes(admin.DefaultVerifyRatePerDevice)+" for each device)")
	flags.StringVar(&options.ReportPath, "report", "", "write a fixity report to this `file`: one line of JSON for each version")
	flags.StringVar(&options.StatePath, "state", "",
		"save the progress in this `file`, and resume from it (default REPORT.state with --report)")
	return command
}

func parseVerifyRate(text string) (bytesPerSecond int, err error) {
	switch text {
	case "":
		return 0, nil
	case "unlimited":
		return math.MaxInt, nil
	}
	byteCount, err := humanize.ParseBytes(strings.TrimSuffix(text, "/s"))
	if err != nil || byteCount == 0 || byteCount > math.MaxInt {
		return 0, newUsageError("--rate=%q is neither a positive size, such as 200MiB, nor unlimited", text)
	}
	return int(byteCount), nil
}

func writeVerification(writer io.Writer, result *admin.Verification) {
	writeRow(writer, "Partitions", fmt.Sprintf("%d, %d unreadable", result.PartitionCount, result.UnreadablePartitionCount))
	writeRow(writer, "Objects", fmt.Sprintf("%d, %s", result.ObjectCount, formatBytes(result.ByteCount)))
	writeRow(writer, "Misplaced", result.MisplacedObjectCount)
	writeRow(writer, "Degraded", result.DegradedObjectCount)
	writeRow(writer, "Unavailable", result.UnavailableObjectCount)
	writeRow(writer, "Lost", result.LostObjectCount)
	writeRow(writer, "Corrupt copies", result.CorruptCopyCount)
	writeRow(writer, "Silent nodes", strings.Join(result.SilentNodes, ", "))
	if result.ReportPath != "" {
		writeRow(writer, "Report", fmt.Sprintf("%s, %d versions", result.ReportPath, result.ReportedVersionCount))
	}
	if result.StatePath != "" {
		writeRow(writer, "Progress", result.StatePath+"; run the same command again to retry the unreadable partitions")
	}
	if len(result.Impaired) > 0 {
		fmt.Fprintln(writer, "\nHEALTH\tBUCKET\tKEY")
	}
	for _, impaired := range result.Impaired {
		writeRow(writer, impaired.Health, impaired.Bucket, strconv.Quote(impaired.Key))
	}
	for _, message := range result.PartitionErrors {
		fmt.Fprintln(writer, message)
	}
}
