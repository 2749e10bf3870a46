package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ringstore/internal/service/admin"
)

func writeJSON(writer io.Writer, document any) error {
	return admin.WritePrintableJSON(writer, document, "  ")
}

// printResult writes document with --json, and otherwise calls writeText, whose tab-separated cells are
// aligned. A command calls it at most once.
func printResult(command *cobra.Command, document any, writeText func(io.Writer)) error {
	if isJSONRequested(command) {
		return writeJSON(command.OutOrStdout(), document)
	}
	table := newTable(command.OutOrStdout())
	writeText(table)
	return table.Flush()
}

func printMessage(command *cobra.Command, document any, message string) error {
	return printResult(command, document, func(writer io.Writer) { fmt.Fprintln(writer, message) })
}

// printList writes {name: items}, or a table with the tab-separated header and one row for each item.
func printList[T any](command *cobra.Command, name string, items []T, header string, listCells func(T) []any) error {
	return printResult(command, map[string][]T{name: append([]T{}, items...)}, func(writer io.Writer) {
		fmt.Fprintln(writer, header)
		for _, item := range items {
			writeRow(writer, listCells(item)...)
		}
	})
}

func newTable(writer io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
}

func writeRow(writer io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
		if texts[index] == "" {
			texts[index] = "-"
		}
	}
	fmt.Fprintln(writer, strings.Join(texts, "\t"))
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(byteCount)) }

func selectText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}
