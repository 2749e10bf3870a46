package register

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A voter that may have lost data can recover without an undecided key. It stores a skippedKey in the batch of its
// Install or activation, and reports that in every reply about the key until its floor covers it.
//
// Invariant: replies that include such a report decide the key only if one of them has a record or a checkpoint at or above
// skippedKey.Version. Otherwise that voter counts as if it were still recovering.

// maxSkippingStateBytes bounds a replicaState that gains a skippedKey, because one reply must hold all of them beside a page of records.
const maxSkippingStateBytes = rpc.MaxFrameSize / 2

// selectSkippedKeys returns the durable skipped keys for which isSelected holds. It must precede the snapshot of the same reply.
func (r *replica) selectSkippedKeys(isSelected func(record.SkippedKey) bool) (selected []record.SkippedKey) {
	for _, skipped := range r.visible.Load().skippedKeys {
		if isSelected(skipped) {
			selected = append(selected, skipped)
		}
	}
	return selected
}

func (r *replica) addSkippedKeysLocked(batch *replicaBatch, added []record.SkippedKey) {
	isStored := map[record.SkippedKey]bool{}
	for _, skipped := range r.state.SkippedKeys {
		isStored[skipped] = true
	}
	var missing []record.SkippedKey
	for _, skipped := range added {
		if r.state.Markers.Floor.Less(skipped.Version) && !isStored[skipped] {
			missing = append(missing, skipped)
		}
	}
	if len(missing) > 0 {
		state := r.editStateLocked(batch)
		state.SkippedKeys, batch.RestoresReads = slices.Concat(state.SkippedKeys, missing), true
	}
}

// checkSkippedKeyLimitLocked refuses next if it adds skipped keys beyond the limit. Their recovery or settlement then waits for
// the silent voters.
func (r *replica) checkSkippedKeyLimitLocked(next *replicaState) error {
	if len(next.SkippedKeys) <= len(r.state.SkippedKeys) || next.Msgsize() <= maxSkippingStateBytes {
		return nil
	}
	return rpc.Errorf(rpc.CodeUnavailable, "skipped_key_count=%d of partition=%v exceeds the limit of %d bytes", len(next.SkippedKeys),
		r.partition, maxSkippingStateBytes)
}

// includeSkippedKeysLocked makes merges, recoveries and checkpoints scan the changes of the replica.
func (r *replica) includeSkippedKeysLocked() {
	for _, skipped := range r.state.SkippedKeys {
		r.highest = version.Max(r.highest, skipped.Version)
	}
}

// CountPartialReplicas returns the number of replicas that have a skippedKey with HasLostData.
func (s *Server) CountPartialReplicas() int {
	return len(s.listReplicas(func(r *replica) bool {
		return slices.ContainsFunc(r.visible.Load().skippedKeys, func(skipped record.SkippedKey) bool { return skipped.HasLostData })
	}))
}

func pruneSkippedKeys(keys []record.SkippedKey, floor version.Version) []record.SkippedKey {
	return slices.DeleteFunc(slices.Clone(keys), func(skipped record.SkippedKey) bool { return !floor.Less(skipped.Version) })
}

// findSkippedVersion returns the highest skippedKey.Version of key in replies that v does not reach, or zero.
func findSkippedVersion(replies quorum.Votes[*readReply], key catalog.Key, v view) (highest version.Version) {
	for _, vote := range replies {
		for _, skipped := range vote.Reply.SkippedKeys {
			if skipped.Key == key && version.Max(v.record.GetVersion(), v.markers.CompleteThrough).Less(skipped.Version) {
				highest = version.Max(highest, skipped.Version)
			}
		}
	}
	return highest
}

// addSkippedChanges adds the skipped keys of replies through the given version to changes. Their voters are no holders.
func addSkippedChanges(changes []heldChange, replies quorum.Votes[*changesReply], through version.Version) []heldChange {
	for _, vote := range replies {
		for _, skipped := range vote.Reply.SkippedKeys {
			switch index := slices.IndexFunc(changes, func(held heldChange) bool { return held.Version == skipped.Version }); {
			case index >= 0:
				changes[index].wasSkipped = true
			case !through.Less(skipped.Version):
				changes = append(changes, heldChange{change: change{Key: skipped.Key, Version: skipped.Version}, wasSkipped: true})
			}
		}
	}
	return changes
}

// rereadSkippedKeys replaces those views that replies, which come from a quorum, cannot decide.
func (c *coordinator) rereadSkippedKeys(keys []catalog.Key, views []view, replies quorum.Votes[*readReply]) error {
	var indexes []int
	for index, key := range keys {
		if !findSkippedVersion(replies, key, views[index]).IsZero() {
			indexes = append(indexes, index)
		}
	}
	if indexes == nil || c.isRebuilding() {
		return nil
	}
	return sched.TryEach(c.server.environment.Runtime, len(indexes), blobFetchConcurrency, func(position int) (err error) {
		index := indexes[position]
		views[index], err = c.readAllVoters(keys[index], findSkippedVersion(replies, keys[index], views[index]))
		return err
	})
}

// readAllVoters counts the voters that may be disk images only if no voter is silent.
func (c *coordinator) readAllVoters(key catalog.Key, skippedVersion version.Version) (view, error) {
	p := c.pollVoters(key, 0, rules.DropAwaitsIntact).selectBelow(version.Highest)
	if c.placement.HasQuorum(p.isTrusted) || len(p.silent) == 0 && c.placement.HasQuorum(p.votes.Contains) {
		return p.evaluateVotes(c.placement)
	}
	c.recordUndecided(key, skippedVersion)
	return view{}, rpc.Errorf(rpc.CodeUnreachable, "key=%v has no quorum of voters that have recovered it: silent_devices=%v", key, p.silent)
}

// listLostKeysLocked returns the skipped keys with HasLostData of which the replica has received no record since.
func (r *replica) listLostKeysLocked() (lost []change) {
	for _, skipped := range r.state.SkippedKeys {
		if !skipped.HasLostData {
			continue
		}
		if held, err := r.readVersionLocked(skipped.Key); err != nil || held.Less(skipped.Version) {
			lost = append(lost, change{skipped.Key, skipped.Version})
		}
	}
	return lost
}

// excludeKeyLosses returns intact without the voters that have lost the first key whose loss costs the quorum. A loss costs
// nothing once another voter holds a record at or above the skipped version, because a read then counts every voter.
func excludeKeyLosses(
	environment catalog.Environment, m *catalog.Map, placement ring.Placement, intact quorum.Votes[*statusReply],
) quorum.Votes[*statusReply] {
	lostOn, lostKeys := map[catalog.Key]ring.List{}, []change{}
	for _, status := range intact {
		for _, lost := range status.Reply.LostKeys {
			lostOn[lost.Key], lostKeys = append(lostOn[lost.Key], status.Device), append(lostKeys, lost)
		}
	}
	for _, lost := range keepDistinctChanges(lostKeys) {
		remaining := slices.DeleteFunc(slices.Clone(intact), func(status quorum.Vote[*statusReply]) bool {
			return slices.Contains(lostOn[lost.Key], status.Device)
		})
		if !placement.HasQuorum(remaining.Contains) && !slices.ContainsFunc(remaining, func(status quorum.Vote[*statusReply]) bool {
			return probeChange(environment, m.MakeRoute(placement, status.Device), lost)
		}) {
			return remaining
		}
	}
	return intact
}

func keepDistinctChanges(changes []change) []change {
	slices.SortFunc(changes, func(a, b change) int { return a.Version.Compare(b.Version) })
	return slices.Compact(changes)
}

// probeChange reports whether the device of route answers with a record or a checkpoint at or above changed.
func probeChange(environment catalog.Environment, route catalog.Route, changed change) bool {
	request := &readRequest{Header: header{Route: route}, Keys: []catalog.Key{changed.Key}}
	reply, err := quorum.CallDevice(environment, probeMethod, route, request, environment.Runtime.Now().Add(quorum.UnreachableTimeout))
	return err == nil && len(reply.Records) == 1 &&
		(!reply.Records[0].Version.Less(changed.Version) || !reply.Markers.CompleteThrough.Less(changed.Version))
}
