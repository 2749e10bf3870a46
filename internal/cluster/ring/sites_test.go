package ring

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// createSiteMembers assigns the nodes to the sites in rotation, and those of a site to its racks.
func createSiteMembers(nodeCount, devicesPerNode, siteCount, racksPerSite int) []Member {
	members := createMembers(nodeCount, devicesPerNode, siteCount)
	for index, member := range members {
		members[index].Zone = fmt.Sprint(member.Zone, SiteSeparator, int(member.Node-1)/siteCount%racksPerSite)
	}
	return members
}

// drawSiteMembers puts the zones of drawMembers into sites. Some zones remain sites by themselves.
func drawSiteMembers(t *rapid.T, policy Policy) []Member {
	members, zones, sites := drawMembers(t, policy), map[string]string{}, rapid.IntRange(-1, rapid.IntRange(0, 4).Draw(t, "max_site"))
	for index, member := range members {
		if zones[member.Zone] == "" {
			zones[member.Zone] = member.Zone
			if site := sites.Draw(t, "site"); site >= 0 {
				zones[member.Zone] = fmt.Sprint(site, SiteSeparator, member.Zone)
			}
		}
		members[index].Zone = zones[member.Zone]
	}
	return members
}

// findLargestDomainCount returns the most positions that one domain holds among the first prefixLength of any list.
func findLargestDomainCount(r *Ring, members []Member, getDomain func(zone string) string, prefixLength int) (largestCount int) {
	domains := map[DeviceID]string{}
	for _, member := range members {
		domains[member.Device] = getDomain(member.Zone)
	}
	for placement := range r.Placements() {
		counts := map[string]int{}
		for _, device := range placement.Target()[:prefixLength] {
			counts[domains[device]]++
			largestCount = max(largestCount, counts[domains[device]])
		}
	}
	return largestCount
}

func getZone(zone string) string { return zone }

func checkSiteConstraints(t *rapid.T, r *Ring, members []Member) {
	sites := slices.Clone(members)
	zoneNodes := map[string]map[NodeID]bool{}
	for index, member := range members {
		sites[index].Zone = GetSite(member.Zone)
		zoneNodes[member.Zone] = maps.Collect(maps.All(zoneNodes[member.Zone]))
		zoneNodes[member.Zone][member.Node] = true
	}
	checkLimits(t, r, sites)
	policy, safePositionCount := r.Policy(), 0
	for _, nodes := range zoneNodes {
		safePositionCount += min(len(nodes), policy.FaultTolerance())
	}
	count := findLargestDomainCount(r, members, getZone, policy.MinListLength())
	if safePositionCount >= policy.MinListLength() && count > policy.FaultTolerance() {
		t.Fatalf("a zone holds position_count=%d, expected at most %d", count, policy.FaultTolerance())
	}
}

func TestSitesAndRacksSatisfyTheirLimitsAndConverge(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		policy := drawPolicy(t)
		before, after := drawSiteMembers(t, policy), drawSiteMembers(t, policy)
		r := buildRing(t, policy, rapid.IntRange(1, 200).Draw(t, "partition_count"), before)
		for _, members := range [][]Member{before, after} {
			checkSiteConstraints(t, r, members)
			if moves := planMoves(t, r, members); len(moves) > 0 {
				t.Fatalf("an unchanged membership has move_count=%d", len(moves))
			}
			r = startMoves(t, r, planMoves(t, r, after))
		}
	})
}

func TestEqualSitesAndRacksHoldEvenNumbersOfCopies(t *testing.T) {
	t.Parallel()
	for _, shape := range [][2]int{{1, 3}, {2, 2}, {3, 2}, {3, 4}, {4, 3}} {
		for _, policy := range []Policy{Hot, Cold} {
			siteCount, zoneCount, copyCount := shape[0], shape[0]*shape[1], policy.CopyCount()
			before := createSiteMembers(120, 1, siteCount, shape[1])
			r := buildRing(t, policy, 400*len(before)/copyCount, before)
			siteCopyCount, zoneCopyCount := findLargestDomainCount(r, before, GetSite, copyCount), findLargestDomainCount(r, before, getZone, copyCount)
			if siteCopyCount != (copyCount+siteCount-1)/siteCount || zoneCopyCount != (copyCount+zoneCount-1)/zoneCount {
				t.Errorf("policy=%v shape=%v: a site holds %d copies and a rack %d", policy, shape, siteCopyCount, zoneCopyCount)
			}
			if imbalance := measureImbalance(Summarize(r, nil), before, getDeviceID, getCopyCount); imbalance > 0.02 {
				t.Errorf("policy=%v shape=%v: imbalance=%.3f, expected at most 0.02", policy, shape, imbalance)
			}
		}
	}
}

func TestLossOfADiskKeepsOneFragmentInEachRack(t *testing.T) {
	members := createSiteMembers(60, 24, 3, 4)
	r := buildRing(t, Cold, 512, members)
	if count := findLargestDomainCount(startMoves(t, r, planMoves(t, r, members[1:])), members, getZone, Cold.CopyCount()); count != 1 {
		t.Errorf("a rack holds fragment_count=%d, expected 1", count)
	}
}

func TestColdListsKeepTheWriteRuleWithoutAnySite(t *testing.T) {
	// One site has half of the weight.
	members := createSiteMembers(48, 1, 3, 2)
	for index := 0; index < len(members); index += 3 {
		members[index].Weight *= 2
	}
	r := buildRing(t, Cold, 256, members)
	if count := findLargestDomainCount(r, members, GetSite, Cold.MaxListLength()); Cold.MaxListLength()-count < Cold.WriteCount() {
		t.Errorf("a site holds position_count=%d", count)
	}
}
