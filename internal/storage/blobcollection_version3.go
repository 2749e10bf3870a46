package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Removals are never synced: the sweep after the next start finds a file that a crash brings back.

func (f *blobFiles) queueRemovals(fileIDs []uint64) {
	if len(fileIDs) > 0 {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.removals = append(f.removals, fileIDs...)
		notify(f.changed)
	}
}

// runCollection removes deleted and expired blob files, and sweeps the directories of earlier
// processes once, newest first.
func (f *blobFiles) runCollection() {
	unsweptIDs, err := f.paths.listIDs(f.paths.getPath(blobDirectoryName), "")
	unsweptIDs = slices.DeleteFunc(unsweptIDs, func(id uint64) bool { return id >= f.firstDirectoryID })
	slices.Sort(unsweptIDs)
	for err == nil {
		var nextExpiry time.Time
		if nextExpiry, err = f.removeGarbageFiles(); err == nil && len(unsweptIDs) > 0 {
			last := len(unsweptIDs) - 1
			if err = f.sweepDirectory(unsweptIDs[last]); err == nil {
				unsweptIDs = unsweptIDs[:last]
			} else if isResourceExhausted(err) {
				err = nil
			}
		}
		if err == nil && (!f.life.sleep(f.options.tuning.maintenanceInterval) ||
			len(unsweptIDs) == 0 && !f.life.waitForSignalUntil(f.changed, nextExpiry)) {
			return
		}
	}
	_ = f.life.fail(fmt.Errorf("collect blob files: %w", err))
}

func (f *blobFiles) removeGarbageFiles() (nextExpiry time.Time, err error) {
	now := time.Now()
	f.mutex.Lock()
	fileIDs := f.removals
	f.removals = nil
	// No file will be created in a directory before settledDirectoryID.
	settledDirectoryID := f.nextID / filesPerDirectory
	for fileID, file := range f.prepared {
		switch {
		case file.expiry.IsZero():
			settledDirectoryID = min(settledDirectoryID, fileID/filesPerDirectory)
		case !file.expiry.After(now):
			delete(f.prepared, fileID)
			f.space.reservedBytes.Add(-int64(file.size))
			fileIDs = append(fileIDs, fileID)
		case nextExpiry.IsZero() || file.expiry.Before(nextExpiry):
			nextExpiry = file.expiry
		}
	}
	f.mutex.Unlock()
	slices.Sort(fileIDs)
	for i, fileID := range fileIDs {
		if f.life.isStopped() {
			break
		}
		if err := f.handles.removeFile(fileName{isBlobFile: true, id: fileID}); err != nil {
			return nextExpiry, err
		}
		directoryID := fileID / filesPerDirectory
		if directoryID < settledDirectoryID && (i+1 == len(fileIDs) || fileIDs[i+1]/filesPerDirectory != directoryID) {
			f.removeDirectoryIfEmpty(directoryID)
		}
	}
	return nextExpiry, nil
}

func (f *blobFiles) removeDirectoryIfEmpty(directoryID uint64) {
	_ = f.fs.Remove(f.paths.getBlobDirectoryPath(directoryID)) // It fails unless the directory is empty.
}

// sweepDirectory removes the files of an earlier process that the index does not name.
func (f *blobFiles) sweepDirectory(directoryID uint64) error {
	fileIDs, err := f.paths.listIDs(f.paths.getBlobDirectoryPath(directoryID), "")
	if err != nil {
		return ignoreMissing(err)
	}
	isLive := map[uint64]bool{}
	lower := makeNumberKey(blobFileKeyPrefix, directoryID*filesPerDirectory)
	upper := makeNumberKey(blobFileKeyPrefix, (directoryID+1)*filesPerDirectory)
	err = f.index.scan(lower, upper, func(key, _ []byte) bool {
		isLive[byteOrder.Uint64(key[len(blobFileKeyPrefix):])] = true
		return true
	})
	if err != nil {
		return err
	}
	for _, fileID := range fileIDs {
		if fileID/filesPerDirectory == directoryID && !isLive[fileID] {
			err = errors.Join(err, f.handles.removeFile(fileName{isBlobFile: true, id: fileID}))
		}
	}
	f.removeDirectoryIfEmpty(directoryID)
	return err
}
