package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

func newSettingsCommand() *cobra.Command {
	return newGroupCommand("settings", "List and change the cluster-wide settings",
		newAdminCommand("list", "List the settings with their values", func(in *invocation) error {
			m, err := in.client.FetchMap(in.Context())
			if err != nil {
				return err
			}
			return printList(in.Command, "settings", m.Settings.Describe(), "SETTING\tVALUE\tMEANING",
				func(setting catalog.SettingDescription) []any {
					return []any{setting.Name, setting.Value, setting.Summary}
				})
		}),
		newAdminCommand("set NAME=VALUE...", "Change settings in one step, without a restart", func(in *invocation) error {
			return in.applyChange(controlapi.AdminChange{ChangeSettings: in.arguments}, "Set "+strings.Join(in.arguments, " ")+".")
		}),
	)
}

func newTimeCommand() *cobra.Command {
	return newGroupCommand("time", "Show and step cluster time, on which all expiry depends",
		newAdminCommand("show", "Compare cluster time with the controllers' clocks", func(in *invocation) error {
			clocks, err := in.fetchClocks()
			if err != nil {
				return err
			}
			return printResult(in.Command, clocks, clocks.writeText)
		}),
		addConfirmationFlags(newAdminCommand("step DURATION", "Advance cluster time, at most to the controllers' clocks", stepClusterTime)),
	)
}

type clusterClocks struct {
	ClusterTime   time.Time `json:"cluster_time"`
	ReferenceTime time.Time `json:"reference_time"`
}

func (in *invocation) fetchClocks() (clusterClocks, error) {
	status, err := in.client.GetStatus()
	if err != nil {
		return clusterClocks{}, err
	}
	return clusterClocks{time.UnixMilli(status.ClusterTime).UTC(), time.UnixMilli(status.ReferenceTime).UTC()}, nil
}

func (c clusterClocks) writeText(writer io.Writer) {
	writeRow(writer, "Cluster time", c.ClusterTime.Format(time.RFC3339))
	writeRow(writer, "Controllers' median clock", c.ReferenceTime.Format(time.RFC3339))
	writeRow(writer, "Lag", c.ReferenceTime.Sub(c.ClusterTime))
}

func stepClusterTime(in *invocation) error {
	step, err := time.ParseDuration(in.arguments[0])
	if err != nil || step <= 0 {
		return newUsageError("duration=%q is not a positive duration such as 90m or 72h", in.arguments[0])
	}
	clocks, err := in.fetchClocks()
	if err != nil {
		return err
	}
	writePlan := func(writer io.Writer) {
		clocks.writeText(writer)
		fmt.Fprintf(writer, "\nA step of up to %v cannot be undone. It shortens no lock, age, grace period or retention.\n", step)
	}
	result, err := in.commitConfirmedChange(controlapi.AdminChange{StepClusterTime: step}, in.arguments[0], writePlan)
	if err != nil {
		return err
	}
	return in.printOutcome(result, clocks, writePlan, "Cluster time was advanced.")
}
