package cluster_test

import (
	"testing"

	"ringstore/internal/tools/devcluster"
)

func TestRestartedControllersWaitForTheWitnesses(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, nil)
	h.waitUntilHealthy()
	silentNodes := h.Nodes()[:len(h.Nodes())/2+1]
	h.requireNoError(applyToAll(silentNodes, (*devcluster.Process).Kill))
	h.runCommand("tenant create unwitnessed", 1, "too few nodes have stored it")
	h.requireNoError(applyToAll(h.Controllers(), (*devcluster.Process).Kill))
	h.requireNoError(applyToAll(h.Controllers()[1:], (*devcluster.Process).Start))
	h.runCommand("status --check", 1, "until the nodes confirm their catalog")
	h.runCommand("usage --timeout 5s", 1, "have not confirmed their catalog")
	h.requireNoError(applyToAll(silentNodes, (*devcluster.Process).Start))
	h.requireNoError(h.Controllers()[0].Start())
	h.waitUntilHealthy()
	h.runCommand("tenant create witnessed", 0, "")
	h.verifyObjects()
}
