package ring

// Ring is the immutable assignment of all partitions of one policy.
type Ring struct{ placements []Placement }

// PartitionCount returns the number of partitions.
func (r *Ring) PartitionCount() int { return len(r.placements) }

// Placement returns the assignment of partition index without allocating.
func (r *Ring) Placement(index int) Placement { return r.placements[index] }
