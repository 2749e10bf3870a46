package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

func newStatusCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := newAdminCommand("status", "Show whether data is safe and what to do next", func(in *invocation) error {
		report, err := in.waitForHealth(waitTimeout)
		if err != nil {
			return err
		}
		if err := printResult(in.Command, newStatusDocument(report), func(writer io.Writer) { writeReport(writer, report) }); err != nil {
			return err
		}
		if (in.isFlagTrue("check") || waitTimeout > 0) && report.Health != admin.HealthOK {
			return fmt.Errorf("health=%v", report.Health)
		}
		return nil
	})
	command.Flags().Bool("check", false, "exit with code 1 unless the health is ok")
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "like --check, but first wait up to this `timeout` for the health to be ok")
	return command
}

// waitForHealth returns the first report whose health is ok, or the first one after timeout.
func (in *invocation) waitForHealth(timeout time.Duration) (report *admin.Report, err error) {
	startedAt := time.Now()
	deadline := startedAt.Add(timeout)
	err = admin.PollUntil(in.Context(), statusPollInterval, func() (bool, error) {
		status, err := in.client.GetFreshStatus(in.Context(), startedAt)
		if err == nil {
			report, err = in.client.AssessStatus(in.Context(), status)
		}
		return err == nil && report.Health == admin.HealthOK || !time.Now().Before(deadline), err
	})
	return report, err
}

// newStatusDocument repeats the keys of "statistics" at the top level, where scripts expect them.
func newStatusDocument(report *admin.Report) any {
	return struct {
		controlapi.Statistics
		*admin.Report
	}{report.Statistics, report}
}

func writeReport(writer io.Writer, report *admin.Report) {
	fmt.Fprintf(writer, "%s: %s\n\n", strings.ToUpper(report.Health.String()), report.Summarize())
	writeRow(writer, "Cluster", report.ClusterID)
	writeRow(writer, "Version", report.ClusterVersion)
	writeRow(writer, "Encryption", describeEncryption(report.Status))
	writeRow(writer, "Controllers", describeControllers(report.Status))
	if report.IsHalted() {
		writeRow(writer, "Nodes", "unknown")
		writeRow(writer, "Objects", "unknown")
	} else {
		writeNodeObservations(writer, report)
	}
	writeRow(writer, "Removals", fmt.Sprintf("%s, %d refused", describeRemovalState(report.Status), report.RefusedRemovalCount))
	for _, finding := range report.Findings {
		label := selectText(finding.Severity == admin.HealthOK, "note", finding.Severity.String())
		fmt.Fprintf(writer, "\n[%s] %s\n  next: %s\n", label, finding.Message, finding.Action)
	}
}

// writeNodeObservations writes the rows that halted controllers do not keep current.
func writeNodeObservations(writer io.Writer, report *admin.Report) {
	writeRow(writer, "Nodes", fmt.Sprintf("%d up, %d down", report.UpNodeCount, report.DownNodeCount))
	if report.FaultTolerance != nil {
		writeRow(writer, "Layout", "survives "+report.FaultTolerance.String())
	}
	writeRow(writer, "Space",
		formatUsage(controlapi.DeviceStatus{UsedBytes: report.Space.UsedBytes, CapacityBytes: report.Space.CapacityBytes}))
	for _, class := range report.Classes {
		usage := formatUsage(controlapi.DeviceStatus{UsedBytes: class.UsedBytes, CapacityBytes: class.CapacityBytes})
		writeRow(writer, "  "+cmp.Or(class.Class, "no class"), usage+", for "+cmp.Or(strings.Join(class.Policies, " and "), "no")+" data")
	}
	writeRow(writer, "Ring",
		fmt.Sprintf("epoch %d, %d partitions to move", report.Epoch, report.MovingPartitionCount+report.HeldPartitionCount))
	writeRow(writer, "Objects", fmt.Sprintf("%s%d degraded, %d lost", selectText(report.Redundancy.IsDegradedCountEstimated, "about ", ""),
		report.Statistics.DegradedObjectCount, report.Statistics.LostObjectCount))
	writeRow(writer, "Unconfirmed", fmt.Sprintf("%d partitions", report.Statistics.ScanningPartitionCount))
	if backlog := report.Statistics.Transitions; backlog.VersionCount > 0 {
		remainingTime := time.Duration(backlog.RemainingSeconds) * time.Second
		writeRow(writer, "Transitions", fmt.Sprintf("%d versions with %s due, %s", backlog.VersionCount, formatBytes(backlog.ByteCount),
			selectText(remainingTime > 0, fmt.Sprintf("about %v remaining", remainingTime), "remaining time unknown")))
	}
}

func describeRemovalState(status *controlapi.Status) string {
	if status.IsHalted() {
		return "halted"
	}
	return selectText(status.AreRemovalsPaused, "paused", "running")
}

func describeControllers(status *controlapi.Status) string {
	voterCount, skewedCount, leaderAddress := 0, 0, "unknown"
	for _, controller := range status.Controllers {
		if controller.HasClockSkew {
			skewedCount++
		} else if controller.IsReachable && controller.IsVoter {
			voterCount++
		}
		if controller.ID == status.LeaderID {
			leaderAddress = controller.Address
		}
	}
	skewText := selectText(skewedCount > 0, fmt.Sprintf(", %d with clock skew", skewedCount), "")
	return fmt.Sprintf("%d of %d voting%s, leader %s", voterCount, len(status.Controllers), skewText, leaderAddress)
}

func sumDevices(devices []controlapi.DeviceStatus) (total controlapi.DeviceStatus) {
	for _, device := range devices {
		total.PartitionCount += device.PartitionCount
		total.UsedBytes += device.UsedBytes
		total.CapacityBytes += device.CapacityBytes
		if !device.IsRemoved {
			total.Weight += device.Weight
		}
	}
	return total
}

func formatUsage(device controlapi.DeviceStatus) string {
	if device.CapacityBytes == 0 {
		return "unknown"
	}
	return fmt.Sprintf("%s of %s (%.0f%%)", formatBytes(device.UsedBytes), formatBytes(device.CapacityBytes),
		100*float64(device.UsedBytes)/float64(device.CapacityBytes))
}
