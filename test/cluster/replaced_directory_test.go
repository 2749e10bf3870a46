package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// replaceDirectory has the effect of a lazy unmount: open files keep working, and path leads to an empty directory.
func replaceDirectory(t *testing.T, path string) (restore func()) {
	testutil.RequireNoError(t, errors.Join(os.Rename(path, path+".saved"), os.Mkdir(path, 0o700)))
	return func() { testutil.RequireNoError(t, syscall.Rename(path+".saved", path)) }
}

func TestNodeWithFailedStateDirectoryIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Directory: t.TempDir(), NodeCount: 5, PartitionCount: 16})
	node := cluster.Nodes()[0]
	waitForReadiness := func(description string, expected bool) {
		testutil.WaitUntil(t, time.Minute, description, func() bool {
			return isBackendReady(node.Endpoint) == expected && isBackendReady(node.MetricsAddress) == expected
		})
	}
	waitForReadiness("both addresses are ready", true)
	restore := replaceDirectory(t, filepath.Join(node.DataDirectory, "state"))
	testutil.MustSucceed(cluster.Admin.CreateTenant("other"))
	waitForReadiness("neither address is ready", false)
	restore()
	waitForReadiness("both addresses are ready again", true)
}

func TestControllerExitsAfterItsDirectoryIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Directory: t.TempDir(), NodeCount: 5, PartitionCount: 16})
	controller := cluster.Controllers()[0]
	restore := replaceDirectory(t, controller.DataDirectory)
	testutil.WaitUntil(t, time.Minute, "the controller exits", func() bool { return !controller.IsRunning() })
	if tail := controller.ReadLogTail(); !strings.Contains(tail, controller.DataDirectory) {
		t.Errorf("log=%q, expected directory=%s", tail, controller.DataDirectory)
	}
	restore()
	testutil.RequireNoError(t, controller.Start())
	testutil.WaitUntil(t, time.Minute, "the controller is ready", func() bool { return isBackendReady(controller.MetricsAddress) })
}
