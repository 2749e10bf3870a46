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
// re-proposes a record that is not known to be chosen or is below the version of its change.
func (l *leader) loadChosen(changes []change) ([]view, error) {
	views := make([]view, len(changes))
	var remoteIndexes []int
	for index, c := range changes {
		isMerged, uncertain := l.findUncertain(c.Key)
		record, latest, err := l.replica.readLatest(c.Key)
		if err != nil {
			return nil, err
		}
		if !isMerged || record.GetVersion().Less(uncertain) {
			remoteIndexes = append(remoteIndexes, index)
		}
		views[index] = view{record, uncertain.IsZero(), latest}
	}
	// The local replica of an ended ballot may hold proposals that are not chosen.
	if l.isEnded.Load() {
		return nil, l.makeEndedError()
	}
	for indexes := range slices.Chunk(remoteIndexes, recordBatchSize) {
		if err := l.loadRemoteViews(changes, indexes, views); err != nil {
			return nil, err
		}
	}
	if err := l.checkNotSuperseded(views); err != nil {
		return nil, err
	}
	var staleIndexes []int
	for index, v := range views {
		if !v.isChosen || v.record.GetVersion().Less(changes[index].Version) {
			staleIndexes = append(staleIndexes, index)
		}
	}
	for indexes := range slices.Chunk(staleIndexes, recordBatchSize) {
		if err := l.repropose(changes, indexes, views); err != nil {
			return nil, err
		}
	}
	return views, nil
}

// checkNotSuperseded ends the ballot if one of views has a record of a higher one.
func (l *leader) checkNotSuperseded(views []view) error {
	if slices.ContainsFunc(views, func(v view) bool { return l.ballot.Less(v.record.GetVersion().Ballot) }) {
		l.end()
		return l.makeEndedError()
	}
	return nil
}

// loadRemoteViews replaces the local views at indexes with those of a quorum. If the two differ, it
// raises the version of the change, so that a re-proposal brings the local replica up to date.
func (l *leader) loadRemoteViews(changes []change, indexes []int, views []view) error {
	keys := make([]catalog.Key, len(indexes))
	for position, index := range indexes {
		keys[position] = changes[index].Key
	}
	remoteViews, err := l.readQuorum(keys, nil, func(*readReply) bool { return true })
	if err != nil {
		return err
	}
	known := l.replica.learnProgress(nil)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for position, index := range indexes {
		local, remote := views[index], remoteViews[position]
		remote.isChosen = remote.isChosen || known.isChosen(remote.record.GetVersion())
		if local.record.GetVersion() != remote.record.GetVersion() {
			changes[index].Version = version.Highest
		} else if remote.isChosen && local.markers.CompleteThrough == remote.markers.CompleteThrough {
			delete(l.uncertain, keys[position])
		}
		views[index] = remote
	}
	return nil
}

// readQuorum evaluates the replies of a quorum that has promised the ballot and satisfies isCounted.
// The quorum consists of targets, unless that is nil.
func (l *leader) readQuorum(keys []catalog.Key, targets ring.List, isCounted func(*readReply) bool) ([]view, error) {
	f := newRound(l, fetchMethod, targets, func(h header) *readRequest { return &readRequest{Header: h, Keys: keys, WithHistory: true} })
	f.isDone = func(replies votes[*readReply]) bool {
		isMissing := func(device ring.DeviceID) bool { return !replies.hasSucceeded(device) }
		return !slices.ContainsFunc(f.targets, isMissing) && l.placement.HasQuorum(func(device ring.DeviceID) bool {
			participant := l.participants.find(device)
			return replies.hasSucceeded(device) && isCounted(replies.find(device).reply) && (participant == nil || participant.reply.IsIntact)
		})
	}
	replies, err := runRound(l, f)
	if err != nil {
		return nil, err
	}
	return evaluateKeys(l.placement, slices.DeleteFunc(replies, func(v vote[*readReply]) bool { return !isCounted(v.reply) }), len(keys))
}

// repropose proposes the contents of the views at indexes again, and replaces their records.
func (l *leader) repropose(changes []change, indexes []int, views []view) error {
	proposals, errs := make([]proposal, len(indexes)), make([]error, len(indexes))
	sched.ForEach(l.server.environment.Runtime, len(indexes), blobFetchConcurrency, func(position int) {
		proposals[position], errs[position] = l.makeReproposal(changes[indexes[position]].Key, views[indexes[position]])
	})
	for position, index := range indexes {
		if errs[position] != nil {
			return errs[position]
		}
		views[index].record, views[index].isChosen = proposals[position].Record, true
	}
	l.server.counters.reproposals.Add(uint64(len(proposals)))
	return l.proposeAll(proposals, true, l.participants == nil)
}

// makeReproposal attaches the inline blobs of a record that may not be chosen. If one is
// unreadable, a quorum without that record proves that it was not chosen, and supplies an older one.
func (l *leader) makeReproposal(key catalog.Key, v view) (proposal, error) {
	for v = l.dropUnauthorized(key, v); ; {
		record := v.getContents()
		record.Revision = 0
		// The blobs of a finished bucket are removed whatever its records say.
		if bucket := l.server.environment.Maps.Current().FindBucket(key.Bucket()); v.isChosen || bucket != nil && bucket.IsFinished() {
			record.Attached = nil
		}
		if v.record == nil {
			record.WrittenAt = l.server.environment.GetStampTime()
		}
		blobs, err := l.fetchInlineBlobs(key, record.Attached)
		if err == nil {
			return proposal{key, &record, blobs}, nil
		}
		if v, err = l.readBelow(key, record.Version); err != nil {
			return proposal{}, err
		}
	}
}

// readBelow reads key from a quorum that holds only versions below bound.
func (l *leader) readBelow(key catalog.Key, bound version.Version) (view, error) {
	views, err := l.readQuorum([]catalog.Key{key}, nil, func(reply *readReply) bool {
		return len(reply.Records) == 1 && reply.Records[0].Record.GetVersion().Less(bound)
	})
	if err != nil {
		return view{}, err
	}
	return views[0], nil
}

// dropUnauthorized returns the view before a proposal that predates a restricting change of its
// bucket or tenant, if a quorum proves that it was not chosen. Otherwise it must be completed.
func (l *leader) dropUnauthorized(key catalog.Key, v view) view {
	if v.isChosen || v.record.Revision == 0 {
		return v
	}
	m := l.server.environment.Maps.Current()
	// A Map from before the proposal holds no later change, and may lack the bucket.
	if m.Revision <= v.record.Revision {
		return v
	}
	access := catalog.Access{Tenant: m.FindBucket(key.Bucket()).Tenant, Revision: v.record.Revision}
	if checkAccess(m, m.MakeRoute(l.placement, l.ballot.Device), key, access) != nil && areAllReachable(l.server.environment, m, l.placement.Voters()) {
		if earlier, err := l.readBelow(key, v.record.Version); err == nil {
			return earlier
		}
	}
	return v
}

func (l *leader) fetchInlineBlobs(key catalog.Key, ids []blob.ID) (blobs []*blob.Copy, err error) {
	for _, id := range ids {
		inline, err := l.replica.device.Blobs.ReadSmallCopy(l.placement.Partition, key.Owner(), id)
		if err != nil || inline == nil || inline.Header.TrashedAt != 0 {
			inline, err = l.server.blobs.FetchInline(key.Owner(), id, l.server.environment.Runtime.Now().Add(unreachableTimeout))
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
func (l *leader) findChosen(c change) *Record {
	record, _, err := l.replica.readLatest(c.Key)
	if err != nil || record == nil || record.Version.Less(c.Version) {
		return nil
	}
	if r := l.findRound(record.Version); r != nil {
		r.finished.Wait(l.server.environment.Runtime, time.Time{})
	}
	if !l.isKnownChosen(c.Key, record.Version) {
		return nil
	}
	return record
}

// resolve returns, for each distinct key, a chosen record at or above the version of its change and
// at or above every record that was chosen under this or a lower ballot before the call.
func (l *leader) resolve(changes []change) ([]view, error) {
	views := make([]view, len(changes))
	var indexes []int
	var remaining []change
	for index, c := range changes {
		if record := l.findChosen(c); record != nil {
			views[index] = view{record: record, isChosen: true}
		} else {
			indexes, remaining = append(indexes, index), append(remaining, c)
		}
	}
	if len(remaining) == 0 {
		return views, nil
	}
	return views, l.withKeysLocked(listKeys(remaining), l.server.environment.Runtime.Now().Add(callTimeout), func() error {
		loaded, err := l.loadChosen(remaining)
		for position, v := range loaded {
			views[indexes[position]] = v
		}
		return err
	})
}

// forEachBatch calls process concurrently for batches of changes, until one fails.
func forEachBatch[Change any](l *leader, changes []Change, process func([]Change) error) error {
	var failure atomic.Pointer[error]
	batches := slices.Collect(slices.Chunk(changes, recordBatchSize))
	sched.ForEach(l.server.environment.Runtime, len(batches), batchConcurrency, func(index int) {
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
func (l *leader) resolveUncertain(deadline time.Time) error {
	runtime := l.server.environment.Runtime
	l.mergeFinished.Wait(runtime, deadline)
	l.mutex.Lock()
	isMerged, keys := l.isMerged, slices.Collect(maps.Keys(l.uncertain))
	l.mutex.Unlock()
	if l.isClosed.Load() {
		return l.makeEndedError()
	}
	makeTimeoutError := func() error {
		return rpc.Errorf(rpc.CodeOverloaded, "the coordinator of partition=%v is still catching up", l.placement.Partition)
	}
	if !isMerged {
		return makeTimeoutError()
	}
	slices.Sort(keys)
	return forEachBatch(l, makeChanges(keys), func(batch []change) error {
		if runtime.Now().After(deadline) {
			return makeTimeoutError()
		}
		return l.withKeysLocked(listKeys(batch), deadline, func() error {
			_, err := l.loadChosen(batch)
			return err
		})
	})
}

func (s *Server) handleResolve(caller rpc.Peer, request *resolveRequest) (*resolveReply, error) {
	if err := checkBatchSize(len(request.Changes)); err != nil {
		return nil, err
	}
	l, err := s.findLeader(caller, request.Route)
	if err != nil {
		return nil, err
	}
	for _, c := range request.Changes {
		if err := s.environment.Maps.Current().CheckKey(request.Route, c.Key, request.Access); err != nil {
			return nil, err
		}
		if c.Version.Ballot.Epoch > l.ballot.Epoch {
			return nil, rpc.Errorf(rpc.CodeStaleMap, "version=%v is newer than placement_epoch=%d", c.Version, l.ballot.Epoch)
		}
		if l.observeVersion().Less(c.Version) {
			if err := l.confirmBallot(); err != nil {
				return nil, err
			}
			// A minority has promised a higher ballot, which the next one must exceed.
			l.replica.recordBallot(c.Version.Ballot)
			l.retire()
			return nil, l.makeEndedError()
		}
	}
	views, err := l.resolve(request.Changes)
	if err != nil {
		return nil, err
	}
	reply := &resolveReply{Records: make([]*Record, len(views))}
	for index, v := range views {
		if err := checkAccess(s.environment.Maps.Current(), request.Route, request.Changes[index].Key, request.Access); err != nil {
			return nil, err
		}
		if reply.Records[index] = v.record; v.record != nil && !request.WithHistory {
			record := *v.record
			record.History, reply.Records[index] = nil, &record
		}
	}
	if request.WithBlob {
		reply.Copy = l.replica.readProbeBlob(request.Changes[0].Key, reply.Records[0], nil)
	}
	return reply, nil
}
