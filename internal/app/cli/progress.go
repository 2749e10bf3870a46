package cli

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/mattn/go-isatty"
	"github.com/spf13/cobra"

	"ringstore/internal/service/admin"
)

const (
	progressBarWidth = 24
	// progressLogInterval is the time between lines when standard error is not a terminal.
	progressLogInterval = 10 * time.Second
	eraseLine           = "\r\x1b[K"
)

// progressBar shows the completion, rate and remaining time of a task on standard error.
type progressBar struct {
	isTerminal          bool
	startedAt, loggedAt time.Time
}

func newProgressBar() *progressBar {
	return &progressBar{isTerminal: isatty.IsTerminal(os.Stderr.Fd()), startedAt: time.Now(), loggedAt: time.Now()}
}

func (b *progressBar) update(doneCount, totalCount int) {
	b.showLine(formatProgress(doneCount, totalCount, time.Since(b.startedAt)))
}

func (b *progressBar) showLine(line string) {
	if b.isTerminal {
		fmt.Fprint(os.Stderr, eraseLine+line)
	} else if time.Since(b.loggedAt) >= progressLogInterval {
		b.loggedAt = time.Now()
		fmt.Fprintln(os.Stderr, line)
	}
}

func (b *progressBar) close() {
	if b.isTerminal {
		fmt.Fprint(os.Stderr, eraseLine)
	}
}

func formatProgress(doneCount, totalCount int, elapsed time.Duration) string {
	filledWidth := progressBarWidth
	if doneCount < totalCount {
		filledWidth = progressBarWidth * doneCount / totalCount
	}
	line := fmt.Sprintf("[%-*s] %d/%d partitions", progressBarWidth, strings.Repeat("#", filledWidth), doneCount, totalCount)
	if doneCount > 0 && doneCount < totalCount && elapsed > 0 {
		rate := float64(doneCount) / elapsed.Seconds()
		line += fmt.Sprintf(", %.1f/s, %v remaining", rate, time.Duration(float64(totalCount-doneCount)/rate)*time.Second)
	}
	return line
}

// newProgressCommand reports on the node that its argument names, or on all moves if it has none.
func newProgressCommand(use, summary string) *cobra.Command {
	command := newAdminCommand(use, summary, func(in *invocation) error {
		nodeName := in.Flags().Arg(0)
		progress, err := in.client.GetProgress(in.Context(), nodeName)
		if err == nil && in.isFlagTrue("wait") {
			bar, totalCount := newProgressBar(), 0
			progress, err = in.client.WaitForProgress(in.Context(), nodeName, func(progress admin.Progress) {
				totalCount = max(totalCount, progress.RemainingPartitionCount)
				bar.update(totalCount-progress.RemainingPartitionCount, totalCount)
			})
			bar.close()
		}
		if err != nil {
			return err
		}
		return printMessage(in.Command, progress, progress.Message)
	})
	command.Flags().Bool("wait", false, "show a progress bar and return when it is done")
	return command
}
