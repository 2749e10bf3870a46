package cluster_test

import (
	"slices"
	"testing"

	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

func TestRemovalLogOutlivesARetiredNode(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{NodeCount: 6, Settings: []string{"checkpoint-interval=500ms"}}
	h := startHarness(t, options, func(options *bench.Options) { options.ColdShare, options.KeyCount = 0, 100 })
	h.runCommand("node remove node-5", 0, "Applied")
	h.runCommand("node progress node-5 --wait", 0, "node-5 is safe to switch off")
	environment := testutil.MustSucceed(h.Admin.Connect(t.Context())).Environment
	retired, reason := environment.Maps.Current().FindNodeByName("node-5").ID, removal.Reason(register.ReasonSurplus)
	h.waitUntil("another node holds an entry of node-5", func() bool {
		for node := range environment.Maps.Current().AllNodes() {
			client := removal.Client(jobs.Client{Environment: environment, Node: node.ID})
			page, err := client.QueryLog(removal.LogQuery{Origin: retired, Reason: reason, Action: removal.ActionRemoved, Limit: 1})
			if err == nil && node.ID != retired && len(page.Entries) > 0 {
				return true
			}
		}
		return false
	})
	h.requireNoError(h.Nodes()[5].Kill())
	var log *admin.RemovalLog
	h.waitUntil("all other nodes answer", func() bool {
		log = testutil.MustSucceed(h.Admin.QueryRemovalLog(t.Context(),
			admin.RemovalQuery{Node: "node-5", Reason: reason, Action: removal.ActionRemoved, Limit: 100}))
		return slices.Equal(log.SilentNodes, []string{"node-5"})
	})
	if len(log.Entries) == 0 || slices.ContainsFunc(log.Entries, func(entry admin.RemovalEntry) bool {
		return entry.Node != "node-5" || entry.DeviceName == ""
	}) {
		t.Errorf("entries=%+v, expected those of node-5, with the names of its devices", log.Entries)
	}
}
