package cluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

// A FIFO in place of the identity file blocks the system call with which the device probes its disk.
func TestHungDiskIsReportedAndReturns(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{NodeCount: 5}, func(options *bench.Options) {
		options.ColdShare, options.KeyCount, options.OperationCount = 0, 100, 500
	})
	nodes := h.Nodes()
	path := filepath.Join(nodes[0].DataDirectory, devcluster.DeviceName, "identity.json")
	h.requireNoError(os.Rename(path, path+".saved"))
	h.requireNoError(syscall.Mkfifo(path, 0o600))
	testutil.WaitUntil(t, 3*time.Minute, "the status names the device", func() bool {
		report, err := h.Admin.GetReport(t.Context())
		return err == nil && slices.ContainsFunc(report.Findings, func(finding admin.Finding) bool {
			return finding.Code == "devices_offline" && strings.Contains(finding.Message, nodes[0].Name+"/"+devcluster.DeviceName)
		})
	})
	selector := admin.StopSelector{Names: []string{nodes[1].Name, nodes[2].Name}}
	if verdict := testutil.MustSucceed(h.Admin.CheckStop(t.Context(), selector, time.Now())); verdict.CanStop {
		t.Errorf("verdict=%+v, expected a refusal", verdict)
	}
	h.runLoad(nil)

	h.requireNoError(os.Rename(path, path+".fifo"))
	h.requireNoError(os.Rename(path+".saved", path))
	h.requireNoError(testutil.MustSucceed(os.OpenFile(path+".fifo", os.O_RDWR, 0)).Close())
	h.waitUntilHealthy()
	h.verifyObjects()
}
