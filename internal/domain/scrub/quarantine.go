package scrub

import (
	"cmp"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
)

const (
	// maxUnloggedCount bounds the log entries that wait for a step. Further copies are quarantined without an entry.
	maxUnloggedCount = 4096
	// quarantinePageLength is the number of copies that one step verifies at most.
	quarantinePageLength = 256

	reasonCorrupt removal.Reason = "corrupt-copy"
)

// quarantine logs the changes to the quarantine of a blob.Device, and verifies its copies again, because a read error may pass.
// Such a copy keeps its bytes, whose intact blocks may be needed, but counts for no redundancy and confirms nothing.
type quarantine struct {
	*device
	// cursor is the storage key at which the verification continues, from retryAt.
	cursor  []byte
	retryAt time.Time

	mutex    sync.Mutex
	unlogged []removal.Entry
}

func newQuarantine(d *device) jobs.Worker {
	q, logCorruption := &quarantine{device: d}, d.Blobs.OnCorruptCopy
	if d.IsNew {
		q.schedulePass(d.Maps.Current())
	}
	d.Blobs.OnCorruptCopy = func(address blob.Address, err error) {
		logCorruption(address, err)
		q.addEntry(removal.ActionQuarantined, address, err.Error())
	}
	d.Blobs.OnRebuiltCopy = func(address blob.Address) { q.addEntry(removal.ActionRebuilt, address, "the copy matches its digest") }
	return q
}

func (q *quarantine) addEntry(action removal.Action, address blob.Address, detail string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.unlogged) < maxUnloggedCount {
		q.unlogged = append(q.unlogged, removal.Entry{
			Action: action, Reason: reasonCorrupt, Device: q.ID, Partition: address.Partition, Key: address.Owner, Blob: address.Blob,
			Detail: detail,
		})
	}
}

func (q *quarantine) IsDue(*catalog.Map) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.unlogged) > 0 || q.isVerificationDue()
}

func (q *quarantine) isVerificationDue() bool {
	return q.Blobs.MayHaveQuarantinedCopies() && q.Runtime.Now().After(q.retryAt)
}

func (q *quarantine) schedulePass(m *catalog.Map) {
	q.cursor, q.retryAt = nil, q.Runtime.Now().Add(2*jobs.GetRetryDelay(m))
}

func (q *quarantine) RunStep(m *catalog.Map) (cost int, err error) {
	if q.isVerificationDue() {
		cost, err = q.verifyPage(m)
	}
	q.mutex.Lock()
	entries := q.unlogged
	q.unlogged = nil
	q.mutex.Unlock()
	return cost, cmp.Or(err, q.removals.CommitWithLog(q.Disk, &storage.Batch{UsesReserve: true}, entries))
}

func (q *quarantine) verifyPage(m *catalog.Map) (cost int, err error) {
	addresses, err := q.Blobs.ListQuarantinedCopies(q.cursor, quarantinePageLength+1)
	verifier, deadline := q.Blobs.NewVerifier(storage.PriorityMaintenance), q.Runtime.Now().Add(auditStepDuration)
	defer verifier.Close()
	for index, address := range addresses {
		if index == quarantinePageLength || q.Runtime.Now().After(deadline) {
			q.cursor, q.retryAt = address.StorageKey(), q.Runtime.Now().Add(auditStepDuration)
			return cost, nil
		}
		// The copy leaves the quarantine if it is intact, and stays there after any error.
		_ = verifier.VerifyCopy(address)
		cost += auditCopyCost
	}
	q.schedulePass(m)
	return cost, err
}
