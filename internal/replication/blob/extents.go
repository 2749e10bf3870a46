package blob

import "ringstore/internal/cluster/ring"

// CountExtents returns the number of extents of r under policy.
func (r *Ref) CountExtents(policy ring.Policy) int { return countExtents(policy, r.Size) }
