package scrub

import (
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// maxQuarantineCount bounds the corrupt copies that a device remembers. The next audit finds the others.
	maxQuarantineCount = 4096

	reasonCorrupt removal.Reason = "corrupt-copy"
)

// quarantine stores which copies of a device are corrupt until repair has replaced them. Such a copy keeps
// its bytes, whose intact blocks may be needed, but counts for no redundancy and confirms nothing.
type quarantine struct {
	*device
	// isOccupied means that the device may store a quarantinedCopy.
	isOccupied bool
	retryAt    time.Time

	mutex sync.Mutex
	// found holds what reads have reported since the last step.
	found []corruption
}

type corruption struct {
	address blob.Address
	cause   error
}

func newQuarantine(d *device) jobs.Worker {
	q, logCorruption := &quarantine{device: d, isOccupied: !d.IsNew}, d.Blobs.OnCorruptCopy
	d.Blobs.OnCorruptCopy = func(address blob.Address, err error) {
		logCorruption(address, err)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if len(q.found) < maxQuarantineCount {
			q.found = append(q.found, corruption{address: address, cause: err})
		}
	}
	return q
}

func (q *quarantine) IsDue(*catalog.Map) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.found) > 0 || q.isOccupied && q.Runtime.Now().After(q.retryAt)
}

func makeQuarantineKey(address blob.Address) []byte {
	return jobs.MakeKey(jobs.QuarantineTag, address.StorageKey()...)
}

func (q *quarantine) makeEntry(action removal.Action, address blob.Address, detail string) removal.Entry {
	return removal.Entry{
		Action: action, Reason: reasonCorrupt, Device: q.ID, Partition: address.Partition, Key: address.Owner, Blob: address.Blob, Detail: detail,
	}
}

// RunStep reads the stored copies again, which after a restart also makes the device report them to repair.
func (q *quarantine) RunStep(m *catalog.Map) (cost int, err error) {
	var stored []blob.Address
	err = q.IterateValues(jobs.MakeKey(jobs.QuarantineTag), jobs.MakeKey(jobs.QuarantineTag+1), func(_, value []byte) (bool, error) {
		var c quarantinedCopy
		err := jobs.DecodeValue(value, &c)
		stored = append(stored, blob.Address{
			Partition: c.Partition, Owner: c.Name.Owner, CopyID: blob.CopyID{Blob: c.Name.ID, Extent: c.Extent, Fragment: c.Fragment},
		})
		return true, err
	})
	q.retryAt = q.Runtime.Now().Add(2 * jobs.GetRetryDelay(m))
	if err != nil {
		return 0, err
	}
	var entries []removal.Entry
	batch, isStored := &storage.Batch{UsesReserve: true}, map[blob.Address]bool{}
	for _, address := range stored {
		cost += auditCopyCost
		switch err := q.Blobs.VerifyCopy(address); {
		case err == nil:
			entries = append(entries, q.makeEntry(removal.ActionRebuilt, address, "the copy matches its digest"))
			fallthrough
		case rpc.GetCode(err) == rpc.CodeNotFound:
			batch.Delete(makeQuarantineKey(address))
		default:
			isStored[address] = true
		}
	}
	q.mutex.Lock()
	found := q.found
	q.found = nil
	q.mutex.Unlock()
	for _, c := range found {
		if address := c.address; !isStored[address] && len(isStored) < maxQuarantineCount {
			name := blob.Name{Owner: address.Owner, ID: address.Blob}
			batch.Set(makeQuarantineKey(address), jobs.EncodeValue(&quarantinedCopy{
				Partition: address.Partition, Name: name, Extent: address.Extent, Fragment: address.Fragment,
			}))
			entries, isStored[address] = append(entries, q.makeEntry(removal.ActionQuarantined, address, c.cause.Error())), true
		}
	}
	q.isOccupied = len(isStored) > 0
	return cost, q.removals.CommitWithLog(q.Disk, batch, entries)
}
