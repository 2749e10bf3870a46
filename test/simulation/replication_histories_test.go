package simulation

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
)

func TestSimulationWithDivergedHistories(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 8, runHistorySimulation, "site.deleted", "site.failover")
}

// hasExpiredDivergedWrite reports whether a write of the new primary has expired before the failback. Without the versions above
// it, the former primary's would be conflicts.
func (m *historyModel) hasExpiredDivergedWrite(site int, name string, versions []object.Info) bool {
	isExpired := func(write *modelWrite) bool { return !write.isDeleted && !containsVersion(versions, write.id) }
	return m.divergedCounts != nil && site == m.primary && slices.ContainsFunc(m.writes[name][m.divergedCounts[name]:], isExpired)
}

// runClients lets clients use the primaries for dayCount lifecycle days. They are idle in a share of the runs, so that only rules act.
func (m *historyModel) runClients(dayCount int) {
	rate := sim.DrawElement(m.world, 0, 0.15, 0.6)
	for end := m.world.Now().Add(time.Duration(dayCount) * siteLifecycleDay); m.world.Now().Before(end); m.world.RunFor(2 * time.Second) {
		site, name := m.primary, sim.DrawElement(m.world, m.sites.names...)
		if m.divergedCounts != nil && m.world.DrawBool(0.4) {
			site = 1 - site
		}
		versions := slices.DeleteFunc(m.listVersions(site, name), func(info object.Info) bool { return info.IsExpiry })
		switch action := m.world.Random.IntN(10); {
		case !m.world.DrawBool(rate):
		case action < 4 && len(versions) > 0 && !m.hasExpiredDivergedWrite(site, name, versions):
			m.deleteWrite(site, name, sim.DrawElement(m.world, versions[0], sim.DrawElement(m.world, versions...)).VersionID)
		case action < 6:
			m.addWrite(m.putMarker, site, name)
		default:
			m.addWrite(m.putVersion, site, name)
		}
	}
}

// runHistorySimulation has no faults within a site. Its sites have their own clocks and lifecycle rules.
func runHistorySimulation(seed uint64) (map[string]int, error) {
	world := sim.NewWorld(seed)
	defer world.Close()
	c := newCluster(world, clusterOptions{policy: ring.Hot, partitionCount: 1, timeScale: time.Second, splitThreshold: 1000})
	m := newHistoryModel(newSiteModel(c, 6, map[string][]byte{}))
	world.RunFor(10 * time.Second)
	c.sites.failureRate = 0.02
	c.sites.clockOffsets[world.Random.IntN(2)] = sim.DrawElement(world, 0, 30*time.Second, 10*time.Minute)
	for _, name := range c.sites.names {
		for range 2 {
			m.addWrite(m.putVersion, 0, name)
		}
	}
	for round := 0; round < 2 && c.violation == nil; round++ {
		for site := range 2 {
			m.setRule(site, sim.DrawElement[int32](world, 0, siteExpirationDayCount), sim.DrawElement[int32](world, 0, 2, 2))
		}
		m.runClients(sim.DrawElement(world, 1, 5))
		c.sites.isCut = true
		m.runClients(1)
		m.failOver()
		c.Counts["site.failover"]++
		m.runClients(3)
		m.failBack()
		m.checkHistories()
		switch world.Random.IntN(3) {
		case 0:
			m.switchRoles()
		case 1:
			m.replaceLink()
		}
		m.checkHistories()
	}
	m.setRule(m.primary, 0, 0)
	m.waitForSite(1 - m.primary)
	m.restoreTrash(1 - m.primary)
	for _, name := range c.sites.names {
		// A restore returns what has expired, whose position only the site that has expired it knows.
		restored, previous := m.listVersions(1-m.primary, name), m.listVersions(m.primary, name)
		isRevived := func(write *modelWrite) bool { return write.isDeleted && containsVersion(restored, write.id) }
		if slices.ContainsFunc(m.writes[name], isRevived) || len(previous) > 0 && !previous[0].IsExpiry && restored[0].VersionID != previous[0].VersionID {
			c.reportViolation("key=%s has %v after a restore at the replica, and %v at the primary", name, describeVersions(restored),
				describeVersions(previous))
		}
		remaining := slices.DeleteFunc(slices.Clone(restored), func(info object.Info) bool { return info.IsExpiry })
		for _, write := range slices.Backward(m.writes[name]) {
			if len(remaining) > 0 && remaining[0].VersionID == write.id {
				remaining = remaining[1:]
			}
		}
		if len(remaining) > 0 {
			c.reportViolation("key=%s has %v after a restore at the replica: version_id=%s is out of order", name, describeVersions(restored),
				remaining[0].VersionID)
		}
	}
	return c.collectResult()
}
