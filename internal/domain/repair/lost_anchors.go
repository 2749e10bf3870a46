package repair

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

// mayLackAnchors reports whether an object may reference a blob that has no live anchor. A rebuild of a cold partition can
// lose an anchor, and one of a hot partition can lose the update after which an anchor was released. A restore can lose the cold
// ring, whose successor starts without records.
func mayLackAnchors(m *catalog.Map) bool { return len(m.RebuildOrders) > 0 || m.GetRestoreEpoch() > 0 }

// addLostAnchors completes entries, the live records in [cursor, next), with an Entry without a record for each other anchor key
// that owns a fragment. It shortens the page if there are many. An empty next is the end of the partition.
func (i *Inspector) addLostAnchors(
	placement ring.Placement, entries []register.Entry, cursor, next catalog.Key,
) (_ []register.Entry, shortenedNext catalog.Key, _ error) {
	m := i.environment.Maps.Current()
	first, _ := catalog.MakeAnchorRange(0)
	lower, upper := max(cursor, first), cmp.Or(next, first[:1].PrefixEnd())
	if placement.Partition.Policy() != ring.Cold || i.followsAnchors || !mayLackAnchors(m) || lower >= upper {
		return entries, next, nil
	}
	owners, err := i.blobs.ListOwners(placement, lower, upper, PageLength, surveyTimeout)
	if len(owners) == PageLength {
		next = owners[PageLength-1].Next()
		entries = slices.DeleteFunc(entries, func(entry register.Entry) bool { return entry.Key >= next })
	}
	for _, owner := range owners {
		index, isLive := slices.BinarySearchFunc(entries, owner, func(entry register.Entry, key catalog.Key) int {
			return cmp.Compare(entry.Key, key)
		})
		if !isLive && !m.IsBucketDropped(owner.Bucket()) {
			entries = slices.Insert(entries, index, register.Entry{Key: owner})
		}
	}
	return entries, next, err
}
