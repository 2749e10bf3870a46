package removal

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// auditCopyCost is the number of bytes that stands for the seek to one copy.
	auditCopyCost = 16 << 10
	// auditPlanCost ends a step of the audit.
	auditPlanCost = 8 << 20
	// The time between two audits is a second for each auditBytesPerIdleSecond, within these bounds.
	auditBytesPerIdleSecond = 1 << 20
	minAuditRetryDelayCount = 120
	maxAuditInterval        = 7 * 24 * time.Hour
	indexBytesPerSecond     = 16 << 20
	// maxQuarantineCount bounds the corrupt copies that a device remembers. The next audit finds the others.
	maxQuarantineCount = 4096

	reasonCorrupt Reason = "corrupt-copy"
)

// auditor reads every copy of a device, and then its index.
type auditor struct {
	*device
	progress         progress
	iterator         copyIterator
	passCost         int
	isVerifyingIndex atomic.Bool
}

// indexVerifier is implemented by *storage.Device.
type indexVerifier interface {
	VerifyIndex(throttle func(byteCount int) bool) error
}

func newAuditor(d *device) planner {
	a := &auditor{device: d, progress: d.loadProgress(JobAudit)}
	a.progress.DueAt = max(a.progress.DueAt, d.Maps.ClusterTime().Add(4*getRetryDelay(d.Maps.Current())).UnixMilli())
	return a
}

func (a *auditor) isDue(*catalog.Map) bool {
	return a.Maps.ClusterTime().UnixMilli() >= a.progress.DueAt
}

func (a *auditor) fillPlan(m *catalog.Map, plan *pendingPlan) (firstErr error) {
	if len(a.iterator.partitions) == 0 {
		partitions, err := a.copies.ListPartitions()
		if err != nil {
			return err
		}
		a.iterator.partitions, a.passCost = rotatePartitions(partitions, a.progress.Partition), 0
	}
	for len(a.iterator.partitions) > 0 && plan.Cost < auditPlanCost {
		partition, copies, err := a.iterator.readPage(a.device)
		for _, info := range copies {
			plan.Cost += recordCost
			if info.Header.TrashedAt == 0 {
				// The device passes a corrupt copy to the quarantine. Any other failure takes it offline.
				_ = a.copies.VerifyCopy(blob.Address{Partition: partition, Owner: info.Owner, CopyID: info.Header.CopyID()})
				plan.Cost += auditCopyCost + int(info.StoredSize)
			}
		}
		a.progress.Partition, firstErr = partition, cmp.Or(firstErr, err)
	}
	a.passCost += plan.Cost
	if len(a.iterator.partitions) == 0 {
		interval := max(minAuditRetryDelayCount*getRetryDelay(m), time.Duration(a.passCost/auditBytesPerIdleSecond)*time.Second)
		a.progress = progress{DueAt: a.Maps.ClusterTime().Add(min(interval, maxAuditInterval)).UnixMilli()}
		a.startIndexVerification()
	}
	a.saveProgress(JobAudit, a.progress)
	return firstErr
}

func (a *auditor) startIndexVerification() {
	verifier, isSupported := a.store.(indexVerifier)
	if !isSupported || a.isVerifyingIndex.Swap(true) {
		return
	}
	a.Runtime.Go(func() {
		defer a.isVerifyingIndex.Store(false)
		err := verifier.VerifyIndex(func(byteCount int) bool {
			a.Runtime.Sleep(time.Duration(byteCount) * (time.Second / indexBytesPerSecond))
			return true
		})
		if err != nil {
			slog.Error("the index failed verification", "device", a.id, "error", err)
		}
	})
}

// quarantine stores which copies of a device are corrupt until repair has replaced them. Such a copy keeps
// its bytes, whose intact blocks may be needed, but counts for no redundancy and confirms nothing.
type quarantine struct {
	*device
	// isOccupied means that the device may store a quarantinedCopy.
	isOccupied bool
	retryAt    time.Time

	mutex sync.Mutex
	// found holds what reads have reported since the last Plan.
	found []corruption
}

type corruption struct {
	address blob.Address
	cause   error
}

func newQuarantine(d *device) planner {
	q, logCorruption := &quarantine{device: d, isOccupied: !d.isNew}, d.copies.OnCorruptCopy
	d.copies.OnCorruptCopy = func(address blob.Address, err error) {
		logCorruption(address, err)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if len(q.found) < maxQuarantineCount {
			q.found = append(q.found, corruption{address, err})
		}
	}
	return q
}

func (q *quarantine) isDue(*catalog.Map) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.found) > 0 || q.isOccupied && q.Runtime.Now().After(q.retryAt)
}

func makeQuarantineKey(address blob.Address) []byte {
	return makeKey(quarantineTag, address.StorageKey()...)
}

func (q *quarantine) makeEntry(action Action, address blob.Address, detail string) Entry {
	return Entry{
		Action: action, Reason: reasonCorrupt, Device: q.id, Partition: address.Partition, Key: address.Owner, Blob: address.Blob, Detail: detail,
	}
}

// fillPlan reads the stored copies again, which after a restart also makes the device report them to repair.
func (q *quarantine) fillPlan(m *catalog.Map, plan *pendingPlan) error {
	var stored []blob.Address
	err := q.iterateValues(makeKey(quarantineTag), makeKey(quarantineTag+1), func(_, value []byte) (bool, error) {
		var c quarantinedCopy
		err := decodeValue(value, &c)
		stored = append(stored, blob.Address{
			Partition: c.Partition, Owner: c.Name.Owner, CopyID: blob.CopyID{Blob: c.Name.ID, Extent: c.Extent, Fragment: c.Fragment},
		})
		return true, err
	})
	q.retryAt = q.Runtime.Now().Add(2 * getRetryDelay(m))
	if err != nil {
		return err
	}
	var entries []Entry
	batch, isStored := &storage.Batch{UsesReserve: true}, map[blob.Address]bool{}
	for _, address := range stored {
		plan.Cost += auditCopyCost
		switch err := q.copies.VerifyCopy(address); {
		case err == nil:
			entries = append(entries, q.makeEntry(ActionRebuilt, address, "the copy matches its digest"))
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
			batch.Set(makeQuarantineKey(address), encodeValue(&quarantinedCopy{address.Partition, name, address.Extent, address.Fragment}))
			entries, isStored[address] = append(entries, q.makeEntry(ActionQuarantined, address, c.cause.Error())), true
		}
	}
	q.isOccupied = len(isStored) > 0
	return q.commitWithLog(batch, entries)
}
