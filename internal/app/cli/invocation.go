package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/mattn/go-isatty"
	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

// interruptTimeout is the time that an interrupted command has to return by itself.
const interruptTimeout = time.Second

// invocation is one execution of an administrative command.
type invocation struct {
	*cobra.Command
	client    *admin.Client
	arguments []string
}

// newAdminCommand returns a command that calls run with a Client of the cluster that --config names.
func newAdminCommand(use, summary string, run func(in *invocation) error) *cobra.Command {
	command := newCommand(use, summary)
	timeout := command.Flags().Duration("timeout", admin.DefaultTimeout, "timeout of each call to the controllers")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return newUsageError("--timeout=%v is not positive", *timeout)
		}
		var file config.Admin
		if err := loadConfig(command, &file); err != nil {
			return err
		}
		client, err := admin.Open(file, *timeout)
		if err != nil {
			return err
		}
		defer client.Close()
		return runInterruptibly(command.Context(), func() error { return run(&invocation{command, client, arguments}) })
	}
	return command
}

func loadConfig(command *cobra.Command, file config.File) error {
	path := getConfigPath(command)
	err := config.Load(path, file, command.Flags())
	if err != nil && path == "" {
		return newUsageError("pass --config FILE or set %s\n%w", configVariable, err)
	}
	return err
}

// runInterruptibly abandons task when ctx ends, because prompts and calls to the controllers take no context.
func runInterruptibly(ctx context.Context, task func() error) error {
	results := make(chan error, 1)
	go func() { results <- task() }()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-results:
		return err
	case <-time.After(interruptTimeout):
		return errors.New("interrupted; a change that was already sent may still take effect")
	}
}

// changeResult is the JSON form of a committed change, or of its dry run.
type changeResult struct {
	IsApplied bool             `json:"applied"`
	Revision  catalog.Revision `json:"revision,omitempty"`
	// Files holds the configuration files of added nodes.
	Files []string `json:"files,omitempty"`
}

func (r changeResult) selectMessage(ifApplied string) string {
	return selectText(r.IsApplied, ifApplied, "Dry run: nothing was changed.")
}

func addDryRunFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("dry-run", false, "show the effect and change nothing")
	return command
}

// addConfirmationFlags marks a command that can destroy data. It calls requireConfirmation.
func addConfirmationFlags(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("yes", false, "do not ask for confirmation")
	return addDryRunFlag(command)
}

func (in *invocation) isFlagTrue(name string) bool {
	flag := in.Flag(name)
	return flag != nil && flag.Value.String() == "true"
}

// commitChange does nothing with --dry-run.
func (in *invocation) commitChange(change controlapi.AdminChange) (changeResult, error) {
	if in.isFlagTrue("dry-run") {
		return changeResult{}, nil
	}
	if err := context.Cause(in.Context()); err != nil {
		return changeResult{}, err
	}
	client := in.client.Client
	if change.Initialize != nil && !in.Flags().Changed("timeout") {
		client = client.WithTimeout(admin.InitializationTimeout)
	}
	reply, err := client.Administer(change)
	if err != nil {
		return changeResult{}, err
	}
	return changeResult{IsApplied: true, Revision: reply.Revision}, nil
}

func (in *invocation) applyChange(change controlapi.AdminChange, message string) error {
	result, err := in.commitChange(change)
	if err != nil {
		return err
	}
	return printMessage(in.Command, result, result.selectMessage(message))
}

func (in *invocation) needsConfirmation() bool {
	return !in.isFlagTrue("yes") && !in.isFlagTrue("dry-run")
}

// requireConfirmation shows the output of writePlan and requires the operator to type expectedAnswer,
// unless the command has --yes or --dry-run.
func (in *invocation) requireConfirmation(expectedAnswer string, writePlan func(io.Writer)) error {
	if !in.needsConfirmation() {
		return nil
	}
	if !isatty.IsTerminal(os.Stdin.Fd()) {
		return newUsageError("this command can destroy data: review it with --dry-run, then pass --yes")
	}
	table := newTable(os.Stderr)
	writePlan(table)
	fmt.Fprintf(table, "Type %q to continue: ", expectedAnswer)
	if err := table.Flush(); err != nil {
		return err
	}
	if answer, err := bufio.NewReader(os.Stdin).ReadString('\n'); err != nil || strings.TrimSpace(answer) != expectedAnswer {
		return errors.New("not confirmed; nothing was changed")
	}
	return nil
}

func (in *invocation) commitConfirmedChange(
	change controlapi.AdminChange, expectedAnswer string, writePlan func(io.Writer),
) (changeResult, error) {
	if err := in.requireConfirmation(expectedAnswer, writePlan); err != nil {
		return changeResult{}, err
	}
	return in.commitChange(change)
}

// printOutcome prints a plan, and then whether it was applied.
func (in *invocation) printOutcome(result changeResult, plan any, writePlan func(io.Writer), message string) error {
	document := struct {
		changeResult
		Plan any `json:"plan"`
	}{result, plan}
	return printResult(in.Command, document, func(writer io.Writer) {
		writePlan(writer)
		fmt.Fprintln(writer, "\n"+result.selectMessage(message))
	})
}
