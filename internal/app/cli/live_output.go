package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/admin"
)

// liveRun is one execution of a command that follows the requests of the cluster.
type liveRun struct {
	*invocation
	environment catalog.Environment
	duration    time.Duration
	ctx         context.Context
	stop        context.CancelFunc
}

// newLiveCommand returns a command for administrators that runs until it is interrupted, or for --duration. validate precedes all I/O.
func newLiveCommand(use, summary string, validate func() error, run func(*liveRun) error) *cobra.Command {
	var duration time.Duration
	command := newAdminCommand(use, summary, func(in *invocation) error {
		if err := in.client.RequireAdministrator("follow the requests of tenants"); err != nil {
			return err
		}
		connection, err := in.client.Connect(in.Context())
		if err != nil {
			return err
		}
		ctx, stop := context.WithCancel(in.Context())
		defer stop()
		return run(&liveRun{invocation: in, environment: connection.Environment, duration: duration, ctx: ctx, stop: stop})
	})
	command.PreRunE = func(*cobra.Command, []string) error {
		if duration < 0 {
			return newUsageError("--duration=%v is negative", duration)
		}
		return validate()
	}
	command.Flags().DurationVar(&duration, "duration", 0, "stop after this time (default: at Ctrl-C)")
	return command
}

// startTimer follows the subscription.
func (r *liveRun) startTimer() {
	if r.duration == 0 {
		fmt.Fprintln(os.Stderr, "Recording. Press Ctrl-C to stop.")
		return
	}
	fmt.Fprintf(os.Stderr, "Recording for %v.\n", r.duration)
	time.AfterFunc(r.duration, r.stop)
}

// jsonStream writes one JSON object, whose first member is an array with each element on its own line.
type jsonStream struct {
	writer    io.Writer
	arrayName string
	hasBegun  bool
}

func (s *jsonStream) writeElement(element any) error {
	prefix := ","
	if !s.hasBegun {
		prefix, s.hasBegun = fmt.Sprintf("{%q: [\n ", s.arrayName), true
	}
	fmt.Fprint(s.writer, prefix)
	return admin.WritePrintableJSON(s.writer, element, "")
}

// finish adds the member name, unless that is empty.
func (s *jsonStream) finish(name string, value any) error {
	if !s.hasBegun {
		fmt.Fprintf(s.writer, "{%q: [", s.arrayName)
	}
	fmt.Fprint(s.writer, "]")
	if name != "" {
		fmt.Fprintf(s.writer, ", %q: ", name)
		if err := admin.WritePrintableJSON(s.writer, value, ""); err != nil {
			return err
		}
	}
	_, err := fmt.Fprintln(s.writer, "}")
	return err
}

// quoteUnprintable keeps a name that a client has chosen from controlling the terminal, or from looking like several lines.
func quoteUnprintable(name string) string {
	if !utf8.ValidString(name) || strings.ContainsFunc(name, func(character rune) bool { return !unicode.IsPrint(character) }) {
		return strconv.Quote(name)
	}
	return name
}

func writeIncompleteNodes(writer io.Writer, names []string) {
	if len(names) > 0 {
		fmt.Fprintf(writer,
			"Requests of these nodes may be missing, because they were silent or restarted, or this command was stalled: %s\n", strings.Join(names, ", "))
	}
}
