package repair

import (
	"cmp"
	"maps"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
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
		if !isLive {
			entries = slices.Insert(entries, index, register.Entry{Key: owner})
		}
	}
	return entries, next, err
}

// removeAnchoredBlobs leaves the anchored blobs among the references of key to their anchors, unless i follows anchors.
// It returns the keys of the anchors that may be lost.
func (i *Inspector) removeAnchoredBlobs(key catalog.Key, references *object.References) (anchorKeys []catalog.Key) {
	if i.followsAnchors {
		return nil
	}
	references.Blobs = slices.DeleteFunc(references.Blobs, func(ref blob.Ref) bool {
		if ref.IsAnchored && mayLackAnchors(i.environment.Maps.Current()) {
			anchorKeys = append(anchorKeys, ref.ResolveOwner(key))
		}
		return ref.IsAnchored
	})
	return anchorKeys
}

// RepairUnanchoredBlobs covers the anchored blobs of objects that no scan of a cold partition finds, because that has neither their
// anchor nor a fragment. It repairs them from other devices if it can, and adds their Health to objects. It returns the first failure.
func (i *Inspector) RepairUnanchoredBlobs(objects []Object, limiter Limiter) (firstErr error) {
	m := i.environment.Maps.Current()
	referrers, keysByPartition := map[catalog.Key]*Object{}, map[ring.PartitionID][]catalog.Key{}
	for index := range objects {
		for _, key := range objects[index].anchorKeys {
			if placement, err := m.Locate(key); err != nil {
				objects[index].unanchoredHealth, firstErr = Unavailable, cmp.Or(firstErr, err)
			} else {
				referrers[key], keysByPartition[placement.Partition] = &objects[index], append(keysByPartition[placement.Partition], key)
			}
		}
	}
	repairAnchors := func(anchors []Object) {
		anchors = slices.DeleteFunc(slices.Clone(anchors), hasListedFragment)
		_, err := i.RepairObjects(anchors, false, limiter)
		firstErr = cmp.Or(firstErr, err)
		for _, anchor := range anchors {
			referrer := referrers[anchor.Key]
			referrer.unanchoredHealth = max(referrer.unanchoredHealth, anchor.ComputeHealth(m))
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(keysByPartition)) {
		placement, _ := m.FindPlacement(partition)
		for keys := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(keysByPartition[partition]))), PageLength) {
			entries, err := i.records.ReadBatch(partition, keys, i.readOptions)
			if err == nil {
				entries = slices.DeleteFunc(entries, func(entry register.Entry) bool { return entry.Record.IsLive() || entry.IsUndecided })
				err = i.inspectEntries(placement, entries, ReadIndexes, repairAnchors)
			}
			for index := 0; index < len(keys) && err != nil; index++ {
				referrers[keys[index]].hasUnreadAnchor = true
			}
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

// hasListedFragment reports whether addLostAnchors finds anchor.
func hasListedFragment(anchor Object) bool {
	for _, status := range anchor.Blobs {
		for _, extent := range status.Extents {
			if slices.ContainsFunc(extent.Locations, func(l blob.Location) bool { return slices.Contains(status.Placement.Devices(), l.Device) }) {
				return true
			}
		}
	}
	return false
}
