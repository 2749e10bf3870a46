package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/tools/devcluster"
)

const (
	stallSampleInterval = 10 * time.Millisecond
	// maxIdleSampleCount samples take at least a second.
	maxIdleSampleCount = 100
)

var busyThreadPattern = regexp.MustCompile(`\) [RD] `)

// isProcessBusy reports whether a thread of the process runs, or waits for a processor or a disk.
func isProcessBusy(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return slices.ContainsFunc(paths, func(path string) bool {
		state, _ := os.ReadFile(path)
		return busyThreadPattern.Match(state)
	})
}

// hasStalled reports whether node leaves a request unanswered for a second in which it does not wait for the machine.
// A node that is stopped or starting has not stalled.
func hasStalled(node *devcluster.Process) bool {
	connection, err := net.Dial("tcp", node.Endpoint)
	if err != nil {
		return false
	}
	defer connection.Close()
	if _, err := io.WriteString(connection, "GET /-/ready HTTP/1.1\r\nHost: localhost\r\n\r\n"); err != nil {
		return false
	}
	for idleCount := 0; idleCount < maxIdleSampleCount; {
		// Read reports a connection that has failed.
		_ = connection.SetReadDeadline(time.Now().Add(stallSampleInterval))
		if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
		if !isProcessBusy(node.PID()) {
			idleCount++
		}
	}
	return true
}

// watchForStalls fails the test if node stalls before ctx ends.
func (h *harness) watchForStalls(ctx context.Context, node *devcluster.Process) {
	for sched.SleepContext(ctx, 10*stallSampleInterval) {
		if hasStalled(node) {
			h.t.Errorf("the gateway of %s has been idle for a second without answering", node.Name)
		}
	}
}

func TestPausedGatewayCountsAsStalled(t *testing.T) {
	t.Parallel()
	f := startKeyFixture(t, true)
	f.requireNoError(f.Nodes()[0].Pause())
	f.waitUntil("SIGSTOP has taken effect", func() bool { return !isProcessBusy(f.Nodes()[0].PID()) })
	isPausedStalled, isRunningStalled := hasStalled(f.Nodes()[0]), hasStalled(f.Nodes()[1])
	f.requireNoError(f.Nodes()[0].Resume())
	if !isPausedStalled || isRunningStalled {
		t.Errorf("paused_stalled=%t running_stalled=%t, expected only the first", isPausedStalled, isRunningStalled)
	}
}
