package register

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	// recordBatchSize is the number of records of maximum size that fit in one message.
	recordBatchSize      = 256
	batchConcurrency     = 4
	blobFetchConcurrency = 8
)

func listKeys(changes []change) []catalog.Key {
	keys := make([]catalog.Key, len(changes))
	for index, c := range changes {
		keys[index] = c.Key
	}
	return keys
}

func makeChanges(keys []catalog.Key) []change {
	changes := make([]change, len(keys))
	for index, key := range keys {
		changes[index].Key = key
	}
	return changes
}

// loadChosen returns the latest chosen record of each key, whose locks the caller holds. It first
// re-proposes a record that is not known to be chosen, is below the version of its change, or is an intent.
func (c *coordinator) loadChosen(changes []change) ([]view, error) {
	views := make([]view, len(changes))
	var remoteIndexes []int
	for index, changed := range changes {
		isMerged, uncertain := c.findUncertain(changed.Key)
		record, latest, err := c.replica.readLatest(changed.Key)
		if err != nil {
			return nil, err
		}
		// Only another voter can show that the coordinator of an uncertain proposal has replaced an outdated record.
		_, isRefutable := record.GetReplacedVersion()
		if !isMerged || record.GetVersion().Less(uncertain) || isRefutable && !uncertain.IsZero() {
			remoteIndexes = append(remoteIndexes, index)
		}
		views[index] = view{record: record, isChosen: uncertain.IsZero(), markers: latest}
	}
	// The local replica of an ended ballot may hold proposals that are not chosen.
	if c.isEnded.Load() {
		return nil, c.makeEndedError()
	}
	for indexes := range slices.Chunk(remoteIndexes, recordBatchSize) {
		if err := c.loadRemoteViews(changes, indexes, views); err != nil {
			return nil, err
		}
	}
	if err := c.checkNotSuperseded(views); err != nil {
		return nil, err
	}
	var staleIndexes []int
	for index, v := range views {
		if !v.isChosen || v.record.GetVersion().Less(changes[index].Version) || v.record.IsIntent() {
			staleIndexes = append(staleIndexes, index)
		}
	}
	for indexes := range slices.Chunk(staleIndexes, recordBatchSize) {
		if err := c.repropose(changes, indexes, views); err != nil {
			return nil, err
		}
	}
	return views, nil
}

// checkNotSuperseded ends the ballot if one of views has a record of a higher one.
func (c *coordinator) checkNotSuperseded(views []view) error {
	if slices.ContainsFunc(views, func(v view) bool { return c.ballot.Less(v.record.GetVersion().Ballot) }) {
		c.end()
		return c.makeEndedError()
	}
	return nil
}

// loadRemoteViews replaces the local views at indexes with those of a quorum. If the two differ, it
// raises the version of the change, so that a re-proposal brings the local replica up to date.
func (c *coordinator) loadRemoteViews(changes []change, indexes []int, views []view) error {
	keys := make([]catalog.Key, len(indexes))
	for position, index := range indexes {
		keys[position] = changes[index].Key
	}
	remoteViews, err := c.readComparedQuorum(keys)
	if err != nil {
		return err
	}
	known := c.replica.learnProgress(nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, index := range indexes {
		local, remote := views[index], remoteViews[position]
		remote.isChosen = remote.isChosen || known.isChosen(remote.record.GetVersion())
		// A re-proposal also supersedes a proposal that the merge has seen, and that this quorum lacks.
		if local.record.GetVersion() != remote.record.GetVersion() || remote.record.GetVersion().Less(c.uncertain[keys[position]]) {
			changes[index].Version = version.Highest
		} else if remote.isChosen && local.markers.CompleteThrough == remote.markers.CompleteThrough {
			delete(c.uncertain, keys[position])
		}
		views[index] = remote
	}
	return nil
}

// readQuorum evaluates the replies of a quorum that has promised the ballot.
// The quorum consists of targets, unless that is nil.
func (c *coordinator) readQuorum(keys []catalog.Key, targets ring.List) ([]view, error) {
	r := newBallotRound(c, fetchMethod, targets)
	r.IsSufficient = func(replies quorum.Votes[*readReply]) bool {
		return c.placement.HasQuorum(func(device ring.DeviceID) bool {
			participant := c.participants.Find(device)
			return replies.Contains(device) && (participant == nil || participant.Reply.IsIntact)
		})
	}
	replies, err := runBallotRound(c, r, func(h header) *readRequest { return &readRequest{Header: h, Keys: keys, WithHistory: true} })
	if err != nil {
		return nil, err
	}
	return c.evaluateQuorum(keys, replies)
}

// evaluateQuorum returns a view of each of keys from the replies of a quorum that has promised the ballot.
func (c *coordinator) evaluateQuorum(keys []catalog.Key, replies quorum.Votes[*readReply]) ([]view, error) {
	views, err := evaluateKeys(c.placement, replies, len(keys))
	if err != nil {
		return nil, err
	}
	return views, c.rereadSkippedKeys(keys, views, replies)
}

// repropose proposes the contents of the views at indexes again, and replaces their records.
func (c *coordinator) repropose(changes []change, indexes []int, views []view) error {
	proposals, errs := make([]proposal, len(indexes)), make([]error, len(indexes))
	sched.ForEach(c.server.environment.Runtime, len(indexes), blobFetchConcurrency, func(position int) {
		proposals[position], errs[position] = c.makeReproposal(changes[indexes[position]].Key, views[indexes[position]])
	})
	for position, index := range indexes {
		if errs[position] != nil {
			return errs[position]
		}
		c.markRepeated(proposals[position].Record)
		views[index].record, views[index].isChosen = proposals[position].Record, true
	}
	c.server.counters.reproposals.Add(uint64(len(proposals)))
	return c.proposeAll(proposals, proposeOptions{usesReserve: true, publishesToFeed: c.participants == nil})
}

// makeReproposal attaches the inline blobs of a record that may not be chosen. If one is
// unreadable, a quorum without that record proves that it was not chosen, and supplies an older one.
func (c *coordinator) makeReproposal(key catalog.Key, v view) (proposal, error) {
	for {
		var err error
		v, err = c.dropStaleProposals(key, v)
		if err != nil {
			return proposal{}, err
		}
		record := c.getTrimmedContents(key, v)
		record.Lineage = c.makeLineage(v)
		if v.isChosen {
			record.Revision = 0
		}
		if v.isChosen || record.Stage != StageExecution {
			record.Stage = 0
		} else if err := c.postponeExecution(key, &record); err != nil {
			return proposal{}, err
		}
		if v.isChosen || c.isBucketFinished(key) {
			record.Attached = nil
		}
		if record.State.IsTombstone {
			// Reclaiming the new version early would fence the uploads to all absent keys.
			record.WrittenAt = c.server.environment.GetStampTime()
		}
		blobs, err := c.fetchInlineBlobs(key, record.Attached)
		if err == nil {
			return proposal{Key: key, Record: &record, Blobs: blobs}, nil
		}
		var isDropped bool
		v, isDropped, err = c.dropProposal(key, v, c.selectInlineDropPolicy(key, &record))
		if err != nil {
			return proposal{}, err
		}
		if !isDropped {
			return c.omitLostBlobs(key, record)
		}
	}
}

func (c *coordinator) fetchInlineBlobs(key catalog.Key, ids []blob.ID) (blobs []*blob.Copy, err error) {
	for _, id := range ids {
		inline, err := c.replica.device.Blobs.ReadSmallCopy(c.placement.Partition, key.Owner(), id)
		if err != nil || inline == nil || inline.Header.TrashedAt != 0 {
			inline, err = c.server.blobs.FetchInline(key.Owner(), id, c.server.environment.Runtime.Now().Add(quorum.UnreachableTimeout))
		}
		if err != nil {
			return nil, err
		}
		blobs = append(blobs, inline)
	}
	return blobs, nil
}

// findChosen returns a chosen local record at or above the version of c, or nil. It waits for that
// record's round, but not for queued updates.
func (c *coordinator) findChosen(changed change) *Record {
	record, _, err := c.replica.readLatest(changed.Key)
	if err != nil || record == nil || record.Version.Less(changed.Version) || record.IsIntent() {
		return nil
	}
	if r := c.findRound(record.Version); r != nil {
		r.finished.Wait(c.server.environment.Runtime, time.Time{})
	}
	if !c.isKnownChosen(changed.Key, record.Version) {
		return nil
	}
	return record
}

// resolve returns, for each distinct key, a chosen record at or above the version of its change and
// at or above every record that was chosen under this or a lower ballot before the call.
func (c *coordinator) resolve(changes []change) ([]view, error) {
	views, err := c.readMissed(changes)
	if err != nil {
		return nil, err
	}
	var indexes []int
	var remaining []change
	for index, changed := range changes {
		if views[index].isChosen {
			continue
		}
		if record := c.findChosen(changed); record != nil {
			views[index] = view{record: record, isChosen: true}
		} else {
			indexes, remaining = append(indexes, index), append(remaining, changed)
		}
	}
	if len(remaining) == 0 {
		return views, nil
	}
	return views, c.withKeysLocked(listKeys(remaining), c.server.environment.Runtime.Now().Add(callTimeout), func() error {
		loaded, err := c.loadChosen(remaining)
		for position, v := range loaded {
			views[indexes[position]] = v
		}
		return err
	})
}

// forEachBatch calls process concurrently for batches of changes, until one fails.
func forEachBatch[Change any](c *coordinator, changes []Change, process func([]Change) error) error {
	var failure atomic.Pointer[error]
	batches := slices.Collect(slices.Chunk(changes, recordBatchSize))
	sched.ForEach(c.server.environment.Runtime, len(batches), batchConcurrency, func(index int) {
		if failure.Load() == nil {
			if err := process(batches[index]); err != nil {
				failure.Store(&err)
			}
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// resolveUncertain returns once the local replica holds or has queued the latest record of every key.
func (c *coordinator) resolveUncertain(deadline time.Time) error {
	return c.resolveUncertainExcept(stageMerged, func(catalog.Key) bool { return false }, deadline)
}

// resolveUncertainExcept is resolveUncertain without the keys for which isSkipped holds. It waits for the merge only until stage.
func (c *coordinator) resolveUncertainExcept(stage mergeStage, isSkipped func(catalog.Key) bool, deadline time.Time) error {
	runtime := c.server.environment.Runtime
	isMerged := c.waitForMerge(stage, deadline)
	c.mutex.Lock()
	keys := slices.Collect(maps.Keys(c.uncertain))
	c.mutex.Unlock()
	if c.isClosed.Load() {
		return c.makeEndedError()
	}
	makeTimeoutError := func() error {
		return rpc.Errorf(rpc.CodeOverloaded, "the coordinator of partition=%v is still catching up", c.placement.Partition)
	}
	if !isMerged {
		return makeTimeoutError()
	}
	keys = slices.DeleteFunc(keys, isSkipped)
	slices.Sort(keys)
	return forEachBatch(c, makeChanges(keys), func(batch []change) error {
		if runtime.Now().After(deadline) {
			return makeTimeoutError()
		}
		return c.withKeysLocked(listKeys(batch), deadline, func() error {
			_, err := c.loadChosen(batch)
			return err
		})
	})
}

func (s *Server) handleResolve(caller rpc.Peer, request *resolveRequest) (*resolveReply, error) {
	if err := checkBatchSize(len(request.Changes)); err != nil {
		return nil, err
	}
	c, err := s.findCoordinator(caller, request.Route)
	if err != nil {
		return nil, err
	}
	for _, changed := range request.Changes {
		if err := s.environment.Maps.Current().CheckStoredKey(request.Route, changed.Key, request.Access); err != nil {
			return nil, err
		}
		if changed.Version.Ballot.Epoch > c.ballot.Epoch {
			return nil, rpc.Errorf(rpc.CodeStaleMap, "version=%v is newer than placement_epoch=%d", changed.Version, c.ballot.Epoch)
		}
		if c.observeVersion().Less(changed.Version) {
			if err := c.confirmBallot(); err != nil {
				return nil, err
			}
			// A minority has promised a higher ballot, which the next one must exceed.
			c.replica.recordBallot(changed.Version.Ballot)
			c.retire()
			return nil, c.makeEndedError()
		}
	}
	views, err := c.resolve(request.Changes)
	if err != nil {
		if keys := c.selectUndecided(request.Changes); request.WithUndecided && len(keys) > 0 {
			return &resolveReply{UndecidedKeys: keys}, nil
		}
		return nil, err
	}
	reply := &resolveReply{Records: make([]*Record, len(views))}
	for index, v := range views {
		if err := checkAccess(s.environment.Maps.Current(), request.Route, request.Changes[index].Key, request.Access); err != nil {
			return nil, err
		}
		reply.Records[index] = v.record
		if v.record != nil && !request.WithHistory {
			record := *v.record
			record.History, reply.Records[index] = nil, &record
		}
	}
	if first := reply.Records[0]; request.WithBlob && first != nil && first.State.ProbeBlob != nil {
		reply.Copy = c.replica.readProbeBlob(request.Changes[0].Key, *first.State.ProbeBlob)
	}
	return reply, nil
}
