package register

import (
	"slices"
	"sync"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// iterateChangeBounds visits, in order, the versions of the local change index in (after, through]. Of a span that is known to be
// chosen it visits only the first and the last, so its cost does not grow with the age of the checkpoint. Each version of
// catchUp.missed counts as an entry.
func (c *coordinator) iterateChangeBounds(known progress, after, through version.Version, visit func(version.Version)) error {
	chosen, missed := known.listChosenSpans(), c.getCatchUp().missed
	bounds, sets := versionSpan{after, through}, []spanSet{chosen, missed}
	if len(selectSpans(bounds, sets, func(v version.Version) bool { return missed.containsVersion(v) && !chosen.containsVersion(v) })) > 0 {
		return rpc.Errorf(rpc.CodeOverloaded, "the coordinator of partition=%v is still catching up", c.placement.Partition)
	}
	var versions []version.Version
	for _, span := range selectSpans(bounds, sets, missed.containsVersion) {
		versions = append(versions, span.After.Next(), span.Through)
	}
	for _, span := range selectSpans(bounds, sets, chosen.containsVersion) {
		ends, err := c.replica.findFirstAndLastChange(span)
		if err != nil {
			return err
		}
		versions = append(versions, ends...)
	}
	slices.SortFunc(versions, version.Version.Compare)
	visitBelow := func(end version.Version) {
		for ; len(versions) > 0 && versions[0].Less(end); versions = versions[1:] {
			visit(versions[0])
		}
	}
	for _, span := range selectSpans(bounds, sets, func(v version.Version) bool { return !chosen.containsVersion(v) }) {
		err := c.replica.iterateChanges(span.After, span.Through, func(entry change, _ int64) bool {
			visitBelow(entry.Version)
			visit(entry.Version)
			return true
		})
		if err != nil {
			return err
		}
	}
	visitBelow(version.Highest)
	return nil
}

// findFirstAndLastChange returns nothing if the change index has no entry in span.
func (r *replica) findFirstAndLastChange(span versionSpan) (ends []version.Version, _ error) {
	lower := makeChangeKey(r.partition, span.After.Next())
	iterator, err := r.device.Store.NewIterator(lower, makeChangeKey(r.partition, span.Through.Next()))
	if err != nil {
		return nil, err
	}
	if iterator.SeekGE(lower) {
		ends = append(ends, version.ParseOrdered(iterator.Key()[partitionPrefixSize:]))
	}
	if ends != nil && iterator.Last() {
		ends = append(ends, version.ParseOrdered(iterator.Key()[partitionPrefixSize:]))
	}
	return ends, iterator.Close()
}

// ChangedReplica is a local replica that holds records above its checkpoint.
type ChangedReplica struct {
	Device    ring.DeviceID
	Partition ring.PartitionID
	// Checkpoint is its complete_through, and Highest is at or above all of its records.
	Checkpoint, Highest version.Version
}

// changeBounds is a copy of the CompleteThrough and the highest version of a replica.
type changeBounds struct {
	mutex               sync.Mutex
	checkpoint, highest version.Version
}

func (r *replica) publishChangeBoundsLocked() {
	r.changeBounds.mutex.Lock()
	defer r.changeBounds.mutex.Unlock()
	r.changeBounds.checkpoint, r.changeBounds.highest = r.state.Markers.CompleteThrough, r.highest
}

// ListChangedReplicas waits for no disk, and so not for replica.mutex.
func (s *Server) ListChangedReplicas() (changed []ChangedReplica) {
	for _, r := range s.listReplicas(func(*replica) bool { return true }) {
		r.changeBounds.mutex.Lock()
		checkpoint, highest := r.changeBounds.checkpoint, r.changeBounds.highest
		r.changeBounds.mutex.Unlock()
		if checkpoint.Less(highest) {
			changed = append(changed, ChangedReplica{Device: r.device.ID, Partition: r.partition, Checkpoint: checkpoint, Highest: highest})
		}
	}
	return changed
}
