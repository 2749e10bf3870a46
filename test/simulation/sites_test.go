package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

// A site loses power under the workload. Then the usual faults and changes of zones follow, and a site is
// lost again. The cluster must do without it whatever `status` has promised for the resulting layout.
func TestSimulationWithSites(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 24, runSiteLoss, "policy.hot", "policy.cold", "site.readable", "site.writable", "site.read_only", "fault.set_zone")
}

func drawZone(world *sim.World, site int) string {
	return fmt.Sprintf("site%d/rack%d", site, world.Random.IntN(3))
}

func runSiteLoss(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	options := drawOptions(world)
	options.policy = sim.DrawElement(world, ring.Hot, ring.Cold)
	options.spareNodeCount = sim.DrawElement(world, 1, 4)
	for index := range options.policy.MinListLength() + options.spareNodeCount {
		options.zones = append(options.zones, drawZone(world, index%3))
	}
	c := newCluster(world, options)
	if tolerance := c.assessLayout(); tolerance.SiteCount != 3 || len(tolerance.RequiredSites) > 0 {
		c.reportViolation("zones=%v: the initial layout survives only %v", options.zones, tolerance)
	}
	w := startWorkload(c, false)
	world.RunFor(world.DrawDuration(2 * time.Second))
	restoreSite := c.failSite(ring.GetSite(drawZone(world, world.Random.IntN(3))))
	world.RunFor(world.DrawDuration(6 * time.Second))
	restoreSite()

	faults := newFaultSet(w)
	c.StartMessageFaults()
	w.InjectFaults(faultCount/3, append(faults.listFaults(), sim.Fault{Name: "set_zone", Weight: 20, Inject: func() bool {
		node := controlapi.NodeZone{Node: sim.DrawElement(world, c.hosts...).makeSelector().Node, Zone: drawZone(world, world.Random.IntN(3))}
		return faults.changeMembership(controlapi.MembershipChange{Rezone: []controlapi.NodeZone{node}})
	}}))
	c.Stop()
	c.declareDestroyedHosts()
	g := c.checkConvergence(w.checkWorkersReturned)
	g.writeAllPartitions()
	c.runUntil(repairTimeout, func() error { return c.disks.checkRedundancy(true) })
	g.checkPromisesWithoutSite(ring.GetSite(drawZone(world, world.Random.IntN(3))))
	c.history.checkLinearizability()
	return c.collectResult()
}

func (c *cluster) assessLayout() *admin.FaultTolerance {
	return admin.Assess(&controlapi.Status{Revision: c.getMap().Revision}, c.getMap()).FaultTolerance
}

func (c *cluster) failSite(site string) (restoreSite func()) {
	c.Tracef("fail site=%s", site)
	hosts := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool {
		return h.isDestroyed || ring.GetSite(c.getMap().FindNode(h.id).Zone) != site
	})
	for _, h := range hosts {
		h.cutPower()
	}
	return func() {
		for _, h := range hosts {
			h.restorePower()
		}
	}
}

// checkPromisesWithoutSite requires a fully redundant cluster.
func (g *gateway) checkPromisesWithoutSite(site string) {
	c := g.cluster
	tolerance := c.assessLayout()
	if c.violation != nil || len(tolerance.RequiredSites[site]) > 0 {
		return
	}
	c.failSite(site)
	c.Counts["site.readable"]++
	g.readAllVersions()
	if slices.Contains(tolerance.SitesRequiredForWrites[site], c.options.policy.String()) {
		c.Counts["site.read_only"]++
	} else {
		c.Counts["site.writable"]++
		g.writeAllPartitions()
		g.readAllVersions()
	}
	c.runUntil(listingTimeout, g.checkListings)
}
