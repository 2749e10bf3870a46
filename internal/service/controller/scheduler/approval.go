package scheduler

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// maxExcessFactor, times the weighted share of new nodes, is the rise in load above the weighted shares
// that needs no approval. A node that joins a zone at its limit causes a rise of up to its own share.
const maxExcessFactor = 2

// NeedsApproval reports whether the nodes that after adds to before would move far more than their share of a ring.
func NeedsApproval(before, after *catalog.Map) bool {
	for policy := range ring.Policy(ring.PolicyCount) {
		members := listMembers(after, policy)
		var addedWeight float64
		for _, member := range members {
			if before.FindNode(member.Node) == nil {
				addedWeight += float64(member.Weight)
			}
		}
		// With too few nodes before, the ring does not exist or needs the new ones.
		previous, previousErr := ring.DescribeLayout(policy, listMembers(before, policy))
		next, nextErr := ring.DescribeLayout(policy, members)
		if previousErr != nil || nextErr != nil || !before.HasRing(policy) {
			continue
		}
		if next.ExcessShare-previous.ExcessShare > maxExcessFactor*addedWeight/float64(next.TotalWeight) {
			return true
		}
	}
	return false
}
