package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/replication/version"
)

// Each replica has a versiontable.Table. Records change only through putRecordLocked and removeRecordLocked, which call addEntry.
// commitLocked and finishCommit pass those changes to the table.

// addEntry notes that batch replaces the record of version held with entry.
func (r *replica) addEntry(batch *replicaBatch, entry *Entry, held version.Version) {
	batch.entries = append(batch.entries, entry)
	batch.tableChanges = append(batch.tableChanges, versiontable.Change{
		Fingerprint: r.device.tables.ComputeFingerprint(string(entry.Key)), Held: held, Next: entry.Record.GetVersion(),
	})
}

// findTableVersion reads no disk. If isKnown is set, the durable record of key is absent or has the returned version.
// The table of an offline device knows nothing, so that the caller meets the error of the Store.
func (r *replica) findTableVersion(key catalog.Key) (_ version.Version, isKnown bool) {
	held, isKnown := r.table.FindVersion(r.device.tables.ComputeFingerprint(string(key)))
	return held, isKnown && r.device.Store.IsOnline()
}

// isInTable reports whether the table proves that the durable record of key has version expected, which is either zero
// for an absent record, or a version of key. No record of key is then queued.
func (r *replica) isInTable(key catalog.Key, expected version.Version) bool {
	held, isKnown := r.findTableVersion(key)
	return isKnown && held == expected
}

// readForProbe is readHeld for one key of request. With MayOmit, it reads no disk if the table knows the version.
func (r *replica) readForProbe(key catalog.Key, request *readRequest) (heldRecord, blob.ID, error) {
	if !request.MayOmit {
		return r.readHeld(key, request.WithHistory)
	}
	held, isKnown := r.findTableVersion(key)
	if !isKnown {
		return r.readHeld(key, request.WithHistory)
	}
	if r.visible.Load().markers.CompleteThrough.Less(held) {
		// The source may not have this record yet, so a cached one can save the reader a round trip.
		storageKey := r.acquireRecordKey(key)
		defer recordKeyPool.Put(storageKey)
		if encoded, isCached, _ := r.device.Store.PeekCached(*storageKey); isCached {
			return inspectRecord(encoded, request.WithHistory)
		}
	}
	return heldRecord{Version: held, IsOmitted: !held.IsZero()}, blob.ID{}, nil
}

// confirmVersionLocked is readVersionLocked without a lookup if key still has the version expected.
func (r *replica) confirmVersionLocked(key catalog.Key, expected version.Version) (version.Version, error) {
	if r.isInTable(key, expected) {
		return expected, nil
	}
	return r.readVersionLocked(key)
}

// readReplacedLocked is readHeadLocked for the key of p, without a lookup if the replica holds the predecessor that p carries.
func (r *replica) readReplacedLocked(p proposal) (heldRecord, blob.ID, error) {
	if len(p.PredecessorRecord) > 0 {
		held, probeBlob, err := inspectRecord(p.PredecessorRecord, false)
		if err == nil && r.isInTable(p.Key, held.Version) {
			held.Encoded = p.PredecessorRecord
			return held, probeBlob, nil
		}
	}
	return r.readHeadLocked(p.Key)
}
