package cli

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

const trafficColumns = "tenant,tenant_id,from,to,read_requests,write_requests,delete_requests,list_requests,other_requests," +
	"received_bytes,sent_bytes"

// parseDayFlag returns today unless the flag is passed.
func (in *invocation) parseDayFlag(name string) (controlapi.Day, error) {
	if !in.Flags().Changed(name) {
		return controlapi.GetDay(time.Now()), nil
	}
	date, err := time.Parse(time.DateOnly, in.Flag(name).Value.String())
	if err != nil {
		return 0, newUsageError("--%s=%q is not a date such as 2027-01-31", name, in.Flag(name).Value)
	}
	return controlapi.GetDay(date), nil
}

func showTraffic(in *invocation) error {
	firstDay, firstErr := in.parseDayFlag("from")
	lastDay, lastErr := in.parseDayFlag("to")
	switch err := cmp.Or(firstErr, lastErr); {
	case err != nil:
		return err
	case firstDay > lastDay:
		return newUsageError("--from=%v is after --to=%v", firstDay, lastDay)
	case in.isFlagTrue("csv") && isJSONRequested(in.Command):
		return newUsageError("pass either --csv or --json")
	}
	report, err := in.client.GetTrafficReport(in.Context(), in.Flags().Arg(0), controlapi.TrafficQuery{FirstDay: firstDay, LastDay: lastDay})
	if err != nil {
		return err
	}
	if report.OldestDay > report.FirstDay {
		fmt.Fprintf(in.ErrOrStderr(), "The controllers hold no traffic from before %s.\n", report.OldestDay)
	}
	if in.isFlagTrue("csv") {
		return writeTrafficCSV(in.OutOrStdout(), report)
	}
	return printResult(in.Command, report, func(writer io.Writer) { writeTrafficTable(writer, report) })
}

func writeTrafficTable(writer io.Writer, report *admin.TrafficReport) {
	writeTraffic := func(name string, t controlapi.Traffic) {
		writeRow(writer, name, t.ReadCount, t.WriteCount, t.DeleteCount, t.ListCount, t.OtherCount, formatBytes(t.ReceivedBytes),
			formatBytes(t.SentBytes))
	}
	fmt.Fprintln(writer, "TENANT\tREADS\tWRITES\tDELETES\tLISTS\tOTHER\tRECEIVED\tSENT")
	for _, tenant := range report.Tenants {
		writeTraffic(tenant.Name, tenant.Traffic)
	}
	writeTraffic("(total)", report.Total)
	fmt.Fprintf(writer, "\nFrom %s through %s, UTC. Gateways report once a minute.\n", report.FirstDay, report.LastDay)
}

func writeTrafficCSV(writer io.Writer, report *admin.TrafficReport) error {
	rows := [][]string{strings.Split(trafficColumns, ",")}
	for _, t := range report.Tenants {
		row := []string{t.Name, t.ID, report.FirstDay, report.LastDay}
		for _, count := range []int64{t.ReadCount, t.WriteCount, t.DeleteCount, t.ListCount, t.OtherCount, t.ReceivedBytes, t.SentBytes} {
			row = append(row, fmt.Sprint(count))
		}
		rows = append(rows, row)
	}
	return csv.NewWriter(writer).WriteAll(rows)
}
