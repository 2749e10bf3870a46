package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"ringstore/internal/base/atomicfile"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

const (
	identityName = "identity.json"
	// pendingIdentityName exists from the start of formatting until it is renamed to identityName.
	// It proves that the other entries of the directory hold no data.
	pendingIdentityName = "identity.pending"
	lockName            = "lock"
	walName             = "wal"
	reserveName         = "reserve"
	headroomName        = "headroom"
	logDirectoryName    = "log"
	blobDirectoryName   = "blobs"
	indexDirectoryName  = "index"
	segmentSuffix       = ".log"
	temporarySuffix     = ".tmp"
)

// layout names the files of a device, and changes its directories durably.
type layout struct {
	fs                        vfs.FS
	directory, indexDirectory string
	// indexName is the entry of indexDirectory that holds the index.
	indexName string
}

func (l layout) getPath(name string) string { return l.fs.PathJoin(l.directory, name) }

func (l layout) getIndexPath() string {
	return l.fs.PathJoin(l.indexDirectory, l.indexName)
}

func (l layout) getBlobDirectoryPath(directoryID uint64) string {
	return l.fs.PathJoin(l.directory, blobDirectoryName, formatID(directoryID))
}

func (l layout) getFilePath(name fileName) string {
	if name.isContainer {
		return l.fs.PathJoin(l.directory, containerDirectoryName, formatID(name.id))
	}
	if name.isBlobFile {
		return l.fs.PathJoin(l.getBlobDirectoryPath(name.id/filesPerDirectory), formatID(name.id))
	}
	return l.fs.PathJoin(l.directory, logDirectoryName, formatID(name.id)+segmentSuffix)
}

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// listIDs returns the IDs of the entries of directory that are named by formatID and suffix.
func (l layout) listIDs(directory, suffix string) ([]uint64, error) {
	names, err := l.fs.List(directory)
	var ids []uint64
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 64); err == nil && name == formatID(id)+suffix {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (l layout) hasPath(path string) (bool, error) {
	_, err := l.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// createDirectory durably creates path and its missing ancestors.
func (l layout) createDirectory(path string) error {
	parent := l.fs.PathDir(path)
	exists, err := l.hasPath(path)
	if err != nil || parent == path {
		return err
	}
	if exists {
		// A killed process may have created path without the sync below, and then left it empty.
		if names, _ := l.fs.List(path); len(names) == 0 {
			_ = l.syncDirectory(parent) // The parent of a mount point need not be readable or writable.
		}
		return nil
	}
	if err := l.createDirectory(parent); err != nil {
		return err
	}
	if err := l.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return l.syncDirectory(parent)
}

func (l layout) syncDirectory(path string) error {
	directory, err := l.fs.OpenDir(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return wrapSyncError(directory.Sync(), path)
}

// wrapSyncError hides the type of err. The kernel may drop the dirty pages after any failed sync,
// so not even ENOSPC from a sync may be retried.
func wrapSyncError(err error, path string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("sync %q: %s", path, err.Error())
}

// replaceFile atomically and durably gives the file name in the device's directory the contents data.
func (l layout) replaceFile(name string, data []byte) error {
	temporaryPath := l.getPath(name + temporarySuffix)
	file, err := l.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(data)%directio.BlockBytes == 0 {
		// Cached pages would slow later direct writes. data comes from allocateBlocks.
		directio.Enable(file)
	}
	sync := func(file vfs.File) error { return wrapSyncError(file.Sync(), temporaryPath) }
	err = atomicfile.Commit(l.fs, file, temporaryPath, l.getPath(name), sync, func(file vfs.File) error {
		_, err := file.WriteAt(data, 0)
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), l.syncDirectory(l.directory))
}

func truncateFile(file vfs.File, size int64) error {
	truncatable, canTruncate := file.(interface{ Truncate(size int64) error })
	if !canTruncate {
		return fmt.Errorf("truncate a file of type=%T: %w", file, errors.ErrUnsupported)
	}
	return truncatable.Truncate(size)
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// wrapMissing turns the absence of a path that every device has into ErrCorrupt.
func wrapMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
