package register

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/continuity"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// maxQueuedCopyCount is the capacity of device.copyPermits and of device.mergePermits.
const maxQueuedCopyCount = 4

// Disk is a started device.
type Disk struct {
	ID ring.DeviceID
	// Incarnation is the one that the controller issued for this start.
	Incarnation catalog.Incarnation
	// IsNew means that no earlier incarnation can have voted, so the device needs no recovery.
	IsNew bool
	// HasLostData means that the controller has found the disk old, empty or damaged at this start.
	HasLostData bool
	Store       storage.Store
	Blobs       *blob.Device
	// Continuity may be nil.
	Continuity *continuity.Evidence
	Tables     versiontable.Options
}

// device holds the replicas on one disk.
type device struct {
	Disk
	runtime sched.Runtime
	// lostIncarnation is the catalog's at the start of the device.
	lostIncarnation catalog.Incarnation
	// storedLossIncarnation is that of the disk's deviceLoss, which a restored catalog may lack.
	storedLossIncarnation catalog.Incarnation
	// copyPermits limits the batches of copied records in the commit queue, which client writes share.
	// mergePermits does so for merges, which must not queue behind the copies of checkpoints.
	copyPermits, mergePermits *sched.Semaphore
	headroom                  headroomLease

	tables     *versiontable.Pool
	tableBuild tableBuild
	// hasAllReplicas means that replicas holds every partition of which the Store has a record. A new replica is then empty.
	hasAllReplicas atomic.Bool

	// isWatched means that Server.watchCommits runs, and isStalled that it sees no commit finish.
	isWatched, isStalled atomic.Bool
	// wasRecentlySlow is loadsignal.Monitor.WasRecentlySlow. isOffering means that a task offers the partitions of the device.
	wasRecentlySlow, isOffering atomic.Bool
	// acceptCount counts the calls of replica.accept in progress.
	acceptCount atomic.Int32
	// fetchCount counts the calls of Server.handleFetch in progress.
	fetchCount atomic.Int32
	// blockedCount counts the requests that have found their replica locked since the reads of the Store became delayed.
	blockedCount atomic.Int64
	// isAdded and isRemoved are set by Server.LoadDisk and Server.RemoveDisk.
	isAdded   bool
	isRemoved atomic.Bool
	// The listing index has the changes that the device held at flushedAt, a BootNow. outageBarrier.mutex guards both fields.
	flushedAt  time.Time
	isFlushing bool

	mutex    sync.RWMutex
	replicas map[ring.PartitionID]*replica
	// replicaList holds the same replicas. It only grows, so a scan needs no copy.
	replicaList []*replica
}

// openDevice loads all replicas. m must be at least as new as the issue of disk.Incarnation.
func openDevice(runtime sched.Runtime, disk Disk, m *catalog.Map) (*device, error) {
	d := &device{Disk: disk, runtime: runtime, replicas: map[ring.PartitionID]*replica{}}
	d.lostIncarnation = m.FindDevice(disk.ID).LostIncarnation
	d.copyPermits, d.mergePermits = sched.NewSemaphore(runtime, maxQueuedCopyCount), sched.NewSemaphore(runtime, maxQueuedCopyCount)
	d.tables = versiontable.NewPool(disk.Tables, uint64(disk.ID)<<32|uint64(disk.Incarnation))
	_, hasRecords, err := d.findPartitionWithRecords(0)
	if err != nil {
		return nil, fmt.Errorf("find the first record: device=%d: %w", disk.ID, err)
	}
	d.hasAllReplicas.Store(!hasRecords)
	err = iterateStore(disk.Store, []byte{storage.PrefixPartitionState}, []byte{storage.PrefixPartitionState + 1},
		func(key, value []byte) (bool, error) {
			r := d.getReplica(parsePartition(key))
			err := decodeState("partition state", value, &r.state)
			r.visible.Store(new(makeVisibleState(&r.state)))
			return true, err
		})
	err = errors.Join(err, d.loadChangeBounds(), d.loadRetainedVersions())
	if err != nil {
		return nil, fmt.Errorf("load replicas: device=%d: %w", disk.ID, err)
	}
	for _, r := range d.replicas {
		r.includeSkippedKeysLocked()
		r.publishChangeBoundsLocked()
	}
	if disk.IsNew {
		return d, nil
	}
	var partitions []ring.PartitionID
	for _, policyRing := range m.Rings {
		for placement := range policyRing.PlacementsWithDevices(disk.ID) {
			if slices.Contains(placement.Voters(), disk.ID) {
				partitions = append(partitions, placement.Partition)
				d.getReplica(placement.Partition).isRecovering.Store(true)
			}
		}
	}
	if err := d.loadLoss(deviceLoss{Incarnation: d.lostIncarnation, Partitions: partitions}); err != nil {
		return nil, fmt.Errorf("load the last data loss: device=%d: %w", disk.ID, err)
	}
	if err := d.loadProgress(); err != nil {
		return nil, fmt.Errorf("load the progress of replicas: device=%d: %w", disk.ID, err)
	}
	return d, nil
}

// loadLoss marks the replicas that the device's latest loss affected. If the disk does not describe
// that loss yet, it is current, whose batch precedes every vote of this incarnation.
func (d *device) loadLoss(current deviceLoss) error {
	var loss deviceLoss
	encoded, err := d.Store.Get(lossKey)
	if encoded != nil {
		err = decodeState("device loss", encoded, &loss)
	}
	// A restore may have discarded a start that ended before it stored its deviceLoss.
	lostStart, startErr := ReadIncarnation(d.Store, LostStartKey)
	current.Incarnation, err = max(current.Incarnation, lostStart), errors.Join(err, startErr)
	if err == nil && loss.Incarnation < current.Incarnation {
		batch := &storage.Batch{UsesReserve: true, RestoresReads: true}
		batch.Set(lossKey, encodeState(&current))
		loss, err = current, d.Store.Commit(batch, func(error) {})
	}
	d.storedLossIncarnation = loss.Incarnation
	for _, partition := range loss.Partitions {
		r := d.getReplica(partition)
		// Earlier releases also stored an activation outside the list, which has no ballot and refills nothing.
		if r.state.Promise.IsZero() {
			r.state.ActiveIncarnation = 0
			visible := makeVisibleState(&r.state)
			r.visible.Store(&visible)
		}
		// A replica that has left its list since then recovers too, which lets it join a list again.
		if r.state.ActiveIncarnation < loss.Incarnation {
			r.hasLostData = true
			r.isRecovering.Store(true)
		}
	}
	return err
}

// loadChangeBounds reads the last entry of each partition's change index.
func (d *device) loadChangeBounds() error {
	for upper := []byte{storage.PrefixChange + 1}; ; {
		iterator, err := d.Store.NewIterator([]byte{storage.PrefixChange}, upper)
		if err != nil {
			return err
		}
		found := iterator.Last()
		if found {
			r := d.getReplica(parsePartition(iterator.Key()))
			r.highest, r.mayHoldTombstones = version.ParseOrdered(iterator.Key()[partitionPrefixSize:]), true
			upper = makePartitionPrefix(storage.PrefixChange, r.partition, 0)
		}
		if err := iterator.Close(); err != nil || !found {
			return err
		}
	}
}

// getReplica creates an empty replica if the device has none for partition.
func (d *device) getReplica(partition ring.PartitionID) *replica {
	d.mutex.RLock()
	r := d.replicas[partition]
	d.mutex.RUnlock()
	if r != nil {
		return r
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.replicas[partition] == nil {
		r = &replica{device: d, partition: partition, feedLock: sched.NewSemaphore(d.runtime, 1)}
		r.table = d.tables.NewTable(d.hasAllReplicas.Load())
		r.visible.Store(&visibleState{})
		d.replicas[partition], d.replicaList = r, append(d.replicaList, r)
	}
	return d.replicas[partition]
}

// listReplicas returns, in partition order, the replicas for which isSelected holds.
func (d *device) listReplicas(isSelected func(*replica) bool) (replicas []*replica) {
	d.mutex.RLock()
	all := d.replicaList
	d.mutex.RUnlock()
	for _, r := range all {
		if isSelected(r) {
			replicas = append(replicas, r)
		}
	}
	slices.SortFunc(replicas, func(a, b *replica) int { return int(a.partition) - int(b.partition) })
	return replicas
}

// runCopy runs store, which commits copied records, under one of permits.
func (d *device) runCopy(permits *sched.Semaphore, store func() error) error {
	if !permits.Acquire(1, d.runtime.Now().Add(callTimeout/2)) {
		return rpc.Errorf(rpc.CodeOverloaded, "device=%d has too many queued copies of records", d.ID)
	}
	defer permits.Release(1)
	return store()
}

// drain waits until every batch that is queued on the device is visible.
func (d *device) drain() error {
	return storage.CommitAndWait(d.runtime, d.Store, &storage.Batch{UsesReserve: true})
}
