package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ringstore/internal/service/admin"
)

func newUsageCommand() *cobra.Command {
	command := newAdminCommand("usage [TENANT]", "Show the objects and bytes of all tenants and buckets, or with --from their traffic", showUsage)
	command.Example = "  ringstore usage --from 2027-01-01 --to 2027-01-31 --csv > january.csv"
	command.Flags().String("from", "", "show each tenant's requests and transferred bytes from this UTC `date`, such as 2027-01-01")
	command.Flags().String("to", "", "last `date` of the period of --from (default today)")
	command.Flags().Bool("csv", false, "print the result of --from as CSV")
	return command
}

func showUsage(in *invocation) error {
	if in.Flags().Changed("from") {
		return showTraffic(in)
	}
	if in.Flags().Changed("to") || in.isFlagTrue("csv") {
		return newUsageError("--to and --csv require --from")
	}
	report, err := in.client.GetUsage(in.Context(), in.Flags().Arg(0))
	if err != nil {
		return err
	}
	err = printResult(in.Command, report, func(writer io.Writer) { writeUsageReport(writer, report) })
	if err == nil && report.FailedBucketCount > 0 {
		return fmt.Errorf("the sums omit bucket_count=%d whose listing index did not answer", report.FailedBucketCount)
	}
	return err
}

func writeUsageReport(writer io.Writer, report *admin.UsageReport) {
	const usageHeader = "OBJECTS\tSIZE\tNONCURRENT\tSIZE\tUPLOADS\tSIZE\tCOLD CLASSES"
	writeUsage := func(u admin.Usage, names ...any) {
		writeRow(writer, append(names, u.ObjectCount, formatBytes(u.ByteCount), u.NoncurrentCount, formatBytes(u.NoncurrentByteCount),
			u.UploadCount, formatBytes(u.PartByteCount), formatBytes(u.ColdClassByteCount))...)
	}
	fmt.Fprintln(writer, "TENANT\tBUCKET\tPOLICY\t"+usageHeader)
	for _, bucket := range report.Buckets {
		if bucket.Error != "" {
			writeRow(writer, bucket.TenantName, bucket.Name, bucket.Policy, "unknown: "+bucket.Error)
		} else {
			writeUsage(bucket.Usage, bucket.TenantName, bucket.Name, bucket.Policy)
		}
	}
	fmt.Fprintln(writer, "\nTENANT\tPOLICY\t"+usageHeader)
	for _, tenant := range report.Tenants {
		writeUsage(tenant.Hot, tenant.Name, "hot")
		writeUsage(tenant.Cold, tenant.Name, "cold")
	}
	writeUsage(report.Total.Hot, "(total)", "hot")
	writeUsage(report.Total.Cold, "(total)", "cold")
}
