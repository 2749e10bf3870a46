// Package devclustertest builds the ringstore binary and starts local clusters for tests.
package devclustertest

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringstore/internal/tools/devcluster"
)

const startTimeout = 3 * time.Minute

// BuildExecutable builds cmd/ringstore with buildTags and returns its path, which is valid until t ends.
func BuildExecutable(t testing.TB, buildTags ...string) string {
	t.Helper()
	directory := t.TempDir()
	// Unlike `go build`, `go run` caches the linked executable. With -exec it copies it instead of running it.
	command := exec.Command("go", "run", "-buildvcs=false", "-tags="+strings.Join(buildTags, ","), "-exec=cp -t '"+directory+"'",
		"ringstore/cmd/ringstore")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return filepath.Join(directory, "ringstore")
}

// Start returns a ready cluster that stops when t ends, and fails t if a process has crashed by then. It
// builds the executable and creates the directory unless options names them.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildExecutable(t)
	}
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	ReserveProcessors(t)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(cluster.CheckCrashes(), cluster.Stop()); err != nil {
			t.Error(err)
		}
	})
	return cluster
}
