package cluster_test

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
)

func hasFinding(report *admin.Report, code string) bool {
	return slices.ContainsFunc(report.Findings, func(finding admin.Finding) bool { return finding.Code == code })
}

// listenSilently returns an address that accepts connections and never answers.
func listenSilently(t *testing.T) string {
	listener := testutil.MustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

func TestNodeThatNoPeerReachesIsNotHealthy(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, nil)
	address := testutil.MustSucceed(h.Admin.GetStatus()).Nodes[1].Address
	h.runCommand("node set-address node-1 "+listenSilently(t), 0, "The address")
	h.waitForReport(func(report *admin.Report) bool {
		return hasFinding(report, "nodes_unreachable") && report.DownNodeCount == 1
	})
	h.runCommand("status --check", 1, "their peers cannot reach: node-1")
	h.runCommand("node set-address node-1 "+address, 0, "The address")
	h.waitUntilHealthy()
	h.verifyObjects()
}

func TestDisproportionateJoinAwaitsApproval(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, nil)
	var change controlapi.MembershipChange
	for index, node := range h.Nodes() {
		change.Rezone = append(change.Rezone, controlapi.NodeZone{Node: node.Name, Zone: fmt.Sprint("rack", index%2)})
	}
	testutil.MustSucceed(h.Admin.Administer(controlapi.AdminChange{ChangeMembership: &change}))
	h.runCommand("ring progress --wait", 0, "0 partitions to move")

	// A third zone must hold a voter of every partition, whatever its weight.
	output := filepath.Join(t.TempDir(), "nodes")
	h.runCommand("node add small="+listenSilently(t)+"@rakc1 --device disk0=10 -o "+output, 0, "awaits approval")
	h.runCommand("status --check", 1, "far more than their share: small")
	h.runCommand("ring progress", 0, "0 partitions to move")
	h.runCommand("node approve small --dry-run --json", 0, `"positions_after": 64`)
	h.runCommand("node set-zone small rack1", 0, "Applied")
	h.runCommand("node approve small", 0, "Applied")
	h.runCommand("ring abort --all", 0, "Aborted")
	h.runCommand("ring progress --wait", 1, "an abort holds")
	if report := testutil.MustSucceed(h.Admin.GetReport(t.Context())); hasFinding(report, "nodes_await_approval") ||
		report.HeldPartitionCount == 0 {
		t.Errorf("held_partitions=%d findings=%+v, expected held moves to the approved node", report.HeldPartitionCount, report.Findings)
	}
}
