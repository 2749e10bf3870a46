package ring

import "slices"

// zoneSpread is the distribution of a list prefix over the zones. Zone z holds from minCounts[z] to
// maxCounts[z] positions: its share per partition, rounded down and up. extraCount zones hold more than their minimum.
type zoneSpread struct {
	minCounts, maxCounts []int
	extraCount           int
}

// canFill reports whether positionCount positions fit on distinct nodes with at most zoneLimit in each zone.
func (t *topology) canFill(positionCount, zoneLimit int) bool {
	for _, zone := range t.root.children {
		positionCount -= min(zoneLimit, len(zone.children))
	}
	return positionCount <= 0
}

// survivesZoneLoss reports whether the zones allow lists that keep a quorum and enough copies without any one zone.
func (t *topology) survivesZoneLoss() bool {
	return t.canFill(max(t.policy.CopyCount(), t.policy.VoterCount()), t.policy.FaultTolerance())
}

// computeZoneLimits returns the most positions that one zone may hold among the copies, and in the whole
// list. A limit overrides weights, so there is none unless it lets the ring survive the loss of a zone.
func (t *topology) computeZoneLimits() [groupCount]int {
	if !t.survivesZoneLoss() {
		return [...]int{t.policy.CopyCount(), t.listLength}
	}
	// The other zones should have enough devices for the write rule, and every voter is under the limit of the copies.
	listLimit := max(t.policy.FaultTolerance(), t.listLength-policies[t.policy].writeCount)
	for !t.canFill(t.listLength, listLimit) {
		listLimit++
	}
	return [...]int{t.policy.FaultTolerance(), listLimit}
}

// roundZoneCopyShares gives each zone the same number of copies of every partition, if that is within
// the tolerance of all zones. Otherwise the loss of one disk among three equal zones would put two
// replicas of some partitions into one zone.
func (t *topology) roundZoneCopyShares() {
	everyPartition := t.getShareOfEveryPartition()
	roundShare := func(zone *domain) int64 {
		return (zone.shares[copyGroup] + everyPartition/2) / everyPartition * everyPartition
	}
	if slices.ContainsFunc(t.root.children, func(zone *domain) bool {
		difference := roundShare(zone) - zone.shares[copyGroup]
		return max(difference, -difference) > zone.shares[copyGroup]/toleranceDivisor
	}) {
		return
	}
	for _, zone := range t.root.children {
		zone.shares[copyGroup] = roundShare(zone)
		zone.distributeShare(copyGroup)
	}
}

// computeSpread requires the shares up to group. A zone's share of the list is at least its share of
// the copies, so every partial row that satisfies both spreads can be completed.
func (t *topology) computeSpread(group int) zoneSpread {
	everyPartition := t.getShareOfEveryPartition()
	var spread zoneSpread
	_, spread.extraCount = t.getGroupBounds(group)
	for _, zone := range t.root.children {
		share := zone.sumShares(group)
		minCount := int(share / everyPartition)
		spread.minCounts = append(spread.minCounts, minCount)
		spread.maxCounts = append(spread.maxCounts, int((share+everyPartition-1)/everyPartition))
		spread.extraCount -= minCount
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
	for _, zone := range t.root.children {
		layout.TotalWeight += zone.weight
	}
	for _, zone := range t.root.children {
		for _, node := range zone.children {
			share := float64(node.sumShares(handoffGroup)) / float64(t.root.sumShares(handoffGroup))
			layout.ExcessShare += max(0, share-float64(node.weight)/float64(layout.TotalWeight))
		}
	}
	return layout, nil
}
