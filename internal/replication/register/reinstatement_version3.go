package register

import (
	"bytes"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A disk that starts uncleanly may be an image that no reported position exposes. If the other holders of a write are absent,
// a quorum then forgets it. Once a holder answers again, this file reinstates the write: it proposes that record again.
//
// Invariants:
//   - A reinstated record is not void, and descends from the latest chosen record of its key.
//   - It was chosen, or else is a client's write with an unknown outcome that no retry and no restricting change has followed.

// mayLackWrites is false once a checkpoint of the ballot has compared all primaries, and with rpc.GateTrustedQuorum.
func (c *coordinator) mayLackWrites() bool {
	return !c.server.environment.Maps.Current().ClusterVersion.Permits(rpc.GateTrustedQuorum) &&
		c.replica.visible.Load().markers.CompleteThrough.Ballot != c.ballot
}

// mayReinstateWrites is also false while no voter has ever started uncleanly.
func (c *coordinator) mayReinstateWrites() bool {
	m := c.server.environment.Maps.Current()
	return c.mayLackWrites() && m.FindRebuildOrder(c.placement) == nil &&
		slices.ContainsFunc(c.placement.Voters(), func(device ring.DeviceID) bool { return m.FindDevice(device).UncleanRevision > 0 })
}

// reinstateScanned reinstates the forgotten writes of the keys in page. isFinal means that the caller then voids all others.
func (c *coordinator) reinstateScanned(surveyed survey, page []heldChange, isFinal bool) error {
	if !c.mayReinstateWrites() {
		return nil
	}
	sources := slices.Concat(surveyed.members, surveyed.added.ListDevices())
	slices.Sort(sources)
	sources = slices.Compact(sources)
	keys, err := c.listDivergentKeys(page, len(sources))
	if err != nil {
		return err
	}
	return forEachBatch(c, keys, func(batch []catalog.Key) error {
		replies, err := callDevices(c, fetchMethod, sources, func(h header) *readRequest {
			return &readRequest{Header: surveyed.addIncarnation(h), Keys: batch, WithHistory: true}
		})
		if err != nil {
			return err
		}
		return sched.TryEach(c.server.environment.Runtime, len(batch), blobFetchConcurrency, func(index int) error {
			held, err := decodeVoterRecords(replies, index)
			if err != nil || c.selectForgotten(batch[index], held) == nil {
				return err
			}
			return c.reinstateKey(batch[index], held, isFinal)
		})
	})
}

// listDivergentKeys returns the keys of page for which one of sourceCount devices may hold a forgotten write.
func (c *coordinator) listDivergentKeys(page []heldChange, sourceCount int) (keys []catalog.Key, _ error) {
	known := c.replica.learnProgress(nil)
	for _, changed := range page {
		// The records of a listing shard depend on each other, so none can be reinstated by itself.
		if len(changed.holders) == sourceCount || changed.Key.Kind() == catalog.KindIndex {
			continue
		}
		local, _, err := c.replica.readLatest(changed.Key)
		if err != nil {
			return nil, err
		}
		isDivergent := local.GetVersion().Less(changed.Version)
		if isMerged, _ := c.findUncertain(changed.Key); !isMerged {
			isDivergent = !changed.Version.Less(local.GetVersion()) && !known.isChosen(changed.Version) && !c.placement.HasQuorum(changed.isHeldBy)
		}
		if isDivergent || local != nil && local.ContentVersion != nil {
			keys = append(keys, changed.Key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// reinstateReported reinstates the forgotten writes among changes, which a reader has seen.
func (c *coordinator) reinstateReported(changes []change) error {
	if !c.mayReinstateWrites() {
		return nil
	}
	return sched.TryEach(c.server.environment.Runtime, len(changes), blobFetchConcurrency, func(index int) error {
		key, reported := changes[index].Key, changes[index].Version
		isMerged, uncertain := c.findUncertain(key)
		isUnexpected := isMerged && uncertain.Less(reported) || rules.IsObsolete(c.obsoleteRanges, reported)
		if !isUnexpected || reported.Ballot == c.ballot || key.Kind() == catalog.KindIndex {
			return nil
		}
		local, _, err := c.replica.readLatest(key)
		if err != nil || isMerged && !local.GetContentVersion().Less(reported) {
			return err
		}
		// The caller then proposes the chosen record again, which replaces the forgotten one on its holders.
		return c.reinstateKey(key, nil, true)
	})
}

// voterRecord is what one voter holds of a key.
type voterRecord struct {
	record  *Record
	markers record.Markers
}

// isVoid applies read rule 2.
func (v voterRecord) isVoid(highest record.Markers) bool {
	checkpoint := version.Max(highest.Floor, highest.CompleteThrough)
	return v.record == nil || !checkpoint.Less(v.record.Version) && v.markers.CompleteThrough.Less(checkpoint)
}

func decodeVoterRecords(replies quorum.Votes[*readReply], keyIndex int) (held quorum.Votes[voterRecord], _ error) {
	for _, v := range replies {
		if keyIndex >= len(v.Reply.Records) {
			return nil, rpc.Errorf(rpc.CodeInternal, "device=%d returned no record for key_index=%d", v.Device, keyIndex)
		}
		record, err := v.Reply.Records[keyIndex].decode()
		if err != nil {
			return nil, err
		}
		held = append(held, quorum.Vote[voterRecord]{Device: v.Device, Reply: voterRecord{record: record, markers: v.Reply.Markers}})
	}
	return held, nil
}

// selectForgotten returns the record with the latest contents in held, if a quorum may have chosen and then forgotten it.
func (c *coordinator) selectForgotten(key catalog.Key, held quorum.Votes[voterRecord]) *voterRecord {
	var highest record.Markers
	for _, v := range held {
		highest = record.MergeMarkers(highest, v.Reply.markers)
	}
	var latest voterRecord
	for _, v := range held {
		if !v.Reply.isVoid(highest) && latest.record.GetContentVersion().Less(v.Reply.record.GetContentVersion()) {
			latest = v.Reply
		}
	}
	record, m := latest.record, c.server.environment.Maps.Current()
	isHolder := func(device ring.DeviceID) bool {
		return held.Contains(device) && held.Find(device).Reply.record.GetContentVersion() == record.GetContentVersion()
	}
	mayHaveForgotten := func(device ring.DeviceID) bool {
		return held.Contains(device) && !isHolder(device) && m.FindDevice(device).UncleanRevision > record.Revision
	}
	mayHaveAccepted := func(device ring.DeviceID) bool {
		return !held.Contains(device) || isHolder(device) || mayHaveForgotten(device)
	}
	switch {
	case record == nil || c.placement.HasQuorum(isHolder) || !slices.ContainsFunc(c.placement.Voters(), mayHaveForgotten):
		return nil
	case !latest.markers.CompleteThrough.Less(record.Version):
		return &latest
	case record.Revision == 0 || record.Stage != 0 || predatesRestriction(m, key, record) || !c.placement.HasQuorum(mayHaveAccepted):
		return nil
	}
	return &latest
}

// fetchFromOthers returns the records of key on the reachable voters that held lacks.
func (c *coordinator) fetchFromOthers(key catalog.Key, held quorum.Votes[voterRecord]) (quorum.Votes[voterRecord], error) {
	environment, voters := c.server.environment, c.placement.Voters()
	m, replies := environment.Maps.Current(), make(quorum.Votes[*readReply], len(voters))
	sched.ForEach(environment.Runtime, len(voters), len(voters), func(index int) {
		if device := voters[index]; !held.Contains(device) && environment.IsReachable(m, device) {
			// A voter that fails counts as one that may have accepted any record.
			if reply, _, err := c.fetchVote(m, device, key, rules.DropAwaitsIntact); err == nil {
				replies[index] = quorum.Vote[*readReply]{Device: device, Reply: reply}
			}
		}
	})
	return decodeVoterRecords(slices.DeleteFunc(replies, func(v quorum.Vote[*readReply]) bool { return v.Reply == nil }), 0)
}

// reinstateKey decides with the records of all reachable voters, some of which are in held.
func (c *coordinator) reinstateKey(key catalog.Key, held quorum.Votes[voterRecord], isFinal bool) error {
	others, err := c.fetchFromOthers(key, held)
	if err != nil {
		return err
	}
	forgotten := c.selectForgotten(key, append(others, held...))
	if forgotten == nil || c.isBucketFinished(key) {
		return nil
	}
	return c.withKeysLocked([]catalog.Key{key}, c.server.environment.Runtime.Now().Add(callTimeout), func() error {
		views, err := c.loadChosen([]change{{Key: key}})
		if err != nil && !isFinal && !c.listBlockedKeys()[key].IsZero() {
			return nil
		} else if err != nil {
			return err
		}
		current, record := views[0].getContents(), *forgotten.record
		isUnchanged := current.State.IsTombstone && record.State.IsTombstone || bytes.Equal(current.State.Value, record.State.Value)
		if isUnchanged || forgotten.isVoid(views[0].markers) || !record.DescendsFrom(&current) {
			return nil
		}
		inline, isReadable, err := c.collectAddedBlobs(key, current.State, &record)
		if err != nil && isFinal {
			return err
		} else if !isReadable {
			return nil
		}
		if forgotten.markers.CompleteThrough.Less(record.Version) {
			// A restricting change may have returned while the lock or the blobs were awaited.
			if err := c.confirmRevision(key, record.Revision); err != nil || predatesRestriction(c.server.environment.Maps.Current(), key, &record) {
				return err
			}
		}
		record.History = record.History.Clone()
		record.History.DiscardedThrough = version.Max(record.History.DiscardedThrough, current.History.DiscardedThrough)
		for class, fence := range current.History.BlobFences {
			record.History.RaiseBlobFence(blob.Class(class), fence)
		}
		record.Stage = 0
		c.markRepeated(&record)
		c.server.counters.reproposals.Add(1)
		return c.proposeAll([]proposal{{Key: key, Record: &record, Blobs: inline}}, proposeOptions{usesReserve: true, publishesToFeed: c.participants == nil})
	})
}

// confirmRevision fails if a quorum knows of a restricting change after revision, and the node may not.
// A record does not name the tenant of its writer, so the changes of all tenants count.
func (c *coordinator) confirmRevision(key catalog.Key, revision catalog.Revision) error {
	maps := c.server.environment.Maps
	if maps.Current().FindBucket(key.Bucket()) == nil || maps.HoldsCatalogLease() {
		return nil
	}
	access := catalog.Access{Tenant: catalog.AnyTenant, Revision: revision, LineageID: maps.Current().Lineage.ID}
	request := readRequest{Keys: []catalog.Key{key}, Access: access}
	_, err := c.fetchWithAccess(request, false)
	return err
}

// collectAddedBlobs returns the inline blobs of record, and whether every blob that it adds to current is readable.
// It makes readable blobs meet the write rule, because repair has not covered them. After an error either may be false.
func (c *coordinator) collectAddedBlobs(key catalog.Key, current State, record *Record) (inline []*blob.Copy, isReadable bool, _ error) {
	references, err := c.listAddedBlobs(key, current, record.State)
	if err != nil {
		return nil, false, err
	}
	var degraded []blob.Ref
	for _, status := range c.server.blobs.Survey(c.placement, references, blob.SurveyOptions{PageTimeout: pollTimeout}) {
		if !status.IsFullyRedundant() && !slices.Contains(record.Attached, status.Ref.ID) {
			degraded = append(degraded, status.Ref)
		}
		if status.ComputeMargin() >= 0 {
			continue
		}
		if len(status.SilentDevices) > 0 {
			err = rpc.Errorf(rpc.CodeUnreachable, "silent_devices=%v may hold a blob of version=%v of key=%v", status.SilentDevices,
				record.Version, key)
		}
		return nil, false, err
	}
	for _, id := range record.Attached {
		copies, err := c.fetchInlineBlobs(key, []blob.ID{id})
		if err != nil {
			return nil, false, c.checkBlobIsLost(blob.Name{Owner: key.Owner(), ID: id})
		}
		inline = append(inline, copies...)
	}
	if len(degraded) > 0 {
		_, err = c.server.blobs.EnsureWriteRule(key.Owner(), degraded, c.server.environment.Runtime.Now().Add(callTimeout))
	}
	return inline, err == nil, err
}

func (c *coordinator) listAddedBlobs(key catalog.Key, current, next State) (references []blob.Reference, _ error) {
	machine, hasBlobs := c.server.machine.(ProposalMachine)
	if !hasBlobs {
		return nil, nil
	}
	existing, err := machine.ListBlobs(key, current)
	if err != nil {
		return nil, err
	}
	refs, err := machine.ListBlobs(key, next)
	for _, ref := range refs {
		if ref.Size > 0 && !slices.ContainsFunc(existing, func(other blob.Ref) bool { return other.ID == ref.ID }) {
			references = append(references, blob.Reference{Owner: key.Owner(), Ref: ref})
		}
	}
	return references, err
}

// One primary and the handoff voters are a quorum. If that primary starts from a disk image, only the handoffs hold
// the writes of that quorum, and a checkpoint of the primaries would void them.

// listComparedHandoffs returns the handoff voters if they may hold a forgotten write.
func (c *coordinator) listComparedHandoffs(m *catalog.Map) ring.List {
	if findLatestCrash(m, c.placement) == 0 || !c.mayReinstateWrites() {
		return nil
	}
	primaries := c.placement.Primaries()
	return slices.DeleteFunc(slices.Clone(c.placement.Voters()), func(id ring.DeviceID) bool { return slices.Contains(primaries, id) })
}

// awaitsHandoffs reports whether none of listComparedHandoffs isAnswering, and one of them is not down and out.
func (c *coordinator) awaitsHandoffs(m *catalog.Map, isAnswering func(ring.DeviceID) bool) bool {
	handoffs := c.listComparedHandoffs(m)
	return !slices.ContainsFunc(handoffs, isAnswering) &&
		slices.ContainsFunc(handoffs, func(id ring.DeviceID) bool { return !isDownAndOut(m, id) })
}

// isCheckpointDelayed reports whether a checkpoint could not commit, and nextCopyAt has not been reached.
func (c *coordinator) isCheckpointDelayed(m *catalog.Map) bool {
	environment := c.server.environment
	if !c.awaitsHandoffs(m, func(id ring.DeviceID) bool { return environment.IsReachable(m, id) }) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return environment.Runtime.Now().Before(c.nextCopyAt)
}

// delayNextCopy sets nextCopyAt, because the daemon repeats a failed checkpoint in every pass.
func (c *coordinator) delayNextCopy() {
	environment := c.server.environment
	nextCopyAt := environment.Runtime.Now().Add(environment.Maps.Current().Settings.CheckpointInterval)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nextCopyAt = nextCopyAt
}

// reinstateFromHandoffs precedes a checkpoint of the primaries in surveyed.
func (c *coordinator) reinstateFromHandoffs(surveyed survey) error {
	m := c.server.environment.Maps.Current()
	handoffs := c.listComparedHandoffs(m)
	if len(handoffs) == 0 {
		return nil
	}
	statuses := fetchStatuses(c.server.environment, m, c.placement)
	if c.awaitsHandoffs(m, statuses.Contains) {
		return rpc.Errorf(rpc.CodeConflict, "silent_devices=%v may hold a forgotten write of partition=%v", handoffs, c.placement.Partition)
	}
	surveyed.hasChanges = slices.ContainsFunc(handoffs, func(id ring.DeviceID) bool {
		return statuses.Contains(id) && surveyed.checkpoint.Less(statuses.Find(id).Reply.Highest)
	})
	surveyed.addMembers(statuses)
	// The scan itself reinstates.
	return c.scanChanges(surveyed, surveyed.checkpoint, version.Highest, func([]heldChange) error { return nil })
}
