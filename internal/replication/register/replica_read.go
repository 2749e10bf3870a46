package register

import (
	"bytes"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	maxScanBytes     = 4 << 20
	maxChangeCount   = 4096
	snapshotAttempts = 4
)

func (r *replica) readDurable(key catalog.Key, withHistory bool) (*Record, error) {
	encoded, err := r.device.Store.Get(makeRecordKey(r.partition, key))
	if err != nil {
		return nil, err
	}
	return decodeRecord(encoded, withHistory)
}

// readLatest returns the latest stored or queued record of key, and markers that are no older.
func (r *replica) readLatest(key catalog.Key) (record *Record, latest markers, err error) {
	r.mutex.Lock()
	entry := r.pending[key]
	r.mutex.Unlock()
	if entry != nil {
		record = entry.Record
	} else {
		record, err = r.readDurable(key, true)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return record, r.state.Markers, err
}

// readSnapshot repeats read until no marker changes during it, and returns those markers.
func (r *replica) readSnapshot(read func() error) (markers, error) {
	for range snapshotAttempts {
		visible := r.visible.Load()
		if visible.isSwitching {
			break
		}
		if err := read(); err != nil || r.visible.Load() == visible {
			return visible.markers, err
		}
	}
	return markers{}, rpc.Errorf(rpc.CodeOverloaded, "markers of partition=%v are changing", r.partition)
}

func (r *replica) readKeys(request *readRequest) (reply *readReply, err error) {
	reply = &readReply{Records: make([]heldRecord, len(request.Keys)), IsRecovering: r.isRecovering.Load()}
	reply.Markers, err = r.readSnapshot(func() (err error) {
		for index, key := range request.Keys {
			reply.Records[index].Record, err = r.readDurable(key, request.WithHistory)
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
	if request.WithBlob && len(request.Keys) == 1 {
		reply.Copy = r.readProbeBlob(request.Keys[0], reply.Records[0].Record, request.KnownBlob)
	}
	return reply, nil
}

// readProbeBlob returns the local copy of the State.ProbeBlob of record, unless that is known.
func (r *replica) readProbeBlob(key catalog.Key, record *Record, known *blob.ID) *blob.Copy {
	if record == nil || record.State.ProbeBlob == nil || known != nil && *known == *record.State.ProbeBlob {
		return nil
	}
	// A reader that gets no copy fetches the blob by itself, and meets the error there.
	found, _ := r.device.Blobs.ReadSmallCopy(r.partition, key.Owner(), *record.State.ProbeBlob)
	return found
}

func (r *replica) markChosen(key catalog.Key, held *heldRecord, snapshot markers) {
	if c := r.coordinator.Load(); c != nil && snapshot.CompleteThrough.Less(held.Record.GetVersion()) {
		held.IsChosen = c.isKnownChosen(key, held.Record.Version)
	}
}

func (r *replica) scanRecords(request *scanRequest) (reply *readReply, err error) {
	reply = &readReply{IsRecovering: r.isRecovering.Load()}
	lower, upper := makeRecordBounds(r.partition, request.Lower, request.Upper)
	reply.Markers, err = r.readSnapshot(func() error {
		reply.Records, reply.HasMore = nil, false
		byteCount := 0
		return iterateStore(r.device.Store, lower, upper, func(key, value []byte) (bool, error) {
			reply.HasMore = len(reply.Records) == request.Limit || byteCount > maxScanBytes
			if reply.HasMore {
				return false, nil
			}
			record, err := decodeRecord(bytes.Clone(value), request.WithHistory)
			reply.Records = append(reply.Records, heldRecord{Key: catalog.Key(key[partitionPrefixSize:]), Record: record})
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
	reply := &changesReply{}
	var err error
	reply.Markers, err = r.readSnapshot(func() error {
		reply.Changes, reply.HasMore = nil, false
		return r.iterateChanges(after, through, func(entry change, _ int64) bool {
			reply.HasMore = len(reply.Changes) == limit
			if !reply.HasMore {
				reply.Changes = append(reply.Changes, entry)
			}
			return !reply.HasMore
		})
	})
	return reply, err
}
