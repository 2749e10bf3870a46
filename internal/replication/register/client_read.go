package register

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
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
	// resolvedCopy is the blob copy that came with the coordinator's answer, or nil.
	resolvedCopy *blob.Copy
}

func (c *Client) newReadAttempt(options ReadOptions) *readAttempt {
	return &readAttempt{
		authorization: authorization{authorizer: options.Authorizer}, client: c, options: options, retry: c.makeRetryState(readTimeout),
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
	r.Hedge, r.Check = hedge, a.refresh
	return r
}

// selectBlobSource returns the primary whose probe returns the blob, or 0 for all. A hot one is local, or else random.
func (c *Client) selectBlobSource(placement ring.Placement) ring.DeviceID {
	if placement.Partition.Policy() == ring.Cold {
		return c.blobs.SelectPlainCopySource(placement)
	}
	m, primaries := c.environment.Maps.Current(), placement.Current[:ring.Hot.QuorumSize()]
	start := slices.IndexFunc(primaries, func(device ring.DeviceID) bool { return m.FindDevice(device).Node == c.blobs.LocalNode })
	if start < 0 {
		start = int(c.environment.Runtime.Uint64() % uint64(len(primaries)))
	}
	if source := findFirstReachable(c.environment, m, primaries[start:]); source != 0 {
		return source
	}
	return findFirstReachable(c.environment, m, primaries[:start])
}

// probeKeys returns the latest chosen record of each key, and the replies of the quorum.
func (a *readAttempt) probeKeys(keys []catalog.Key, hedge *quorum.Hedge) ([]Entry, quorum.Votes[*readReply], error) {
	r := newReadRound(a, probeMethod, hedge)
	if a.options.WithBlob {
		r.First = a.client.selectBlobSource(a.placement)
	}
	blobSource := r.First
	replies, err := runProbes(a, r, func(m *catalog.Map, device ring.DeviceID) *readRequest {
		return &readRequest{
			Header: header{Route: m.MakeRoute(a.placement, device)}, Keys: keys, Access: a.access, KnownBlob: a.options.KnownBlob,
			WithBlob: a.options.WithBlob && (blobSource == 0 || device == blobSource), WithHistory: a.options.WithHistory,
		}
	})
	if err != nil {
		return nil, nil, err
	}
	views, err := evaluateKeys(a.placement, replies, len(keys))
	if err != nil {
		return nil, nil, err
	}
	entries, err := a.resolveViews(keys, views)
	return entries, replies, err
}

// resolveViews is read rule 3: it asks the coordinator for each record that is not known to be chosen.
func (a *readAttempt) resolveViews(keys []catalog.Key, views []view) ([]Entry, error) {
	entries := make([]Entry, len(keys))
	var unresolved []int
	for index, v := range views {
		entries[index] = (Entry{keys[index], v.record})
		if !v.isChosen {
			unresolved = append(unresolved, index)
		}
	}
	for indexes := range slices.Chunk(unresolved, recordBatchSize) {
		changes := make([]change, len(indexes))
		for position, index := range indexes {
			changes[position] = change{keys[index], views[index].record.Version}
		}
		reply, err := callPlacement(a.client, resolveMethod, a.placement, callTimeout, func(route catalog.Route) *resolveRequest {
			return &resolveRequest{
				Route: route, Access: a.access, Changes: changes, WithHistory: a.options.WithHistory,
				WithBlob: a.options.WithBlob,
			}
		})
		if err != nil {
			return nil, err
		}
		if len(reply.Records) != len(indexes) {
			return nil, rpc.Errorf(rpc.CodeInternal, "the coordinator returned %d records for %d keys", len(reply.Records), len(indexes))
		}
		a.resolvedCopy = reply.Copy
		for position, index := range indexes {
			entries[index].Record = reply.Records[position]
		}
	}
	return entries, nil
}

// Read implements Records.
func (c *Client) Read(key catalog.Key, options ReadOptions) (ReadResult, error) {
	a, m := c.newReadAttempt(options), c.environment.Maps.Current()
	placement, err := m.Locate(key)
	if err == nil {
		err = a.refresh(m)
	}
	if err != nil {
		return ReadResult{}, err
	}
	identity := readIdentity{key: key, access: a.access, withBlob: options.WithBlob, withHistory: options.WithHistory}
	result := c.reads.shareRead(c.environment.Runtime, identity, c.probeHedge.Delay(), func() (result ReadResult, isShared bool) {
		err = a.repeatRead(placement.Partition, func(a *readAttempt) (err error) {
			result, err = a.probeKey(key)
			return err
		})
		// Under a newer Map, each of the other readers needs its own authorization.
		return result, err == nil && a.access == identity.access
	})
	return result, err
}

func (a *readAttempt) probeKey(key catalog.Key) (result ReadResult, err error) {
	entries, replies, err := a.probeKeys([]catalog.Key{key}, &a.client.probeHedge)
	if err != nil {
		return result, err
	}
	result.Record = entries[0].Record
	if result.Record == nil || result.Record.State.ProbeBlob == nil {
		return result, nil
	}
	addCopy := func(found *blob.Copy) {
		if found != nil && found.Header.ID == *result.Record.State.ProbeBlob {
			result.Copies = append(result.Copies, *found)
		}
	}
	addCopy(a.resolvedCopy)
	for _, v := range replies {
		addCopy(v.Reply.Copy)
	}
	return result, nil
}

// ReadBatch implements Records.
func (c *Client) ReadBatch(partition ring.PartitionID, keys []catalog.Key, options ReadOptions) ([]Entry, error) {
	if len(keys) > MaxBatchSize {
		return nil, checkBatchSize(len(keys))
	}
	options.WithBlob = false
	records := make(map[catalog.Key]*Record, len(keys))
	for batch := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(keys))), recordBatchSize) {
		err := c.runRead(partition, options, func(a *readAttempt) error {
			entries, _, err := a.probeKeys(batch, &c.scanHedge)
			for _, entry := range entries {
				records[entry.Key] = entry.Record
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	entries := make([]Entry, len(keys))
	for index, key := range keys {
		entries[index] = Entry{key, records[key]}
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
			views[keyIndex] = evaluateKey(a.placement, replies, highest, func(index int) heldRecord {
				return findHeld(replies[index].Reply.Records, key)
			})
		}
		entries, err = a.resolveViews(keys, views)
		return err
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
