package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/storageerr"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

// Consecutive IDs share a directory, so that concurrent writers share its syncs.
const filesPerDirectory = 4096

// blobDirectory lets one sync cover all files that were created before it began.
type blobDirectory struct {
	id           uint64
	createdCount atomic.Uint64
	mutex        sync.Mutex
	exists       bool
	syncedCount  uint64
}

type preparedFile struct {
	size int
	// expiry is zero while the file is being written.
	expiry time.Time
}

// blobFiles tracks the files of large blobs that the index does not name.
type blobFiles struct {
	*environment
	space   *spaceAccount
	index   *index
	handles *handleCache
	// firstDirectoryID is the first directory of this process. Files in earlier directories can
	// never be committed anymore, so those that the index does not name are garbage.
	firstDirectoryID uint64
	writer           directio.Writer
	// writingBytes is the size of the files that prepareBlob is writing.
	writingBytes atomic.Int64

	mutex     sync.Mutex
	nextID    uint64
	directory *blobDirectory
	prepared  map[uint64]preparedFile
	removals  []uint64
	// changed wakes the collection of files.
	changed chan struct{}
}

func (f *blobFiles) load(maxFileID uint64) error {
	directoryIDs, err := f.paths.listIDs(f.paths.getPath(blobDirectoryName), "")
	f.firstDirectoryID = slices.Max(append(directoryIDs, maxFileID/filesPerDirectory)) + 1
	f.nextID = f.firstDirectoryID * filesPerDirectory
	f.prepared = map[uint64]preparedFile{}
	f.writer = directio.NewWriter()
	return wrapMissing(err)
}

// prepareBlob is Store.PrepareBlob.
func (f *blobFiles) prepareBlob(data []byte, priority Priority) (PreparedBlob, error) {
	if !f.life.beginUse() {
		return PreparedBlob{}, ErrOffline
	}
	defer f.life.endUse()
	switch {
	case f.options.ReadOnly:
		return PreparedBlob{}, ErrReadOnly
	case len(data) > MaxBatchBytes:
		return PreparedBlob{}, fmt.Errorf("%w: blob size=%d exceeds the limit of %d bytes", ErrInvalid, len(data), MaxBatchBytes)
	case len(data) < f.options.tuning.fileThresholdBytes:
		f.disk.waitForAdmission(priority)
		return PreparedBlob{Data: data}, nil
	}
	writingBytes := f.writingBytes.Add(int64(len(data)))
	defer f.writingBytes.Add(-int64(len(data)))
	if writingBytes > maxDelayedBytes && f.watchdog.isDelayed(writeCall) {
		return PreparedBlob{}, fmt.Errorf("%w: writing_bytes=%d wait for the disk", ErrOverloaded, writingBytes)
	}
	if err := f.space.reserveOrdinary(int64(len(data))); err != nil {
		return PreparedBlob{}, err
	}
	fileID, directory := f.allocateFile()
	operation := f.disk.beginOperation(priority, len(data))
	err := f.writeBlobFile(fileID, directory, data)
	f.disk.endOperation(operation)
	if err == nil {
		f.setExpiry(fileID, len(data), time.Now().Add(f.options.tuning.preparedFileTimeout))
		return PreparedBlob{FileID: fileID, FileSize: len(data)}, nil
	}
	f.setExpiry(fileID, len(data), time.Now())
	switch {
	case storageerr.IsOutOfSpace(err):
		f.space.recordOutOfSpace()
		return PreparedBlob{}, ErrNoSpace
	case isResourceExhausted(err):
		return PreparedBlob{}, fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return PreparedBlob{}, f.life.fail(fmt.Errorf("write blob file: %w", err))
}

func (f *blobFiles) allocateFile() (uint64, *blobDirectory) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	fileID := f.nextID
	f.nextID++
	if fileID%filesPerDirectory == 0 {
		f.directory = &blobDirectory{id: fileID / filesPerDirectory}
	}
	f.prepared[fileID] = preparedFile{}
	return fileID, f.directory
}

func (f *blobFiles) setExpiry(fileID uint64, size int, expiry time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.prepared[fileID] = preparedFile{size: size, expiry: expiry}
	notify(f.changed)
}

// claimPrepared takes the files of operations out of the reach of collection, all or none. Their
// space stays reserved until the index counts it.
func (f *blobFiles) claimPrepared(operations []Operation) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var fileIDs []uint64
	for i := range operations {
		if blob := operations[i].Blob; usesBlobFile(&operations[i]) {
			if file := f.prepared[blob.FileID]; file.size == 0 || file.size != blob.FileSize || slices.Contains(fileIDs, blob.FileID) {
				return fmt.Errorf("%w: file_id=%d", ErrBlobExpired, blob.FileID)
			}
			fileIDs = append(fileIDs, blob.FileID)
		}
	}
	for _, fileID := range fileIDs {
		delete(f.prepared, fileID)
	}
	return nil
}

func (f *blobFiles) writeBlobFile(fileID uint64, directory *blobDirectory, data []byte) error {
	if err := f.createBlobDirectory(directory); err != nil {
		return err
	}
	path := f.paths.getFilePath(fileName{isBlobFile: true, id: fileID})
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	createdCount := directory.createdCount.Add(1)
	if err = f.writer.WriteFile(file, data); err == nil {
		err = wrapSyncError(file.Sync(), path)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return f.syncBlobDirectory(directory, createdCount)
}

func (f *blobFiles) createBlobDirectory(directory *blobDirectory) error {
	if directory.createdCount.Load() > 0 {
		return nil
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if directory.exists {
		return nil
	}
	if err := f.fs.MkdirAll(f.paths.getBlobDirectoryPath(directory.id), 0o700); err != nil {
		return err
	}
	err := f.syncSharedDirectory(f.paths.getPath(blobDirectoryName))
	directory.exists = err == nil
	return err
}

// syncBlobDirectory returns once the entries of the first createdCount files are durable.
func (f *blobFiles) syncBlobDirectory(directory *blobDirectory, createdCount uint64) error {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if directory.syncedCount >= createdCount {
		return nil
	}
	createdCount = directory.createdCount.Load()
	err := f.syncSharedDirectory(f.paths.getBlobDirectoryPath(directory.id))
	if err == nil {
		directory.syncedCount = createdCount
	}
	return err
}

// syncSharedDirectory records a failure before the caller unlocks the directory, because the next
// writer's sync could succeed without having written anything.
func (f *blobFiles) syncSharedDirectory(path string) error {
	err := f.paths.syncDirectory(path)
	if err != nil && !isResourceExhausted(err) {
		return f.life.fail(err)
	}
	return err
}
