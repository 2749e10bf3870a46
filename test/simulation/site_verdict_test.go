package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestStatusClaimsNoSiteThatARecentObjectNeeds(t *testing.T) {
	t.Parallel()
	simtest.RedirectLog()
	world := sim.NewWorld(1)
	defer world.Close()
	options := clusterOptions{policy: ring.Cold, partitionCount: 2, timeScale: time.Second, clusterVersion: rpc.SupportedClusterVersion}
	for index := range ring.Cold.MinListLength() {
		options.zones = append(options.zones, fmt.Sprintf("site%d/rack", index%3))
	}
	c := newCluster(world, options)
	s := &scenario{c.startGateway(func(*gateway) {}), t, catalog.MakeObjectKey(c.createBucket(plainBucket, nil), "key")}
	requireClaim := func(expected bool) {
		t.Helper()
		var report *admin.Report
		c.admin.Run(time.Minute, func() {
			report = admin.BuildReport(c.admin.getEnvironment(), testutil.MustSucceed(c.admin.controller.GetStatus()))
			report.ConfirmFaultTolerance(c.admin.getEnvironment())
		})
		summary, layout := report.Summarize(), report.FaultTolerance.String()
		if report.Health != admin.HealthOK || strings.Contains(summary, "data is safe") != expected ||
			strings.Contains(layout, "or of any one site") != expected {
			t.Fatalf("findings=%v summary=%q layout=%q, but expects_claim=%t", report.Findings, summary, layout, expected)
		}
	}
	// No daemon finds the change, so the object keeps the fragments of its write.
	putWithout := func(absent ring.NodeID) {
		c.network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, method.Name == "register.list_work" || to == rpc.NodePeer(absent) && strings.HasPrefix(method.Name, "blob.put")
		}
		s.runTask(func() { s.requireCode(s.putObject(s.key, 100, object.PutInput{}), "") })
	}
	world.RunFor(time.Minute)
	putWithout(0)
	requireClaim(true)
	putWithout(s.findHost(11).id)
	requireClaim(false)
	s.dropRequests()
	world.RunFor(2 * time.Minute)
	requireClaim(true)
}
