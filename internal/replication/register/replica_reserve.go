package register

import (
	"errors"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

// A full primary reclaims no tombstone before a checkpoint, for which it must store the live records that it has missed. The other voters
// can accept any number of those. So their copies use the reserve only while all live records above the checkpoint take at most
// 1/tombstoneCreditDivisor of the space of the tombstones above it. That bound follows from the stored records, so no restart resets it.
const (
	tombstoneCreditDivisor = 2
	// storedEntryOverheadBytes is about the size of a tombstone and its change index entry, without the key.
	storedEntryOverheadBytes = 96
	// creditPauseFactor times its duration passes after a count of the credit.
	creditPauseFactor = 100
)

// copyCredit is the number of bytes that the copies of live records may take from the reserve. replica.mutex guards it.
type copyCredit struct {
	byteCount   int
	isCounting  bool
	nextCountAt time.Time
}

// measureStoredEntry returns the size of a record and its change index entry.
func measureStoredEntry(key catalog.Key, valueBytes int) int {
	return 2*len(key) + valueBytes + storedEntryOverheadBytes
}

// chargeCopy reports whether the credit has covered entry.
func (c *copyCredit) chargeCopy(entry Entry) bool {
	size := measureStoredEntry(entry.Key, len(entry.Record.State.Value))
	if size > c.byteCount {
		return false
	}
	c.byteCount -= size
	return true
}

// storeCopiesWithCredit is storeCopies, which a full primary repeats if its tombstones give it credit.
func (r *replica) storeCopiesWithCredit(entries []Entry, isPrimary bool) error {
	err := r.storeCopies(entries, isPrimary)
	if isPrimary && isDeviceFullError(err) && r.renewCopyCredit() {
		return r.storeCopies(entries, isPrimary)
	}
	return err
}

// isDeviceFullError excludes the refusal that ends with a running compaction.
func isDeviceFullError(err error) bool {
	return errors.Is(err, storage.ErrNoSpace) && !errors.Is(err, storage.ErrCompacting)
}

// renewCopyCredit reports whether it has counted a positive credit.
func (r *replica) renewCopyCredit() bool {
	runtime, credit := r.device.runtime, &r.copyCredit
	startedAt := runtime.Now()
	r.mutex.Lock()
	isDue, checkpoint := !credit.isCounting && !startedAt.Before(credit.nextCountAt), r.state.Markers.CompleteThrough
	if isDue {
		credit.byteCount, credit.isCounting = 0, true
	}
	r.mutex.Unlock()
	if !isDue {
		return false
	}
	byteCount, err := r.countCopyCredit(checkpoint)
	if err != nil {
		byteCount = 0 // The caller returns the refusal of the device.
	}
	now := runtime.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*credit = copyCredit{byteCount: byteCount, nextCountAt: now.Add(creditPauseFactor * now.Sub(startedAt))}
	return byteCount > 0
}

// countCopyCredit reads the live records only until they have used up the credit.
func (r *replica) countCopyCredit(checkpoint version.Version) (byteCount int, _ error) {
	// The earlier credit may have paid for queued copies.
	if err := r.device.drain(); err != nil {
		return 0, err
	}
	if err := r.iterateChanges(checkpoint, version.Highest, func(entry change, tombstoneTime int64) bool {
		if tombstoneTime != 0 {
			byteCount += measureStoredEntry(entry.Key, 0) / tombstoneCreditDivisor
		}
		return true
	}); err != nil {
		return 0, err
	}
	var readErr error
	err := r.iterateChanges(checkpoint, version.Highest, func(entry change, tombstoneTime int64) bool {
		if tombstoneTime == 0 {
			var encoded []byte
			encoded, readErr = r.peekRecord(entry.Key)
			byteCount -= measureStoredEntry(entry.Key, len(encoded))
		}
		return readErr == nil && byteCount > 0
	})
	return byteCount, errors.Join(err, readErr)
}

// isSpareTombstone reports whether p is the tombstone of a key that the replica does not store, and whether no delete of a record needs
// its vote. A full device can receive any number of those. The quorum that holds a record, and the handoffs, still accept its delete.
func isSpareTombstone(p proposal, held heldRecord, isPrimary bool) bool {
	isAbsentKey := p.Predecessor != nil && p.Predecessor.IsZero()
	return p.Record.State.IsTombstone && held.Version.IsZero() && (isPrimary || isAbsentKey)
}

// freesNoSpace returns storage.Batch.FreesNoSpace for a request with spareCount spare tombstones. One of those suffices in a
// round of updates, whose coordinator or clients can propose the others without it. Re-proposals have no such alternative.
func (r *acceptRequest) freesNoSpace(spareCount int) bool {
	return spareCount > 0 && (len(r.Accesses) > 0 || spareCount == len(r.Proposals))
}
