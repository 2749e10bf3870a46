package cluster_test

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/admin"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

const commandTimeout = 2 * time.Minute

// runCommand runs the binary as the cluster's administrator, and requires expected in its output.
func (h *harness) runCommand(line string, expectedCode int, expected string) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, h.Nodes()[0].Command[0], strings.Fields(line)...)
	command.Env = append(command.Environ(), "RINGSTORE_CONFIG="+h.Describe().AdminConfigPath)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expected) {
		h.t.Fatalf("ringstore %s: error=%v, expected exit_code=%d and %q in:\n%s", line, err, expectedCode, expected, output)
	}
}

func (h *harness) waitUntilHealthy() {
	h.t.Helper()
	h.requireNoError(h.WaitUntilReady(h.t.Context()))
	h.runCommand("status --wait 90s", 0, "OK")
}

func (h *harness) waitForReport(isExpected func(*admin.Report) bool) {
	h.t.Helper()
	h.waitUntil("the status is as expected", func() bool {
		report, err := h.Admin.GetReport(h.t.Context())
		return err == nil && isExpected(report)
	})
}

// startRunbookHarness returns a hot-only cluster whose generator runs until it is canceled.
func startRunbookHarness(t *testing.T, editOptions func(*bench.Options)) *harness {
	return startHarness(t, devcluster.Options{NodeCount: 6, SpareNodeCount: 1}, func(options *bench.Options) {
		options.Workload, options.ColdShare, options.OperationCount, options.ConnectionCount = "get=4,put=4,delete=1,list=1", 0, 0, 12
		options.Sizes = "1KiB-16KiB"
		// No endpoint of these loads may fail, so only the request timeout decides that an answer is too late.
		options.ProbeTimeout, options.IsFailoverDisabled = options.RequestTimeout, true
		if editOptions != nil {
			editOptions(options)
		}
	})
}

// runUnderLoad fails on any error that a client sees during procedure.
func (h *harness) runUnderLoad(procedure func()) {
	h.t.Helper()
	ctx, cancel := context.WithCancel(h.t.Context())
	var tasks sync.WaitGroup
	defer func() { cancel(); tasks.Wait() }()
	for _, node := range h.Nodes() {
		tasks.Go(func() { h.watchForStalls(ctx, node) })
	}
	tasks.Go(func() {
		if report, err := h.generator.Run(ctx); err != nil || report.Total.LiveErrorCount+report.Total.DeadEndpointErrorCount > 0 ||
			report.Total.SuccessCount == 0 {
			h.t.Errorf("load failed: %v\n%v", err, report)
		}
	})
	procedure()
}

func TestRollingRestartBehindLoadBalancerCausesNoClientError(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, func(options *bench.Options) { options.Endpoints = []string{startLoadBalancer(t, options.Endpoints)} })
	h.runUnderLoad(func() {
		for range devcluster.ControllerCount {
			status, err := h.Admin.GetStatus()
			h.requireNoError(err)
			leader := h.Controllers()[status.LeaderID-1]
			h.requireNoError(os.Truncate(leader.LogPath, 0))
			h.requireNoError(leader.Stop())
			if log := leader.ReadLogTail(); !strings.Contains(log, "transferred leadership") {
				t.Errorf("%s stopped without a transfer of leadership:\n%s", leader.Name, log)
			}
			h.waitForReport(func(report *admin.Report) bool { return !report.Controllers[status.LeaderID-1].IsReachable })
			h.requireNoError(leader.Start())
			h.waitUntilHealthy()
		}
		for index, node := range h.Nodes() {
			processes := []*devcluster.Process{h.Daemons()[index], node}
			h.requireNoError(applyToAll(processes, (*devcluster.Process).Stop))
			h.requireNoError(applyToAll(processes, (*devcluster.Process).Start))
			h.waitUntilHealthy()
		}
	})
	h.verifyObjects()
}

func TestReplacedDiskAndControllerAreRefilled(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, func(options *bench.Options) { options.Endpoints = options.Endpoints[1:] })
	h.runUnderLoad(func() {
		for _, process := range []*devcluster.Process{h.Nodes()[0], h.Controllers()[0]} {
			h.requireNoError(process.Stop())
			h.requireNoError(process.EmptyDataDirectory())
			h.requireNoError(process.Start())
			h.waitUntilHealthy()
		}
	})
	h.waitUntilHealthy()
	h.runCommand("verify --json", 0, `"degraded_objects": 0`)
	h.verifyObjects()
}

func TestAddedNodeReplacesRemovedNode(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, func(options *bench.Options) { options.Endpoints = options.Endpoints[2:] })
	h.runUnderLoad(func() {
		_, err := h.AddNodes(t.Context(), 1)
		h.requireNoError(err)
		h.runCommand("node remove node-0", 0, "Applied")
		h.runCommand("node progress node-0 --wait", 0, "node-0 is safe to switch off")
		h.requireNoError(h.Nodes()[0].Stop())
		h.runCommand("node revoke node-1", 2, "--yes")
		h.runCommand("node revoke node-1 --yes", 0, "Revoked")
		h.runCommand("node progress node-1 --wait", 0, "all partitions have left")
		h.requireNoError(h.Nodes()[1].Stop())
		h.waitUntilHealthy()
	})
	h.runCommand("verify --json", 0, `"degraded_objects": 0`)
	h.verifyObjects()
}

func TestLostQuorumIsNamedAndRebuilt(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, nil)
	h.runCommand("partition rebuild hot/0 --dry-run", 1, "needs no rebuild")
	for _, action := range []func(*devcluster.Process) error{
		(*devcluster.Process).Kill, (*devcluster.Process).EmptyDataDirectory, (*devcluster.Process).Start,
	} {
		h.requireNoError(applyToAll(h.Nodes()[:3], action))
	}
	h.waitForReport(func(report *admin.Report) bool {
		return !slices.ContainsFunc([]int{0, 1, 2}, func(index int) bool { return report.Nodes[index].Statistics.RecoveringPartitionCount == 0 })
	})
	h.runCommand("status --check", 1, "lost their data: hot/")
	h.runCommand("partition rebuild --all --dry-run", 0, "recent_changes")
	h.runCommand("partition rebuild --all --reason test", 2, "--yes")
	h.runCommand("partition rebuild --all --reason test --yes", 0, "Ordered")
	h.requireNoError(h.WaitUntilReady(t.Context()))
	h.waitUntil("every rebuild order is finished", func() bool {
		m, err := h.Admin.FetchMap(t.Context())
		h.requireNoError(err)
		return len(m.RebuildOrders) > 0 &&
			!slices.ContainsFunc(m.RebuildOrders, func(order *catalog.RebuildOrder) bool { return !order.IsFinished })
	})
	result, err := h.Admin.VerifyObjects(t.Context(), admin.VerifyOptions{FindingLimit: admin.DefaultFindingLimit})
	if err != nil || result.UnreadablePartitionCount > 0 || result.ObjectCount == result.LostObjectCount {
		t.Fatalf("verification=%+v error=%v, expected every partition and some objects to be readable", result, err)
	}
}
