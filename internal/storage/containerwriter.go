package storage

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

// appendPolicy adapts the containerWriter to the disk.
type appendPolicy struct {
	// groupCount groups are written at once, and each chooses among laneCount lanes.
	groupCount, laneCount int
	// maxGroupBytes ends a group, which always takes at least one request.
	maxGroupBytes int64
	maxWriteBytes int
}

var (
	// flashPolicy uses several files, because ext4 serializes the appends to one, and so that writes continue during a sync.
	flashPolicy = appendPolicy{groupCount: 8, laneCount: 1, maxGroupBytes: 3 << 20, maxWriteBytes: directio.StagingBytes}
	// hardDiskPolicy delays a read by at most the 100 ms that a group takes. The kernel would split a larger write into
	// requests that can reach the disk out of order.
	hardDiskPolicy = appendPolicy{groupCount: 1, laneCount: 32, maxGroupBytes: 16 << 20, maxWriteBytes: 1 << 20}
)

// containerWriter appends the requests that are queued together as one group, with one sequential transfer and one sync for each lane.
// On a hard disk each of those is a seek. The caller that finds lanes idle writes the next group.
type containerWriter struct {
	*containerTable
	policy    appendPolicy
	writer    directio.Writer
	idleLanes chan laneSet
	queue     appendQueue

	directoryMutex sync.Mutex
	hasDirectory   bool
}

func newContainerWriter(table *containerTable) *containerWriter {
	w := &containerWriter{containerTable: table, policy: flashPolicy}
	w.queue = appendQueue{life: &w.life, arrivalSignal: make(chan struct{}, 1)}
	if table.space.hasSeparateIndex() {
		w.policy, w.queue.joinsRuns = hardDiskPolicy, true
	}
	w.writer, w.queue.maxGroupBytes = directio.NewWriter(w.policy.maxWriteBytes), w.policy.maxGroupBytes
	w.idleLanes = make(chan laneSet, w.policy.groupCount)
	for range w.policy.groupCount {
		w.idleLanes <- make(laneSet, w.policy.laneCount)
	}
	return w
}

// appendBlobs makes the blobs of operations durable, and gives each its record. It takes over their reserved space.
func (w *containerWriter) appendBlobs(operations []*Operation, byteCount int64, priority Priority) error {
	request := &appendRequest{operations: operations, byteCount: byteCount, priority: priority, done: make(chan error, 1)}
	if priority != PriorityClient {
		defer w.disk.endOperation(w.disk.beginOperation(priority, int(byteCount)))
	}
	w.queue.addRequest(request)
	for {
		select {
		case err := <-request.done:
			return err
		case lanes := <-w.idleLanes:
			group := w.queue.waitForGroup(request)
			w.appendGroup(lanes, group)
			w.idleLanes <- lanes
			if len(group) == 0 {
				return <-request.done
			}
		}
	}
}

// appendGroup completes the requests of group, all with the same result.
func (w *containerWriter) appendGroup(lanes laneSet, group []*appendRequest) {
	var operations []*Operation
	var clientBytes int64
	for _, request := range group {
		operations = append(operations, request.operations...)
		if request.priority == PriorityClient {
			clientBytes += request.byteCount
		}
	}
	if clientBytes > 0 {
		defer w.disk.endOperation(w.disk.beginOperation(PriorityClient, int(clientBytes)))
	}
	sortByRun(operations)
	err := w.writeRecords(lanes, operations)
	expiry := time.Now()
	if err == nil {
		expiry = expiry.Add(w.options.tuning.preparedFileTimeout)
	} else {
		// A failed sync takes the device offline before another caller can use the lanes.
		err = w.space.convertWriteError(err)
		w.closeLanes(lanes)
	}
	for _, operation := range operations {
		if operation.Blob.address == nil {
			w.space.reservedBytes.Add(-getRecordBytes(operation))
		} else {
			w.setExpiry(*operation.Blob.address, expiry)
		}
		if err == nil {
			operation.Blob.Data = nil
		} else {
			operation.Blob.address = nil
		}
	}
	for _, request := range group {
		request.done <- err
	}
}

func (w *containerWriter) writeRecords(lanes laneSet, operations []*Operation) error {
	if err := w.life.getFailure(); err != nil {
		return err
	}
	for _, operation := range operations {
		selected := lanes.selectLane(operation)
		if err := w.closeDamagedLane(selected); err != nil {
			return err
		}
		if selected.file == nil {
			if err := w.createContainer(selected); err != nil {
				return err
			}
		}
		operation.Blob.address = new(selected.addRecord(operation, w.salt))
		w.addPrepared(*operation.Blob.address)
	}
	// All writes precede the syncs, so that these share one commit of the filesystem's journal.
	for _, step := range []func(*lane) error{w.writeLane, w.syncLane} {
		for i := range lanes {
			if len(lanes[i].pieces) > 0 {
				if err := step(&lanes[i]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// closeDamagedLane closes l before its first record of a group if its container is missing or shorter than l.syncedEnd.
// An append to a removed file would be lost, and one to a truncated file would restore the size by which Open finds the loss.
func (w *containerWriter) closeDamagedLane(l *lane) error {
	if l.file == nil || len(l.pieces) > 0 {
		return nil
	}
	path := w.paths.getFilePath(makeContainerName(l.containerID))
	info, err := w.fs.Stat(path)
	if ignoreMissing(err) != nil || err == nil && info.Size() >= l.syncedEnd {
		return err
	}
	w.options.Logger.Error("an open container is missing or truncated", "path", path, "expected_size", l.syncedEnd)
	w.closeLane(l)
	return nil
}

// writeLane allocates blocks ahead while the device has space, or the filesystem would interleave those of all lanes.
func (w *containerWriter) writeLane(l *lane) error {
	aheadBytes, laneCount := w.options.tuning.laneAllocationBytes, int64(w.policy.laneCount)
	if laneCount > 1 && aheadBytes > 0 && l.end > l.allocatedEnd && w.space.measure().getFreeBytes() > 16*laneCount*aheadBytes {
		l.allocatedEnd = l.end + aheadBytes
		_ = l.file.Preallocate(l.syncedEnd, l.allocatedEnd-l.syncedEnd) // Otherwise the write allocates its blocks.
	}
	return w.writer.WriteBlocks(l.file, l.syncedEnd, l.pieces...)
}

func (w *containerWriter) syncLane(l *lane) error {
	if err := l.file.SyncData(); err != nil {
		return wrapSyncError(err, w.paths.getFilePath(makeContainerName(l.containerID)))
	}
	l.pieces, l.syncedEnd = nil, l.end
	if l.end >= w.options.tuning.containerBytes {
		w.closeLane(l)
	}
	return nil
}

// createContainer gives l an empty file whose name is durable.
func (w *containerWriter) createContainer(l *lane) (err error) {
	w.directoryMutex.Lock()
	defer w.directoryMutex.Unlock()
	// The failure is recorded under the mutex, because the next sync of the directory could succeed without having written anything.
	defer func() {
		if err != nil && !isResourceExhausted(err) {
			err = w.life.fail(err)
		}
	}()
	directory := w.paths.getPath(containerDirectoryName)
	if !w.hasDirectory {
		if err := w.createContainerDirectory(directory); err != nil {
			return err
		}
		w.hasDirectory = true
	}
	l.containerID = w.addContainer()
	if l.file, err = w.fs.Create(w.paths.getFilePath(makeContainerName(l.containerID)), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	directio.Enable(l.file)
	return w.paths.syncDirectory(directory)
}

func (w *containerWriter) createContainerDirectory(directory string) error {
	if err := w.fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := w.advanceHoleSequence(); err != nil {
		return err
	}
	return w.paths.syncDirectory(w.options.Directory)
}

func (w *containerWriter) closeLane(l *lane) {
	if l.file != nil {
		_ = l.file.Close() // Only records that were synced are used.
	}
	if l.containerID != 0 {
		w.unpinContainer(l.containerID)
	}
	*l = lane{}
}

func (w *containerWriter) closeLanes(lanes laneSet) {
	for i := range lanes {
		w.closeLane(&lanes[i])
	}
}

// closeContainer closes the lane that appends to a container, if there is one, so that the container is removed once it is empty.
// It waits for the groups that are being written. One goroutine may call it at a time.
func (w *containerWriter) closeContainer(containerID uint64) {
	if w.getState(containerID).pinCount == 0 {
		return
	}
	for range w.policy.groupCount {
		lanes := <-w.idleLanes
		defer func() { w.idleLanes <- lanes }()
		for i := range lanes {
			if lanes[i].containerID == containerID {
				w.closeLane(&lanes[i])
			}
		}
	}
}

// closeFiles follows the last appendBlobs.
func (w *containerWriter) closeFiles() {
	for range w.policy.groupCount {
		w.closeLanes(<-w.idleLanes)
	}
}
