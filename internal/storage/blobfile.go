package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/rpc"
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
	// firstDirectoryID is the first directory of this process. Files in earlier directories can
	// never be committed anymore, so those that the index does not name are garbage.
	firstDirectoryID uint64
	writer           directWriter

	mutex     sync.Mutex
	nextID    uint64
	directory *blobDirectory
	prepared  map[uint64]preparedFile
	removals  []uint64
	// changed wakes the collection of files.
	changed chan struct{}
}

func (d *Device) getBlobDirectoryPath(directoryID uint64) string {
	return d.fs.PathJoin(d.options.Directory, blobDirectoryName, formatID(directoryID))
}

func (d *Device) loadBlobFiles() error {
	directoryIDs, err := d.listIDs(d.getPath(blobDirectoryName), "")
	d.files.firstDirectoryID = slices.Max(append(directoryIDs, d.index.applier.checkpoint.maxBlobFileID/filesPerDirectory)) + 1
	d.files.nextID = d.files.firstDirectoryID * filesPerDirectory
	d.files.prepared = map[uint64]preparedFile{}
	d.files.writer = newDirectWriter()
	return err
}

// PrepareBlob implements Store. A file that is not committed within a minute is removed, and Commit
// then refuses it. Each result can be committed once.
func (d *Device) PrepareBlob(data []byte) (PreparedBlob, error) {
	if !d.beginUse() {
		return PreparedBlob{}, ErrOffline
	}
	defer d.endUse()
	switch {
	case d.options.ReadOnly:
		return PreparedBlob{}, errReadOnly
	case len(data) > MaxBatchBytes:
		return PreparedBlob{}, rpc.Errorf(rpc.CodeInvalid, "blob size=%d exceeds the limit of %d bytes", len(data), MaxBatchBytes)
	case len(data) < d.options.tuning.fileThresholdBytes:
		return PreparedBlob{Data: data}, nil
	}
	if err := d.reserveSpace(int64(len(data)), false); err != nil {
		return PreparedBlob{}, err
	}
	fileID, directory := d.files.allocateFile()
	err := d.writeBlobFile(fileID, directory, data)
	if err == nil {
		d.files.setExpiry(fileID, len(data), time.Now().Add(d.options.tuning.preparedFileTimeout))
		return PreparedBlob{FileID: fileID, FileSize: len(data)}, nil
	}
	d.files.setExpiry(fileID, len(data), time.Now())
	switch {
	case isOutOfSpace(err):
		d.recordOutOfSpace()
		return PreparedBlob{}, ErrNoSpace
	case isResourceExhausted(err):
		return PreparedBlob{}, fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return PreparedBlob{}, d.fail(fmt.Errorf("write blob file: %w", err))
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
				return rpc.Errorf(rpc.CodeConflict, "prepared blob file_id=%d has expired or is already committed", blob.FileID)
			}
			fileIDs = append(fileIDs, blob.FileID)
		}
	}
	for _, fileID := range fileIDs {
		delete(f.prepared, fileID)
	}
	return nil
}

func (d *Device) writeBlobFile(fileID uint64, directory *blobDirectory, data []byte) error {
	if err := d.createBlobDirectory(directory); err != nil {
		return err
	}
	path := d.getFilePath(fileName{isBlobFile: true, id: fileID})
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	createdCount := directory.createdCount.Add(1)
	if err = d.files.writer.writeFile(file, data); err == nil {
		err = wrapSyncError(file.Sync(), path)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return d.syncBlobDirectory(directory, createdCount)
}

func (d *Device) createBlobDirectory(directory *blobDirectory) error {
	if directory.createdCount.Load() > 0 {
		return nil
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if directory.exists {
		return nil
	}
	if err := d.fs.MkdirAll(d.getBlobDirectoryPath(directory.id), 0o700); err != nil {
		return err
	}
	err := d.syncSharedDirectory(d.getPath(blobDirectoryName))
	directory.exists = err == nil
	return err
}

// syncBlobDirectory returns once the entries of the first createdCount files are durable.
func (d *Device) syncBlobDirectory(directory *blobDirectory, createdCount uint64) error {
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if directory.syncedCount >= createdCount {
		return nil
	}
	createdCount = directory.createdCount.Load()
	err := d.syncSharedDirectory(d.getBlobDirectoryPath(directory.id))
	if err == nil {
		directory.syncedCount = createdCount
	}
	return err
}

// syncSharedDirectory records a failure before the caller unlocks the directory, because the next
// writer's sync could succeed without having written anything.
func (d *Device) syncSharedDirectory(path string) error {
	err := d.syncDirectory(path)
	if err != nil && !isResourceExhausted(err) {
		return d.fail(err)
	}
	return err
}
