package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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

// blobFiles stores each large blob in a file of its own, as devices do before format 5. It tracks the files that the index does not name.
type blobFiles struct {
	*environment
	space   *spaceAccount
	index   *index
	handles *handleCache
	// firstDirectoryID is the first directory of this process. Files in earlier directories can
	// never be committed anymore, so those that the index does not name are garbage.
	firstDirectoryID uint64
	writer           directio.Writer

	mutex     sync.Mutex
	nextID    uint64
	directory *blobDirectory
	prepared  map[uint64]preparedFile
	removals  []uint64
	// changed wakes the collection of files.
	changed chan struct{}
	// hasNewFiles and commitSignal tell the migration that a frame has added a file.
	hasNewFiles  atomic.Bool
	commitSignal chan struct{}
}

func (f *blobFiles) load(maxFileID uint64) error {
	directoryIDs, err := f.paths.listIDs(f.paths.getPath(blobDirectoryName), "")
	f.firstDirectoryID = slices.Max(append(directoryIDs, maxFileID/filesPerDirectory)) + 1
	f.nextID = f.firstDirectoryID * filesPerDirectory
	f.prepared = map[uint64]preparedFile{}
	f.writer = directio.NewWriter(directio.StagingBytes)
	return wrapMissing(err)
}

// writeBlobFiles makes each blob of puts durable in a file of its own.
func (f *blobFiles) writeBlobFiles(puts []*Operation, priority Priority) error {
	for _, put := range puts {
		data := put.Blob.Data
		if err := f.space.reserveOrdinary(int64(len(data))); err != nil {
			return err
		}
		fileID, directory := f.allocateFile()
		operation := f.disk.beginOperation(priority, len(data))
		err := f.writeBlobFile(fileID, directory, data)
		f.disk.endOperation(operation)
		if err != nil {
			f.setExpiry(fileID, len(data), time.Now())
			return f.space.convertWriteError(err)
		}
		f.setExpiry(fileID, len(data), time.Now().Add(f.options.tuning.preparedFileTimeout))
		put.Blob.Data, put.Blob.address = nil, &location{fileName: fileName{isBlobFile: true, id: fileID}, size: uint32(len(data))}
	}
	return nil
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
		if blob := operations[i].getPreparedAddress(); blob != nil && blob.isBlobFile {
			if file := f.prepared[blob.id]; file.size == 0 || file.size != int(blob.size) || slices.Contains(fileIDs, blob.id) {
				return fmt.Errorf("%w: file_id=%d", ErrBlobExpired, blob.id)
			}
			fileIDs = append(fileIDs, blob.id)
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
	directio.Enable(file)
	if err = f.writer.WriteBlocks(file, 0, data); err == nil {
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
