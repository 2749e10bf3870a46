package blob

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// Device is the blob space of one disk during one incarnation.
//
// Ordering rule: a removal checks its placement epoch and queues its batch under orderMutex. A put
// or a confirmation takes orderMutex after its own epoch check. So a removal under an older epoch
// is already in the commit queue by then: the put overwrites it, and the confirmation waits for it.
type Device struct {
	ID          ring.DeviceID
	Incarnation catalog.Incarnation
	Store       storage.Store
	// OnCorruptCopy is called when a read first finds a copy corrupt. It must not block. The default
	// writes a log entry. It may be replaced before the Device is used.
	OnCorruptCopy func(address Address, err error)
	// OnRebuiltCopy is called when a quarantined copy has been replaced or verified. It follows the rules of OnCorruptCopy.
	OnRebuiltCopy func(address Address)
	// OnPut is called before a copy is stored. It must not block, and may be replaced like OnCorruptCopy.
	OnPut func(address Address)

	orderMutex sync.Mutex
	// recentFragments maps a cold partition to the fragment that ReadSmallCopy found last. It is nearly
	// always the same for the next blob, so a point lookup replaces a scan.
	recentFragments sync.Map
	// plainCopies is nil unless EnablePlainCopies has set it.
	plainCopies *plainCopyCache
	// quarantine holds the copies that inventories report as corrupt.
	quarantine quarantine
	announced  announcedBytes
	// copyReadCounts holds the read requests of repair in progress, by priority.
	copyReadCounts [storage.PriorityRepair + 1]atomic.Int32
	// pageRequestCount holds the inventories and puts of repair in progress.
	pageRequestCount atomic.Int32

	// stateMutex guards the fields below. It is taken after orderMutex, and by commit callbacks.
	stateMutex           sync.Mutex
	pendingPutCounts     map[CopyID]int
	pendingRemovalCount  int
	surplusRemovalCounts map[ring.PartitionID]uint64
}

// NewDevice returns the blob space of store.
func NewDevice(id ring.DeviceID, incarnation catalog.Incarnation, store storage.Store) *Device {
	return &Device{
		ID: id, Incarnation: incarnation, Store: store,
		OnCorruptCopy: func(address Address, err error) {
			slog.Error("corrupt blob copy", "device", id, "copy", address.String(), "error", err)
		},
		OnRebuiltCopy:    func(Address) {},
		OnPut:            func(Address) {},
		pendingPutCounts: map[CopyID]int{}, quarantine: quarantine{unsaved: map[string]*quarantineChange{}},
		surplusRemovalCounts: map[ring.PartitionID]uint64{},
	}
}

// AddCopy verifies an inline copy and adds it to batch, which then aliases inline.Data. The caller
// has checked its placement epoch. AddCopy performs no I/O.
func (d *Device) AddCopy(batch *storage.Batch, partition ring.PartitionID, owner catalog.Key, inline *Copy) error {
	if partition.Policy() != ring.Hot || inline.Header.Extent != 0 || inline.Header.ContentSize() > MaxInlineSize {
		return rpc.Errorf(rpc.CodeInvalid, "blob=%x cannot be inline: partition=%v extent=%d extent_size=%d",
			inline.Header.ID, partition, inline.Header.Extent, inline.Header.ExtentSize)
	}
	if err := verifyCopy(ring.Hot, &inline.Header, inline.Data); err != nil {
		return err
	}
	d.OnPut(Address{partition, owner, inline.Header.CopyID()})
	d.orderMutex.Lock()
	defer d.orderMutex.Unlock()
	addLiveCopy(batch, Address{partition, owner, inline.Header.CopyID()}, inline.Header, storage.PreparedBlob{Data: inline.Data})
	return nil
}

// addLiveCopy replaces any previous copy at address, including one in the trash.
func addLiveCopy(batch *storage.Batch, address Address, header Header, prepared storage.PreparedBlob) {
	header.TrashedAt, prepared.Stamp = 0, uint64(header.Origin.CreatedAt)
	key := address.appendStorageKey(batch.Allocate(address.getStorageKeySize()))
	batch.PutBlob(key, encodeHeaderInto(batch.Allocate(header.estimateStoredSize()), key, &header), prepared)
}

// CommitRemoval calls build and queues its batch, atomically with respect to puts and
// confirmations. build checks the placement epoch, skips every copy for which HasPendingPut holds
// and then reads the headers that it relies on. It delays all puts, so it must be short, and it must
// not block. The result and done follow storage.Store.Commit.
func (d *Device) CommitRemoval(build func(batch *storage.Batch) error, done func(error)) error {
	d.orderMutex.Lock()
	defer d.orderMutex.Unlock()
	batch := &storage.Batch{UsesReserve: true}
	if err := build(batch); err != nil {
		return err
	}
	d.addPendingRemovals(1)
	err := storage.WithPriority(d.Store, storage.PriorityMaintenance).Commit(batch, func(err error) {
		d.addPendingRemovals(-1)
		done(err)
	})
	if err != nil {
		d.addPendingRemovals(-1)
	}
	return err
}

func (d *Device) addPendingRemovals(delta int) int {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	d.pendingRemovalCount += delta
	return d.pendingRemovalCount
}

// RecordSurplusRemoval increments InventoryPage.SurplusRemovalCount. The build function of CommitRemoval calls it.
func (d *Device) RecordSurplusRemoval(partition ring.PartitionID) {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	d.surplusRemovalCounts[partition]++
}

func (d *Device) getSurplusRemovalCount(partition ring.PartitionID) uint64 {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	return d.surplusRemovalCounts[partition]
}

// HasPendingPut reports whether Server has begun to commit the copy and it is not durable yet.
func (d *Device) HasPendingPut(id CopyID) bool {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	return d.pendingPutCounts[id] > 0
}

// waitForRemovals blocks until every removal that has passed its epoch check is visible.
func (d *Device) waitForRemovals(runtime sched.Runtime) error {
	d.orderMutex.Lock()
	pendingCount := d.addPendingRemovals(0)
	d.orderMutex.Unlock()
	if pendingCount == 0 {
		return nil
	}
	return storage.CommitAndWait(runtime, d.Store, &storage.Batch{UsesReserve: true})
}

// ReadSmallCopy returns a verified local copy of a blob whose copies are one block long. It returns
// nil if the device has none, or only a corrupt one. The caller must not modify the result.
func (d *Device) ReadSmallCopy(partition ring.PartitionID, owner catalog.Key, id ID) (*Copy, error) {
	return d.ProbeSmallCopy(0, partition, owner, id)
}

// ProbeSmallCopy is ReadSmallCopy for a client. On a busy disk, it waits in the queue of tenant.
func (d *Device) ProbeSmallCopy(tenant catalog.TenantID, partition ring.PartitionID, owner catalog.Key, id ID) (*Copy, error) {
	view := storage.WithRequest(d.Store, storage.Request{Tenant: uint64(tenant)})
	if partition.Policy() == ring.Cold {
		return d.readSmallColdCopy(view, partition, owner, id)
	}
	return d.readOneBlockCopy(view, ring.Hot, Address{Partition: partition, Owner: owner, CopyID: CopyID{Blob: id}}.StorageKey())
}

// EvictSmallCopy tells the store that probes will no longer read a blob. The probes of a cold one rarely do.
func (d *Device) EvictSmallCopy(partition ring.PartitionID, owner catalog.Key, id ID) {
	if partition.Policy() == ring.Hot {
		d.Store.EvictBlob(Address{Partition: partition, Owner: owner, CopyID: CopyID{Blob: id}}.StorageKey())
	}
}

func (d *Device) readSmallFragment(view storage.Store, partition ring.PartitionID, owner catalog.Key, id ID) (*Copy, error) {
	key := Address{Partition: partition, Owner: owner, CopyID: CopyID{Blob: id}}.StorageKey()
	if fragment, isKnown := d.recentFragments.Load(partition); isKnown {
		key[len(key)-1] = fragment.(uint8)
		if found, err := d.readOneBlockCopy(view, ring.Cold, key); found != nil || err != nil {
			return found, err
		}
	}
	if found, err := d.findFragment(key, allFragments); !found {
		return nil, err
	}
	d.recentFragments.Store(partition, key[len(key)-1])
	return d.readOneBlockCopy(view, ring.Cold, key)
}

func (d *Device) readOneBlockCopy(view storage.Store, policy ring.Policy, key []byte) (*Copy, error) {
	found := &Copy{}
	var err error
	found.Header, err = d.readBlocks(view, policy, key, 0, func(size int) []byte {
		if size <= maxStoredBlockSize {
			found.Buffer = buffer.Get(size)
			found.Data = found.Buffer.Data
		}
		return found.Data
	})
	if code := rpc.GetCode(err); code == rpc.CodeNotFound || code == rpc.CodeCorrupt {
		return nil, nil
	}
	if err != nil || found.Data == nil || found.Header.makeLayout(policy).blockCount() > 1 {
		return nil, err
	}
	return found, nil
}

// findFragment sets the last byte of key to the lowest local fragment of its extent in candidates.
func (d *Device) findFragment(key []byte, candidates fragmentSet) (found bool, err error) {
	var fragment uint8
	prefix := key[: len(key)-1 : len(key)-1]
	err = d.Store.ScanBlobs([]storage.KeyRange{{Lower: prefix, Upper: append(prefix, maxCopyCount)}}, func(localKey, _ []byte, _ int) bool {
		fragment = localKey[len(localKey)-1]
		found = candidates.contains(int(fragment))
		return !found
	})
	key[len(key)-1] = fragment
	return found && err == nil, err
}

// readBlocks reads and verifies whole blocks from the stored offset, through a view of d.Store. allocate receives the
// number of stored bytes from there to the end of the copy.
func (d *Device) readBlocks(
	view storage.Store, policy ring.Policy, key []byte, offset int, allocate func(remainingSize int) []byte,
) (Header, error) {
	var header Header
	var data []byte
	maxSize := math.MaxInt
	if mayHavePlainCopy(policy, parseCopyID(key)) {
		header, _, err := findStoredPlainCopy(view, key)
		if err == nil {
			maxSize = header.makeLayout(policy).storedSize()
		} else if rpc.GetCode(err) != rpc.CodeCorrupt {
			return header, err
		}
	}
	encoded, size, err := view.ReadBlob(key, offset, func(size int) []byte {
		data = allocate(max(min(size, maxSize)-offset, 0))
		return data
	})
	if err == nil {
		header, err = decodeHeader(key, encoded)
	}
	if err == nil && header.hasPlainCopy(policy, size) {
		size = maxSize
	}
	if expectedSize := header.makeLayout(policy).storedSize(); err == nil && size != expectedSize {
		err = rpc.Errorf(rpc.CodeCorrupt, "%v: size=%d expected_size=%d", parseStorageKey(key), size, expectedSize)
	}
	if err == nil {
		err = header.verifyRange(data, offset, size)
	}
	if rpc.GetCode(err) == rpc.CodeCorrupt {
		d.reportCorruption(key, err)
	}
	return header, err
}

// verifyRange checks data, the bytes from offset of a copy of storedSize bytes. A range that splits a block comes from a
// request with another Format, and must not quarantine the copy.
func (h *Header) verifyRange(data []byte, offset, storedSize int) error {
	alignment, end := h.Format.storedBlockSize(), offset+len(data)
	if offset%alignment != 0 || end%alignment != 0 && end != storedSize {
		return rpc.Errorf(rpc.CodeInvalid, "blob=%x: offset=%d size=%d splits a block of format=%d", h.ID, offset, len(data), h.Format)
	}
	return h.Format.verifyBlocks(h.CopyID(), data, offset/alignment, len(data))
}

// ReadHeader returns the header of a local copy, or an error with rpc.CodeNotFound.
func (d *Device) ReadHeader(address Address) (Header, error) {
	return d.readBlocks(d.Store, address.Partition.Policy(), address.StorageKey(), 0, func(int) []byte { return nil })
}

// ScanCopies visits the local copies of partition whose owner is in [lower, upper), in key order,
// until visit returns false. An empty upper is the end of the partition. visit must not block.
func (d *Device) ScanCopies(partition ring.PartitionID, lower, upper catalog.Key, visit func(CopyInfo) bool) error {
	return d.scanKeys([]storage.KeyRange{makeOwnerRange(partition, lower, "")}, func(info CopyInfo) bool {
		return (upper == "" || info.Owner < upper) && (info.Owner < lower || visit(info))
	})
}

// makeOwnerRange takes an empty upper as the end of partition.
func makeOwnerRange(partition ring.PartitionID, lower, upper catalog.Key) storage.KeyRange {
	if upper == "" {
		return storage.KeyRange{Lower: makeOwnerPrefix(partition, lower), Upper: makeOwnerPrefix(partition+1, "")}
	}
	return storage.KeyRange{Lower: makeOwnerPrefix(partition, lower), Upper: makeOwnerPrefix(partition, upper)}
}

func (d *Device) scanKeys(ranges []storage.KeyRange, visit func(CopyInfo) bool) error {
	var visitErr error
	scanErr := d.Store.ScanBlobs(ranges, func(key, encoded []byte, size int) bool {
		header, err := decodeHeader(key, encoded)
		if rpc.GetCode(err) == rpc.CodeCorrupt {
			d.reportCorruption(key, err)
		} else if err != nil {
			visitErr = err
			return false
		}
		var isQuarantined bool
		isQuarantined, visitErr = d.isKnownCorrupt(key)
		return visitErr == nil && visit(CopyInfo{
			Owner: parseStorageKey(key).Owner, Header: header, StoredSize: uint32(size), IsCorrupt: err != nil || isQuarantined,
		})
	})
	if err := errors.Join(scanErr, visitErr); err != nil {
		return fmt.Errorf("scan copies of device=%d: %w", d.ID, err)
	}
	return nil
}

// CountCorruptions returns the number of copies that reads have found corrupt since NewDevice.
func (d *Device) CountCorruptions() int64 { return d.quarantine.addedCount.Load() }
