package cluster_test

import (
	"testing"
	"time"

	"ringstore/internal/service/admin"
	"ringstore/internal/tools/devcluster"
)

func TestDisksAreReplacedByTheRunbookWhileMostDaemonsArePaused(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, nil)
	h.waitUntilHealthy()
	h.runCommand("node can-stop node-0 node-1", 0, "can stop")
	h.runCommand("node can-stop node-0 node-1 node-2", 1, "too few devices")
	h.runCommand("node can-stop", 2, "--zone")
	h.requireNoError(applyToAll(h.Daemons()[:4], (*devcluster.Process).Pause))
	for _, node := range h.Nodes()[:3] {
		h.requireNoError(node.Kill())
		// The node is not marked down yet.
		h.runCommand("status --check", 1, node.Name)
		h.requireNoError(node.EmptyDataDirectory())
		h.requireNoError(node.Start())
		h.runCommand("status --wait 100s", 0, "daemon is silent")
		result, err := h.Admin.VerifyObjects(t.Context(), admin.VerifyOptions{FindingLimit: admin.DefaultFindingLimit})
		if err != nil || result.MisplacedObjectCount+result.DegradedObjectCount+result.UnavailableObjectCount+result.LostObjectCount > 0 {
			t.Fatalf("the health is ok after the replacement of %s, but verification=%+v error=%v", node.Name, result, err)
		}
	}
	h.verifyObjects()
}

func TestVerifyWaitsForSlowNodes(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, nil)
	h.runCommand("settings set node-down-after=5m", 0, "")
	h.waitUntilHealthy()
	// The records keep their quorum.
	slowNodes := h.Nodes()[:2]
	h.requireNoError(applyToAll(slowNodes, (*devcluster.Process).Pause))
	resumed := make(chan error, 1)
	time.AfterFunc(3*time.Second, func() { resumed <- applyToAll(slowNodes, (*devcluster.Process).Resume) })
	result, err := h.Admin.VerifyObjects(t.Context(), admin.VerifyOptions{})
	h.requireNoError(<-resumed)
	if err != nil || result.ObjectCount == 0 || result.DegradedObjectCount+result.UnavailableObjectCount+int64(len(result.SilentNodes)) > 0 {
		t.Fatalf("verification=%+v error=%v, expected every copy", result, err)
	}
}
