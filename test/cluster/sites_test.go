package cluster_test

import (
	"testing"

	"ringstore/internal/service/admin"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

func TestBothPoliciesStayWritableWithoutASite(t *testing.T) {
	t.Parallel()
	zones := []string{"a/1", "b/1", "c/1", "a/2", "b/2", "c/2"}
	h := startHarness(t, devcluster.Options{NodeCount: 16, Zones: zones}, func(options *bench.Options) {
		options.Workload, options.Sizes, options.OperationCount = "get=4,put=4,delete=1,list=1", "1KiB-96KiB", 1000
	})
	h.waitUntilHealthy()
	h.waitForReport(func(report *admin.Report) bool { return !report.FaultTolerance.HasUnconfirmedObjects })
	h.runCommand("status", 0, "or of any one zone, or of any one site\n")
	h.runCommand("node can-stop --zone a --wait 1m", 0, "node-0, node-3, node-6, node-9, node-12, node-15 can stop")
	h.runCommand("node set-zone node-0 a/1/2", 1, "rack")

	// Site a has the most nodes, and one of the controllers.
	site := []*devcluster.Process{h.Controllers()[0]}
	for index := 0; index < len(h.Nodes()); index += 3 {
		site = append(site, h.Nodes()[index], h.Daemons()[index])
	}
	h.requireNoError(applyToAll(site, (*devcluster.Process).Kill))
	h.verifyObjects()
	h.runLoad(nil)
	h.verifyObjects()
	h.runCommand("tenant create during-outage", 0, "during-outage")
	h.requireNoError(applyToAll(site, (*devcluster.Process).Start))
	h.waitUntilHealthy()

	h.runCommand("node set-zone node-2 node-5 a/3", 0, "Applied")
	h.runCommand("ring progress --wait", 0, "0 partitions to move")
	h.runCommand("status", 0, `sites whose loss would lose objects: "a" (cold)`)
	h.verifyObjects()
}
