// Package cli is the command line of the ringstore binary.
//
// Results go to standard output. Logs, progress, prompts and errors go to standard error. With --json,
// standard output is exactly one JSON document, also on failure.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"ringstore/internal/tools/bench"
)

const (
	exitFailure = 1
	exitUsage   = 2

	configVariable = "RINGSTORE_CONFIG"
)

// usageError is a mistake in the command line.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

func newRootCommand() *cobra.Command {
	root := newGroupCommand("ringstore", "An S3-compatible object store whose background daemons are safe to leave running")
	root.Example = "  ringstore dev --data-dir ./cluster"
	root.SilenceErrors, root.SilenceUsage, root.Version = true, true, describeBuild().Version
	root.PersistentFlags().String("config", "", "TOML configuration `file` (default $"+configVariable+")")
	root.PersistentFlags().Bool("json", false, "write one JSON document to standard output, also on failure")
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return usageError{err} })
	addSection := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addSection("Evaluation:",
		newDevCommand(),
		bench.NewCommand(),
		newScenarioCommand(),
		newSeedCommand(),
	)
	addSection("Processes:",
		newControllerCommand(),
		newNodeCommand(),
		newGatewayCommand(),
		newDaemonCommand(),
	)
	addSection("Inspection:",
		newStatusCommand(),
		newConsoleCommand(),
		newTopCommand(),
		newTraceCommand(),
		newLocateCommand(),
		newVerifyCommand(),
	)
	addSection("Tenants:", newTenantCommand(), newKeyCommand(), newBucketCommand(), newQuotaCommand(), newUsageCommand(), newTargetCommand())
	addSection("Migration:", newImportCommand(), newImportsCommand())
	addSection("Second site:", newReplicationCommand())
	addSection("Cluster:",
		newClusterCommand(), newTokenCommand(), newJoinCommand(), newCredentialsCommand(), newDeviceCommand(), newRingCommand(),
		newPartitionCommand(), newEncryptionCommand(),
		newSettingsCommand(), newTimeCommand(),
	)
	addSection("Removals:",
		newRemovalsCommand(), newBreakerCommand(), newPurgeCommand(), newTrashCommand(),
	)
	root.AddCommand(newVersionCommand())
	return root
}

// Run executes a command line and returns its exit code. SIGINT and SIGTERM cancel the command's context.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root, output := newRootCommand(), &trackedWriter{Writer: os.Stdout}
	root.SetArgs(arguments)
	root.SetOut(output)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
	// Parsing may have failed before it reached --json.
	if !output.isUsed && (isJSONRequested(command) || slices.Contains(arguments, "--json") || slices.Contains(arguments, "--json=true")) {
		// The exit code reports the failure even if this write fails.
		_ = writeJSON(output, map[string]string{"error": err.Error()})
	}
	if _, isUsage := errors.AsType[usageError](err); isUsage {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

// trackedWriter shows whether a failed command has already written its result.
type trackedWriter struct {
	io.Writer
	isUsed bool
}

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.isUsed = true
	return w.Writer.Write(data)
}

// newCommand derives the permitted argument count from use: NAME is required, [NAME] is optional, and a
// final "..." repeats.
func newCommand(use, summary string) *cobra.Command {
	parameters := strings.Fields(use)[1:]
	requiredCount := len(parameters) - strings.Count(use, " [")
	return &cobra.Command{Use: use, Short: summary, SuggestionsMinimumDistance: 2,
		Args: func(command *cobra.Command, arguments []string) error {
			switch {
			case len(arguments) > 0 && command.HasSubCommands():
				if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
					return newUsageError("unknown command %q; did you mean %q?", arguments[0], suggestions[0])
				}
				return newUsageError("unknown command %q", arguments[0])
			case len(arguments) < requiredCount:
				return newUsageError("missing argument %s", parameters[len(arguments)])
			case len(arguments) > len(parameters) && !strings.Contains(use, "..."):
				return newUsageError("unexpected argument %q", arguments[len(parameters)])
			case slices.Contains(arguments, ""):
				return newUsageError("argument %d is empty", slices.Index(arguments, "")+1)
			}
			return nil
		}}
}

func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := newCommand(name, summary)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if isJSONRequested(command) {
			return newUsageError("a subcommand is required")
		}
		return command.Help()
	}
	command.AddCommand(subcommands...)
	return command
}

func isJSONRequested(command *cobra.Command) bool {
	return command.Flag("json").Value.String() == "true"
}

func getConfigPath(command *cobra.Command) string {
	if flag := command.Flag("config"); flag.Changed {
		return flag.Value.String()
	}
	return os.Getenv(configVariable)
}
