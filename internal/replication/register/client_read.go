package register

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const readTimeout = 20 * time.Second

// readAttempt is one pass of a read over one placement.
type readAttempt struct {
	authorization
	client    *Client
	options   ReadOptions
	placement ring.Placement
	deadline  time.Time
	retry     retryState
	// resolvedCopy is the blob copy that came with the coordinator's answer.
	resolvedCopy probedCopy
	// needsAllRecords means that omissions have left a probe without the winning record.
	needsAllRecords bool
	// singleKey and singleView save Read their allocations.
	singleKey  [1]catalog.Key
	singleView [1]view
	// probeCount counts the calls of probeKeys. probes and requests are those of the last, or the memory for the first.
	probeCount int
	probes     *quorum.Round[*readRequest, *readReply]
	requests   []readRequest
}

func (c *Client) newReadAttempt(options ReadOptions) *readAttempt {
	a := c.freeAttempts.Get()
	if a == nil {
		a = &readAttempt{}
	}
	a.authorizer, a.client, a.options, a.retry = options.Authorizer, c, options, c.makeRetryState(readTimeout)
	return a
}

// recycle ends the use of a. It leaves a to the garbage collector unless every request, which points into a, has a reply.
func (a *readAttempt) recycle() {
	if a.probeCount == 0 || a.probeCount == 1 && a.probes.Clear() {
		free := &a.client.freeAttempts
		*a = readAttempt{probes: a.probes, requests: a.requests[:0]}
		free.Put(a)
	}
}

func (c *Client) runRead(partition ring.PartitionID, options ReadOptions, read func(*readAttempt) error) error {
	return c.newReadAttempt(options).repeatRead(partition, read)
}

// repeatRead repeats read while its failure is transient. It reports such a failure as rpc.CodeUnavailable.
func (a *readAttempt) repeatRead(partition ring.PartitionID, read func(*readAttempt) error) error {
	for retry := &a.retry; ; {
		m, placement, err := a.client.findPlacement(partition)
		if err == nil {
			err = a.refresh(m)
		}
		if err == nil {
			a.placement, a.deadline = placement, retry.makeAttemptDeadline()
			err = read(a)
		}
		if code := rpc.GetCode(err); err == nil || a.err != nil || code == rpc.CodeInvalid || code == rpc.CodeForbidden {
			return err
		}
		if !retry.waitBeforeRetry(err) {
			return rpc.Errorf(rpc.CodeUnavailable, "read partition=%v: %v", partition, err)
		}
	}
}

// newReadRound returns a round that reads from a quorum, and keeps the authorization of a current.
func newReadRound[Request rpc.Message](
	a *readAttempt, method *rpc.Method[Request, *readReply], hedge *quorum.Hedge,
) *quorum.Round[Request, *readReply] {
	r := quorum.NewRound(a.client.environment, method, a.placement, a.deadline)
	r.Hedge, r.Check, r.IsRead = hedge, a.refresh, true
	return r
}

// probeKeys returns a view of the latest chosen record of each key, and the replies of the quorum.
func (a *readAttempt) probeKeys(keys []catalog.Key, hedge *quorum.Hedge) ([]view, quorum.Votes[*readReply], error) {
	a.probeCount++
	if a.probeCount > 1 || a.probes == nil {
		// The requests share one allocation. If hedging enlarges it, those that were sent stay where they are.
		a.probes, a.requests = newReadRound(a, probeMethod, hedge), make([]readRequest, 0, a.placement.Partition.Policy().QuorumSize())
	} else {
		a.probes.Restart(a.placement, a.deadline)
		a.probes.Hedge = hedge
	}
	var source ring.DeviceID
	a.probes.First, source = a.planProbes()
	a.probes.HedgesEarly, a.probes.BlobSource, a.probes.ReplacementCount = hedge == &a.client.probeHedge, 0, 0
	mayOmit := a.mayOmitRecords(source, hedge)
	if a.options.WithBlob {
		a.probes.BlobSource, a.probes.ReplacementCount = source, 1
		if source == 0 && a.placement.Partition.Policy() == ring.Cold {
			// On hard disks only this probe reads, so it is always the last. A round that ended without it would cost 8 more seeks.
			a.probes.BlobSource = a.client.blobs.LocatePlainCopy(a.placement)
		}
		if a.probes.BlobSource != 0 {
			a.probes.ReplacementCount = blob.CountDataFragments(a.placement.Partition.Policy())
		}
	} else if mayOmit {
		// Only the source reads its disk, so the round waits for it as for a blob.
		a.probes.BlobSource, a.probes.ReplacementCount = source, 1
	}
	replies, err := runProbes(a, a.probes, func(m *catalog.Map, device ring.DeviceID) *readRequest {
		isSource := source == 0 || device == source
		a.requests = append(a.requests, a.makeProbe(m, device, keys))
		request := &a.requests[len(a.requests)-1]
		request.WithBlob, request.MayOmit = a.options.WithBlob && isSource, mayOmit && !isSource
		return request
	})
	if err != nil {
		return nil, nil, err
	}
	views, isComplete, err := a.evaluateProbes(keys, replies, hedge)
	switch {
	case err != nil:
		return nil, nil, err
	case isComplete:
		return views, replies, a.resolveViews(keys, views, replies)
	case !mayOmit:
		return nil, nil, rpc.Errorf(rpc.CodeInternal, "a voter of partition=%v has omitted a required record", a.placement.Partition)
	}
	probeFallbackCounter.Inc()
	a.needsAllRecords = true
	return a.probeKeys(keys, hedge)
}

func (a *readAttempt) makeProbe(m *catalog.Map, device ring.DeviceID, keys []catalog.Key) readRequest {
	return readRequest{
		Header: header{Route: m.MakeRoute(a.placement, device)}, Keys: keys, Access: a.access, KnownBlob: a.options.KnownBlob,
		WithHistory: a.options.WithHistory,
	}
}

// resolveViews is read rule 3: it asks the coordinator for each record that is not known to be chosen, is an intent, or
// is below a skipped version.
func (a *readAttempt) resolveViews(keys []catalog.Key, views []view, replies quorum.Votes[*readReply]) error {
	var unresolved []int
	for index, v := range views {
		if v.isUndecided {
			continue
		}
		if !v.isChosen || v.record.IsIntent() || !findSkippedVersion(replies, keys[index], v).IsZero() {
			unresolved = append(unresolved, index)
		}
	}
	for indexes := range slices.Chunk(unresolved, recordBatchSize) {
		changes := make([]change, len(indexes))
		for position, index := range indexes {
			skipped := findSkippedVersion(replies, keys[index], views[index])
			changes[position] = change{keys[index], version.Max(views[index].record.GetVersion(), skipped)}
		}
		reply, err := callPlacement(a.client, resolveMethod, a.placement, callTimeout, func(route catalog.Route) *resolveRequest {
			return &resolveRequest{
				Route: route, Access: a.access, Changes: changes, WithHistory: a.options.WithHistory, WithBlob: a.options.WithBlob,
				WithUndecided: a.options.WithUndecided,
			}
		})
		if err != nil {
			return err
		}
		hasUndecided := false
		for _, index := range indexes {
			if slices.Contains(reply.UndecidedKeys, keys[index]) {
				views[index], hasUndecided = view{isUndecided: true}, true
			}
		}
		if hasUndecided {
			return a.resolveViews(keys, views, replies)
		}
		if len(reply.Records) != len(indexes) {
			return rpc.Errorf(rpc.CodeInternal, "the coordinator returned %d records for %d keys", len(reply.Records), len(indexes))
		}
		a.resolvedCopy = reply.Copy
		for position, index := range indexes {
			views[index].record, views[index].isChosen = reply.Records[position], true
		}
	}
	return nil
}

// Read implements Records.
func (c *Client) Read(key catalog.Key, options ReadOptions) (ReadResult, error) {
	options.WithUndecided = false
	a, m := c.newReadAttempt(options), c.environment.Maps.Current()
	placement, err := m.Locate(key)
	if err == nil {
		err = a.refresh(m)
	}
	if err != nil {
		return ReadResult{}, err
	}
	a.singleKey[0] = key
	identity := readIdentity{key: key, access: a.access, withBlob: options.WithBlob, withHistory: options.WithHistory}
	sharer := &c.reads[placement.Partition%sharerCount]
	result := sharer.shareRead(c.environment.Runtime, identity, c.probeHedge.Delay(), func() (result ReadResult, isShared bool) {
		err = a.repeatRead(placement.Partition, func(a *readAttempt) (err error) {
			result, err = a.probeSingleKey()
			return err
		})
		// Under a newer Map, each of the other readers needs its own authorization.
		return result, err == nil && a.access == identity.access
	})
	a.recycle()
	return result, err
}

// probeSingleKey leaves the buffers of late replies and failed attempts to the garbage collector.
func (a *readAttempt) probeSingleKey() (ReadResult, error) {
	startedAt := a.client.environment.Runtime.Now()
	views, replies, err := a.probeKeys(a.singleKey[:], &a.client.probeHedge)
	if err != nil {
		return ReadResult{}, err
	}
	// A gateway reads more often than it writes. This saves its next write to that node the request for a recent version.
	a.client.recordSequence(replies[0].Device, replies[0].Reply.Sequence, startedAt)
	result := ReadResult{Record: views[0].record}
	result.takeCopy(a.resolvedCopy)
	for _, v := range replies {
		result.takeCopy(v.Reply.Copy)
		v.Reply.recycle()
	}
	return result, nil
}

// takeCopy takes over the reference to the buffer of probed. It keeps only a copy of the State.ProbeBlob of r.
func (r *ReadResult) takeCopy(probed probedCopy) {
	if probed.Copy == nil || r.Record == nil || r.Record.State.ProbeBlob == nil || probed.Copy.Header.ID != *r.Record.State.ProbeBlob {
		probed.Owner.Release()
		return
	}
	if r.Copies == nil && (probed.Copy.IsPlain || len(probed.Copy.Header.Digests) == 1) {
		allocated := &struct {
			copies  [1]blob.Copy
			buffers [1]*buffer.Buffer
		}{}
		r.Copies, r.Buffers = allocated.copies[:0], allocated.buffers[:0]
	} else if r.Copies == nil {
		r.Copies, r.Buffers = make([]blob.Copy, 0, ring.Cold.QuorumSize()), make(buffer.List, 0, ring.Cold.QuorumSize())
	}
	found := *probed.Copy
	found.Data = probed.Data
	r.Copies, r.Buffers = append(r.Copies, found), append(r.Buffers, probed.Owner)
}

// ReadBatch implements Records.
func (c *Client) ReadBatch(partition ring.PartitionID, keys []catalog.Key, options ReadOptions) ([]Entry, error) {
	if len(keys) > MaxBatchSize {
		return nil, checkBatchSize(len(keys))
	}
	options.WithBlob = false
	records := make(map[catalog.Key]Entry, len(keys))
	for batch := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(keys))), recordBatchSize) {
		err := c.runRead(partition, options, func(a *readAttempt) error {
			views, _, err := a.probeKeys(batch, &c.scanHedge)
			for index := 0; err == nil && index < len(views); index++ {
				records[batch[index]] = Entry{Key: batch[index], Record: views[index].record, IsUndecided: views[index].isUndecided}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	entries := make([]Entry, len(keys))
	for index, key := range keys {
		entries[index] = records[key]
	}
	return entries, nil
}

// Scan implements Records.
func (c *Client) Scan(
	partition ring.PartitionID, lower, upper catalog.Key, limit int, options ReadOptions,
) (entries []Entry, next catalog.Key, err error) {
	if err := checkBatchSize(limit); err != nil {
		return nil, "", err
	}
	err = c.runRead(partition, options, func(a *readAttempt) error {
		replies, err := runProbes(a, newReadRound(a, scanMethod, &c.scanHedge), func(m *catalog.Map, device ring.DeviceID) *scanRequest {
			return &scanRequest{
				Header: header{Route: m.MakeRoute(a.placement, device)}, Lower: lower, Upper: upper, Limit: limit,
				WithHistory: options.WithHistory, Drain: isBucketClosed(m, lower),
			}
		})
		if err != nil {
			return err
		}
		highest, err := findHighestMarkers(replies)
		if err != nil {
			return err
		}
		var keys []catalog.Key
		keys, next = mergeScannedKeys(replies, limit)
		views := make([]view, len(keys))
		for keyIndex, key := range keys {
			views[keyIndex], err = evaluateKey(a.placement, replies, highest, func(index int) heldRecord {
				return findHeld(replies[index].Reply.Records, key)
			})
			if err != nil {
				return err
			}
		}
		if err := a.resolveViews(keys, views, replies); err != nil {
			return err
		}
		entries = make([]Entry, len(keys))
		for index, key := range keys {
			entries[index] = Entry{Key: key, Record: views[index].record, IsUndecided: views[index].isUndecided}
		}
		return nil
	})
	return entries, next, err
}

// isBucketClosed reports whether the scan bound lower lies in a bucket that refuses client writes.
func isBucketClosed(m *catalog.Map, lower catalog.Key) bool {
	if prefix, _ := catalog.MakeObjectRange(0); len(lower) < len(prefix) {
		return false
	}
	bucket := m.FindBucket(lower.Bucket())
	return bucket != nil && bucket.State != catalog.BucketActive
}

// mergeScannedKeys returns at most limit keys from the range that all replies cover, and the lower
// bound of the next page.
func mergeScannedKeys(replies quorum.Votes[*readReply], limit int) (keys []catalog.Key, next catalog.Key) {
	for _, v := range replies {
		for _, held := range v.Reply.Records {
			keys = append(keys, held.Key)
		}
		if v.Reply.HasMore {
			if end := keys[len(keys)-1].Next(); next == "" || end < next {
				next = end
			}
		}
		for _, skipped := range v.Reply.SkippedKeys {
			keys = append(keys, skipped.Key)
		}
	}
	slices.Sort(keys)
	keys = slices.DeleteFunc(slices.Compact(keys), func(key catalog.Key) bool { return next != "" && key >= next })
	if len(keys) > limit {
		return keys[:limit], keys[limit-1].Next()
	}
	return keys, next
}

func findHeld(records []heldRecord, key catalog.Key) heldRecord {
	if index, found := slices.BinarySearchFunc(records, key, func(held heldRecord, key catalog.Key) int {
		return cmp.Compare(held.Key, key)
	}); found {
		return records[index]
	}
	return heldRecord{}
}

// planProbes returns the device to probe before the primaries, or 0, and the only device that must read
// the record and the blob, or 0 for all. Every quorum satisfies the read rules, so the plan affects only the cost.
//
// A local handoff replaces the last primary. It usually lacks the record, which then counts as chosen by the checkpoint
// or by the mark of the coordinator. A retry probes the primaries, whose replies can prove that without a coordinator.
func (a *readAttempt) planProbes() (first, source ring.DeviceID) {
	c, policy := a.client, a.placement.Partition.Policy()
	m, voters := c.environment.Maps.Current(), a.placement.Current[:policy.VoterCount()]
	localIndex := slices.IndexFunc(voters, func(device ring.DeviceID) bool { return m.FindDevice(device).Node == c.blobs.LocalNode })
	primaries := voters[:policy.QuorumSize()]
	if localIndex >= len(primaries) && a.retry.failureCount == 0 && !a.placement.IsJoint() {
		first, primaries = voters[localIndex], primaries[:len(primaries)-1]
	}
	if policy == ring.Hot || !a.options.WithBlob {
		source = c.selectReplica(m, a.placement.Partition, primaries, localIndex)
	} else {
		source = c.blobs.SelectPlainCopySource(a.placement)
	}
	// Without a single source, the reader needs the fragment of every primary.
	if first == 0 || !slices.Contains(primaries, source) {
		return source, source
	}
	return first, source
}

// selectReplica returns a reachable one of primaries with the best rank, or 0. It prefers that at localIndex, and otherwise draws one.
func (c *Client) selectReplica(m *catalog.Map, partition ring.PartitionID, primaries ring.List, localIndex int) (source ring.DeviceID) {
	start := localIndex
	if start < 0 || start >= len(primaries) {
		start = int(c.environment.Runtime.Uint64() % uint64(len(primaries)))
	}
	for step, bestRank := 0, catalog.RankUnreachable; step < len(primaries) && bestRank > catalog.RankPrompt; step++ {
		device := primaries[(start+step)%len(primaries)]
		if rank := c.environment.RankDevice(m, partition, device); rank < bestRank {
			source, bestRank = device, rank
		}
	}
	return source
}

// EstimateScan is Scan with one attempt at the first reachable primary, from lower to the end of the partition. Its result is no
// evidence: records may be missing, outdated or not chosen.
func (c *Client) EstimateScan(placement ring.Placement, lower catalog.Key, limit int) (entries []Entry, next catalog.Key, err error) {
	m := c.environment.Maps.Current()
	primary := findFirstReachable(c.environment, m, placement.Primaries())
	if primary == 0 {
		return nil, "", rpc.Errorf(rpc.CodeUnreachable, "no primary of partition=%v is reachable", placement.Partition)
	}
	request := &scanRequest{Header: header{Route: m.MakeRoute(placement, primary)}, Lower: lower, Limit: limit}
	reply, err := quorum.CallDevice(c.environment, scanMethod, request.Header.Route, request, c.environment.Runtime.Now().Add(callTimeout))
	if err != nil {
		return nil, "", err
	}
	entries = make([]Entry, len(reply.Records))
	for index, held := range reply.Records {
		entries[index].Key = held.Key
		entries[index].Record, err = held.decode()
		if err != nil {
			return nil, "", err
		}
	}
	if reply.HasMore {
		next = entries[len(entries)-1].Key.Next()
	}
	return entries, next, nil
}
