package ring

import (
	"slices"
	"strings"
)

// SiteSeparator divides a zone of the form SITE/RACK.
const SiteSeparator = "/"

// GetSite returns the site of a zone. A zone without SiteSeparator is a site by itself.
func GetSite(zone string) string {
	site, _, _ := strings.Cut(zone, SiteSeparator)
	return site
}

// zoneSpread is the distribution of a list prefix over the failure domains. Site s holds from minCounts[s] to
// maxCounts[s] positions: its share per partition, rounded down and up. extraCount sites hold more than their minimum.
type zoneSpread struct {
	minCounts, maxCounts []int
	extraCount           int
	// maxZoneCounts holds the share of each zone, rounded up. Their sum over a site is at least its maxCounts, so a
	// site that may take a position always has a zone for it. A minimum for each zone would not guarantee that.
	maxZoneCounts []int
}

// domainLimits holds the most positions of a list prefix in one site and in one zone.
type domainLimits struct{ site, zone int }

// countSitePositions returns the number of positions that fit on distinct nodes of site.
func (l domainLimits) countSitePositions(site *domain) (positionCount int) {
	for _, zone := range site.children {
		positionCount += min(l.zone, len(zone.children))
	}
	return min(l.site, positionCount)
}

// canFill reports whether positionCount positions fit on distinct nodes within limits.
func (t *topology) canFill(positionCount int, limits domainLimits) bool {
	for _, site := range t.root.children {
		positionCount -= limits.countSitePositions(site)
	}
	return positionCount <= 0
}

// survivesZoneLoss reports whether the zones allow lists that keep a quorum and enough copies without any one zone.
func (t *topology) survivesZoneLoss() bool {
	return t.canFill(t.policy.MinListLength(), domainLimits{site: t.listLength, zone: t.policy.FaultTolerance()})
}

// survivesSiteLoss is like survivesZoneLoss, and implies it.
func (t *topology) survivesSiteLoss() bool {
	return t.canFill(t.policy.MinListLength(), domainLimits{site: t.policy.FaultTolerance(), zone: t.listLength})
}

// computeLimits returns the limits among the copies, and in the whole list. A limit overrides weights,
// so there is none unless it lets the ring survive the loss of a site or of a zone.
func (t *topology) computeLimits() [groupCount]domainLimits {
	copies, list := domainLimits{t.policy.CopyCount(), t.policy.CopyCount()}, domainLimits{t.listLength, t.listLength}
	tighten := func(copyLimit, listLimit *int) {
		// The other domains should have enough devices for the write rule, and every voter is under the limit of the copies.
		*copyLimit, *listLimit = t.policy.FaultTolerance(), max(t.policy.FaultTolerance(), t.listLength-t.policy.WriteCount())
		for !t.canFill(t.listLength, list) {
			*listLimit++
		}
	}
	if t.survivesSiteLoss() {
		tighten(&copies.site, &list.site)
	}
	if t.survivesZoneLoss() {
		tighten(&copies.zone, &list.zone)
	}
	return [...]domainLimits{copies, list}
}

// roundCopyShares gives each child of parent the same number of copies of every partition, if that is within
// the tolerance of all of them. Otherwise the loss of one disk among three equal zones would put two
// replicas of some partitions into one zone.
func (t *topology) roundCopyShares(parent *domain) {
	everyPartition := t.getShareOfEveryPartition()
	roundShare := func(d *domain) int64 {
		return (d.shares[copyGroup] + everyPartition/2) / everyPartition * everyPartition
	}
	if parent.shares[copyGroup]%everyPartition != 0 || slices.ContainsFunc(parent.children, func(child *domain) bool {
		difference := roundShare(child) - child.shares[copyGroup]
		return max(difference, -difference) > child.shares[copyGroup]/toleranceDivisor
	}) {
		return
	}
	for _, child := range parent.children {
		child.shares[copyGroup] = roundShare(child)
		child.distributeShare(copyGroup)
	}
}

// computeSpread requires the shares up to group. A domain's share of the list is at least its share of
// the copies, so every partial row that satisfies both spreads can be completed.
func (t *topology) computeSpread(group int) zoneSpread {
	everyPartition := t.getShareOfEveryPartition()
	getMaxCount := func(d *domain) int { return int((d.sumShares(group) + everyPartition - 1) / everyPartition) }
	var spread zoneSpread
	_, spread.extraCount = t.getGroupBounds(group)
	for _, site := range t.root.children {
		minCount := int(site.sumShares(group) / everyPartition)
		spread.minCounts, spread.maxCounts = append(spread.minCounts, minCount), append(spread.maxCounts, getMaxCount(site))
		spread.extraCount -= minCount
	}
	for _, zone := range t.zones {
		spread.maxZoneCounts = append(spread.maxZoneCounts, getMaxCount(zone))
	}
	return spread
}

// sumShares returns the share of d in the positions up to the end of lastGroup.
func (d *domain) sumShares(lastGroup int) (total int64) {
	for _, share := range d.shares[:lastGroup+1] {
		total += share
	}
	return total
}

// Layout describes what the zones of a membership mean for a ring.
type Layout struct {
	// SurvivesZoneLoss means that every partition stays readable without any one zone.
	SurvivesZoneLoss bool
	// ExcessShare is the fraction of all list positions that devices hold above their weighted shares.
	ExcessShare float64
	TotalWeight int64
}

// DescribeLayout needs no ring, and its cost does not depend on the partition count.
func DescribeLayout(policy Policy, members []Member) (Layout, error) {
	t, err := newTopology(policy, 1, members)
	if err != nil {
		return Layout{}, err
	}
	layout := Layout{SurvivesZoneLoss: t.survivesZoneLoss()}
	for _, zone := range t.zones {
		layout.TotalWeight += zone.weight
	}
	for _, zone := range t.zones {
		for _, node := range zone.children {
			share := float64(node.sumShares(handoffGroup)) / float64(t.root.sumShares(handoffGroup))
			layout.ExcessShare += max(0, share-float64(node.weight)/float64(layout.TotalWeight))
		}
	}
	return layout, nil
}
