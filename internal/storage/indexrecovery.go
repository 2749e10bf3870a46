package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// RecoverIndex builds a new index for a device that has lost its own. docs/index-recovery.md gives the steps.
//
// Invariants:
//   - The new index has no key-value entry, and Open reports it as lost data. So the device holds no more than an old disk would.
//   - Open refuses the index until the last file is scanned, because it would free the space of every blob that is not indexed yet.
//   - A flush holds whole files and their cursor. A blob that was indexed twice at one location would count as discarded.
const (
	// pendingIndexName is the directory in which the empty index is created. RecoverIndex removes no other.
	pendingIndexName = "index.pending"
	// recoveryCursorKey leads to the encoded location of the last scanned file and to RecoveryProgress.UnidentifiedCount,
	// until the recovery has finished.
	recoveryCursorKey = "\x00r"
	// lostSegmentCount exceeds the number of segments that the lost write-ahead log may have held alone.
	lostSegmentCount = 1 << 16
	// A recovery that is interrupted repeats the scan of at most recoveryFlushBytes and one file.
	recoveryFlushBytes = 8 << 30
)

// Errors of RecoverIndex and Open.
var (
	// ErrIndexExists means that RecoverIndex has found an index, and has changed nothing.
	ErrIndexExists = errors.New("the device has an index")
	// ErrUnfinishedRecovery means that RecoverIndex must be repeated.
	ErrUnfinishedRecovery = errors.New("the recovery of the index has not finished")
	// ErrUnidentifiedBlobs means that RecoverIndex has read all files, and finishes only with RecoveryOptions.DiscardsUnidentified.
	ErrUnidentifiedBlobs = errors.New("only the lost index identifies some copies, because an earlier release wrote them")
)

// RecoveryProgress describes one call of RecoverIndex.
type RecoveryProgress struct {
	// FileCount counts all segments and containers, and ScannedFileCount those that this or an earlier call has read.
	FileCount, ScannedFileCount int
	// VerifiedCount and VerifiedBytes include the blobs that a later frame deletes or replaces.
	VerifiedCount, VerifiedBytes int64
	// RejectedCount counts the blobs that RecoveryOptions.VerifyBlob has refused.
	RejectedCount int64
	// DamagedFrameCount counts the runs of frames with a damaged header or damaged operations. A blob whose operation is lost is in no count.
	DamagedFrameCount int64
	// UnidentifiedCount counts the blob files and the relocations without a header, which include deleted blobs, in this and earlier calls.
	UnidentifiedCount int64
}

// RecoveryOptions configures RecoverIndex.
type RecoveryOptions struct {
	// Options needs only Directory and IndexDirectory. The identity is that of the directory.
	Options
	// VerifyBlob reports whether the put of a blob is intact. It sets the fields of put.Blob as a writer does, and may replace put.Value.
	VerifyBlob func(put *Operation) bool
	// DiscardsUnidentified finishes a recovery despite RecoveryProgress.UnidentifiedCount. Open then frees the space of those blobs.
	DiscardsUnidentified bool
	// ReportProgress is called after each file.
	ReportProgress func(RecoveryProgress)
}

type indexRecovery struct {
	*Device
	hooks         RecoveryOptions
	progress      RecoveryProgress
	checkCanceled func() error
}

// RecoverIndex indexes the intact blobs in the segments and containers of a closed device whose index is missing.
// It changes none of those files. After an error or the end of ctx, the next call continues.
func RecoverIndex(ctx context.Context, options RecoveryOptions) (RecoveryProgress, error) {
	r := &indexRecovery{Device: newDevice(newEnvironment(options.Options)), hooks: options, checkCanceled: ctx.Err}
	err := r.run()
	r.life.stop()
	r.releaseResources()
	if err = errors.Join(cmp.Or(r.life.getFailure(), err), r.directory.unlock()); err != nil {
		return r.progress, fmt.Errorf("recover index: directory=%q: %w", options.Directory, err)
	}
	return r.progress, nil
}

func (r *indexRecovery) run() error {
	stored, err := r.lockDevice()
	if err != nil {
		return err
	}
	files, err := r.listFiles()
	if err != nil {
		return err
	}
	if err := r.createIndexIfMissing(files); err != nil {
		return err
	}
	cursor, err := r.openIndex()
	if err != nil {
		return err
	}
	firstNewID := r.applier.appliedState.position.segmentID
	files = slices.DeleteFunc(files, func(name fileName) bool { return !name.isContainer && name.id >= firstNewID })
	if err := r.scanFiles(files, cursor); err != nil {
		return err
	}
	if err := r.checkUnidentifiedBlobs(); err != nil {
		return err
	}
	// The lost index may reappear, and would name locations that this one frees and reuses.
	stored.MinIndexSegmentID = firstNewID
	if err := r.space.retryWithReserve(func() error { return r.paths.replaceFile(identityName, stored.encode()) }); err != nil {
		return err
	}
	if err := r.space.retryWithReserve(r.containers.advanceHoleSequence); err != nil {
		return err
	}
	r.applier.setRecoveryCursor(nil)
	return r.flusher.flushBuffer()
}

// checkUnidentifiedBlobs follows the scan of the last file, and saves it from a repetition.
func (r *indexRecovery) checkUnidentifiedBlobs() error {
	directoryIDs, err := r.paths.listIDs(r.paths.getPath(blobDirectoryName), "")
	for i := 0; i < len(directoryIDs) && err == nil; i++ {
		var fileIDs []uint64
		fileIDs, err = r.paths.listIDs(r.paths.getBlobDirectoryPath(directoryIDs[i]), "")
		r.progress.UnidentifiedCount += int64(len(fileIDs))
	}
	if err != nil || r.progress.UnidentifiedCount == 0 || r.hooks.DiscardsUnidentified {
		return err
	}
	return cmp.Or(r.flusher.flushBuffer(), fmt.Errorf("%w: unidentified_count=%d", ErrUnidentifiedBlobs, r.progress.UnidentifiedCount))
}

func (r *indexRecovery) lockDevice() (identity, error) {
	stored, err := r.directory.readIdentity()
	if err != nil {
		return stored, err
	}
	if stored.FormatVersion < formatVersion {
		return stored, fmt.Errorf("the files of format_version=%d do not identify their blobs, expected %d", stored.FormatVersion, formatVersion)
	}
	r.options.ClusterID, r.options.DeviceID, r.options.DeviceNonce = stored.ClusterID, stored.DeviceID, stored.DeviceNonce
	return r.directory.loadIdentity()
}

// compareFiles puts the segments first, so that their deletes affect no record of a container. There, holes show the deletes.
func compareFiles(a, b fileName) int {
	if a.isContainer == b.isContainer {
		return cmp.Compare(a.id, b.id)
	} else if a.isContainer {
		return 1
	}
	return -1
}

func (r *indexRecovery) listFiles() (files []fileName, _ error) {
	segmentIDs, segmentErr := r.paths.listIDs(r.paths.getPath(logDirectoryName), segmentSuffix)
	containerIDs, containerErr := r.paths.listIDs(r.paths.getPath(containerDirectoryName), "")
	for _, id := range segmentIDs {
		files = append(files, fileName{id: id})
	}
	for _, id := range containerIDs {
		files = append(files, makeContainerName(id))
	}
	slices.SortFunc(files, compareFiles)
	return files, errors.Join(segmentErr, ignoreMissing(containerErr))
}

// createIndexIfMissing makes an empty index durable, with its cursor, a write-ahead log that reports the loss, and a new segment.
func (r *indexRecovery) createIndexIfMissing(files []fileName) error {
	if hasIndex, err := r.paths.hasPath(r.paths.getIndexPath()); err != nil || hasIndex {
		return err
	}
	innerPath := r.paths.getPath(indexDirectoryName)
	if hasInnerIndex, err := r.paths.hasPath(innerPath); err != nil || hasInnerIndex {
		return cmp.Or(err, fmt.Errorf("the device has an index at path=%q; move it to %q, or remove it if it is outdated",
			innerPath, r.paths.getIndexPath()))
	}
	var maxSegmentID uint64
	for _, name := range files {
		if !name.isContainer {
			maxSegmentID = name.id
		}
	}
	// This environment is separate because it pins the directory that is renamed.
	pending := newEnvironment(r.hooks.Options)
	defer pending.life.stop()
	pending.salt, pending.paths.indexName = r.salt, pendingIndexName
	pending.isFormat5.Store(true)
	if err := r.fs.RemoveAll(pending.paths.getIndexPath()); err != nil {
		return err
	}
	if err := r.paths.createDirectory(pending.paths.getIndexPath()); err != nil {
		return err
	}
	if err := newDevice(pending).writeRecoveryState(maxSegmentID + lostSegmentCount); err != nil {
		return err
	}
	return r.fs.Rename(pending.paths.getIndexPath(), r.paths.getIndexPath())
}

func (d *Device) writeRecoveryState(segmentID uint64) (err error) {
	defer func() { err = errors.Join(err, d.log.close(false), d.index.close(), d.life.getFailure()) }()
	defer d.space.reserve.close()
	d.space.reserve.load()
	d.wal.lossFlags.Store(lostBatchesFlag)
	d.applier.setRecoveryCursor(appendLocation(nil, location{}))
	d.log.position = logPosition{segmentID: segmentID}
	for _, step := range []func() error{
		d.wal.createFile, func() error { return d.index.open(true) },
		func() error { return d.committer.appendEmptyFrame(frameKindGroup, ordinaryShare) }, d.log.writeBehind, d.flusher.flushBuffer,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// openIndex returns the last file that an earlier call has scanned.
func (r *indexRecovery) openIndex() (cursor fileName, _ error) {
	// The rename of the index may come from a process that was killed before this sync.
	if err := r.paths.syncDirectory(r.options.IndexDirectory); err != nil {
		return cursor, err
	}
	r.space.reserve.load()
	if err := r.index.open(false); err != nil {
		return cursor, err
	}
	encoded, err := r.index.readTables([]byte(recoveryCursorKey))
	if err != nil || encoded == nil {
		return cursor, cmp.Or(err, ErrIndexExists)
	}
	if err := r.applier.loadState(); err != nil {
		return cursor, err
	}
	// This check finds the unfinished index of another device.
	recovery := logRecovery{environment: r.environment, files: r.segmentFiles, segments: r.segments, applier: r.applier}
	if _, err := recovery.readLastAppliedFrame(); err != nil {
		return cursor, err
	}
	r.index.scheduler.enableCompactions()
	if len(encoded) > locationBytes {
		r.progress.UnidentifiedCount = int64(byteOrder.Uint64(encoded[locationBytes:]))
	}
	return decodeLocation(encoded).fileName, nil
}

func (r *indexRecovery) scanFiles(files []fileName, cursor fileName) error {
	r.progress.FileCount = len(files)
	var unflushedBytes int64
	for index, name := range files {
		r.progress.ScannedFileCount = index
		if compareFiles(name, cursor) <= 0 {
			continue
		}
		fileBytes, err := r.scanFile(name)
		if err != nil {
			return fmt.Errorf("scan path=%q: %w", r.paths.getFilePath(name), err)
		}
		r.applier.setRecoveryCursor(byteOrder.AppendUint64(appendLocation(nil, location{fileName: name}), uint64(r.progress.UnidentifiedCount)))
		unflushedBytes += fileBytes
		if unflushedBytes >= recoveryFlushBytes || r.index.isBufferAbove(1) {
			if err := r.flusher.flushBuffer(); err != nil {
				return err
			}
			r.index.measure()
			unflushedBytes = 0
		}
		r.progress.ScannedFileCount++
		r.hooks.ReportProgress(r.progress)
	}
	r.progress.ScannedFileCount = len(files)
	return nil
}

// setRecoveryCursor takes effect with the next flush. A nil cursor ends the recovery.
func (a *applier) setRecoveryCursor(cursor []byte) { a.setUnloggedValue(recoveryCursorKey, cursor) }

// setUnloggedValue takes effect with the next flush. A nil value deletes key.
func (a *applier) setUnloggedValue(key string, value []byte) {
	a.index.applyMutex.Lock()
	defer a.index.applyMutex.Unlock()
	a.index.buffers.Load().active.addEntry([]byte(key), value, value == nil)
}

// applyRecovered applies encoded operations as if they were a part of the last applied frame. They are not logged.
func (a *applier) applyRecovered(operations []byte) error {
	a.index.applyMutex.Lock()
	defer a.index.applyMutex.Unlock()
	header := frameHeader{position: a.appliedState.position, checksum: a.appliedState.checksum}
	return a.applyFrame(&header, slices.Concat(a.appliedHeader[:], operations))
}

// checkIndexIsUsable precedes every change of an Open.
func (a *applier) checkIndexIsUsable(stored identity) error {
	if cursor, err := a.index.readTables([]byte(recoveryCursorKey)); err != nil || cursor != nil {
		return cmp.Or(err, ErrUnfinishedRecovery)
	}
	if position := a.appliedState.position; position.segmentID < stored.MinIndexSegmentID {
		return fmt.Errorf("%w: the index is at %v, and a recovery has replaced it at segment=%d", ErrCorrupt, position, stored.MinIndexSegmentID)
	}
	return nil
}
