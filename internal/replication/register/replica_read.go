package register

import (
	"bytes"
	"slices"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	maxScanBytes     = 4 << 20
	maxChangeCount   = 4096
	snapshotAttempts = 4
	// maxOmittedChangeCount bounds the work of one page with changesRequest.OmitsObjects.
	maxOmittedChangeCount = 16 * maxChangeCount
)

// recordKeyPool holds the *[]byte in which lookups build their keys.
var recordKeyPool = sync.Pool{New: func() any { return new([]byte) }}

// acquireRecordKey returns the storage key of key, which the caller puts back into recordKeyPool.
func (r *replica) acquireRecordKey(key catalog.Key) *[]byte {
	storageKey := recordKeyPool.Get().(*[]byte)
	*storageKey = appendRecordKey((*storageKey)[:0], r.partition, key)
	return storageKey
}

// peekRecord returns the durable record of key in the memory of the store, or nil.
func (r *replica) peekRecord(key catalog.Key) ([]byte, error) {
	if r.isInTable(key, version.Version{}) {
		return nil, nil
	}
	storageKey := r.acquireRecordKey(key)
	defer recordKeyPool.Put(storageKey)
	return r.device.Store.Peek(*storageKey)
}

// readHeld returns the results of inspectRecord for the durable record of key. They alias the memory of the store.
func (r *replica) readHeld(key catalog.Key, withHistory bool) (heldRecord, blob.ID, error) {
	encoded, err := r.peekRecord(key)
	if err != nil {
		return heldRecord{}, blob.ID{}, err
	}
	return inspectRecord(encoded, withHistory)
}

func (r *replica) readDurable(key catalog.Key, withHistory bool) (*Record, error) {
	encoded, err := r.peekRecord(key)
	if err != nil {
		return nil, err
	}
	return decodeRecord(bytes.Clone(encoded), withHistory)
}

// readLatest returns the latest stored or queued record of key, and markers that are no older.
func (r *replica) readLatest(key catalog.Key) (record *Record, latest record.Markers, err error) {
	r.mutex.Lock()
	entry := r.pending[key]
	if entry != nil {
		record = entry.Record
	}
	r.mutex.Unlock()
	if entry == nil {
		record, err = r.readDurable(key, true)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return record, r.state.Markers, err
}

// readSnapshot repeats read until no marker changes during it, and returns those markers.
func (r *replica) readSnapshot(read func() error) (record.Markers, error) {
	for range snapshotAttempts {
		visible := r.visible.Load()
		if visible.isSwitching {
			break
		}
		if err := read(); err != nil || r.visible.Load() == visible {
			return visible.markers, err
		}
	}
	return record.Markers{}, rpc.Errorf(rpc.CodeOverloaded, "markers of partition=%v are changing", r.partition)
}

func (r *replica) readKeys(request *readRequest) (reply *readReply, err error) {
	reply = newReadReply()
	reply.Records, reply.IsRecovering = slices.Grow(reply.Records, len(request.Keys))[:len(request.Keys)], r.isRecovering.Load()
	reply.SkippedKeys = r.selectSkippedKeys(func(skipped record.SkippedKey) bool { return slices.Contains(request.Keys, skipped.Key) })
	var probeBlob blob.ID
	reply.Markers, err = r.readSnapshot(func() (err error) {
		for index, key := range request.Keys {
			reply.Records[index], probeBlob, err = r.readForProbe(key, request)
			if err != nil {
				break
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	reply.Recovery = r.findRecoveryMark(reply.Markers)
	for index, key := range request.Keys {
		r.markChosen(key, &reply.Records[index], reply.Markers)
	}
	if request.WithBlob && len(request.Keys) == 1 && probeBlob != (blob.ID{}) && probeBlob != request.KnownBlob {
		reply.Copy = r.probeBlob(request.Access.Tenant, request.Keys[0], probeBlob)
	}
	return reply, nil
}

// readProbeBlob returns the local copy, if there is one, of the State.ProbeBlob of key.
func (r *replica) readProbeBlob(key catalog.Key, id blob.ID) probedCopy {
	return r.probeBlob(0, key, id)
}

// probeBlob is readProbeBlob in the disk queue of tenant.
func (r *replica) probeBlob(tenant catalog.TenantID, key catalog.Key, id blob.ID) probedCopy {
	// A reader that gets no copy fetches the blob by itself, and meets the error there.
	found, _ := r.device.Blobs.ProbeSmallCopy(tenant, r.partition, key.Owner(), id)
	if found == nil || found.IsPlain {
		stripped, payload := detachPayload(found)
		return probedCopy{Copy: stripped, Payload: payload}
	}
	// Only a plain copy is shared with other readers.
	probed := probedCopy{Copy: found, Payload: rpc.Payload{Data: found.Data, Owner: found.Buffer}}
	found.Data, found.Buffer = nil, nil
	return probed
}

func (r *replica) markChosen(key catalog.Key, held *heldRecord, snapshot record.Markers) {
	if c := r.coordinator.Load(); c != nil && snapshot.CompleteThrough.Less(held.Version) {
		held.IsChosen = c.isKnownChosen(key, held.Version)
	}
}

func (r *replica) scanRecords(request *scanRequest) (reply *readReply, err error) {
	reply = &readReply{IsRecovering: r.isRecovering.Load()}
	reply.SkippedKeys = r.selectSkippedKeys(func(skipped record.SkippedKey) bool {
		return request.Lower <= skipped.Key && (request.Upper == "" || skipped.Key < request.Upper)
	})
	lower, upper := makeRecordBounds(r.partition, request.Lower, request.Upper)
	reply.Markers, err = r.readSnapshot(func() error {
		reply.Records, reply.HasMore = nil, false
		byteCount := 0
		return iterateStore(r.device.Store, lower, upper, func(key, value []byte) (bool, error) {
			reply.HasMore = len(reply.Records) == request.Limit || byteCount > maxScanBytes
			if reply.HasMore {
				return false, nil
			}
			held, _, err := inspectRecord(value, request.WithHistory)
			held.Key, held.Encoded = catalog.Key(key[partitionPrefixSize:]), bytes.Clone(held.Encoded)
			reply.Records = append(reply.Records, held)
			byteCount += len(key) + len(value)
			return true, err
		})
	})
	reply.Recovery = r.findRecoveryMark(reply.Markers)
	for index := range reply.Records {
		r.markChosen(reply.Records[index].Key, &reply.Records[index], reply.Markers)
	}
	return reply, err
}

// iterateChanges visits the entries of the change index in (after, through].
func (r *replica) iterateChanges(after, through version.Version, visit func(entry change, tombstoneTime int64) bool) error {
	if !after.Less(through) {
		return nil
	}
	lower, upper := makeChangeKey(r.partition, after.Next()), makeChangeKey(r.partition, through.Next())
	return iterateStore(r.device.Store, lower, upper, func(indexKey, value []byte) (bool, error) {
		key, tombstoneTime, err := decodeChange(value)
		return err == nil && visit(change{key, version.ParseOrdered(indexKey[partitionPrefixSize:])}, tombstoneTime), err
	})
}

func (r *replica) listChanges(after, through version.Version, limit int) (*changesReply, error) {
	return r.listRequestedChanges(&changesRequest{After: after, Through: through}, limit)
}

func (r *replica) listRequestedChanges(request *changesRequest, limit int) (*changesReply, error) {
	reply := &changesReply{SkippedKeys: r.selectSkippedKeys(func(skipped record.SkippedKey) bool { return request.After.Less(skipped.Version) })}
	var err error
	reply.Markers, err = r.readSnapshot(func() error {
		reply.Changes, reply.HasMore = nil, false
		omittedCount := 0
		return r.iterateChanges(request.After, request.Through, func(entry change, _ int64) bool {
			reply.HasMore = len(reply.Changes) == limit || omittedCount == maxOmittedChangeCount
			isOmitted := request.OmitsObjects && entry.Key.Kind() != catalog.KindIndex
			if isOmitted {
				omittedCount++
			}
			if !reply.HasMore && (!isOmitted || omittedCount == maxOmittedChangeCount) {
				reply.Changes = append(reply.Changes, entry)
			}
			return !reply.HasMore
		})
	})
	return reply, err
}
