package ring

import (
	"cmp"
	"math/bits"
	"slices"
)

// shareUnit is one position of one partition in fixed-point arithmetic.
const shareUnit = 1 << 32

// domain is the cluster, a site, a zone, a node or a device.
type domain struct {
	children []*domain
	device   deviceIndex
	weight   int64
	// shares holds the ideal number of positions per group, in multiples of 1/shareUnit.
	shares [groupCount]int64

	// maxShare is a scratch field of distributeShare.
	maxShare int64
	// Scratch fields of computeQuotas. roundingError is summed over the preceding classes.
	classShare, roundingError int64
	positionCount             int64
}

func (d *domain) addChild() *domain {
	child := &domain{}
	d.children = append(d.children, child)
	return child
}

// assignShares divides the positions of each group by weight, within the limits that sites, zones and
// distinct nodes impose, and derives the spreads. Copies come first, and handoffs take what they leave.
func (t *topology) assignShares() {
	everyPartition := t.getShareOfEveryPartition()
	for group, limits := range t.computeLimits() {
		start, end := t.getGroupBounds(group)
		t.root.shares[group] = int64(end-start) * everyPartition
		// The copy shares are still 0 while the copy group is being assigned.
		for _, site := range t.root.children {
			site.maxShare = int64(limits.countSitePositions(site))*everyPartition - site.shares[copyGroup]
		}
		for _, zone := range t.zones {
			zone.maxShare = int64(min(limits.zone, len(zone.children)))*everyPartition - zone.shares[copyGroup]
			for _, node := range zone.children {
				node.maxShare = everyPartition - node.shares[copyGroup]
				for _, device := range node.children {
					device.maxShare = everyPartition
				}
			}
		}
		t.root.distributeShare(group)
		if group == copyGroup {
			t.roundCopyShares(t.root)
			for _, site := range t.root.children {
				t.roundCopyShares(site)
			}
		}
		t.spreads[group] = t.computeSpread(group)
	}
}

// getShareOfEveryPartition returns the share of a domain that has one position in every partition.
func (t *topology) getShareOfEveryPartition() int64 { return int64(t.partitionCount) * shareUnit }

// distributeShare divides the share of d among its descendants in proportion to weight, clamped
// to their limits. Each iteration fixes the children on the side with the larger total violation,
// which keeps the remaining problem feasible (the Bitran-Hax method).
func (d *domain) distributeShare(group int) {
	remainingShare := d.shares[group]
	for unfixed := slices.Clone(d.children); len(unfixed) > 0; {
		var totalWeight, cumulativeWeight, cumulativeShare, violation int64
		for _, child := range unfixed {
			totalWeight += child.weight
		}
		for _, child := range unfixed {
			cumulativeWeight += child.weight
			high, low := bits.Mul64(uint64(remainingShare), uint64(cumulativeWeight))
			quotient, _ := bits.Div64(high, low, uint64(totalWeight))
			child.shares[group], cumulativeShare = int64(quotient)-cumulativeShare, int64(quotient)
			violation += child.shares[group] - child.clampShare(group)
		}
		unfixed = slices.DeleteFunc(unfixed, func(child *domain) bool {
			clamped := child.clampShare(group)
			isFixed := violation == 0 || cmp.Compare(child.shares[group], clamped) == cmp.Compare(violation, 0)
			if isFixed {
				child.shares[group] = clamped
				remainingShare -= clamped
			}
			return isFixed
		})
	}
	for _, child := range d.children {
		child.distributeShare(group)
	}
}

func (d *domain) clampShare(group int) int64 {
	return min(d.shares[group], d.maxShare)
}

// computeQuotas rounds the shares to a number of positions per class and device. Every site, zone, node
// and device gets its share rounded down or up, whichever is closer to its counts if possible.
func (t *topology) computeQuotas(counts [classCount][]int32) (quotas [classCount][]int32) {
	for class := range classCount {
		quotas[class] = make([]int32, len(t.devices))
		classLength := int64(t.classBounds[class+1] - t.classBounds[class])
		if classLength == 0 {
			continue
		}
		group := t.getGroup(t.classBounds[class])
		start, end := t.getGroupBounds(group)
		t.root.sumClass(class == 0, counts[class], func(device *domain) int64 {
			return device.shares[group] * classLength / int64(end-start)
		})
		t.root.distributeQuota(classLength*int64(t.partitionCount), quotas[class])
	}
	return quotas
}

func (d *domain) sumClass(isFirstClass bool, counts []int32, getClassShare func(device *domain) int64) {
	if isFirstClass {
		d.roundingError = 0
	}
	d.classShare, d.positionCount = 0, 0
	if d.device != vacant {
		d.classShare, d.positionCount = getClassShare(d), int64(counts[d.device])
	}
	for _, child := range d.children {
		child.sumClass(isFirstClass, counts, getClassShare)
		d.classShare += child.classShare
		d.positionCount += child.positionCount
	}
}

func (d *domain) distributeQuota(quota int64, quotas []int32) {
	d.roundingError += d.classShare - quota*shareUnit
	if d.device != vacant {
		quotas[d.device] = int32(quota)
		return
	}
	roundUpCount := quota
	for _, child := range d.children {
		roundUpCount -= child.classShare / shareUnit
	}
	children := slices.Clone(d.children)
	slices.SortStableFunc(children, func(a, b *domain) int {
		return cmp.Or(
			cmp.Compare(b.getRoundUpRank(), a.getRoundUpRank()),
			cmp.Compare(b.classShare%shareUnit+b.roundingError, a.classShare%shareUnit+a.roundingError))
	})
	for index, child := range children {
		childQuota := child.classShare / shareUnit
		if int64(index) < roundUpCount {
			childQuota++
		}
		child.distributeQuota(childQuota, quotas)
	}
}

// getRoundUpRank is highest if rounding up avoids a move, and lowest if the share is an integer.
func (d *domain) getRoundUpRank() int {
	switch {
	case d.classShare%shareUnit == 0:
		return 0
	case d.positionCount <= d.classShare/shareUnit:
		return 1
	default:
		return 2
	}
}
